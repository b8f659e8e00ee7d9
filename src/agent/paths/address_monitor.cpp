#include "agent/paths/address_monitor.h"

#include <algorithm>
#include <utility>

namespace blocknat::agent {

AddressMonitor::Actions AddressMonitor::handle_heartbeat(const Heartbeat& heartbeat,
                                                         MonotonicTime current_time) {
  can_probe_ = heartbeat.can_probe;
  const bool has_replies =
      std::exchange(reply_count_, heartbeat.reply_count) < heartbeat.reply_count &&
      !heartbeat.are_uplinks_idle;
  const bool has_lost_probe = std::ranges::any_of(
      addresses_, [](const auto& entry) { return entry.second.token.has_value(); });
  if (!has_answer_ && has_replies && has_lost_probe && !has_contradictions()) {
    ++contradiction_count_;
  }
  const bool is_round_due = current_time >= next_round_time_;
  if (is_round_due) {
    next_round_time_ = current_time + std::min(heartbeat.reuse_delay / 8, kMaxProbeInterval);
  }
  Actions actions;
  std::map<Ipv4Address, Address> addresses;
  for (const Ipv4Address public_address : heartbeat.addresses) {
    const auto known = addresses_.find(public_address);
    Address& address = addresses[public_address];
    if (known != addresses_.end() && known->second.token && !is_unverified()) {
      address.unanswered_count = std::min(known->second.unanswered_count + 1, kMaxUnansweredCount);
      address.dropped_probe_count =
          std::min(known->second.dropped_probe_count + 1, kMinDroppedProbeCount);
    }
    address.has_verdict = known != addresses_.end() && known->second.has_verdict;
    if (is_unverified() ? address.has_verdict : address.unanswered_count == kMaxUnansweredCount) {
      address.has_verdict = true;
      actions.verdicts.emplace_back(public_address, is_unverified());
    }
    if (can_probe_ &&
        (is_round_due || known == addresses_.end() || address.unanswered_count != 0)) {
      address.token = random_();
      actions.probes.push_back({heartbeat.host_id, public_address, *address.token});
    }
  }
  addresses_ = std::move(addresses);
  return actions;
}

bool AddressMonitor::handle_answer(const tunnel::AddressProbe& probe) {
  const auto address = addresses_.find(probe.public_address);
  if (address == addresses_.end() || address->second.token != probe.token) {
    return false;
  }
  address->second = {.has_verdict = true};
  has_answer_ = true;
  contradiction_count_ = 0;
  return true;
}

std::optional<Ipv4Address> AddressMonitor::find_reachable_address() const {
  const auto entry = std::ranges::find_if(
      addresses_, [](const auto& other) { return other.second.unanswered_count == 0; });
  return entry != addresses_.end() ? std::optional(entry->first) : std::nullopt;
}

std::size_t AddressMonitor::count_unreachable_addresses() const {
  return std::ranges::count_if(addresses_, [](const auto& entry) {
    return entry.second.unanswered_count == kMaxUnansweredCount;
  });
}

std::vector<Ipv4Address> AddressMonitor::list_dropped_addresses() const {
  std::vector<Ipv4Address> dropped_addresses;
  for (const auto& [public_address, address] : addresses_) {
    if (has_answer_ && address.dropped_probe_count == kMinDroppedProbeCount) {
      dropped_addresses.push_back(public_address);
    }
  }
  return dropped_addresses;
}

}  // namespace blocknat::agent
