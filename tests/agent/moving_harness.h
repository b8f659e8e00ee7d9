#pragma once

#include "state/resources/underlay.h"
#include "tests/agent/agent_harness.h"

namespace blocknat::agent {

inline constexpr VmId kMovedVmId{12};
inline constexpr std::uint64_t kGuestAddress = 0x525400000001;
inline constexpr Endpoint kPeerEndpoint{{10, 2, 0, 1}, 6081};

/// One host of a move from kVmId to kMovedVmId. Each has kHostId, and knows the other as "peer".
class MovingHarness : public AgentHarness {
 public:
  MovingHarness() {
    committed.set_enabled_features(committed.enabled_features() | to_mask(Feature::Migration));
    router_next_hops = {get_border_endpoint(1)};
  }

  /// Commits the announced move. A destination needs `source_leases`.
  void announce_move(bool is_source,
                     const google::protobuf::RepeatedPtrField<proto::Lease>& source_leases = {}) {
    proto::HostConfig& config = *committed.mutable_config();
    proto::HostMove& host_move = *config.add_moves();
    host_move.mutable_peer()->set_name("peer");
    host_move.mutable_peer()->set_uid(kHostId.get_value());
    set_underlay(*host_move.mutable_peer(), kPeerEndpoint);
    *host_move.mutable_source_leases() = source_leases;
    proto::Move& move = *host_move.mutable_move();
    *move.mutable_source() = *move.mutable_destination() = config.vms(0);
    move.mutable_destination()->set_attachment_id(kMovedVmId.get_value());
    (is_source ? move.mutable_source() : move.mutable_destination())
        ->set_host_uid(kHostId.get_value());
    if (!is_source) {
      config.mutable_vms()->DeleteSubrange(0, 1);
    }
    commit();
  }

  proto::Move& get_move() { return *committed.mutable_config()->mutable_moves(0)->mutable_move(); }

  void set_guest(std::uint64_t address) {
    guest = {address, /*is_present=*/address != 0};
    core->handle_guest_change(current_time);
  }

  GuestStatus guest;
  std::vector<proto::MigrationMessage> peer_messages;

 private:
  GuestStatus get_guest_status(VmId /*vm_id*/) const override { return guest; }
  void send_to_peer(HostIndex /*host_index*/, const proto::Host& /*peer*/,
                    const proto::MigrationMessage& message) override {
    peer_messages.push_back(message);
  }
};

}  // namespace blocknat::agent
