#include "agent/nat/pending_packet_queue.h"

#include <algorithm>

namespace blocknat::nat {
namespace {

constexpr Duration kRetryInterval = 20ms;

/// A large datagram counts as several packets, which bounds the queue in bytes too.
std::uint32_t get_queue_cost(std::size_t packet_length) {
  constexpr std::size_t kBytesPerUnit = 2048;
  return static_cast<std::uint32_t>(1 + packet_length / kBytesPerUnit);
}

}  // namespace

bool PendingPacketQueue::add_packet(const Packet& packet, const ParsedPacket& parsed,
                                    bool needs_space) {
  const std::uint32_t cost = get_queue_cost(packet.length);
  // A VM may queue as much as remains free, so one VM never fills the queue.
  if (host_.pending_cost + cost_ + cost > host_.options.max_pending_packets) {
    return false;
  }
  packets_.push_back({host_.current_time + host_.options.pending_timeout,
                      parsed,
                      needs_space,
                      {packet.data, packet.data + packet.length}});
  host_.pending_cost += cost;
  cost_ += cost;
  ++host_.counters.queued_packets;
  return true;
}

void PendingPacketQueue::remove_packets(const std::function<bool(PendingPacket&)>& is_finished) {
  packets_.remove_if([&](PendingPacket& pending) {
    if (!is_finished(pending)) {
      return false;
    }
    const std::uint32_t cost = get_queue_cost(pending.bytes.size());
    host_.pending_cost -= cost;
    cost_ -= cost;
    return true;
  });
}

void PendingPacketQueue::expire_packets() {
  for (PendingPacket& pending : packets_) {
    pending.deadline = host_.current_time;
  }
}

bool PendingPacketQueue::take_retry(bool have_ports_changed) {
  if (!have_ports_changed && host_.current_time < retry_time_) {
    return false;
  }
  retry_time_ = host_.current_time + kRetryInterval;
  return true;
}

std::uint32_t PendingPacketQueue::count_port_requests() const {
  return static_cast<std::uint32_t>(
      std::ranges::count(packets_, false, &PendingPacket::needs_space));
}

}  // namespace blocknat::nat
