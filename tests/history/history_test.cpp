#include <gmock/gmock.h>

#include <sstream>

#include "base/hash.h"
#include "history/change_search.h"
#include "history/compression.h"
#include "io/file.h"
#include "tests/history/history_fixture.h"

namespace blocknat::history {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// The parameter is the segment size: one segment for everything, or one per flush.
class HistoryTest : public HistoryFixture, public testing::WithParamInterface<std::size_t> {
 protected:
  HistoryTest() : HistoryFixture(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(SegmentSizes, HistoryTest, testing::Values(1, 1 << 20));

TEST_P(HistoryTest, ReportsAGapWhereAContradictedClockMayHaveMisplacedAGrant) {
  grant_block(1, 100);
  free_block(200);
  wall_time.uncertainty_ms = 3'600'000;
  grant_block(2, 10'000 + wall_time.uncertainty_ms);
  free_block(20'000 + wall_time.uncertainty_ms);
  wall_time.uncertainty_ms = 0;
  grant_block(1, 30'000);

  const auto has_gap = [this](std::int64_t unix_ms) {
    return !look_up_leases(options.directory, {kEndpoint, unix_ms, unix_ms}).gaps.empty();
  };
  EXPECT_TRUE(has_gap(15'000));
  EXPECT_FALSE(has_gap(150));
}

TEST_P(HistoryTest, DoesNotDateASegmentWithAClockThatWasNotCompared) {
  recorder.reset();
  grant_block(1, 100);
  recorder.emplace(loop, options);
  wall_time = {.unix_ms = 500, .is_compared = false};
  EXPECT_FALSE(flush_recorder());

  wall_time = {.unix_ms = 500, .uncertainty_ms = 400};
  EXPECT_TRUE(flush_recorder());
  EXPECT_EQ(list_segments(options.directory).back().start_unix_ms, 900);
}

TEST_P(HistoryTest, NamesOnlyTheOwnerOfABlockOrOfItsSlice) {
  commit_manifest(
      "{vms: [{name: vm-2, gateway: shop, host: host-0, address: 10.0.9.5, interface: vnet2}]}",
      50);
  const auto get_vm_id = [&](const char* name) {
    return VmId(state.get_resources().get_vms().find_by_name(name)->attachment_id());
  };
  grant_block(1, 100, {get_vm_id("vm-2")});
  free_block(200);
  LeaseOwners slice_owners(kMaxSliceCount, get_vm_id("vm-2"));
  slice_owners[(kEndpoint.port - kBlock.first_port) / 8] = get_vm_id("vm-0");
  grant_block(1, 300, slice_owners);
  commit_manifest("{delete: [{kind: vm, name: vm-0}]}", 400);

  EXPECT_THAT(look_up_port(150), ElementsAre("acme/host-0/vm-2"));
  EXPECT_THAT(look_up_port(350), ElementsAre("acme/host-0/vm-0"));
  EXPECT_THAT(look_up_port(450), ElementsAre("vm-0 until 400"));
}

TEST_P(HistoryTest, NamesEachHolderAndItsDeletedVms) {
  grant_block(1, 100);
  free_block(200);
  commit_manifest(
      "{delete: [{kind: vm, name: vm-0}], vms: [{name: vm-2, gateway: shop, host: host-1, address: "
      "10.0.0.5}]}",
      250);
  grant_block(2, 300);

  EXPECT_THAT(look_up_port(50), IsEmpty());
  EXPECT_THAT(look_up_port(150), ElementsAre("acme/host-0/vm-0"));
  EXPECT_THAT(look_up_port(220), IsEmpty());
  EXPECT_THAT(look_up_port(9000), ElementsAre("acme/host-1/vm-2"));
  EXPECT_THAT(look_up_port(150, 200), ElementsAre("acme/host-0/vm-0", "acme/host-1/vm-2"));
}

TEST_P(HistoryTest, MovedVmBecomesAFormerVm) {
  grant_block(1, 100);
  commit_manifest(R"(vms:
  - {name: vm-0, gateway: shop, host: host-1, address: 10.0.0.5}
  - {name: vm-2, gateway: shop, host: host-0, address: 10.0.0.6})",
                  200);

  EXPECT_THAT(look_up_port(150), ElementsAre("acme/host-0/vm-0"));
  EXPECT_THAT(look_up_port(250), ElementsAre("acme/host-0/vm-2", "vm-0 until 200"));
}

TEST_P(HistoryTest, ListsADeletedVmUntilTheLeaseEnds) {
  grant_block(1, 100);
  commit_manifest("delete: [{kind: vm, name: vm-0}]", 200);
  commit_manifest("vms: [{name: vm-2, gateway: shop, host: host-0, address: 10.0.0.6}]", 300);
  commit_manifest("delete: [{kind: vm, name: vm-2}]", 400);
  free_block(500);
  grant_block(1, 600);

  EXPECT_THAT(look_up_port(250), ElementsAre("vm-0 until 200"));
  EXPECT_THAT(look_up_port(450), ElementsAre("vm-0 until 200", "vm-2 until 400"));
  EXPECT_THAT(look_up_port(650), IsEmpty());
}

TEST_P(HistoryTest, ReportsWhereTheSearchForFormerVmsEnded) {
  const auto get_search_start = [this] {
    return look_up_leases(options.directory, {kEndpoint, 250, 250})
        .leases.begin()
        ->second.search_start_unix_ms;
  };
  grant_block(1, 100);
  EXPECT_EQ(get_search_start(), std::nullopt);

  options.directory = directory.get_path() / "empty";
  restart_recorder();
  commit_manifest("delete: [{kind: vm, name: vm-0}]", 200);
  EXPECT_EQ(get_search_start(), 200);
}

TEST_P(HistoryTest, IgnoresEntriesRepeatedAfterARestart) {
  grant_block(1, 100);
  restart_recorder();
  for (const DecodedEntry& entry : entries) {
    recorder->record_entry(entry, {}, state);
  }
  free_block(200);

  EXPECT_THAT(look_up_port(50, 500), ElementsAre("acme/host-0/vm-0"));
  EXPECT_EQ(search_changes(options.directory, {}).changes.size(), 8);
}

TEST_P(HistoryTest, ReportsAGapForMissedEntries) {
  grant_block(1, 100);
  recorder.reset();
  free_block(200);
  restart_recorder();
  grant_block(1, 300);

  EXPECT_THAT(look_up_port(250), ElementsAre("gap 100-300"));
  EXPECT_THAT(look_up_port(350), ElementsAre("acme/host-0/vm-0"));
  EXPECT_TRUE(search_changes(options.directory, {}).has_gap);
}

TEST_P(HistoryTest, ReportsAGapWhereTheClockWentBackward) {
  grant_block(1, 60'000);
  free_block(200);

  EXPECT_THAT(look_up_port(5000), ElementsAre("gap 200-60000"));
}

TEST_P(HistoryTest, ReportsAGapForATornWrite) {
  grant_block(1, 100);
  free_block(200);
  recorder.reset();
  const SegmentFile file = list_segments(options.directory).back();
  std::filesystem::resize_file(file.path, file.size - 1);
  restart_recorder();
  grant_block(1, 300);

  EXPECT_THAT(look_up_port(250), ElementsAre(testing::MatchesRegex("gap .*-300")));
  EXPECT_THAT(look_up_port(350), ElementsAre("acme/host-0/vm-0"));
}

TEST_P(HistoryTest, DeletesTheOldestSegmentsAtTheSizeLimit) {
  options.max_record_bytes = 1;
  options.max_total_bytes = 10 * state.encode_snapshot(StateScope::Full).size();
  restart_recorder();
  for (std::int64_t unix_ms = 100; unix_ms <= 1000; unix_ms += 100) {
    grant_block(1, unix_ms);
    free_block(unix_ms + 50);
  }

  std::uintmax_t total_bytes = 0;
  for (const SegmentFile& file : list_segments(options.directory)) {
    total_bytes += file.size;
  }
  EXPECT_LE(total_bytes, options.max_total_bytes);
  EXPECT_THAT(look_up_port(120), ElementsAre(testing::StartsWith("gap 0-")));
  EXPECT_THAT(look_up_port(1020), ElementsAre("acme/host-0/vm-0"));
}

TEST_P(HistoryTest, CompressesEverySegmentButTheNewest) {
  options.max_record_bytes = 1;
  restart_recorder();
  grant_block(1, 100);
  free_block(200);

  const std::vector<SegmentFile> files = list_segments(options.directory);
  ASSERT_GE(files.size(), 3);
  std::uintmax_t closed_bytes = 0;
  for (const SegmentFile& file : files) {
    const bool is_closed = &file != &files.back();
    EXPECT_EQ(SegmentReader::open(file.path).value().is_compressed(), is_closed);
    closed_bytes += is_closed ? file.size : 0;
  }
  EXPECT_EQ(recorder->get_usage().closed_bytes, closed_bytes);
  EXPECT_THAT(look_up_port(150), ElementsAre("acme/host-0/vm-0"));
}

TEST(CompressionTest, RestoresAStreamOfSeveralBuffersAndEndsAtATruncation) {
  std::string text;
  for (std::uint64_t index = 0; text.size() < 1'000'000; ++index) {
    text += std::to_string(mix_bits(index));
  }
  std::istringstream input(text);
  std::string compressed;
  ASSERT_TRUE(compress_stream(input, compressed));
  const auto decompress_text = [](const std::string& bytes) {
    const auto stream = decompress_stream(std::make_unique<std::istringstream>(bytes));
    return std::string(std::istreambuf_iterator<char>(*stream), {});
  };

  EXPECT_TRUE(decompress_text(compressed) == text);
  const std::string prefix = decompress_text(compressed.substr(0, compressed.size() / 2));
  EXPECT_TRUE(!prefix.empty() && prefix.size() < text.size() && text.starts_with(prefix));
}

TEST_P(HistoryTest, CountsWriteFailuresAndClaimsNoCoverage) {
  ASSERT_TRUE(write_file_durably(directory.get_path() / "file", ""));
  options.directory = directory.get_path() / "file/history";
  restart_recorder();
  grant_block(1, 100);

  EXPECT_EQ(recorder->get_failure_count(), 1);
  EXPECT_THAT(look_up_port(150), ElementsAre("gap 0-0"));
}

TEST_P(HistoryTest, ForcedEpochLeavesAGapFromTheLastEntryUntilItsFence) {
  grant_block(1, 100);
  proto::LogRecord record;
  record.mutable_revoke_all()->set_epoch(1);
  commit_record(record, 500);
  EXPECT_THAT(look_up_port(300), ElementsAre("gap 100-500"));
  EXPECT_THAT(look_up_port(600), ElementsAre("gap 500-0"));

  record.mutable_quarantine()->add_block_keys(kBlock.to_integer());
  commit_record(record, 700);
  EXPECT_THAT(look_up_port(600), ElementsAre("gap 500-700"));
  EXPECT_THAT(look_up_port(800), IsEmpty());
}

TEST_P(HistoryTest, HistoryOfALaterEpochIsNotCurrent) {
  ASSERT_TRUE(flush_recorder());
  restart_recorder();
  state = ClusterState();
  EXPECT_FALSE(flush_recorder());
}

TEST_P(HistoryTest, FindsChangesByNameActorAndTime) {
  commit_manifest("delete: [{kind: vm, name: vm-0}]", 100);

  const ChangeSearchResult result = search_changes(options.directory, {.name = "vm-0"});
  EXPECT_FALSE(result.has_gap);
  EXPECT_THAT(result.changes, ElementsAre(testing::Field(&RecordedChange::actor, "admin/user-100"),
                                          testing::Field(&RecordedChange::actor, "admin/user-10")));
  EXPECT_EQ(result.changes.at(0).previous.value_or(proto::ResourceChange()).vm().host(), "host-0");
  EXPECT_FALSE(result.changes.at(1).previous);
  EXPECT_EQ(search_changes(options.directory, {.id = result.changes.at(1).id}).changes.size(), 8);
  EXPECT_EQ(search_changes(options.directory, {.actor = "user-100"}).changes.size(), 1);
  EXPECT_EQ(search_changes(options.directory, {.end_unix_ms = 50}).changes.size(), 8);
}

}  // namespace
}  // namespace blocknat::history
