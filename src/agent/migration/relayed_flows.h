#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "agent/migration/services.h"

namespace blocknat::migration {

/// What the source of a move sees of the flows whose packets it relays. The destination may fail
/// before it has reported their long holds (S10) or reset their servers, so the source does both.
class RelayedFlows {
 public:
  RelayedFlows(nat::Translator& translator, VmId vm_id) : translator_(translator), vm_id_(vm_id) {}

  /// `packet` has its public endpoint, on the sealed lease `lease_id`.
  template <flow::Direction PacketDirection>
  void track_packet(LeaseId lease_id, std::span<const std::uint8_t> packet);
  /// Cuts off the flows on the leases in `view`, which were not transferred, and forgets all.
  void end_flows(const HostView& view);

 private:
  struct KeyHasher {
    std::size_t operator()(const flow::Key& key) const;
  };

  /// Returns null for an inbound packet without a flow, and while the table is full.
  template <flow::Direction PacketDirection>
  flow::Flow* find_or_add_flow(const nat::Vm& vm, flow::Context& context);
  void remove_idle_flows(const nat::Vm& vm, std::uint32_t time_ms);
  void hold_stream(const nat::Vm& vm, const flow::Key& key);

  nat::Translator& translator_;
  VmId vm_id_;
  /// By the public tuple.
  boost::unordered_flat_map<flow::Key, flow::Flow, KeyHasher> flows_;
  MonotonicTime next_removal_time_;
};

}  // namespace blocknat::migration
