#pragma once

#include <functional>
#include <map>
#include <tuple>

#include "sim/standin/traffic/address_plan.h"
#include "sim/standin/traffic/internet_servers.h"
#include "sim/standin/traffic/vm_endpoints.h"
#include "tests/standin/test_plan.h"

namespace blocknat::sim {

/// The VMs and servers of a scenario in virtual time, joined by a minimal NAT that never reuses a
/// port. Tests plant defects in that NAT through the two filters.
class TestNetwork {
 public:
  explicit TestNetwork(const std::string& text) : plan(make_test_plan(text)) {}

  const TrafficStatistics& run_scenario() {
    for (; !vms_.is_finished(); current_time += 1ms) {
      step_callback();
      vms_.advance_time(current_time);
      servers_.advance_time(current_time);
      while (!outbound_.packets.empty() || !inbound_.packets.empty()) {
        forward_packets();
      }
    }
    return statistics;
  }

  const Plan plan;
  TrafficStatistics statistics;
  Duration current_time{};
  /// Each filter may change a translated packet, and returns false to drop it.
  std::function<bool(Packet&)> outbound_filter = [](Packet&) { return true; };
  std::function<bool(Delivery&)> inbound_filter = [](Delivery&) { return true; };
  /// Runs before each step of the VMs, and may advance `current_time`.
  std::function<void()> step_callback = [] {};

  void start_replacement_vms(std::size_t fault_index) { vms_.start_replacement_vms(fault_index); }

  void count_zone_bytes(const Packet& packet, std::uint32_t border_index) {
    servers_.count_zone_bytes(packet, border_index);
  }

 private:
  /// Passes each packet through the wire format.
  struct Queue final : PacketSink {
    void send_packet(const Packet& packet) override {
      std::vector<std::uint8_t> bytes(get_encoded_size(packet));
      encode_packet(packet, bytes.data());
      decode_packet(bytes, packets.emplace_back());
    }
    std::vector<Packet> packets;
  };

  /// Each host has its own range of 8,192 ports on the gateway's first address.
  Endpoint map_source(const Packet& packet) {
    const PlannedVm& vm = plan.vms[packet.tag.vm];
    const auto [entry, is_new] = public_endpoints_.try_emplace({packet.tag.vm, packet.source.port});
    if (is_new) {
      entry->second = {
          get_public_address(plan.gateways[vm.gateway].addresses[0]),
          static_cast<std::uint16_t>(1024 + vm.host * 8192 + port_count_by_host_[vm.host]++)};
    }
    return entry->second;
  }

  void forward_packets() {
    for (Packet& packet : std::exchange(outbound_.packets, {})) {
      packet.source = map_source(packet);
      if (outbound_filter(packet)) {
        servers_.handle_packets({&packet, 1}, current_time);
      }
    }
    for (const Packet& packet : std::exchange(inbound_.packets, {})) {
      Delivery delivery{packet.tag.vm, packet};
      delivery.packet.destination = {Ipv4Address(plan.vms[delivery.vm].private_address),
                                     packet.tag.private_port};
      if (inbound_filter(delivery)) {
        vms_.handle_deliveries({&delivery, 1}, current_time);
      }
    }
  }

  Queue outbound_;
  Queue inbound_;
  VmEndpoints vms_{plan, std::vector<bool>(plan.vms.size(), true), 1, outbound_, statistics};
  InternetServers servers_{plan, {}, inbound_, statistics};
  std::map<std::pair<std::uint32_t, std::uint16_t>, Endpoint> public_endpoints_;
  std::map<std::uint32_t, std::uint16_t> port_count_by_host_;
};

}  // namespace blocknat::sim
