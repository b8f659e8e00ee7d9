#include "history/lease_lookup.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/wall_time.h"
#include "history/former_vms.h"
#include "history/port_tracker.h"
#include "history/segment.h"

namespace blocknat::history {
namespace {

constexpr std::int64_t kMaxClockRegressionMs = 1000;

bool overlaps_query(const LookupQuery& query, std::optional<std::int64_t> start_unix_ms,
                    std::optional<std::int64_t> end_unix_ms) {
  return start_unix_ms.value_or(INT64_MIN) <= query.end_unix_ms &&
         end_unix_ms.value_or(INT64_MAX) >= query.start_unix_ms;
}

void add_gap(const LookupQuery& query, const Gap& gap, LookupResult& result) {
  const bool is_empty =
      gap.start_unix_ms.value_or(INT64_MIN) >= gap.end_unix_ms.value_or(INT64_MAX);
  if (!is_empty && overlaps_query(query, gap.start_unix_ms, gap.end_unix_ms)) {
    result.gaps.push_back(gap);
  }
}

/// Reports the periods in which the records with an uncertain time may have been written.
class UncertainTimeTracker {
 public:
  UncertainTimeTracker(const LookupQuery& query, LookupResult& result)
      : query_(query), result_(result) {}

  void add_record(const proto::HistoryRecord& record) {
    const WallTime time{record.time_unix_ms(), record.time_uncertainty_ms()};
    if (record.is_time_uncompared()) {
      uncompared_unix_ms_ = std::min(uncompared_unix_ms_, time.unix_ms);
      return;
    }
    // The first comparison of a clock also applies to the records before it.
    const std::int64_t first_unix_ms =
        std::min(std::exchange(uncompared_unix_ms_, INT64_MAX), time.unix_ms);
    if (time.uncertainty_ms == 0) {
      flush_gap(time.unix_ms);
      certain_unix_ms_ = time.unix_ms;
    } else {
      earliest_unix_ms_ = std::min(earliest_unix_ms_, first_unix_ms - time.uncertainty_ms);
      latest_unix_ms_ = std::max(latest_unix_ms_, time.get_latest_unix_ms());
    }
  }

  /// The records so far were written before `end_unix_ms`.
  void flush_gap(std::int64_t end_unix_ms) {
    add_gap(query_,
            {std::max(std::exchange(earliest_unix_ms_, INT64_MAX), certain_unix_ms_),
             std::min(std::exchange(latest_unix_ms_, INT64_MIN), end_unix_ms)},
            result_);
  }

 private:
  const LookupQuery& query_;
  LookupResult& result_;
  /// The time of the last record without uncertainty, and the bounds of the later records.
  std::int64_t certain_unix_ms_ = INT64_MIN;
  std::int64_t earliest_unix_ms_ = INT64_MAX;
  std::int64_t latest_unix_ms_ = INT64_MIN;
  std::int64_t uncompared_unix_ms_ = INT64_MAX;
};

void add_match(const ResourceSet& resources, const PortLease& lease, std::uint16_t port,
               LeaseMatches& matches) {
  LeaseMatch& match = matches[lease.lease_id];
  match.first_port = lease.key.first_port;
  match.port_count = lease.block_size;
  match.host_id = lease.host_id;
  match.owner_id = find_port_owner(lease, port);
  if (const auto* gateway = resources.get_gateways().find_by_uid(lease.gateway_id.get_value())) {
    match.gateway = gateway->name();
    match.tenant = gateway->tenant();
  }
  if (const auto* host = resources.get_hosts().find_by_uid(lease.host_id.get_value())) {
    match.host = host->name();
  }
  for (const proto::Vm* vm : list_lease_vms(resources, lease, port)) {
    match.candidate_vms.try_emplace(vm->attachment_id(), *vm);
  }
}

/// Adds the segment's matches and gaps to `result`, with candidate VMs for `hosts` only.
/// `next_start_unix_ms` is empty for the newest segment.
Status replay_segment(const SegmentFile& file, std::optional<std::int64_t> next_start_unix_ms,
                      const LookupQuery& query, const std::set<HostId>& hosts,
                      LookupResult& result) {
  BLOCKNAT_ASSIGN_OR_RETURN(reader, SegmentReader::open(file.path));
  PortTracker tracker(query.endpoint, hosts);
  BLOCKNAT_RETURN_IF_ERROR(tracker.load_snapshot(reader.get_frame()));
  std::int64_t state_unix_ms = file.start_unix_ms;
  const auto match_state_until = [&](std::int64_t end_unix_ms) {
    if (tracker.get_lease() &&
        overlaps_query(query, state_unix_ms, std::max(state_unix_ms, end_unix_ms))) {
      add_match(tracker.get_resources(), *tracker.get_lease(), query.endpoint.port, result.leases);
    }
  };
  UncertainTimeTracker uncertain_times(query, result);
  for (proto::HistoryRecord record;
       reader.advance_frame() && parse_payload(reader.get_frame(), record);) {
    if (record.time_unix_ms() + kMaxClockRegressionMs < state_unix_ms) {
      // One of the two clocks was wrong, so times in between identify no state.
      add_gap(query, {record.time_unix_ms(), state_unix_ms}, result);
    }
    uncertain_times.add_record(record);
    match_state_until(record.time_unix_ms());
    const bool was_holder_unknown = tracker.is_holder_unknown();
    tracker.apply_record(record);
    if (was_holder_unknown && !tracker.is_holder_unknown()) {
      add_gap(query, {file.start_unix_ms, record.time_unix_ms()}, result);
    }
    state_unix_ms = record.time_unix_ms();
  }
  uncertain_times.flush_gap(INT64_MAX);
  if (tracker.is_holder_unknown()) {
    add_gap(query, {file.start_unix_ms, next_start_unix_ms}, result);
  } else if (!next_start_unix_ms && query.is_history_current && reader.get_offset() >= file.size) {
    match_state_until(INT64_MAX);
  } else {
    match_state_until(state_unix_ms);
    add_gap(query, {state_unix_ms, next_start_unix_ms}, result);
  }
  return {};
}

/// The first replay finds the holders, so that the second has to keep only their VMs.
Status search_segment(const SegmentFile& file, std::optional<std::int64_t> next_start_unix_ms,
                      const LookupQuery& query, LookupResult& result) {
  LookupResult holders;
  BLOCKNAT_RETURN_IF_ERROR(replay_segment(file, next_start_unix_ms, query, {}, holders));
  return replay_segment(file, next_start_unix_ms, query, list_holders(holders.leases), result);
}

}  // namespace

std::set<HostId> list_holders(const LeaseMatches& matches) {
  std::set<HostId> hosts;
  for (const auto& [lease_id, match] : matches) {
    hosts.insert(match.host_id);
  }
  return hosts;
}

void match_lease(const ClusterState& state, Endpoint endpoint, LeaseMatches& matches) {
  const AddressBlocks* address = state.get_leases().find_address(endpoint.address);
  if (address == nullptr || endpoint.port < kFirstLeasedPort) {
    return;
  }
  const std::size_t block_index = (endpoint.port - kFirstLeasedPort) / address->block_size;
  const Block& block = address->blocks[block_index];
  if (block.lease_id.is_valid() && can_send(block.state)) {
    add_match(state.get_resources(),
              {address->get_key(block_index), address->block_size, block.lease_id, block.host_id,
               address->gateway_id, state.get_leases().get_owners(block)},
              endpoint.port, matches);
  }
}

LookupResult look_up_leases(const std::filesystem::path& directory, const LookupQuery& query) {
  const std::vector<SegmentFile> files = list_segments(directory);
  const auto get_start_time = [&](std::size_t index) {
    return index < files.size() ? std::optional(files[index].start_unix_ms) : std::nullopt;
  };
  LookupResult result;
  add_gap(query, {.end_unix_ms = get_start_time(0)}, result);
  for (std::size_t index = 0; index < files.size(); ++index) {
    const SegmentFile& file = files[index];
    const auto next_start_unix_ms = get_start_time(index + 1);
    const auto [earliest_unix_ms, latest_unix_ms] =
        std::minmax({file.start_unix_ms, next_start_unix_ms.value_or(INT64_MAX)});
    if (!overlaps_query(query, earliest_unix_ms, latest_unix_ms)) {
      continue;
    }
    if (const Status status = search_segment(file, next_start_unix_ms, query, result); !status) {
      spdlog::warn("cannot replay {}: {}", file.path.string(), status.error().message);
      add_gap(query, {file.start_unix_ms, next_start_unix_ms}, result);
    }
  }
  find_former_vms(directory, query, result.leases);
  return result;
}

}  // namespace blocknat::history
