#include "tests/fastpath/agent_under_test.h"

#include "agent/flow/table.h"
#include "agent/nat/flow_tables.h"
#include "io/clock.h"

namespace blocknat::fastpath {

AgentUnderTest::AgentUnderTest(Backend backend, nat::GatewayConfig gateway,
                               std::uint32_t tunnel_mtu)
    : store_(create_store(backend)),
      translator({.tunnel_mtu = tunnel_mtu, .min_bucket_count = 256}, store_, *this,
                 get_monotonic_time()) {
  const MonotonicTime current_time = get_monotonic_time();
  gateway.min_ports_per_vm = kLeasesPerVm * gateway.block_size;  // No block is spare.
  translator.set_gateway(gateway, current_time);
  for (const nat::VmIndex index : {0, 1}) {
    translator_indexes_.push_back(
        translator.add_vm({VmId(index + 1), gateway.id, kVmAddress, index}, current_time).value());
  }
  for (std::uint16_t index = 0; index < 2 * kLeasesPerVm; ++index) {
    translator.add_lease({.id = LeaseId(index + 1),
                          .gateway_id = gateway.id,
                          .address = Ipv4Address(203, 0, 113, 1),
                          .first_port = static_cast<std::uint16_t>(kLeaseSpacing * (index + 1)),
                          .port_count = static_cast<std::uint16_t>(gateway.block_size),
                          .vm_ids = {VmId(1 + index / kLeasesPerVm)}},
                         current_time);
  }
  run_timers();
  if (backend != Backend::UserSpace) {
    load_fast_path(tunnel_mtu);
  }
  if (backend == Backend::Vhost) {
    vhost.emplace(*pins_, get_maps());
  }
}

std::optional<Frame> AgentUnderTest::run_backend(const char* program_name, unsigned interface_index,
                                                 const Frame& frame) {
  return vhost ? vhost->forward_frame(interface_index, frame)
               : run_program(get_programs(), program_name, interface_index, frame);
}

nat::TableStore& AgentUnderTest::create_store(Backend backend) {
  if (backend == Backend::UserSpace) {
    return heap_store_;
  }
  pins_ = PinDirectory::create_private().value();
  return kernel_store_.emplace(regions_.emplace(*pins_), AgentMapSet::open(pins_).value());
}

void AgentUnderTest::load_fast_path(std::uint32_t tunnel_mtu) {
  fast_path.emplace(*pins_, get_maps(),
                    AgentFastPathOptions{.underlay = kLocalUnderlay, .tunnel_mtu = tunnel_mtu});
  fast_path->set_programs(AgentFastPath::load_programs(get_maps()).value());
  fast_path->set_host_id(kHostId);
  fast_path->set_daemon_deadline(kNoDeadline);
  for (const nat::VmIndex index : {0, 1}) {
    gateways_[index].set_vm_mac_address(get_vm_mac_address(index));
    fast_path->attach_vm({.vm_id = VmId(index + 1),
                          .interface_index = kFirstVmInterface + index,
                          .mtu = 1500,
                          .gateway = &gateways_[index]});
  }
  EXPECT_TRUE(fast_path->get_border_routes().set_members({kBorder.address}));
  fast_path->get_border_routes().set_selected_borders(
      std::array{kBorder, kBorder, kBorder, kBorder});
  const AgentSettings& settings = get_maps().settings.get_elements<AgentSettings>().front();
  EXPECT_TRUE(wait_until([&] { return settings.routes[kBorderRouteCount - 1].next_hop.mtu != 0; }));
}

void AgentUnderTest::enable_direct_egress() const {
  AgentSettings& settings = get_maps().settings.get_elements<AgentSettings>().front();
  std::ranges::fill(settings.fabric_routes, settings.routes[0].next_hop);
  const std::uint32_t address = Ipv4Address(203, 0, 113, 1).get_value();
  const bool is_accepted = true;
  EXPECT_TRUE(get_maps().direct_addresses.store_value(&address, &is_accepted));
  settings.egress_deadline_ns = UINT64_MAX;
}

void AgentUnderTest::run_timers() {
  translator.poll_signals(get_monotonic_time());
  do {
    translator.handle_timeout(get_monotonic_time());
    store_.wait_for_tables();
  } while (translator.get_next_deadline() <= get_monotonic_time() + 10ms);
}

void AgentUnderTest::send_from_vm(nat::VmIndex vm_index, Bytes packet) {
  const auto frame = fast_path
                         ? run_backend("forward_outbound", kFirstVmInterface + vm_index,
                                       {kGatewayMacAddress, get_vm_mac_address(vm_index), packet})
                         : std::nullopt;
  if (!frame) {
    send_to_translator(vm_index, std::move(packet));
  } else if (frame->source == kGatewayMacAddress) {
    send_to_vm(frame->destination.back(), frame->packet);
  } else {
    const TunnelPacket tunneled = decapsulate_packet(frame->packet);
    EXPECT_EQ(std::tie(frame->destination, tunneled.source, tunneled.destination, tunneled.host_id),
              std::tie(kRouterMacAddress, kLocalUnderlay.address, kBorder, kHostId));
    send_to_border(tunneled.lease_id, tunneled.packet);
  }
}

flow::Flow* AgentUnderTest::find_flow(nat::VmIndex vm_index, Endpoint client, Endpoint server,
                                      IpProtocol protocol) {
  const nat::VmIndex index = translator_indexes_[vm_index];
  const flow::TableView view{store_.find_state(index),
                             {store_.find_table(index, 0), store_.find_table(index, 1)}};
  flow::Context context{.view = &view,
                        .key = {client.address.get_value(), server.address.get_value(), client.port,
                                server.port, protocol}};
  return flow::find_flow<flow::Direction::Outbound>(context, *view.state)
             ? flow::find_record(context, context.slot)
             : nullptr;
}

std::vector<flow::Flow*> AgentUnderTest::list_port_records(std::uint16_t public_port) {
  std::vector<flow::Flow*> records;
  for (const nat::VmIndex index : translator_indexes_) {
    for (const std::uint32_t table : {0U, 1U}) {
      for (flow::Bucket& bucket :
           std::span(store_.find_table(index, table),
                     store_.find_state(index)->tables.get_bucket_count(table))) {
        nat::visit_used_records(bucket, [&](std::uint32_t record_index) {
          if (bucket.flows[record_index].public_port == public_port) {
            records.push_back(&bucket.flows[record_index]);
          }
        });
      }
    }
  }
  return records;
}

void AgentUnderTest::set_flow_age(nat::VmIndex vm_index, Endpoint client, Endpoint server,
                                  Duration age, IpProtocol protocol) {
  if (flow::Flow* record = find_flow(vm_index, client, server, protocol)) {
    record->control.time_ms = to_milliseconds(get_monotonic_time().time_since_epoch() - age);
  }
}

void AgentUnderTest::send_to_translator(nat::VmIndex vm_index, Bytes packet) {
  nat::Packet batch{.translator = &translator,
                    .data = packet.data(),
                    .length = static_cast<std::uint32_t>(packet.size()),
                    .vm_index = translator_indexes_[vm_index]};
  nat::translate_outbound({&batch, 1}, get_monotonic_time());
  if (batch.should_forward) {
    send_to_border(batch.lease_id, {batch.data, batch.length});
  }
}

void AgentUnderTest::send_from_border(LeaseId lease_id, Bytes packet) {
  if (fast_path) {
    const auto frame = run_backend("forward_inbound", kUnderlayInterface,
                                   {.packet = encapsulate_packet({kBorder.address, kLocalUnderlay,
                                                                  kHostId, lease_id, packet})});
    if (frame) {
      send_to_vm(frame->destination.back(), frame->packet);
      return;
    }
  }
  nat::Packet batch{.translator = &translator,
                    .data = packet.data(),
                    .lease_id = lease_id,
                    .length = static_cast<std::uint32_t>(packet.size())};
  nat::translate_inbound({&batch, 1}, get_monotonic_time());
  if (batch.should_forward) {
    send_to_vm(batch.port_handle, {batch.data, batch.length});
  }
}

void AgentUnderTest::send_to_vm(std::uint64_t port_handle, std::span<const std::uint8_t> packet) {
  sent_packets_.push_back({.vm_index = static_cast<nat::VmIndex>(port_handle),
                           .bytes = {packet.begin(), packet.end()}});
}

void AgentUnderTest::send_to_border(LeaseId lease_id, std::span<const std::uint8_t> packet) {
  sent_packets_.push_back({.lease_id = lease_id, .bytes = {packet.begin(), packet.end()}});
}

}  // namespace blocknat::fastpath
