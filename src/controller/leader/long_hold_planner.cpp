#include "controller/leader/long_hold_planner.h"

#include <algorithm>

#include "state/features.h"

namespace blocknat::controller {
namespace {

/// Twice what an agent sends.
constexpr int kMaxHoldsPerBatch = 4096;
constexpr Duration kMinClockInterval = 1s;
constexpr Duration kMaxClockInterval = 60s;
/// Every node may visit all holds when the clock advances.
constexpr Duration kClockIntervalPerHold = 100us;

/// Returns whether `block` belongs to the source of a move to the host, which may translate on it
/// or did so before the move failed.
bool is_moving_to_host(const ClusterState& state, const Block& block, HostId host_id) {
  const LeaseOwners owners = state.get_leases().get_owners(block);
  const auto is_source = [&](const proto::Move* move) {
    return std::ranges::count(owners, VmId(move->source().attachment_id())) != 0;
  };
  const MoveTable& moves = state.get_moves();
  return std::ranges::any_of(moves.list_host_moves(host_id), is_source) ||
         std::ranges::any_of(moves.get_failed_moves().list_host_moves(host_id), is_source);
}

/// Returns whether the only owner of `block` is neither a VM of the block's host nor an end of a
/// move. The destination of a move that has ended without a transfer may have translated on it.
bool has_detached_owner(const ClusterState& state, const Block& block) {
  const LeaseOwners owners = state.get_leases().get_owners(block);
  return owners.size() == 1 && owners[0].is_valid() && !state.is_attached(block.host_id, owners[0]);
}

/// Returns the bits of `hold` for the ports that the host's streams may have used: those of its own
/// blocks, of blocks that are or may have been moving to it, those that a restore or a move of
/// their address has revoked, and free ones that were revoked, perhaps while it was cut off.
std::uint64_t find_permitted_bits(const ClusterState& state, HostId host_id, const LongHold& hold) {
  const LeaseMap& leases = state.get_leases();
  const auto [address, first_port] = hold.group_endpoint;
  const AddressBlocks* const blocks = leases.find_address(address);
  // An address that no gateway has keeps its probations, and all of its ports count as free.
  const std::uint32_t block_size = blocks != nullptr ? blocks->block_size : kMinBlockSize;
  std::uint64_t port_bits = 0;
  for (std::uint32_t port = first_port; port < first_port + LongHold::kGroupSize;
       port += block_size) {
    const BlockKey key{address, static_cast<std::uint16_t>(port & -block_size)};
    if (const Block* const block = leases.find_block(key);
        block == nullptr || block->state == BlockState::Free
            ? leases.needs_probation(key, block_size)
            : block->host_id == host_id || !block->host_id.is_valid() ||
                  is_moving_to_host(state, *block, host_id) || has_detached_owner(state, *block)) {
      port_bits |= LongHold::make_port_bits(key.first_port, block_size);
    }
  }
  return port_bits & hold.port_bits;
}

}  // namespace

bool has_new_long_holds(const ClusterState& state, HostId host_id,
                        const proto::AgentReport& report) {
  return report.long_hold_batch_id() != 0 && report.long_holds_size() <= kMaxHoldsPerBatch &&
         report.long_hold_batch_id() != state.get_long_holds().get_batch_id(host_id) &&
         has_feature(state.get_enabled_features(), Feature::LongHolds);
}

std::size_t LongHoldPlanner::plan_batch(HostId host_id, const proto::AgentReport& report,
                                        MonotonicTime current_time) {
  const ClusterState& state = builder_.get_state();
  if (!has_new_long_holds(state, host_id, report)) {
    return 0;
  }
  proto::LogRecord record;
  proto::LongHoldRecord& output = *record.mutable_long_holds();
  // The reading is rounded down, and a hold must not end early.
  output.set_clock_ms(to_milliseconds(read_clock(current_time)) + 1);
  output.mutable_batch()->set_host_id(host_id.get_value());
  output.mutable_batch()->set_batch_id(report.long_hold_batch_id());
  for (const proto::LongHold& message : report.long_holds()) {
    std::optional<LongHold> hold = decode_long_hold(message);
    if (hold) {
      hold->port_bits = find_permitted_bits(state, host_id, *hold);
    }
    if (hold && hold->port_bits != 0) {
      append_long_hold(*hold, 0s, *output.mutable_holds());
    }
  }
  const std::size_t hold_count = output.holds_size();
  builder_.stage_record(std::move(record));
  return hold_count;
}

void LongHoldPlanner::plan_clock(MonotonicTime current_time) {
  const LongHoldLedger& ledger = builder_.get_state().get_long_holds();
  const LongHoldSet& holds = ledger.get_holds();
  if (holds.is_empty()) {
    return;
  }
  const Duration interval =
      std::max<Duration>(std::clamp(holds.get_first_end_time() - ledger.get_clock(),
                                    kMinClockInterval, kMaxClockInterval),
                         kClockIntervalPerHold * holds.get_hold_count());
  if (const Duration clock = read_clock(current_time); clock >= ledger.get_clock() + interval) {
    proto::LogRecord record;
    record.mutable_long_holds()->set_clock_ms(to_milliseconds(clock));
    builder_.stage_record(std::move(record));
  }
}

Duration LongHoldPlanner::read_clock(MonotonicTime current_time) {
  if (!origin_time_) {
    origin_time_ = current_time - builder_.get_state().get_long_holds().get_clock();
  }
  return current_time - *origin_time_;
}

}  // namespace blocknat::controller
