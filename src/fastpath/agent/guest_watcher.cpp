#include "fastpath/agent/guest_watcher.h"

#include <bpf/bpf.h>
#include <sys/stat.h>
#include <unistd.h>

#include <boost/endian/conversion.hpp>
#include <cstring>

#include "io/device/guest_label.h"
#include "io/device/virtual_links.h"
#include "io/entropy.h"

namespace blocknat::fastpath {
namespace {

alignas(8) constexpr std::uint8_t kObjectFile[] = {
#include "guest_watch_program.o.inc"
};

/// Every release removes the pins with this prefix when it discards the flows.
std::string get_pin_name(const char* name) {
  return std::string(AgentMapSet::kPinPrefix) + name;
}

/// Returns true if `destination` had other values.
bool store_interface(WatchedInterface& destination, const WatchedInterface& interface) {
  static_assert(std::has_unique_object_representations_v<WatchedInterface>);
  if (std::memcmp(&destination, &interface, sizeof interface) == 0) {
    return false;
  }
  flow::store_shared(destination.link_namespace_id, interface.link_namespace_id);
  flow::store_shared(destination.veth_key, interface.veth_key);
  flow::store_shared(destination.carrier_loss_count, interface.carrier_loss_count);
  flow::store_shared(destination.is_persistent_tap, interface.is_persistent_tap);
  flow::store_shared(destination.tap_index, interface.tap_index);
  flow::store_shared(destination.vm_interface_index, interface.vm_interface_index);
  return true;
}

std::uint64_t query_link_namespace_id(const Link& link) {
  if (!link.has_remote_peer) {
    return kSameNamespace;
  }
  const std::optional<std::uint32_t> id = query_namespace_id_at_peer(link);
  return id ? *id : kUnknownNamespace;
}

/// Returns the address of the port's static forwarding entry. No station has it.
MacAddress get_marker_mac_address(const Link& port) {
  MacAddress mac_address{0x02, 0x64};
  boost::endian::store_big_u32(&mac_address[2], port.index);
  return mac_address;
}

bool covers_bridge(const GuestWatch& watch, const Link* own_tap) {
  return own_tap == nullptr || watch.bridge_index == own_tap->master_index;
}

Result<FileDescriptor> attach_to_tracepoint(int program_descriptor, const char* tracepoint_name) {
  const int descriptor = bpf_raw_tracepoint_open(tracepoint_name, program_descriptor);
  if (descriptor < 0) {
    return make_system_error("cannot attach a program to the tracepoint {}", tracepoint_name);
  }
  return FileDescriptor(descriptor);
}

}  // namespace

GuestWatcher::GuestWatcher(PinDirectory pins, const AgentMapSet& maps)
    : pins_(std::move(pins)),
      maps_{maps.guest_watches, maps.host_watch, maps.settings},
      watches_(maps_.get_watches()) {
  maps_.disarm_unless_observed();  // The packet thread trusts the watches of inherited ports.
}

Status GuestWatcher::ensure_programs() {
  if (!programs_) {
    programs_ = attach_programs();
  }
  return *programs_ ? Status() : tl::make_unexpected(programs_->error());
}

void GuestWatcher::start_listener(EventLoop& loop, const std::function<void()>& on_change) {
  listener_ = ChangeListener::start(loop, maps_, Listener::Agent, on_change);
}

Result<bool> GuestWatcher::arm_watch(const Link& link, bool is_guest_tap, const Link* own_tap) {
  BLOCKNAT_RETURN_IF_ERROR(listener_);
  const std::uint32_t watch_index = ensure_watch(link.index);
  if (watch_index == 0) {
    return make_error("the limit of {} watched interfaces is reached", watches_.size() - 1);
  }
  std::uint32_t& bridge_index = watches_[watch_index].bridge_index;
  if (own_tap != nullptr) {
    // The program keeps one watch for each bridge: the one that was registered last.
    std::uint32_t& last_index = tap_watches_.try_emplace(own_tap->index, watch_index).first->second;
    if (std::exchange(last_index, watch_index) != watch_index) {
      bridge_index = 0;
    }
  }
  HostWatch& host = maps_.get_host();
  const bool has_changed = store_interface(
      host.interfaces[watch_index],
      {.veth_key = link.peer_index != 0 ? make_veth_key(link.index, link.peer_index) : 0,
       .link_namespace_id = query_link_namespace_id(link),
       .vm_interface_index = own_tap != nullptr ? own_tap->index : link.index,
       .tap_index = is_guest_tap ? link.index : 0,
       .carrier_loss_count = is_guest_tap ? link.carrier_loss_count : 0,
       .is_persistent_tap = is_guest_tap && link.is_persistent});
  previous_rule_states_[watch_index] = flow::load_shared(host.rule_states[watch_index]);
  if (is_armed(watch_index) && covers_bridge(watches_[watch_index], own_tap)) {
    return has_changed;
  }
  bridge_index = 0;
  BLOCKNAT_RETURN_IF_ERROR(ensure_programs());
  // A port ID is unique only in its network namespace, and the kernel's first choice is the PID.
  const std::uint32_t port_id = static_cast<std::uint32_t>(generate_nonce()) | 1U << 31U;
  GuestWatchRequest& request = (*programs_)->get_array<GuestWatchRequest>("watch_request").front();
  flow::store_shared(request, GuestWatchRequest{port_id, watch_index});
  // No ARP message, garbage collection or `ip neigh flush all` removes a permanent entry.
  const Status status = add_permanent_neighbor(link.index, kWatchNeighborAddress, {}, port_id);
  flow::store_shared(request, GuestWatchRequest{});
  BLOCKNAT_RETURN_IF_ERROR(status);
  if (own_tap != nullptr) {
    BLOCKNAT_RETURN_IF_ERROR(register_bridge(link, *own_tap, watch_index));
    bridge_index = own_tap->master_index;
  }
  return true;
}

// The tracepoint has the bridge's address but not its index, so this thread deletes an entry.
Status GuestWatcher::register_bridge(const Link& guest_port, const Link& own_tap,
                                     std::uint32_t watch_index) {
  BLOCKNAT_RETURN_IF_ERROR(bridge_status_);
  BpfObject& programs = programs_.value().value();
  if (!has_bridge_link_) {
    BLOCKNAT_ASSIGN_OR_RETURN(
        link, attach_to_tracepoint(programs.get_program_descriptor("watch_bridge"), "fdb_delete"));
    BLOCKNAT_RETURN_IF_ERROR(pins_.pin_object(link.get(), get_pin_name("bridge_link")));
    has_bridge_link_ = true;
  }
  struct stat pid_namespace{};
  if (stat("/proc/self/ns/pid", &pid_namespace) != 0) {
    return make_system_error("cannot read /proc/self/ns/pid");
  }
  const auto add_marker = [](const Link& port) {
    return add_bridge_entry(port.index, get_marker_mac_address(port), BridgeEntry::Static);
  };
  BLOCKNAT_RETURN_IF_ERROR(add_marker(own_tap));
  BridgeWatchRequest& request = programs.get_array<BridgeWatchRequest>("bridge_request").front();
  request = {pid_namespace.st_dev, pid_namespace.st_ino, /*thread_id=*/0, watch_index};
  flow::store_shared(request.thread_id, gettid());
  const Status status = delete_bridge_entry(own_tap.index, get_marker_mac_address(own_tap));
  flow::store_shared(request.thread_id, 0);
  BLOCKNAT_RETURN_IF_ERROR(status);
  if (flow::load_shared(request.is_registered) == 0) {
    bridge_status_ = make_error("the tracepoint fdb_delete does not report the agent's requests");
    return bridge_status_;
  }
  BLOCKNAT_RETURN_IF_ERROR(add_marker(own_tap));
  return add_marker(guest_port);
}

const WriteGate* GuestWatcher::open_write_gate(std::uint32_t watch_index, std::uint64_t device_id,
                                               const std::function<void()>& finish_writes) {
  std::uint32_t& gate = watches_[watch_index].write_gate;
  if (const std::uint32_t state = flow::load_shared(gate);
      state != GuestWatch::kGateOpen && has_guest(watch_index, device_id)) {
    finish_writes();
    flow::replace_shared(gate, state, GuestWatch::kGateOpen);
  }
  // A program closes the gate after it has changed the ID, so this check must be the last step.
  return has_guest(watch_index, device_id) ? reinterpret_cast<const WriteGate*>(&gate) : nullptr;
}

std::uint32_t GuestWatcher::confirm_guest(const Link& link, const Link* own_tap,
                                          std::uint64_t device_id, RuleKinds rule_kinds) {
  const std::uint32_t watch_index = ensure_watch(link.index);
  store_rule_kinds(maps_.get_host().rule_states[watch_index], previous_rule_states_[watch_index],
                   rule_kinds, /*was_agent_absent=*/checked_watches_.insert(watch_index).second);
  std::uint64_t& shared_id = watches_[watch_index].device_id;
  // Linux announces nothing about a link that is down, so a TAP's watch would outlast a close.
  if (const std::uint64_t current_id = flow::load_shared(shared_id);
      (link.is_up || link.kind != "tun") && current_id != GuestWatch::kDisarmed &&
      current_id != device_id && covers_bridge(watches_[watch_index], own_tap)) {
    flow::replace_shared(shared_id, current_id, device_id);
  }
  return watch_index;
}

void GuestWatcher::prune_watches(const LinkTable& links) {
  std::erase_if(tap_watches_,
                [&](const auto& entry) { return links.find_by_index(entry.first) == nullptr; });
  for (GuestWatch& watch : watches_) {
    if (watch.interface_index != 0 && links.find_by_index(watch.interface_index) == nullptr) {
      flow::store_shared(watch.device_id, GuestWatch::kDisarmed);
      flow::store_shared(watch.interface_index, 0);
      store_interface(maps_.get_host().interfaces[&watch - watches_.data()], {});
    }
  }
}

std::uint32_t GuestWatcher::ensure_watch(unsigned interface_index) {
  for (const unsigned searched_index : {interface_index, 0U}) {
    const auto watch = std::ranges::find(watches_.begin() + 1, watches_.end(), searched_index,
                                         &GuestWatch::interface_index);
    if (watch != watches_.end()) {
      watch->interface_index = interface_index;
      return watch - watches_.begin();
    }
  }
  return 0;
}

Result<BpfObject> GuestWatcher::attach_programs() {
  BLOCKNAT_ASSIGN_OR_RETURN(
      neighbors, BpfMap::open_or_create(pins_, get_pin_name("watch_neighbors"),
                                        {BPF_MAP_TYPE_HASH, sizeof(std::uint64_t),
                                         sizeof(std::uint32_t), 2 * kMaxGuestWatchCount}));
  const std::map<std::string, int> descriptors{
      {"guest_watches", maps_.guest_watches.get_descriptor()},
      {"watch_neighbors", neighbors.get_descriptor()}};
  BLOCKNAT_ASSIGN_OR_RETURN(programs, BpfObject::load(kObjectFile, {}, descriptors));
  BLOCKNAT_ASSIGN_OR_RETURN(disarming_link,
                            attach_to_tracepoint(programs.get_program_descriptor("disarm_watch"),
                                                 "neigh_cleanup_and_release"));
  BLOCKNAT_RETURN_IF_ERROR(pins_.pin_object(disarming_link.get(), get_pin_name("disarming_link")));
  BLOCKNAT_ASSIGN_OR_RETURN(
      arming_link,
      attach_to_tracepoint(programs.get_program_descriptor("arm_watch"), "neigh_update"));
  arming_link_ = std::move(arming_link);
  return std::move(programs);
}

}  // namespace blocknat::fastpath
