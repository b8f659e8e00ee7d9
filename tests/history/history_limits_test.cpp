// The history of a large region, and on a disk that fails.

#include <sys/resource.h>

#include <csignal>
#include <sstream>

#include "history/change_search.h"
#include "tests/history/history_fixture.h"

namespace blocknat::history {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// While it exists, a write beyond `max_bytes` of any file fails.
class FileSizeLimit {
 public:
  explicit FileSizeLimit(std::uintmax_t max_bytes) {
    std::signal(SIGXFSZ, SIG_IGN);
    ::getrlimit(RLIMIT_FSIZE, &previous_limit_);
    const rlimit limit{max_bytes, previous_limit_.rlim_max};
    ::setrlimit(RLIMIT_FSIZE, &limit);
  }
  ~FileSizeLimit() { ::setrlimit(RLIMIT_FSIZE, &previous_limit_); }

 private:
  rlimit previous_limit_{};
};

class HistoryLimitsTest : public HistoryFixture {
 protected:
  HistoryLimitsTest() : HistoryFixture(HistoryOptions().max_record_bytes) {
    options.retry_interval = 10ms;
  }

  void add_vms(int vm_count, std::int64_t unix_ms) {
    proto::LogRecord record;
    proto::Vm vm = *state.get_resources().get_vms().find_by_name("vm-1");
    vm.set_interface(std::string(63, 'i'));
    vm.set_gateway(std::string(63, 'g'));
    vm.set_host(std::string(63, 'h'));
    for (int index = 0; index < vm_count; ++index) {
      vm.set_uid(1000 + index);
      vm.set_attachment_id(vm.uid());
      vm.set_name(fmt::format("{:063}", index));
      *record.mutable_resource_changes()->add_changes()->mutable_vm() = vm;
    }
    commit_record(record, unix_ms);
  }

  bool wait_until_written() {
    const MonotonicTime deadline = get_monotonic_time() + 60s;
    while (!flush_recorder() && get_monotonic_time() < deadline) {
    }
    return flush_recorder();
  }

  std::uintmax_t get_last_segment_size() { return list_segments(options.directory).back().size; }
};

TEST_F(HistoryLimitsTest, RecordsTheEntriesThatArriveWhileALargeSnapshotIsWritten) {
  flushes_each_entry = false;
  add_vms(240'000, 50);
  grant_block(1, 100);
  free_block(200);
  grant_block(1, 300);

  EXPECT_THAT(look_up_port(150), ElementsAre("acme/host-0/vm-0"));
  EXPECT_THAT(look_up_port(250), IsEmpty());
  EXPECT_GT(get_last_segment_size(), 64 << 20);
  EXPECT_EQ(recorder->get_failure_count(), 0);
}

TEST_F(HistoryLimitsTest, ReadsASnapshotAbove256MiB) {
  const std::size_t payload_size = 257 << 20;
  std::string segment(kSegmentMagic);
  append_frame({.payload = std::string(payload_size, 'x')}, segment);

  const auto reader = SegmentReader::open(std::make_unique<std::istringstream>(std::move(segment)));

  ASSERT_TRUE(reader);
  EXPECT_EQ(reader->get_frame().payload.size(), payload_size);
}

TEST_F(HistoryLimitsTest, ContinuedChangeSearchPassesSegmentsAboveItsBudget) {
  options.max_record_bytes = 1;
  restart_recorder();
  for (std::int64_t unix_ms = 100; unix_ms < 600; unix_ms += 200) {
    grant_block(1, unix_ms);
    free_block(unix_ms + 100);
  }
  for (const SegmentFile& file : list_segments(options.directory)) {
    std::filesystem::resize_file(file.path, 100 << 20);
  }

  ChangeQuery query{.name = "vm-0"};
  while (const auto start_unix_ms = search_changes(options.directory, query).search_start_unix_ms) {
    ASSERT_LT(*start_unix_ms, query.end_unix_ms);
    query.end_unix_ms = *start_unix_ms;
  }

  EXPECT_EQ(search_changes(options.directory, query).changes.size(), 1);
}

TEST_F(HistoryLimitsTest, RepeatsATornWriteWithoutAGap) {
  {
    const FileSizeLimit limit(get_last_segment_size() + 10);
    grant_block(1, 100);
    free_block(200);
    EXPECT_FALSE(flush_recorder());
    EXPECT_GT(recorder->get_failure_count(), 0);
  }

  ASSERT_TRUE(wait_until_written());
  EXPECT_THAT(look_up_port(150), ElementsAre("acme/host-0/vm-0"));
  EXPECT_THAT(look_up_port(250), IsEmpty());
  EXPECT_EQ(list_segments(options.directory).size(), 1);
}

TEST_F(HistoryLimitsTest, FailingSnapshotDeletesNoOlderSegment) {
  options.max_record_bytes = 1;
  restart_recorder();
  grant_block(1, 100);
  free_block(200);
  const std::size_t segment_count = list_segments(options.directory).size();
  recorder.reset();
  grant_block(1, 300);
  options.max_total_bytes = 1;
  restart_recorder();

  const FileSizeLimit limit(10);
  free_block(400);
  ASSERT_TRUE(loop.run_until([&] { return recorder->get_failure_count() >= 3; }, 60s));

  EXPECT_EQ(list_segments(options.directory).size(), segment_count);
  EXPECT_THAT(look_up_port(150), ElementsAre("acme/host-0/vm-0"));
}

TEST_F(HistoryLimitsTest, ReportsAGapForTheEntriesBeyondTheBacklog) {
  options.max_backlog_bytes = 1;
  restart_recorder();
  wall_time.unix_ms = 400;
  {
    const FileSizeLimit limit(get_last_segment_size());
    grant_block(1, 100);
    free_block(200);
    grant_block(1, 300);
  }

  ASSERT_TRUE(wait_until_written());
  EXPECT_THAT(look_up_port(250), ElementsAre("gap 100-400"));
  EXPECT_THAT(look_up_port(450), ElementsAre("acme/host-0/vm-0"));
}

}  // namespace
}  // namespace blocknat::history
