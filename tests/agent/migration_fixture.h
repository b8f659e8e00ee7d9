#pragma once

#include <gtest/gtest.h>

#include "agent/nat/vm.h"
#include "tests/agent/moving_harness.h"

namespace blocknat::agent {

inline constexpr LeaseId kTransferredLeaseId{9};
inline constexpr std::uint64_t kOtherGuestAddress = kGuestAddress + 1;
/// From the last packet of a UDP flow to the end of its hold.
inline constexpr Duration kTupleLifetime = kUdpTimeout + kReuseDelay;

inline LongHold make_hold(std::uint16_t port, std::uint16_t remote_port) {
  return {.group_endpoint = {kPublicAddress, port},
          .port_bits = 1,
          .protocol = static_cast<std::uint8_t>(IpProtocol::Udp),
          .remote = {kServer.address, remote_port},
          .end_time = 600s};
}

/// Both agents of a move (S13), with a scripted leader.
class MigrationTest : public testing::Test {
 protected:
  MigrationTest() {
    for (MovingHarness* host : {&source, &destination}) {
      host->start_process();
      host->commit();
      host->commit_registration();
      for (auto& [endpoint, reply] : host->border_replies) {
        reply.revision = {1, 1000};
      }
    }
    source.set_guest(kGuestAddress);
    source.add_lease(1);
    // The hosts' clocks differ.
    destination.advance_time(10s);
  }

  void run_for(Duration duration) {
    const Duration step = duration < 1s ? 1ms : 20ms;
    for (Duration elapsed{}; elapsed < duration; elapsed += step) {
      for (const auto& [sender, receiver] :
           {std::pair(&source, &destination), std::pair(&destination, &source)}) {
        sender->advance_time(step);
        for (proto::MigrationMessage& message : std::exchange(sender->peer_messages, {})) {
          edit_message(message);
          sealed_lease_count += message.slice().leases_size();
          max_hold_count = std::max(max_hold_count, message.slice().long_holds_size());
          receiver->core->handle_peer_message(sender_name, message, receiver->current_time);
        }
      }
    }
  }

  TunneledPacket open_flow() {
    source.commit();
    return source.send_request(5000).value_or(TunneledPacket());
  }

  /// Enables endpoint-independent mapping, and opens a flow that is not DNS on the source.
  Endpoint open_mapped_flow() {
    for (MovingHarness* host : {&source, &destination}) {
      proto::GatewayConfig& config = *host->committed.mutable_config()->mutable_gateways(0);
      config.mutable_gateway()->set_endpoint_independent_mapping(true);
      host->commit();
    }
    return source.send_request(5000, kVmId, {kServer.address, 3478}).value().public_endpoint;
  }

  /// Returns the public endpoint of the moved socket of open_mapped_flow toward another server
  /// port.
  Endpoint open_moved_flow(std::uint16_t server_port) {
    return destination.send_request(5000, kMovedVmId, {kServer.address, server_port})
        .value()
        .public_endpoint;
  }

  /// Gives the destination another VM, with the ports from 1152.
  void add_neighbor() {
    proto::HostConfig& config = *destination.committed.mutable_config();
    proto::Vm& neighbor = *config.add_vms() = config.vms(0);
    neighbor.set_attachment_id(kVmId.get_value() - 1);
    neighbor.set_address(kVmAddress.get_value() + 1);
    neighbor.set_interface("vnet1");
    destination.add_lease(2);
    destination.committed.mutable_leases(0)->set_vm_ids(0, neighbor.attachment_id());
    destination.commit();
  }

  void announce_move() {
    source.announce_move(/*is_source=*/true);
    destination.announce_move(/*is_source=*/false, source.committed.leases());
    run_for(300ms);
  }

  void switch_guest(std::uint64_t address = kGuestAddress) {
    destination.set_guest(address);
    run_for(100ms);
  }

  void declare_move(Duration duration = 100ms) {
    source.committed.mutable_config()->mutable_vms()->DeleteSubrange(0, 1);
    *destination.committed.mutable_config()->add_vms() = destination.get_move().destination();
    for (MovingHarness* host : {&source, &destination}) {
      host->get_move().set_is_declared(true);
      host->commit();
    }
    run_for(duration);
  }

  /// Changes both hosts' committed states, but delivers neither.
  void stage_transfer() {
    proto::Lease& lease = *destination.committed.add_leases() = source.committed.leases(0);
    lease.set_lease_id(kTransferredLeaseId.get_value());
    lease.set_vm_ids(0, kMovedVmId.get_value());
    lease.set_is_reissued(true);
    source.committed.clear_leases();
    for (MovingHarness* host : {&source, &destination}) {
      host->get_move().set_transfer_sequence(1);
    }
  }

  void transfer_block() {
    ASSERT_EQ(destination.reports.back().moves(0).state(), proto::MoveReport::RECEIVED);
    stage_transfer();
    source.commit();
    destination.commit();
    run_for(100ms);
  }

  void move_vm(std::uint64_t guest_address = kGuestAddress) {
    announce_move();
    switch_guest(guest_address);
    declare_move();
    transfer_block();
  }

  bool send_reply_to_destination(TunneledPacket request) {
    request.lease_id = kTransferredLeaseId;
    return destination.send_reply(request);
  }

  static nat::Vm& get_vm(MovingHarness& host, VmId vm_id) {
    return *host.get_host().get_translator().find_vm(vm_id);
  }
  int count_moved_records() {
    return get_vm(destination, kMovedVmId).get_tables().get_state().record_count;
  }
  bool is_held_on_destination(std::uint16_t port, std::uint16_t remote_port) {
    return destination.get_host().get_translator().get_long_holds().is_tuple_held(
        {kPublicAddress.get_value(), kServer.address.get_value(), port, remote_port,
         IpProtocol::Udp},
        nat::kAnyOtherGuest);
  }
  bool is_in_probation() {
    return destination.get_host()
        .get_translator()
        .find_lease(kTransferredLeaseId)
        ->is_in_probation();
  }

  MovingHarness source;
  MovingHarness destination;
  std::string sender_name = "peer";
  int sealed_lease_count = 0;
  /// Of one slice.
  int max_hold_count = 0;
  std::function<void(proto::MigrationMessage&)> edit_message = [](proto::MigrationMessage&) {};
};

}  // namespace blocknat::agent
