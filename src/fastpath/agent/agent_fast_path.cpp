#include "fastpath/agent/agent_fast_path.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <bit>

#include "fastpath/offload_expander.h"
#include "fastpath/routes.h"
#include "io/device/interfaces.h"
#include "io/entropy.h"
#include "io/socket.h"
#include "packet/checksum.h"
#include "protocol/tunnel_header.h"

namespace blocknat::fastpath {
namespace {

constexpr Duration kRouteRefreshInterval = 1s;
constexpr Duration kRouteRetryInterval = 100ms;

alignas(8) constexpr std::uint8_t kObjectFile[] = {
#include "agent_program.o.inc"
};

constexpr std::array kPrograms{std::pair{kOutboundProgramIndex, "forward_outbound"},
                               std::pair{kInboundProgramIndex, "forward_inbound"}};

EthernetAddresses get_ethernet_addresses(const EthernetGateway& gateway) {
  EthernetAddresses addresses{};
  std::memcpy(&addresses, &gateway.get_outgoing_header(), sizeof addresses);
  return addresses;
}

/// The result calls `set_filter` unless `packet_socket` is -1, even after that has been closed.
std::function<void()> make_filter_setter(
    int packet_socket, const std::function<bool(const FileDescriptor&)>& set_filter) {
  const auto socket = std::make_shared<FileDescriptor>(duplicate_descriptor(packet_socket));
  return [=] {
    if (socket->is_valid() && !set_filter(*socket)) {
      spdlog::warn("cannot replace the socket filter of a bridge port: errno={}", errno);
    }
  };
}

std::uint32_t get_bucket_mask(const BpfObject& object) {
  return static_cast<std::uint32_t>(object.get_array<FlowBucket>("flow_buckets").size() - 1);
}

Result<BpfObject> load_object(std::uint32_t flow_capacity,
                              const std::map<std::string, int>& shared_descriptors) {
  // A flow has two references, so a full table leaves the buckets half empty.
  const std::uint32_t bucket_count =
      std::bit_ceil(std::max(flow_capacity / 4, kFlowBucketsPerDestinationBucket));
  return BpfObject::load(kObjectFile,
                         {{"flow_entries", std::min(flow_capacity + kFirstEntryIndex,
                                                    AgentFastPath::kMaxFlowCapacity)},
                          {"flow_buckets", bucket_count},
                          {"destination_buckets", bucket_count / kFlowBucketsPerDestinationBucket}},
                         shared_descriptors);
}

}  // namespace

Result<std::unique_ptr<AgentFastPath>> AgentFastPath::create(const AgentFastPathOptions& options) {
  BLOCKNAT_RETURN_IF_ERROR(Attachments::check_kernel_support());
  BLOCKNAT_ASSIGN_OR_RETURN(object, load_object(options.flow_capacity, {}));
  BLOCKNAT_ASSIGN_OR_RETURN(upcalls, UpcallRing::open(object));
  return std::unique_ptr<AgentFastPath>(
      new AgentFastPath(std::move(object), std::move(upcalls), options));
}

AgentFastPath::AgentFastPath(BpfObject object, std::unique_ptr<UpcallRing> upcalls,
                             const AgentFastPathOptions& options)
    : options_(options),
      object_(std::move(object)),
      shared_arrays_{object_.retain_array("wakeup_request"), object_.retain_array("vm_ports"),
                     object_.retain_array("opening_queue")},
      upcall_descriptor_(duplicate_descriptor(object_.get_map_descriptor("upcalls"))),
      upcalls_(std::move(upcalls)),
      settings_(object_.get_array<AgentSettings>("settings_map").data()),
      ports_(object_.get_array<VmPort>("vm_ports")),
      openings_(object_.get_array<OpeningQueue>("opening_queue").front()),
      flows_(object_, openings_) {
  *settings_ = {.hash_seed = generate_nonce(),
                .bucket_mask = get_bucket_mask(object_),
                .underlay_address = to_wire(options.underlay.address),
                .underlay_port = to_wire(options.underlay.port),
                .max_segment_size = static_cast<std::uint16_t>(
                    options.tunnel_mtu - sizeof(Ipv4Header) - sizeof(TcpHeader))};
}

Result<BpfObject> AgentFastPath::load_table(std::uint32_t flow_capacity) const {
  std::map<std::string, int> shared_descriptors;
  for (const char* name : {"borders", "counters", "declined_frame", "opening_queue", "port_indexes",
                           "upcalls", "vm_ports", "wakeup_request"}) {
    shared_descriptors[name] = object_.get_map_descriptor(name);
  }
  return load_object(flow_capacity, shared_descriptors);
}

void AgentFastPath::replace_table(const BpfObject& successor) {
  const std::scoped_lock lock(route_mutex_);
  const auto predecessor = std::make_shared<BpfObject>(std::exchange(object_, successor));
  AgentSettings& settings = object_.get_array<AgentSettings>("settings_map").front() = *settings_;
  settings.bucket_mask = get_bucket_mask(object_);
  settings_ = &settings;
  // The attached programs pass on each packet that they cannot match, so a flow is found in one of
  // the two tables at any time. If this fails, the daemon forwards the moved flows for a moment.
  std::map<int, int> replacements;
  for (const auto& [index, name] : kPrograms) {
    const int descriptor = object_.get_program_descriptor(name);
    replacements[predecessor->get_program_descriptor(name)] = descriptor;
    if (const Status status = predecessor->store_program("successor_programs", index, descriptor);
        !status) {
      spdlog::warn("{}", status.error().message);
    }
  }
  flows_.move_flows(object_);
  attachments_.replace_programs(replacements, [predecessor] { *predecessor = {}; });
}

void AgentFastPath::attach_vm(const VmAttachment& attachment) {
  // A VmPort is reused only after its VM is detached and has no entry left.
  std::uint16_t port_index = 0;
  while (port_index < ports_.size() &&
         (ports_[port_index].interface.interface_index != 0 || flows_.has_entries(port_index))) {
    ++port_index;
  }
  if (port_index == ports_.size() || vms_.contains(attachment.port_handle)) {
    return;
  }
  const Vm& vm =
      vms_[attachment.port_handle] = {.port_index = port_index,
                                      .gateway = attachment.gateway,
                                      .bridge_port_socket = attachment.bridge_port_socket};
  const Delivery existing_delivery =
      attachment.may_redirect_to_peer ? Delivery::ReceiveOnPeer : Delivery::Transmit;
  ports_[vm.port_index] = {
      .port_handle = attachment.port_handle,
      .interface = {.interface_index = attachment.interface_index,
                    .max_packet_size =
                        static_cast<std::uint16_t>(std::min(attachment.mtu, options_.vm_mtu)),
                    .delivery = attachment.is_own_tap ? Delivery::Receive : existing_delivery,
                    .ethernet = get_ethernet_addresses(*vm.gateway)},
      .is_bridge_port = vm.bridge_port_socket >= 0};
  HashMap(object_.get_map_descriptor("port_indexes"))
      .store_value(attachment.interface_index, &vm.port_index);
  const auto set_filter = [filter = object_.get_program_descriptor("filter_bridge_port")](
                              const FileDescriptor& socket) {
    return set_socket_option(socket.get(), SOL_SOCKET, SO_ATTACH_BPF, filter);
  };
  attachments_.attach_program(object_.get_program_descriptor("forward_outbound"),
                              attachment.interface_index,
                              attachment.is_own_tap ? Hook::Egress : Hook::Ingress,
                              make_filter_setter(vm.bridge_port_socket, set_filter));
}

void AgentFastPath::detach_vm(std::uint64_t port_handle) {
  if (const auto entry = vms_.find(port_handle); entry != vms_.end()) {
    disable_port(entry->second);
    vms_.erase(entry);
  }
}

void AgentFastPath::stop_forwarding() {
  for (const auto& [port_handle, vm] : vms_) {
    disable_port(vm);
  }
}

void AgentFastPath::disable_port(const Vm& vm) {
  VmPort& port = ports_[vm.port_index];
  const std::uint32_t interface_index = port.interface.interface_index;
  if (interface_index == 0) {
    return;
  }
  // The filter is restored now, and again after an attachment that may still be in progress.
  const auto restore_filter = make_filter_setter(
      vm.bridge_port_socket,
      [mac_address = vm.gateway->get_outgoing_header().source](const FileDescriptor& socket) {
        return attach_gateway_filter(socket, mac_address);
      });
  // The socket must accept frames before the program stops taking them.
  restore_filter();
  // A running program may still read the other fields.
  publish_word(port.interface.interface_index, 0);
  HashMap(object_.get_map_descriptor("port_indexes")).erase_key(interface_index);
  attachments_.detach_program(interface_index, restore_filter);
}

void AgentFastPath::set_borders(HostId host_id, const std::set<Ipv4Address>& members,
                                std::span<const Endpoint> selected) {
  settings_->host_id = host_id.get_value();
  const HashMap borders(object_.get_map_descriptor("borders"));
  for (const Ipv4Address address : members_) {
    if (!members.contains(address)) {
      borders.erase_key(to_wire(address).raw);
      settings_->border_cache[get_border_cache_index(to_wire(address))] = {};
    }
  }
  for (const bool is_member = true; const Ipv4Address address : members) {
    if (!members_.contains(address)) {
      borders.store_value(to_wire(address).raw, &is_member);
    }
    settings_->border_cache[get_border_cache_index(to_wire(address))] = to_wire(address);
  }
  members_ = members;
  const std::scoped_lock lock(route_mutex_);
  if (!std::ranges::equal(selected, selected_borders_)) {
    selected_borders_.assign(selected.begin(), selected.end());
    std::ranges::fill(settings_->routes, TunnelRoute{});
    route_thread_.request_poll();
  }
}

Duration AgentFastPath::refresh_routes() {
  std::unique_lock lock(route_mutex_);
  const std::vector<Endpoint> borders = selected_borders_;
  lock.unlock();
  if (underlay_interfaces_.empty()) {
    for (const unsigned interface_index : list_addressed_interfaces(options_.underlay.address)) {
      attach_to_underlay(interface_index);
    }
  }
  Duration delay = kRouteRefreshInterval;
  std::vector<TunnelRoute> routes;
  for (const Endpoint border : borders) {
    NextHop& next_hop =
        routes.emplace_back(resolve_tunnel_route(options_.underlay.address, border)).next_hop;
    next_hop.mtu = std::min(next_hop.mtu, options_.tunnel_mtu + tunnel::kEncapsulationOverhead);
    attach_to_underlay(next_hop.interface_index);
    delay = next_hop.interface_index == 0 ? kRouteRetryInterval : delay;
  }
  lock.lock();
  if (borders == selected_borders_) {
    std::ranges::copy(routes, settings_->routes);
  }
  return delay;
}

nat::OffloadHandle AgentFastPath::install_flow(const nat::OffloadedFlow& flow) {
  const std::optional<std::uint16_t> port_index = prepare_port(flow);
  return port_index ? flows_.install_flow(flow, *port_index) : nat::kNoOffloadHandle;
}

bool AgentFastPath::offer_ports(const nat::PortOffer& offer) {
  const std::optional<std::uint16_t> port_index = prepare_port(offer.pattern);
  return port_index && flows_.offer_ports(offer, *port_index);
}

std::optional<std::uint16_t> AgentFastPath::prepare_port(const nat::OffloadedFlow& flow) {
  const auto entry = vms_.find(flow.port_handle);
  if (flow.protocol == IpProtocol::Icmp || entry == vms_.end()) {
    return std::nullopt;
  }
  const Vm& vm = entry->second;
  VmPort& port = ports_[vm.port_index];
  VmPort updated_port = port;
  updated_port.interface.ethernet = get_ethernet_addresses(*vm.gateway);
  updated_port.interface.block_size = static_cast<std::uint16_t>(flow.gateway->block_size);
  updated_port.timeouts = get_idle_timeouts(*flow.gateway);
  if (updated_port != port) {
    if (flows_.has_entries(vm.port_index)) {
      return std::nullopt;  // The installed flows belong to another station or configuration.
    }
    port = updated_port;
  }
  return vm.port_index;
}

const UpcallBatch& AgentFastPath::receive_upcalls() {
  UpcallBatch& batch = upcalls_->receive_batch();
  std::erase_if(batch.frames, [this](const VmFrame& frame) { return !check_sender(frame); });
  for (VmFrame& frame : batch.frames) {
    frame.bytes = frame.bytes.subspan(sizeof(EthernetHeader));
    frame.bytes = frame.bytes.first(std::min<std::size_t>(
        frame.bytes.size(), view_header<Ipv4Header>(frame.bytes.data()).total_length.get()));
    if (has_partial_checksum(frame.bytes)) {
      fill_transport_checksum(frame.bytes);
    }
  }
  return batch;
}

std::span<const Datagram> AgentFastPath::send_datagrams(std::span<const Datagram> datagrams) {
  std::unique_lock lock(route_mutex_);
  const auto routes = std::to_array(settings_->routes);
  lock.unlock();
  return sender_.send_datagrams(datagrams, routes);
}

bool AgentFastPath::check_sender(const VmFrame& frame) {
  const auto entry = vms_.find(frame.port_handle);
  if (entry == vms_.end()) {
    return false;
  }
  if (view_header<EthernetHeader>(frame.bytes.data()).source ==
      entry->second.gateway->get_outgoing_header().destination) {
    return true;
  }
  // The sender's next frames go to the socket, from which the gateway learns MAC addresses.
  if (!flows_.has_entries(entry->second.port_index)) {
    ports_[entry->second.port_index].interface.ethernet =
        get_ethernet_addresses(*entry->second.gateway);
  }
  return false;
}

void AgentFastPath::attach_to_underlay(unsigned interface_index) {
  if (interface_index != 0 && underlay_interfaces_.insert(interface_index).second) {
    const std::scoped_lock lock(route_mutex_);
    attachments_.attach_program(object_.get_program_descriptor("forward_inbound"), interface_index,
                                Hook::Ingress);
  }
}

}  // namespace blocknat::fastpath
