#pragma once

#include <deque>
#include <map>

#include "base/ids.h"
#include "protocol/resources.pb.h"
#include "sim/deterministic/tagged_packet.h"

namespace blocknat::deterministic {

class HostNode;

/// The VMs' connections. It checks P1 and P4 on what the VMs receive. Every VM has the same private
/// address, ports and TCP sequence numbers, so only the NAT's own state keeps their flows apart.
class Workload {
 public:
  explicit Workload(World& world) : world_(world) {}

  /// Opens single connections and bursts on random VMs until `end_time`.
  void offer_traffic(Duration end_time);
  /// Opens `count` short TCP connections on each VM of `gateway_name`.
  void open_connections(const std::string& gateway_name, std::size_t count);
  /// Opens a TCP connection on each VM that has none established.
  void connect_idle_vms();
  /// Succeeds if every VM has a connection, and every open one had a reply since `start_time`.
  Status check_connectivity(Duration start_time) const;

  /// Succeeds if every open connection had a reply since `start_time`.
  Status check_replies(Duration start_time) const;
  /// Opens connections that stay open.
  void open_lasting_connections(const proto::Vm& vm, std::size_t count,
                                IpProtocol protocol = IpProtocol::Tcp);
  /// Returns the ID of a new UDP flow with one request.
  std::uint32_t open_datagram_flow(const proto::Vm& vm);
  /// Returns a further reply to such a flow, or nothing until its VM has received the first.
  std::optional<TaggedPacket> make_reply(std::uint32_t flow_id) const;

  void add_guest(const std::string& interface, HostNode& host) {
    guests_[interface] = {.address = ++last_guest_address_, .hosts = {&host}};
  }
  /// Gives the interface to a guest with another address.
  void replace_guest(const std::string& interface);
  /// Returns the previous host.
  HostNode& move_guest(const std::string& interface, HostNode& host);
  /// Starts the guest again on `host`. Its former instance keeps sending, exempt from P4.
  void restart_guest(const std::string& interface, HostNode& host);
  /// Ends the flows of such former instances.
  void stop_former_guests();
  HostNode& get_guest_host(const std::string& interface) const {
    return *guests_.at(interface).hosts.back();
  }
  std::uint64_t get_guest_address(const std::string& interface) const {
    return guests_.at(interface).address;
  }
  /// Exempts from P4 the flows of a guest that start before `end_time`.
  void exempt_guest(const std::string& interface, Duration end_time) {
    guests_.at(interface).exemption_end_time = end_time;
  }

  void receive_packet(const std::string& interface, std::span<const std::uint8_t> bytes);
  void record_public_endpoint(std::uint32_t flow_id, Endpoint endpoint);
  /// Returns the address of the guest that has opened the flow.
  std::uint64_t get_flow_guest(std::uint32_t flow_id) const {
    return flows_.at(flow_id - 1).guest_address;
  }
  /// Returns the hosts on which the flow's interface has been.
  const std::vector<HostNode*>& list_hosts(std::uint32_t flow_id) const {
    return guests_.at(flows_.at(flow_id - 1).interface).hosts;
  }

  /// Exempts from P4 the flows of `host` that start before `end_time`.
  void exempt_host(const Node& host, Duration end_time);
  /// Records that the borders may not hear `host` until `end_time`.
  void record_silence(const Node& host, Duration end_time);
  /// Returns whether a fault explains a leader's decision, made now, that `host` is silent.
  bool may_revoke_host(const Node& host) const;
  /// Exempts from P4 the flows on `address`.
  void exempt_address(Ipv4Address address) { exempt_addresses_.push_back(address); }

 private:
  enum class State { Opening, Established, Closing, Ended };

  struct Flow {
    std::uint32_t id = 0;
    std::string interface;
    std::uint64_t guest_address = 0;
    HostNode* host = nullptr;
    IpProtocol protocol = IpProtocol::Tcp;
    std::uint16_t private_port = 0;
    Duration start_time{};
    /// Duration::max() for a connection that stays open.
    Duration lifetime{};
    State state = State::Opening;
    Duration reply_time{};
    Endpoint public_endpoint;
    LeaseId lease_id;
    /// It was not protected when its guest left a host.
    bool is_exempt = false;
    /// With source rules: the gateway as the host had it when the flow started.
    std::optional<proto::Gateway> gateway;
  };

  struct Guest {
    std::uint64_t address = 0;
    /// The last one is the current one.
    std::vector<HostNode*> hosts;
    Duration exemption_end_time = Duration::min();
  };

  void open_flow(const proto::Vm& vm, IpProtocol protocol, Duration lifetime);
  void continue_flow(Flow& flow);
  void send_packet(const Flow& flow, std::uint8_t tcp_flags, std::uint32_t sequence);
  void handle_reply(Flow& flow, std::uint8_t tcp_flags);
  void handle_rejection(Flow& flow);
  std::optional<proto::Gateway> find_applied_gateway(const Flow& flow) const;
  /// Checks a new flow's `address` against the source rules, unless they have changed meanwhile.
  void check_source_address(const Flow& flow, Ipv4Address address);
  bool is_declared(const Flow& flow) const;
  bool is_protected(const Flow& flow) const;
  bool has_open_connection(const proto::Vm& vm) const;

  World& world_;
  std::deque<Flow> flows_;
  /// By interface, indexed by the private port.
  std::map<std::string, std::vector<Flow*>> vm_flows_;
  std::map<std::string, Guest> guests_;
  std::uint64_t last_guest_address_ = 0;
  std::map<std::size_t, Duration> exemption_end_times_;
  std::map<std::size_t, Duration> silence_end_times_;
  std::vector<Ipv4Address> exempt_addresses_;
};

}  // namespace blocknat::deterministic
