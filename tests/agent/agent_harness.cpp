#include "tests/agent/agent_harness.h"

#include "state/resources/underlay.h"

namespace blocknat::agent {
namespace {

class TunnelInjector final : public DatagramSink {
 public:
  explicit TunnelInjector(AgentHarness& harness) : harness_(harness) {}
  void send_datagrams(std::span<const Datagram> datagrams) override {
    harness_.core->handle_tunnel_datagrams(datagrams, harness_.current_time);
  }

 private:
  AgentHarness& harness_;
};

void declare_gateway(proto::GatewayConfig& config) {
  config.set_floor_ports_per_vm(16);
  proto::Gateway& gateway = *config.mutable_gateway();
  gateway.set_uid(kGatewayId);
  gateway.set_block_size(64);
  gateway.set_reuse_delay_ms(to_milliseconds(kReuseDelay));
  gateway.set_udp_timeout_ms(to_milliseconds(kUdpTimeout));
  gateway.set_icmp_timeout_ms(to_milliseconds(kUdpTimeout));
  gateway.set_tcp_transitory_timeout_ms(60'000);
  gateway.set_tcp_established_timeout_ms(60'000);
}

}  // namespace

AgentHarness::AgentHarness() {
  committed.mutable_revision()->set_epoch(1);
  committed.set_vm_leases_enabled(true);
  committed.set_enabled_features(to_mask(Feature::LongHolds));
  proto::HostConfig& config = *committed.mutable_config();
  config.mutable_host()->set_uid(kHostId.get_value());
  declare_gateway(*config.add_gateways());
  proto::Vm& vm = *config.add_vms();
  vm.set_attachment_id(kVmId.get_value());
  vm.set_gateway_uid(kGatewayId);
  vm.set_address(kVmAddress.get_value());
  vm.set_interface("vnet0");
  for (std::uint32_t id = 1; id <= kBorderCount; ++id) {
    const Endpoint endpoint = get_border_endpoint(id);
    proto::Border& border = *config.add_borders();
    border.set_uid(id);
    set_underlay(border, endpoint);
    border_replies[endpoint] = {
        .host_id = kHostId, .border_id = BorderId(id), .is_forwarding = true};
  }
}

void AgentHarness::create_core(std::vector<std::uint64_t> dead_process_nonces) {
  const HostOptions options{.name = "host-0",
                            .seed = ++process_count_,
                            .dead_process_nonces = std::move(dead_process_nonces),
                            .table_store = table_store.get()};
  core.emplace(std::vector{options}, *this, *this, nullptr, current_time);
}

void AgentHarness::start_process(std::vector<std::uint64_t> dead_process_nonces) {
  core.reset();
  table_store = std::make_unique<nat::HeapTableStore>();
  checkpoint = {};
  create_core(std::move(dead_process_nonces));
  core->handle_session_open(0, current_time);
}

Status AgentHarness::resume_process(const proto::HandoverState& handover) {
  create_core({});
  BLOCKNAT_RETURN_IF_ERROR(core->import_state({checkpoint, handover}, current_time));
  core->handle_session_open(0, current_time);
  return {};
}

void AgentHarness::commit_registration() {
  committed.set_incarnation(reports.back().expected_incarnation() + 1);
  committed.set_process_nonce(reports.back().process_nonce());
  committed.clear_leases();
  commit();
}

void AgentHarness::start_with_lease() {
  start_process();
  commit();
  commit_registration();
  add_lease(1);
  commit();
}

void AgentHarness::add_lease(std::uint64_t lease_id, proto::Lease::State state) {
  proto::Lease& lease = *committed.add_leases();
  lease.set_lease_id(lease_id);
  lease.set_gateway_id(kGatewayId);
  lease.set_address(kPublicAddress.get_value());
  lease.set_first_port(1024 + 64 * lease_id);
  lease.set_port_count(64);
  lease.add_vm_ids(kVmId.get_value());
  lease.set_state(state);
}

void AgentHarness::commit(Duration duration) {
  committed.mutable_revision()->set_sequence(committed.revision().sequence() + 1);
  committed.set_config_digest(hash_bytes(committed.config().SerializeAsString()));
  deliver_update(committed, duration);
}

void AgentHarness::deliver_update(const proto::AgentUpdate& update, Duration duration) {
  core->handle_update(0, update, current_time);
  advance_time(duration);
}

void AgentHarness::advance_time(Duration duration) {
  const MonotonicTime end_time = current_time + duration;
  for (answer_pending_messages(); core->get_next_deadline() <= end_time;
       answer_pending_messages()) {
    current_time = std::max(current_time, core->get_next_deadline());
    core->handle_timeout(current_time);
  }
  current_time = end_time;
}

std::optional<TunneledPacket> AgentHarness::send_request(std::uint16_t source_port, VmId vm_id,
                                                         Endpoint server) {
  std::array<std::uint8_t, 64> buffer{};
  const std::array packets = {build_udp_packet(buffer, {kVmAddress, source_port}, server, {})};
  const std::size_t previous_count = tunneled_packets.size();
  core->handle_device_packets(vm_id, packets, current_time);
  return tunneled_packets.size() == previous_count ? std::nullopt
                                                   : std::optional(tunneled_packets.back());
}

bool AgentHarness::send_reply(const TunneledPacket& request, Endpoint source) {
  const std::size_t previous_count = vm_packets.size();
  deliver_frames([&](Bundler& bundler) {
    constexpr std::size_t kSize = sizeof(Ipv4Header) + sizeof(UdpHeader);
    build_udp_packet(
        {tunnel::append_data(bundler, source, kHostId, request.lease_id, kSize), kSize}, kServer,
        request.public_endpoint, {});
  });
  return vm_packets.size() != previous_count;
}

void AgentHarness::send_fenced(const TunneledPacket& request, std::uint64_t border_sequence) {
  deliver_frames([&](Bundler& bundler) {
    tunnel::append_control(bundler, request.border,
                           tunnel::Fenced{kHostId, request.lease_id, {1, border_sequence}});
  });
}

void AgentHarness::send_report(HostIndex /*host_index*/, const proto::AgentReport& report) {
  reports.push_back(report);
  if (commits_long_holds && report.long_hold_batch_id() != 0) {
    committed.set_long_hold_batch_id(report.long_hold_batch_id());
  }
  has_unanswered_report_ = true;
}

void AgentHarness::switch_controller(HostIndex /*host_index*/, std::string_view /*reason*/) {
  ++controller_switch_count;
}

std::size_t AgentHarness::discard_queued_packets() {
  ++discard_count;
  return 0;
}

void AgentHarness::send_to_device(VmId vm_id, std::span<const std::uint8_t> packet) {
  vm_packets.emplace_back(vm_id, Bytes(packet.begin(), packet.end()));
}

void AgentHarness::send_notice(Endpoint sender, Endpoint failed_border, Duration lifetime) {
  deliver_frames([=](Bundler& bundler) {
    tunnel::append_control(bundler, sender,
                           tunnel::BorderNotice{kHostId, failed_border.address, lifetime});
  });
}

tunnel::WitnessReply AgentHarness::query_witness(const tunnel::WitnessQuery& query) {
  deliver_frames(
      [&](Bundler& bundler) { tunnel::append_control(bundler, get_border_endpoint(1), query); });
  return std::exchange(witness_reply_, {});
}

void AgentHarness::return_path_check(Endpoint border) {
  deliver_frames([&](Bundler& bundler) {
    tunnel::append_control(bundler, border, tunnel::PathCheck{kHostId, border.address});
  });
}

void AgentHarness::send_datagrams(std::span<const Datagram> datagrams) {
  for (const Datagram& datagram : datagrams) {
    tunnel::FrameReader reader(datagram.bytes);
    for (tunnel::Frame frame; reader.read_frame(frame);) {
      if (frame.get_kind() == tunnel::FrameKind::Probe) {
        last_probe = frame.get_probe();
        pending_probes_.emplace(current_time + probe_delay, std::pair(datagram.peer, last_probe));
      } else if (frame.get_kind() == tunnel::FrameKind::AddressProbe) {
        pending_address_probes_.push_back(frame.get_address_probe());
      } else if (frame.get_kind() == tunnel::FrameKind::UplinkReport) {
        reported_uplink_histories.push_back(frame.get_uplink_report().history);
      } else if (frame.get_kind() == tunnel::FrameKind::WitnessReply) {
        witness_reply_ = frame.get_witness_reply();
      } else if (frame.get_kind() == tunnel::FrameKind::PathCheck) {
        path_checks.push_back(frame.get_path_check().silent_border_address);
        path_check_destinations.push_back(datagram.peer);
      } else if (frame.get_kind() == tunnel::FrameKind::Data) {
        const std::uint8_t* packet = frame.get_packet().data();
        const Endpoint source{
            Ipv4Address(view_header<Ipv4Header>(packet).source.get()),
            view_header<UdpHeader>(packet + sizeof(Ipv4Header)).source_port.get()};
        tunneled_packets.push_back({datagram.peer, frame.get_lease_id(), source,
                                    Bytes(packet, packet + frame.get_packet().size())});
      }
    }
  }
}

void AgentHarness::deliver_frames(const std::function<void(Bundler&)>& append_frames) {
  TunnelInjector injector(*this);
  Bundler bundler(injector);
  append_frames(bundler);
  bundler.flush();
}

void AgentHarness::answer_pending_messages() {
  if (std::exchange(has_unanswered_report_, false) && is_controller_answering) {
    core->handle_update(0, committed, current_time);
  }
  for (const tunnel::AddressProbe& probe : std::exchange(pending_address_probes_, {})) {
    const Endpoint border = router_next_hops.empty()
                                ? Endpoint{}
                                : router_next_hops[(probe.token >> 8U) % router_next_hops.size()];
    if (border_replies.contains(border)) {
      deliver_frames([&](Bundler& bundler) { tunnel::append_control(bundler, border, probe); });
    }
  }
  while (!pending_probes_.empty() && pending_probes_.begin()->first <= current_time) {
    const auto [border, probe] = pending_probes_.extract(pending_probes_.begin()).mapped();
    if (const auto reply = border_replies.find(border); reply != border_replies.end()) {
      reply->second.sequence = probe.sequence;
      deliver_frames(
          [&](Bundler& bundler) { tunnel::append_control(bundler, reply->first, reply->second); });
    }
  }
}

}  // namespace blocknat::agent
