#include "controller/fencing/zone_confirmation.h"

#include <fmt/format.h>

#include <algorithm>

#include "state/resources/apply_error.h"

namespace blocknat::controller {
namespace {

/// Returns the kind and name of a node of `zone` that is known to run.
std::optional<std::string> find_running_node(ClusterView view, const ControllerOptions& options,
                                             const std::string& zone, MonotonicTime current_time) {
  if (options.zone == zone) {
    return "controller " + options.name;
  }
  for (const Peer& peer : view.peers.get_peers()) {
    if (peer.status.zone() == zone && peer.is_reachable(current_time)) {
      return "controller " + peer.name;
    }
  }
  const ResourceSet& resources = view.get_state().get_resources();
  for (const proto::Border& border : resources.get_borders()) {
    if (border.zone() == zone && view.is_border_heard(border, current_time)) {
      return "border " + border.name();
    }
  }
  for (const proto::Host& host : resources.get_hosts()) {
    const HostRecord& record = view.hosts.get_record(HostId(host.uid()));
    const std::optional<MonotonicTime> time =
        std::max({record.report_time, record.border_report_time, record.kernel_report_time});
    if (host.zone() == zone && time && current_time - *time < kHostConnectionTimeout) {
      return "host " + host.name();
    }
  }
  return std::nullopt;
}

proto::ApplyError make_pending_error(const std::string& message) {
  return make_apply_error(proto::ApplyError::UNAVAILABLE, message);
}

}  // namespace

std::optional<proto::ApplyError> ZoneConfirmation::confirm_zone_down(
    const std::string& zone, MonotonicTime current_time) const {
  if (const auto node = find_running_node(view, options, zone, current_time)) {
    return make_apply_error(proto::ApplyError::CONFLICT,
                            fmt::format("zone {} is not down: {} is still heard", zone, *node));
  }
  if (silence_monitor.get_observation_time(current_time) < kHostConnectionTimeout) {
    return make_pending_error("the leader has not listened for the hosts long enough");
  }
  const ClusterState& state = view.get_state();
  proto::BlockList blocks;
  std::size_t pending_count = 0;
  for (const proto::Host& host : state.get_resources().get_hosts()) {
    if (host.zone() != zone) {
      continue;
    }
    for (const HostBlock& block : state.get_leases().get_host_blocks(HostId(host.uid()))) {
      pending_count += block.state != BlockState::Quarantined ? 1 : 0;
      if (block.state == BlockState::Leased &&
          std::cmp_less(blocks.block_keys_size(), kMaxFencesPerRecord)) {
        blocks.add_block_keys(block.key.to_integer());
      }
    }
  }
  // A deleted border would be retired, for which its disk must be erased.
  std::vector<std::string> border_names;
  for (const proto::Border& border : state.get_resources().get_borders()) {
    if (border.zone() == zone) {
      border_names.push_back(border.name());
    }
  }
  if (!blocks.block_keys().empty()) {
    builder.stage_transition(std::move(blocks), BlockState::Fencing);
  } else if (barrier.is_waiting_for_any(border_names)) {
    if (const Status status = barrier.confirm_down(border_names, current_time); !status) {
      return make_pending_error(status.error().message);
    }
  }
  if (pending_count != 0) {
    return make_pending_error(
        fmt::format("{} blocks of zone {} are still fencing", pending_count, zone));
  }
  return std::nullopt;
}

}  // namespace blocknat::controller
