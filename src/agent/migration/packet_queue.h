#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace blocknat::migration {

/// The packets of one VM that wait while its table is frozen.
class PacketQueue {
 public:
  /// Time inside the NAT counts as lateness (P1), so older packets are discarded.
  static constexpr Duration kMaxAge = 500ms;
  static constexpr std::size_t kMaxByteCount = 8 << 20;

  struct Entry {
    MonotonicTime time;
    /// Invalid for an outbound packet.
    LeaseId lease_id;
    std::vector<std::uint8_t> bytes;
  };

  /// The caller then discards the excess.
  void push_packet(LeaseId lease_id, std::span<const std::uint8_t> packet,
                   MonotonicTime current_time) {
    entries_.push_back({current_time, lease_id, {packet.begin(), packet.end()}});
    byte_count_ += get_cost(entries_.back());
  }

  /// Requires a packet.
  Entry pop_packet() {
    Entry entry = std::move(entries_.front());
    entries_.pop_front();
    byte_count_ -= get_cost(entry);
    return entry;
  }

  /// Returns true if the first packet is too old, or the queue is above its limit.
  bool has_excess(MonotonicTime current_time) const {
    return byte_count_ > kMaxByteCount || current_time >= get_expiry_time();
  }
  MonotonicTime get_expiry_time() const {
    return entries_.empty() ? kNoDeadline : entries_.front().time + kMaxAge;
  }

  void discard_outbound_packets() {
    std::erase_if(entries_, [this](const Entry& entry) {
      byte_count_ -= entry.lease_id.is_valid() ? 0 : get_cost(entry);
      return !entry.lease_id.is_valid();
    });
  }

  std::size_t get_size() const { return entries_.size(); }

 private:
  static std::size_t get_cost(const Entry& entry) { return sizeof entry + entry.bytes.size(); }

  std::deque<Entry> entries_;
  std::size_t byte_count_ = 0;
};

}  // namespace blocknat::migration
