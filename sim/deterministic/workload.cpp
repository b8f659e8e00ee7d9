#include "sim/deterministic/workload.h"

#include "sim/deterministic/world.h"

namespace blocknat::deterministic {
namespace {

constexpr Ipv4Address kServerAddress{198, 51, 100, 1};
constexpr std::uint16_t kServerPort = 443;
constexpr std::uint16_t kFirstPrivatePort = 1024;
constexpr Duration kUnlimitedLifetime = Duration::max();
constexpr Duration kConnectTimeout = 900ms;

}  // namespace

void Workload::offer_traffic(Duration end_time) {
  Random& random = world_.random;
  if (world_.scheduler.get_time() >= end_time) {
    return;
  }
  world_.scheduler.schedule(random.draw_duration(0s, 100ms),
                            [=, this] { offer_traffic(end_time); });
  const proto::Vm& vm = world_.draw_element(world_.region.get_manifest().vms());
  if (random.draw_bool(0.05)) {
    open_flow(vm, IpProtocol::Tcp, kUnlimitedLifetime);
    return;
  }
  static constexpr std::array kProtocols{IpProtocol::Tcp, IpProtocol::Udp, IpProtocol::Icmp};
  const IpProtocol protocol = world_.draw_element(kProtocols);
  const std::size_t flow_count = random.draw_bool(0.08) ? random.draw_below(100) : 1;
  for (std::size_t index = 0; index < flow_count; ++index) {
    open_flow(vm, protocol, random.draw_bool(0.1) ? random.draw_duration(0s, 5s) : 0s);
  }
}

void Workload::open_connections(const std::string& gateway_name, std::size_t count) {
  for (const proto::Vm& vm : world_.region.get_manifest().vms()) {
    for (std::size_t index = 0; index < count && vm.gateway() == gateway_name; ++index) {
      open_flow(vm, IpProtocol::Tcp, 0s);
    }
  }
}

void Workload::connect_idle_vms() {
  for (const proto::Vm& vm : world_.region.get_manifest().vms()) {
    if (!has_open_connection(vm)) {
      open_flow(vm, IpProtocol::Tcp, kUnlimitedLifetime);
    }
  }
}

Status Workload::check_connectivity(Duration start_time) const {
  for (const proto::Vm& vm : world_.region.get_manifest().vms()) {
    if (!has_open_connection(vm)) {
      return make_error("{} on {} cannot connect", vm.name(), vm.host());
    }
  }
  return check_replies(start_time);
}

void Workload::open_lasting_connections(const proto::Vm& vm, std::size_t count,
                                        IpProtocol protocol) {
  for (std::size_t index = 0; index < count; ++index) {
    open_flow(vm, protocol, kUnlimitedLifetime);
  }
}

std::uint32_t Workload::open_datagram_flow(const proto::Vm& vm) {
  open_flow(vm, IpProtocol::Udp, 0s);
  return flows_.back().id;
}

std::optional<TaggedPacket> Workload::make_reply(std::uint32_t flow_id) const {
  const Flow& flow = flows_.at(flow_id - 1);
  if (flow.reply_time < flow.start_time) {
    return std::nullopt;
  }
  return TaggedPacket{.protocol = flow.protocol,
                      .source = {kServerAddress, kServerPort},
                      .destination = flow.public_endpoint,
                      .flow_id = flow.id};
}

void Workload::replace_guest(const std::string& interface) {
  guests_.at(interface).address = ++last_guest_address_;
  for (Flow* flow : vm_flows_[interface]) {
    flow->state = State::Ended;
  }
}

HostNode& Workload::move_guest(const std::string& interface, HostNode& host) {
  for (Flow* flow : vm_flows_[interface]) {
    flow->is_exempt |= flow->state == State::Established && !is_protected(*flow);
    world_.result.event_counts["connections that must survive a migration"] += is_protected(*flow);
    flow->host = &host;
  }
  HostNode& previous_host = get_guest_host(interface);
  guests_.at(interface).hosts.push_back(&host);
  return previous_host;
}

void Workload::restart_guest(const std::string& interface, HostNode& host) {
  for (Flow* flow : vm_flows_[interface]) {
    flow->is_exempt = true;
  }
  guests_.at(interface).hosts.push_back(&host);
}

void Workload::stop_former_guests() {
  for (Flow& flow : flows_) {
    if (flow.host != &get_guest_host(flow.interface)) {
      flow.state = State::Ended;
    }
  }
}

Status Workload::check_replies(Duration start_time) const {
  for (const Flow& flow : flows_) {
    if (flow.state == State::Established && flow.reply_time < start_time) {
      return make_error("flow {} on {} gets neither a reply nor a reset", flow.id,
                        flow.host->get_name());
    }
  }
  return {};
}

void Workload::receive_packet(const std::string& interface, std::span<const std::uint8_t> bytes) {
  const std::optional<TaggedPacket> packet = decode_packet(bytes);
  const std::vector<Flow*>& flows = vm_flows_[interface];
  const std::size_t flow_index =
      packet ? packet->destination.port - kFirstPrivatePort : flows.size();
  if (flow_index >= flows.size() || packet->source.address != kServerAddress ||
      packet->destination.address != kPrivateAddress) {
    world_.report_violation("unsolicited_delivered: {} received a packet for no socket", interface);
  } else if (packet->flow_id != 0 &&
             get_flow_guest(packet->flow_id) != get_guest_address(interface)) {
    world_.report_violation("misdelivered: {} received the reply to flow {} of another guest on {}",
                            interface, packet->flow_id, flows_.at(packet->flow_id - 1).interface);
  } else if (packet->flow_id == 0) {
    // A bare acknowledgment only asks for the SYN again.
    if (packet->tcp_flags != kTcpAck) {
      handle_rejection(*flows[flow_index]);
    }
  } else if (packet->flow_id == flows[flow_index]->id) {
    if (const Flow& flow = *flows[flow_index]; flow.state == State::Ended) {
      world_.streams.record_delivery(*packet, flow.public_endpoint, flow.lease_id);
    }
    handle_reply(*flows[flow_index], packet->tcp_flags);
  } else if (!is_protected(flows_.at(packet->flow_id - 1))) {
    world_.count_event("late replies on a tuple that their own VM has reused");
  } else {
    world_.report_violation("misdelivered: {} received the reply to flow {} of another socket",
                            interface, packet->flow_id);
  }
}

void Workload::record_public_endpoint(std::uint32_t flow_id, Endpoint endpoint) {
  Flow& flow = flows_.at(flow_id - 1);
  if (flow.public_endpoint != endpoint && is_protected(flow)) {
    world_.report_violation("broken_flow: flow {} moved from {} to {}", flow.id,
                            to_string(flow.public_endpoint), to_string(endpoint));
  }
  if (flow.public_endpoint == Endpoint{} && flow.gateway) {
    check_source_address(flow, endpoint.address);
  }
  if (std::exchange(flow.public_endpoint, endpoint) != endpoint) {
    flow.lease_id = world_.lease_checker.find_lease(flow.host->get_name(), endpoint);
  }
}

std::optional<proto::Gateway> Workload::find_applied_gateway(const Flow& flow) const {
  if (!flow.host->is_alive()) {
    return std::nullopt;
  }
  const proto::HostConfig& config = flow.host->get_agent().get_view().get_config();
  const auto vm = std::ranges::find(config.vms(), flow.interface, &proto::Vm::interface);
  for (const proto::GatewayConfig& gateway : config.gateways()) {
    if (vm != config.vms().end() && vm->gateway_uid() == gateway.gateway().uid()) {
      return gateway.gateway();
    }
  }
  return std::nullopt;
}

void Workload::check_source_address(const Flow& flow, Ipv4Address address) {
  const std::optional<proto::Gateway> gateway = find_applied_gateway(flow);
  if (!gateway || gateway->generation() != flow.gateway->generation() ||
      gateway->source_rules().empty()) {
    return;
  }
  const proto::SourceRule& rule = gateway->source_rules(0);
  const bool is_match = rule.destinations(0).protocol() == static_cast<std::uint8_t>(flow.protocol);
  if (is_match != (rule.addresses(0) == address.get_value())) {
    world_.report_violation("wrong_source: {} flow {} on {} left from {}", to_string(flow.protocol),
                            flow.id, flow.host->get_name(), to_string(address));
  } else if (is_match) {
    world_.count_event("flows from a reserved address");
  }
}

void Workload::exempt_host(const Node& host, Duration end_time) {
  Duration& recorded_time = exemption_end_times_[host.get_index()];
  recorded_time = std::max(recorded_time, end_time);
}

void Workload::record_silence(const Node& host, Duration end_time) {
  Duration& recorded_time = silence_end_times_[host.get_index()];
  recorded_time = std::max(recorded_time, end_time);
}

bool Workload::may_revoke_host(const Node& host) const {
  const auto silence = silence_end_times_.find(host.get_index());
  return silence != silence_end_times_.end() &&
         world_.scheduler.get_time() <= silence->second + kHostTimeout;
}

void Workload::open_flow(const proto::Vm& vm, IpProtocol protocol, Duration lifetime) {
  std::vector<Flow*>& flows = vm_flows_[vm.interface()];
  flows_.push_back({.id = static_cast<std::uint32_t>(flows_.size() + 1),
                    .interface = vm.interface(),
                    .guest_address = get_guest_address(vm.interface()),
                    .host = &get_guest_host(vm.interface()),
                    .protocol = protocol,
                    .private_port = static_cast<std::uint16_t>(kFirstPrivatePort + flows.size()),
                    .start_time = world_.scheduler.get_time(),
                    .lifetime = lifetime});
  flows.push_back(&flows_.back());
  if (world_.has_source_rules) {
    flows_.back().gateway = find_applied_gateway(flows_.back());
  }
  continue_flow(flows_.back());
}

void Workload::continue_flow(Flow& flow) {
  const Duration age = world_.scheduler.get_time() - flow.start_time;
  if (flow.state == State::Opening && age < kConnectTimeout) {
    send_packet(flow, kTcpSyn, 0);
  } else if (flow.state == State::Established && age < flow.lifetime && is_declared(flow)) {
    send_packet(flow, kTcpPsh | kTcpAck, 1);
  } else if (flow.state == State::Established && flow.protocol == IpProtocol::Tcp) {
    flow.state = State::Closing;
    send_packet(flow, world_.random.draw_bool(0.8) ? kTcpFin | kTcpAck : kTcpRst, 1);
  } else {
    flow.state = State::Ended;
    return;
  }
  world_.scheduler.schedule(world_.random.draw_duration(20ms, 700ms),
                            [this, &flow] { continue_flow(flow); });
}

void Workload::send_packet(const Flow& flow, std::uint8_t tcp_flags, std::uint32_t sequence) {
  if (!flow.host->is_running()) {
    return;
  }
  const Endpoint server{kServerAddress,
                        flow.protocol == IpProtocol::Icmp ? std::uint16_t{0} : kServerPort};
  const auto time_ms = static_cast<std::uint32_t>(to_milliseconds(world_.scheduler.get_time()));
  const TaggedPacket packet{flow.protocol, {kPrivateAddress, flow.private_port},
                            server,        tcp_flags,
                            sequence,      sequence,
                            flow.id,       time_ms};
  flow.host->post_packet(0s,
                         [this, &flow, host = flow.host, bytes = encode_packet(packet)]() mutable {
                           if (flow.guest_address == get_guest_address(flow.interface)) {
                             host->receive_vm_packet(flow.interface, bytes);
                           }
                         });
}

void Workload::handle_reply(Flow& flow, std::uint8_t tcp_flags) {
  flow.reply_time = world_.scheduler.get_time();
  if (flow.state == State::Opening) {
    flow.state = State::Established;
    world_.count_event("established connections");
  }
  if ((tcp_flags & (kTcpSyn | kTcpFin)) != 0) {
    send_packet(flow, kTcpAck, (tcp_flags & kTcpSyn) != 0 ? 1 : 2);
  }
}

void Workload::handle_rejection(Flow& flow) {
  if (flow.state == State::Opening) {
    world_.count_event("refused connections");
  } else if (is_protected(flow)) {
    world_.report_violation("broken_flow: flow {} on {} of {} was reset", flow.id,
                            to_string(flow.public_endpoint), flow.host->get_name());
  }
  flow.state = State::Ended;
}

bool Workload::is_declared(const Flow& flow) const {
  return std::ranges::count(world_.region.get_manifest().vms(), flow.interface,
                            &proto::Vm::interface) > 0;
}

bool Workload::is_protected(const Flow& flow) const {
  const auto exemption = exemption_end_times_.find(flow.host->get_index());
  return flow.protocol == IpProtocol::Tcp && flow.state == State::Established && !flow.is_exempt &&
         flow.start_time > guests_.at(flow.interface).exemption_end_time && is_declared(flow) &&
         !world_.lease_checker.is_revocation_justified(flow.lease_id) &&
         (exemption == exemption_end_times_.end() || flow.start_time > exemption->second) &&
         std::ranges::count(exempt_addresses_, flow.public_endpoint.address) == 0;
}

bool Workload::has_open_connection(const proto::Vm& vm) const {
  return std::ranges::any_of(flows_, [&](const Flow& flow) {
    return flow.state == State::Established && flow.lifetime == kUnlimitedLifetime &&
           flow.interface == vm.interface();
  });
}

}  // namespace blocknat::deterministic
