#pragma once

#include <gmock/gmock.h>

#include "history/history_recorder.h"
#include "history/lease_lookup.h"
#include "io/clock.h"
#include "state/resources/apply_planner.h"
#include "tests/support/manifests.h"
#include "tests/support/temporary_directory.h"

namespace blocknat::history {

inline constexpr BlockKey kBlock{Ipv4Address(203, 0, 113, 1), 1088};
inline constexpr Endpoint kEndpoint{kBlock.address, 1151};

class HistoryFixture : public testing::Test {
 protected:
  explicit HistoryFixture(std::size_t max_record_bytes) {
    options.max_record_bytes = max_record_bytes;
  }

  void SetUp() override {
    restart_recorder();
    proto::LogRecord record;
    record.mutable_takeover();
    commit_record(record, 0);
    commit_manifest(kSampleRegion, 10);
    auto& assignment = *record.mutable_address_assignment();
    assignment.set_address(kBlock.address.get_value());
    assignment.set_gateway_id(1);
    assignment.set_block_size(64);
    commit_record(record, 20);
    for (const std::uint32_t host_id : {1, 2}) {
      record.mutable_registration()->set_host_id(host_id);
      commit_record(record, 30);
    }
  }

  void restart_recorder() { recorder.emplace(loop, options); }

  bool flush_recorder() {
    std::optional<bool> is_current;
    recorder->flush_state(state, wall_time, [&](bool result) { is_current = result; });
    EXPECT_TRUE(loop.run_until([&] { return is_current.has_value(); }, 600s));
    return is_current.value_or(false);
  }

  void commit_record(const proto::LogRecord& record, std::int64_t unix_ms) {
    proto::LogEntry entry;
    entry.set_format_version(kLogFormatVersion);
    entry.set_epoch(1);
    entry.set_sequence(state.get_revision().sequence + 1);
    entry.set_previous_hash(state.get_revision().hash);
    entry.set_time_unix_ms(unix_ms);
    entry.set_time_uncertainty_ms(wall_time.uncertainty_ms);
    *entry.add_records() = record;
    entries.push_back(*decode_entry(entry.SerializeAsString()));
    StateChanges changes;
    ASSERT_TRUE(state.apply_entry(entries.back(), &changes));
    if (recorder) {
      recorder->record_entry(entries.back(), changes, state);
    }
    if (recorder && flushes_each_entry) {
      flush_recorder();
    }
  }

  void commit_manifest(const std::string& text, std::int64_t unix_ms) {
    auto request = parse_valid_manifest(text);
    request.set_actor(fmt::format("admin/user-{}", unix_ms));
    proto::LogRecord record;
    *record.mutable_resource_changes() = plan_apply(state.get_resources(), request).value();
    commit_record(record, unix_ms);
  }

  void grant_block(std::uint32_t host_id, std::int64_t unix_ms, const LeaseOwners& owners = {}) {
    proto::LogRecord record;
    append_owners(owners, *record.mutable_grant()->mutable_vm_ids());
    record.mutable_grant()->set_host_id(host_id);
    record.mutable_grant()->add_block_keys(kBlock.to_integer());
    commit_record(record, unix_ms);
  }

  void free_block(std::int64_t unix_ms) {
    proto::LogRecord record;
    record.mutable_free()->add_block_keys(kBlock.to_integer());
    commit_record(record, unix_ms);
  }

  /// Returns "TENANT/HOST/VM" for each candidate, "VM until END" for each former VM, and "gap
  /// START-END" for each gap.
  std::vector<std::string> look_up_port(std::int64_t start_unix_ms, std::int64_t duration_ms = 0) {
    const LookupResult result =
        look_up_leases(options.directory,
                       {kEndpoint, start_unix_ms, start_unix_ms + duration_ms, flush_recorder()});
    std::vector<std::string> lines;
    for (const auto& [lease_id, lease] : result.leases) {
      for (const auto& [attachment_id, vm] : lease.candidate_vms) {
        lines.push_back(fmt::format("{}/{}/{}", lease.tenant, lease.host, vm.name()));
      }
      for (const auto& [attachment_id, former] : lease.former_vms) {
        lines.push_back(fmt::format("{} until {}", former.vm.name(), former.end_unix_ms));
      }
    }
    for (const Gap& gap : result.gaps) {
      lines.push_back(
          fmt::format("gap {}-{}", gap.start_unix_ms.value_or(0), gap.end_unix_ms.value_or(0)));
    }
    return lines;
  }

  bool flushes_each_entry = true;
  TemporaryDirectory directory;
  HistoryOptions options{.directory = directory.get_path() / "history", .min_available_bytes = 0};
  EventLoop loop;
  /// Its uncertainty also applies to new entries.
  WallTime wall_time{get_unix_milliseconds()};
  ClusterState state;
  std::vector<DecodedEntry> entries;
  std::optional<HistoryRecorder> recorder;
};

}  // namespace blocknat::history
