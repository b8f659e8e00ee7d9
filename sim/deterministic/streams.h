#pragma once

#include <map>

#include "agent/nat/translator.h"
#include "base/ids.h"
#include "sim/deterministic/tagged_packet.h"

namespace blocknat::deterministic {

/// UDP and ICMP peers that repeat a reply long after its flow has ended, and ignore unreachables.
/// P1 covers a stream until its block's holder has missed it for the timeout plus `reuse_delay`, so
/// a stream stops before that. Packets that are lost while no running agent holds the block do not
/// count.
///
/// Some streams lose every packet once their VM has heard them. After the release of their block,
/// no other VM may get their tuples within `stream_reuse_delay` (S10).
class Streams {
 public:
  explicit Streams(World& world) : world_(world) {}

  void start_stream(const TaggedPacket& reply);
  /// Notes that `packet` has reached an agent that holds its block.
  void record_arrival(const TaggedPacket& packet);
  bool has_stream(std::uint32_t flow_id) const { return missed_counts_.contains(flow_id); }

  /// Notes that the VM has received `packet` under `lease_id`, after its own last packet.
  void record_delivery(const TaggedPacket& packet, Endpoint public_endpoint, LeaseId lease_id);
  void record_release(LeaseId lease_id);
  /// For a restore or a forced cold start, which may lose the long holds.
  void forget_lost_streams() { lost_streams_.clear(); }
  /// Checks that the tuple of `request` is not that of another VM's lost stream.
  void check_request(const TaggedPacket& request);
  /// Checks that the host's new leases have brought the long holds of the lost streams.
  void check_holder(const nat::Translator& translator);

 private:
  struct LostStream {
    std::uint32_t flow_id = 0;
    Endpoint server;
    LeaseId lease_id;
    Duration last_delivery_time{};
    bool is_released = false;
  };

  bool is_protected(const LostStream& stream) const;
  void continue_stream(const TaggedPacket& reply, Duration end_time);

  World& world_;
  /// By flow ID: the packets that were sent to a holder since the last arrival.
  std::map<std::uint32_t, int> missed_counts_;
  /// By flow ID.
  std::map<std::uint32_t, int> delivery_counts_;
  std::map<std::pair<Endpoint, IpProtocol>, LostStream> lost_streams_;
};

}  // namespace blocknat::deterministic
