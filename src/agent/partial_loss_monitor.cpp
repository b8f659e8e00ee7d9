#include "agent/partial_loss_monitor.h"

#include <algorithm>
#include <cmath>

namespace blocknat::agent {
namespace {

/// Returns the routine probes per address and hold, which is never 0.
std::size_t get_required_probe_count(const PartialLossMonitor::Heartbeat& heartbeat) {
  return PartialLossMonitor::kProbesPerBorderAndHold *
         std::max<std::size_t>(heartbeat.border_count, 1);
}

}  // namespace

PartialLossMonitor::Actions PartialLossMonitor::handle_heartbeat(const Heartbeat& heartbeat,
                                                                 MonotonicTime current_time) {
  std::erase_if(addresses_,
                [&](const auto& entry) { return !heartbeat.addresses.contains(entry.first); });
  for (const auto& [public_address, is_reachable] : heartbeat.addresses) {
    Address& address = addresses_[public_address];
    address.hold_duration = std::min(address.hold_duration, heartbeat.hold_duration);
    if (heartbeat.is_paused) {
      address.tokens.clear();
      address.sample.reset();
      if (address.lost_path) {
        // Routine probes may not find the path again before a hold ends.
        address.lost_path = {.path_bits = address.lost_path->path_bits, .start_time = current_time};
      }
    }
    const auto required = heartbeat.required_revisions.find(public_address);
    address.required_revision =
        required != heartbeat.required_revisions.end() ? required->second : tunnel::LogPosition{};
  }
  if (addresses_.empty() || heartbeat.is_paused || current_time < next_heartbeat_time_) {
    return {};
  }
  next_heartbeat_time_ = current_time + kMinHeartbeatInterval;
  Actions actions;
  std::size_t sample_count = 0;
  for (auto& [public_address, address] : addresses_) {
    collect_lost_probes(address, heartbeat.border_count, current_time);
    sample_count += address.sample ? 1 : 0;
    if (address.lost_path && address.lost_path->has_fault()) {
      actions.has_new_lost_path |= !std::exchange(address.lost_path->is_saved, true);
    }
    if (const std::optional<MonotonicTime> fault_time = find_fault_time(address)) {
      // The fault began before the first lost probe, most probably by less than a quarter hold.
      const Duration hold_duration =
          std::max(address.hold_duration, get_min_hold_duration(heartbeat));
      actions.losses.emplace_back(public_address, current_time - *fault_time + hold_duration / 4);
    }
  }
  const std::size_t routine_probe_count = take_routine_probe_count(heartbeat);
  for (auto& [public_address, address] : addresses_) {
    if (!heartbeat.addresses.at(public_address)) {
      continue;
    }
    std::size_t probe_count = routine_probe_count;
    if (address.sample) {
      if (!heartbeat.is_congested) {
        probe_count = std::max<std::size_t>(kMaxSampleProbeCount / sample_count, 1);
      }
      probe_count = std::min(
          probe_count, kSampleSizePerBorder * heartbeat.border_count - address.sample->sent_count);
      address.sample->sent_count += probe_count;
    }
    while (address.tokens.size() < probe_count) {
      actions.probes.push_back(
          {heartbeat.host_id, public_address, *address.tokens.insert(random_()).first});
    }
  }
  repeat_lost_probes(heartbeat, actions.probes);
  return actions;
}

std::optional<MonotonicTime> PartialLossMonitor::find_fault_time(const Address& address) {
  MonotonicTime time = MonotonicTime::max();
  if (address.sample && address.sample->has_fault) {
    time = address.sample->start_time;
  }
  if (address.lost_path && address.lost_path->has_fault()) {
    time = std::min(time, address.lost_path->start_time);
  }
  return time != MonotonicTime::max() ? std::optional(time) : std::nullopt;
}

void PartialLossMonitor::repeat_lost_probes(const Heartbeat& heartbeat,
                                            std::vector<tunnel::AddressProbe>& probes) {
  const std::size_t path_count = std::ranges::count_if(
      addresses_, [](const auto& entry) { return entry.second.lost_path.has_value(); });
  for (auto& [public_address, address] : addresses_) {
    if (!address.lost_path || !heartbeat.addresses.at(public_address)) {
      continue;
    }
    LostPath& path = *address.lost_path;
    const std::size_t probe_count =
        heartbeat.is_congested || path.has_fault()
            ? 1
            : std::clamp<std::size_t>(kMaxRepetitionCount / path_count, 1, kMinLossCount);
    while (path.tokens.size() < probe_count) {
      const std::uint64_t token = (random_() & ~tunnel::AddressProbe::kPathMask) | path.path_bits;
      path.tokens.insert(token);
      probes.push_back({heartbeat.host_id, public_address, token});
    }
  }
}

void PartialLossMonitor::collect_lost_probes(Address& address, std::size_t border_count,
                                             MonotonicTime current_time) {
  if (address.lost_path) {
    address.lost_path->lost_count += std::exchange(address.lost_path->tokens, {}).size();
  } else if (!address.tokens.empty()) {
    address.lost_path = {.path_bits = *address.tokens.begin() & tunnel::AddressProbe::kPathMask,
                         .start_time = current_time};
  }
  const std::size_t lost_count = std::exchange(address.tokens, {}).size();
  std::optional<Sample>& sample = address.sample;
  if (!sample) {
    if (lost_count != 0) {
      sample = {.start_time = current_time};
    }
    return;
  }
  sample->lost_count += lost_count;
  const bool is_lossy = sample->lost_count >= kMinLossCount;
  const bool is_complete = sample->sent_count >= kSampleSizePerBorder * border_count;
  sample->has_fault |= is_lossy;
  if (sample->border_addresses.size() >= border_count || (is_complete && !is_lossy)) {
    sample.reset();
  } else if (is_complete) {
    sample = {.start_time = sample->start_time, .has_fault = true};
  }
}

double PartialLossMonitor::compute_routine_rate(const Heartbeat& heartbeat) const {
  const auto compute_required_rate = [&](Duration hold_duration) {
    return static_cast<double>(get_required_probe_count(heartbeat)) /
           static_cast<double>(std::max<std::int64_t>((hold_duration - kDetectionDelay) / 1s, 1));
  };
  Duration hold_duration = heartbeat.hold_duration;
  for (const auto& [public_address, address] : addresses_) {
    hold_duration = std::min(hold_duration, address.hold_duration);
  }
  const double budget_share = static_cast<double>(kMaxRoutineProbeCount) /
                              static_cast<double>(std::max<std::size_t>(addresses_.size(), 1));
  return std::min(compute_required_rate(hold_duration),
                  std::max({budget_share, 1.0, compute_required_rate(kMaxHoldDuration)}));
}

std::size_t PartialLossMonitor::take_routine_probe_count(const Heartbeat& heartbeat) {
  routine_rates_.push_front(compute_routine_rate(heartbeat));
  routine_rates_.resize(std::min<std::size_t>(routine_rates_.size(), kMaxHoldDuration / 1s));
  double count = 0;
  probe_credit_ = std::modf(probe_credit_ + routine_rates_.front(), &count);
  return static_cast<std::size_t>(count);
}

Duration PartialLossMonitor::get_min_hold_duration(const Heartbeat& heartbeat) const {
  auto remaining_count = static_cast<double>(get_required_probe_count(heartbeat));
  Duration duration = kDetectionDelay;
  // The oldest known rate also stands for the time before it, such as a predecessor's.
  double rate = compute_routine_rate(heartbeat);
  for (const double earlier_rate : routine_rates_) {
    rate = earlier_rate;
    if (remaining_count <= rate) {
      break;
    }
    remaining_count -= rate;
    duration += 1s;
  }
  return std::min<Duration>(duration + std::lround(1000 * remaining_count / rate) * 1ms,
                            kMaxHoldDuration);
}

void PartialLossMonitor::handle_answer(Ipv4Address border_address,
                                       const tunnel::AddressProbe& probe) {
  const auto entry = addresses_.find(probe.public_address);
  if (entry == addresses_.end() || (probe.has_recent_drops && !probe.first_dropped_port)) {
    return;
  }
  Address& address = entry->second;
  if (probe.revision != tunnel::LogPosition{} && probe.revision < address.required_revision) {
    return;
  }
  if (address.lost_path && address.lost_path->tokens.contains(probe.token)) {
    address.lost_path.reset();
  }
  if (address.tokens.erase(probe.token) != 0 && address.sample) {
    address.sample->border_addresses.insert(border_address);
  }
}

void PartialLossMonitor::export_state(proto::HandoverHost& state) const {
  for (const auto& [public_address, address] : addresses_) {
    if (address.lost_path) {
      proto::HandoverLostPath& path = *state.add_lost_paths();
      path.set_public_address(public_address.get_value());
      path.set_path_bits(address.lost_path->path_bits);
    }
  }
}

void PartialLossMonitor::import_state(const proto::HandoverHost& state,
                                      MonotonicTime current_time) {
  for (const proto::HandoverLostPath& path : state.lost_paths()) {
    addresses_[Ipv4Address(path.public_address())].lost_path = {
        .path_bits = path.path_bits() & tunnel::AddressProbe::kPathMask,
        .start_time = current_time};
  }
}

}  // namespace blocknat::agent
