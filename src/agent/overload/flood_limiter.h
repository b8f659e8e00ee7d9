#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <utility>

#include "base/address.h"
#include "base/time.h"
#include "packet/headers.h"

namespace blocknat::agent {

/// The destination of an inbound flood.
struct FloodTarget {
  Ipv4Address public_address;
  IpProtocol protocol = IpProtocol::Udp;

  auto operator<=>(const FloodTarget&) const = default;
  friend std::size_t hash_value(FloodTarget target) {
    return hash_value(Endpoint{target.public_address, static_cast<std::uint16_t>(target.protocol)});
  }
};

/// Admits a random one in 2^`sampling_shift` of a target's packets to `port`.
struct FloodLimit {
  static constexpr std::uint16_t kAllPorts = 0;

  std::uint16_t port = kAllPorts;
  unsigned sampling_shift = 0;

  bool operator==(const FloodLimit&) const = default;
};

using FloodLimits = std::map<FloodTarget, FloodLimit>;
using LimitedPorts = std::set<std::pair<FloodTarget, std::uint16_t>>;

/// Decides which inbound packets the kernel should drop ahead of the tunnel socket's queue, so that
/// a flood to one public address does not displace other tenants' replies and the borders' probe
/// replies.
///
/// A limit starts or tightens after an interval in which the queue did not drain and most packets
/// reached no VM. It relaxes once the admitted part of the flood has hardly queued for kRelaxDelay,
/// and after each kProbeInterval without a backlog if it is far below the rate that saturated the
/// reader.
class FloodLimiter {
 public:
  static constexpr Duration kInterval = 50ms;
  /// A flood that resumes within this time still has its limit.
  static constexpr Duration kRelaxDelay = 750ms;
  /// Packets that arrive in bursts queue at any rate, so only a higher rate shows spare capacity.
  static constexpr Duration kProbeInterval = 1s;
  /// A saturated interval continues until it has this many undelivered, expired or queued
  /// packets, of which kMinSampleCount were read.
  static constexpr std::size_t kMinFloodPacketCount = 1024;
  static constexpr std::size_t kMinSampleCount = 32;
  static constexpr unsigned kTighteningShift = 3;
  static constexpr unsigned kMaxSamplingShift = 12;
  static constexpr std::size_t kMaxLimitCount = 64;
  static constexpr std::size_t kMaxTargetCount = 1024;

  struct QueueState {
    /// An estimate of the number of packets that remain queued.
    std::size_t size = 0;
    /// The total of the packets that were discarded unread, because they had waited too long.
    std::uint64_t expired_count = 0;
  };

  /// Counts inbound packets, whether or not they reached a VM.
  void record_packets(std::size_t packet_count) { packet_count_ += packet_count; }
  /// Ignores a fragment, which may reach a VM as part of its datagram.
  void record_undelivered_packet(std::span<const std::uint8_t> packet);

  /// Called after each read of the socket, and at least every kInterval while there are limits.
  void update_limits(QueueState queue, MonotonicTime current_time);

  /// Reports that the queue may have dropped packets of any address.
  void record_overflow() { has_overflowed_ = true; }
  /// Returns the targets and FloodLimit::port values to which the losses since the last call are
  /// confined, or nothing if they may concern any packet.
  std::optional<LimitedPorts> take_limited_ports();

  const FloodLimits& get_limits() const { return limits_; }
  /// Continues the limits of a predecessor process.
  void set_limits(FloodLimits limits) { limits_ = std::move(limits); }

 private:
  /// A target's undelivered packets in the current interval, with a majority vote on their port.
  struct TargetLoad {
    std::size_t packet_count = 0;
    std::size_t port_vote_count = 0;
    std::uint16_t port = FloodLimit::kAllPorts;

    void add_packet(std::uint16_t packet_port);
    std::uint16_t get_flooded_port() const;
  };

  bool is_flood_dominant() const;
  std::size_t get_undelivered_count(FloodTarget target) const;
  bool is_target_flooded(FloodTarget target) const;
  void tighten_limits(MonotonicTime current_time);
  /// Returns true if a probe is due, and twice the admitted floods would not saturate the reader.
  bool take_probe(MonotonicTime current_time);
  /// If `is_flooded`, keeps the limits that tighten_limits will tighten.
  void relax_limits(bool is_flooded, MonotonicTime current_time);

  FloodLimits limits_;
  /// The end of each limit's kRelaxDelay.
  std::map<FloodTarget, MonotonicTime> relax_times_;
  /// Since the last take_limited_ports.
  LimitedPorts limited_ports_;
  bool has_overflowed_ = false;
  std::uint64_t expired_count_ = 0;
  MonotonicTime next_probe_time_;
  /// The packets per second that the reader handled when it was last saturated.
  double saturated_rate_ = INFINITY;
  /// The undelivered packets since the last probe or saturation.
  std::size_t probe_packet_count_ = 0;
  MonotonicTime probe_start_time_;

  MonotonicTime interval_start_time_;
  std::size_t initial_queue_size_ = 0;
  /// Whether the queue has had a backlog since `interval_start_time_`.
  bool is_saturated_ = false;
  /// Reads that emptied the queue.
  std::size_t complete_read_count_ = 0;
  std::size_t packet_count_ = 0;
  std::size_t undelivered_count_ = 0;
  boost::unordered_flat_map<FloodTarget, TargetLoad> target_loads_;
};

}  // namespace blocknat::agent
