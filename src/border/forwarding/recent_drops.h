#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "base/address.h"
#include "base/time.h"
#include "packet/parse.h"
#include "protocol/tunnel.h"

namespace blocknat::border {

/// The public addresses whose inbound packets the border may just have dropped. Address probes have
/// their own queue, so they return nevertheless, and must report those drops (S10). Thread-safe.
class RecentDrops {
 public:
  static constexpr Duration kLifetime = 1s;
  /// The default UDP hold. Probes miss the sporadic drops of other ports' packets during a flood,
  /// so for this long after one, the flood's drops are reported for the whole address.
  static constexpr Duration kRangeReportDelay = 180s;

  RecentDrops() { std::ranges::fill(address_end_times_, MonotonicTime::min()); }

  /// For packets whose destinations are unknown.
  void record_drop(MonotonicTime current_time) { end_time_ = current_time + kLifetime; }
  void record_drop(Ipv4Address address, MonotonicTime current_time) {
    address_end_times_[get_index(address)].store(current_time + kLifetime,
                                                 std::memory_order_relaxed);
  }
  /// For a packet that was read. Only a whole UDP or TCP packet names the ports that it concerns.
  void record_drop(const ParsedPacket& packet, MonotonicTime current_time) {
    const auto [address, port] = packet.destination;
    if ((packet.protocol == IpProtocol::Udp || packet.protocol == IpProtocol::Tcp) &&
        !packet.is_fragment) {
      const RangeDrop drop{to_milliseconds((current_time + kLifetime).time_since_epoch()),
                           port / kRangeSize};
      const RangeDrop previous = range_drops_[get_index(address)].exchange(drop);
      if (previous.range_index != drop.range_index && previous.is_recent(current_time)) {
        record_drop(address, current_time);
      }
    } else {
      record_drop(address, current_time);
    }
  }

  /// Sets the drops in the answer `probe`. They may include those of an address with the same
  /// index.
  void fill_answer(tunnel::AddressProbe& probe, MonotonicTime current_time) const {
    const std::size_t index = get_index(probe.public_address);
    const RangeDrop drop = range_drops_[index].load();
    const MonotonicTime address_end_time = address_end_times_[index].load();
    probe.has_recent_drops = current_time < std::max(end_time_.load(), address_end_time);
    if (!probe.has_recent_drops && drop.is_recent(current_time)) {
      probe.has_recent_drops = true;
      if (current_time >= address_end_time + kRangeReportDelay) {
        probe.first_dropped_port = static_cast<std::uint16_t>(drop.range_index * kRangeSize);
      }
    }
  }

 private:
  /// A prime, so that the addresses of different prefixes rarely collide.
  static constexpr std::size_t kSlotCount = 4093;
  static constexpr std::uint16_t kRangeSize = tunnel::AddressProbe::kDropRangeSize;

  struct RangeDrop {
    std::int64_t end_time_ms : 56;
    std::int64_t range_index : 8;

    bool is_recent(MonotonicTime current_time) const {
      return current_time < MonotonicTime(end_time_ms * 1ms);
    }
  };

  static std::size_t get_index(Ipv4Address address) { return address.get_value() % kSlotCount; }

  std::atomic<MonotonicTime> end_time_;
  std::array<std::atomic<MonotonicTime>, kSlotCount> address_end_times_;
  /// The last drop with a port. One in another range also sets the address's end time.
  std::array<std::atomic<RangeDrop>, kSlotCount> range_drops_;
};

}  // namespace blocknat::border
