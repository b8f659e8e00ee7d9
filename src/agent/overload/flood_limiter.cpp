#include "agent/overload/flood_limiter.h"

#include <algorithm>
#include <utility>

#include "packet/parse.h"

namespace blocknat::agent {
namespace {

/// A reader that finds no more flood packets than this at a wake-up can read twice their rate.
constexpr std::size_t kMaxPacketsPerCompleteRead = 2;
/// A flood that is already limited yields to solicited packets down to this fraction of all
/// packets.
constexpr std::size_t kMinShareDivisor = 8;
/// A probe doubles the admitted floods only if they are below this part of the saturating rate,
/// because a failed probe overflows the queue with other addresses' replies.
constexpr double kMaxProbedLoad = 1.0 / 16;
/// That rate counts as 1% higher after each probe interval, since the reader may have been starved.
constexpr double kSaturatedRateGrowth = 1.01;
/// A limit that admits no packet in an interval relaxes by this many steps.
constexpr unsigned kIdleRelaxingShift = 6;

}  // namespace

void FloodLimiter::TargetLoad::add_packet(std::uint16_t packet_port) {
  ++packet_count;
  if (port_vote_count == 0) {
    port = packet_port;
  }
  port_vote_count = packet_port == port ? port_vote_count + 1 : port_vote_count - 1;
}

std::uint16_t FloodLimiter::TargetLoad::get_flooded_port() const {
  return 2 * port_vote_count > packet_count ? port : FloodLimit::kAllPorts;
}

void FloodLimiter::record_undelivered_packet(std::span<const std::uint8_t> packet) {
  ParsedPacket parsed;
  if ((!is_saturated_ && limits_.empty()) || parse_packet(packet, parsed) != ParseStatus::Ok ||
      parsed.is_fragment) {
    return;
  }
  const FloodTarget target{parsed.destination.address, parsed.protocol};
  if (target_loads_.size() < kMaxTargetCount || target_loads_.contains(target)) {
    ++undelivered_count_;
    target_loads_[target].add_packet(parsed.protocol == IpProtocol::Icmp ? FloodLimit::kAllPorts
                                                                         : parsed.destination.port);
  }
}

bool FloodLimiter::is_flood_dominant() const {
  return (limits_.empty() ? 2 : kMinShareDivisor) * undelivered_count_ > packet_count_;
}

void FloodLimiter::update_limits(QueueState queue, MonotonicTime current_time) {
  has_overflowed_ |= queue.expired_count != expired_count_;
  const std::uint64_t expired_count =
      queue.expired_count - std::exchange(expired_count_, queue.expired_count);
  if (queue.size != 0 || expired_count != 0) {
    next_probe_time_ = current_time + kProbeInterval;
  } else {
    is_saturated_ = false;
  }
  complete_read_count_ += queue.size == 0 ? 1 : 0;
  if (is_saturated_ || !limits_.empty()) {
    // A backlog that shrinks this fast is read before it expires, so a limit would only add loss.
    const bool is_draining = expired_count == 0 && 5 * queue.size < 4 * initial_queue_size_;
    const bool is_flooded = is_saturated_ && !is_draining && is_flood_dominant();
    const bool has_evidence =
        undelivered_count_ >= kMinSampleCount &&
        undelivered_count_ + expired_count + queue.size >= kMinFloodPacketCount;
    if (current_time - interval_start_time_ < kInterval || (is_flooded && !has_evidence)) {
      return;
    }
    // Packets that were not read say nothing about the floods.
    if (expired_count == 0 && (packet_count_ != 0 || queue.size == 0)) {
      relax_limits(is_flooded, current_time);
    }
    if (is_flooded) {
      tighten_limits(current_time);
      saturated_rate_ =
          static_cast<double>(packet_count_) / to_seconds(current_time - interval_start_time_);
      probe_packet_count_ = 0;
      probe_start_time_ = current_time;
    }
  }
  interval_start_time_ = current_time;
  initial_queue_size_ = queue.size;
  is_saturated_ = queue.size != 0;
  complete_read_count_ = 0;
  packet_count_ = 0;
  undelivered_count_ = 0;
  if (!target_loads_.empty()) {
    target_loads_.clear();
  }
}

std::optional<LimitedPorts> FloodLimiter::take_limited_ports() {
  LimitedPorts ports = std::exchange(limited_ports_, {});
  for (const auto& [target, limit] : limits_) {
    limited_ports_.emplace(target, limit.port);
  }
  const bool is_confined = !std::exchange(has_overflowed_, false) && !ports.empty();
  return is_confined ? std::optional(ports) : std::nullopt;
}

std::size_t FloodLimiter::get_undelivered_count(FloodTarget target) const {
  const auto load = target_loads_.find(target);
  return load == target_loads_.end() ? 0 : load->second.packet_count;
}

bool FloodLimiter::is_target_flooded(FloodTarget target) const {
  // At least half of the mean.
  return 2 * get_undelivered_count(target) * target_loads_.size() >= undelivered_count_;
}

void FloodLimiter::tighten_limits(MonotonicTime current_time) {
  for (const auto& [target, load] : target_loads_) {
    if (!is_target_flooded(target) ||
        (limits_.size() == kMaxLimitCount && !limits_.contains(target))) {
      continue;
    }
    FloodLimit& limit = limits_.try_emplace(target, load.get_flooded_port()).first->second;
    if (limit.port != load.get_flooded_port()) {
      limit.port = FloodLimit::kAllPorts;
    }
    limited_ports_.emplace(target, limit.port);
    limit.sampling_shift = std::min(limit.sampling_shift + kTighteningShift, kMaxSamplingShift);
    relax_times_[target] = current_time + kRelaxDelay;
  }
}

bool FloodLimiter::take_probe(MonotonicTime current_time) {
  probe_packet_count_ += undelivered_count_;
  if (current_time < next_probe_time_) {
    return false;
  }
  next_probe_time_ = current_time + kProbeInterval;
  saturated_rate_ *= kSaturatedRateGrowth;
  const Duration interval = current_time - std::exchange(probe_start_time_, current_time);
  return static_cast<double>(std::exchange(probe_packet_count_, 0)) <=
         kMaxProbedLoad * saturated_rate_ * to_seconds(interval);
}

void FloodLimiter::relax_limits(bool is_flooded, MonotonicTime current_time) {
  const bool is_probe_due = take_probe(current_time);
  // One step doubles a target's packets. Each target has an equal share of the maximum.
  const std::size_t max_packet_count = std::max(kMaxPacketsPerCompleteRead * complete_read_count_,
                                                packet_count_ / (2 * kMinShareDivisor));
  for (auto& [target, limit] : limits_) {
    if (is_flooded && is_target_flooded(target)) {
      continue;
    }
    const std::size_t packet_count = get_undelivered_count(target);
    MonotonicTime& relax_time =
        relax_times_.try_emplace(target, current_time + kRelaxDelay).first->second;
    if (packet_count * limits_.size() > max_packet_count) {
      relax_time = current_time + kRelaxDelay;
      limit.sampling_shift -= is_probe_due ? 1 : 0;
    } else if (current_time >= relax_time) {
      limit.sampling_shift -=
          std::min(limit.sampling_shift, packet_count == 0 ? kIdleRelaxingShift : 1);
    }
  }
  std::erase_if(limits_, [](const auto& entry) { return entry.second.sampling_shift == 0; });
  std::erase_if(relax_times_, [this](const auto& entry) { return !limits_.contains(entry.first); });
}

}  // namespace blocknat::agent
