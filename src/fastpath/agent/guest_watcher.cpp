#include "fastpath/agent/guest_watcher.h"

#include <bpf/bpf.h>
#include <linux/neighbour.h>
#include <linux/rtnetlink.h>
#include <sys/stat.h>
#include <unistd.h>

#include <boost/endian/conversion.hpp>

#include "io/device/routing_request.h"
#include "io/device/virtual_links.h"
#include "io/entropy.h"
#include "io/file.h"
#include "io/socket.h"

namespace blocknat::fastpath {
namespace {

alignas(8) constexpr std::uint8_t kObjectFile[] = {
#include "guest_watch_program.o.inc"
};

/// 192.0.0.8, the IPv4 dummy address of RFC 7600, to which nothing sends.
constexpr std::uint32_t kNeighborAddress = 0xc0000008;

/// Every release removes the pins with this prefix when it discards the flows.
std::string get_pin_name(const char* name) {
  return std::string(AgentMapSet::kPinPrefix) + name;
}

Status check_neighbor_eviction(const Link& tap) {
  for (const std::string& scope : {std::string("all"), tap.name}) {
    if (read_file(fmt::format("/proc/sys/net/ipv4/conf/{}/arp_evict_nocarrier", scope))
            .value_or("") == "0\n") {
      return make_error("net.ipv4.conf.{}.arp_evict_nocarrier is 0", scope);
    }
  }
  return {};
}

/// No ARP message changes either kind of entry, and the garbage collector skips both. Only a
/// permanent one outlasts the carrier.
Status add_neighbor_entry(const Link& link, bool is_permanent, std::uint32_t port_id) {
  RoutingRequest request(
      RTM_NEWNEIGH, NLM_F_ACK | NLM_F_CREATE | NLM_F_REPLACE,
      ndmsg{.ndm_family = AF_INET,
            .ndm_ifindex = static_cast<int>(link.index),
            .ndm_state = static_cast<std::uint16_t>(is_permanent ? NUD_PERMANENT : NUD_NOARP),
            .ndm_flags = static_cast<std::uint8_t>(is_permanent ? 0 : NTF_EXT_LEARNED)});
  const MacAddress mac_address{};
  mnl_attr_put_u32(request.get_message(), NDA_DST, convert_byte_order(kNeighborAddress));
  mnl_attr_put(request.get_message(), NDA_LLADDR, mac_address.size(), mac_address.data());
  if (!request.bind_socket(port_id) || !request.execute()) {
    return make_system_error("cannot add a neighbor entry to interface {}", link.name);
  }
  return {};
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
      watch_map_(maps.guest_watches),
      watches_(watch_map_.get_elements<GuestWatch>()) {}

Status GuestWatcher::ensure_programs() {
  if (!programs_) {
    programs_ = attach_programs();
  }
  return *programs_ ? Status() : tl::make_unexpected(programs_->error());
}

Status GuestWatcher::watch_veth_peers(int link_socket) {
  BLOCKNAT_RETURN_IF_ERROR(ensure_programs());
  BpfObject& programs = programs_.value().value();
  if (!set_socket_option(link_socket, SOL_SOCKET, SO_ATTACH_BPF,
                         programs.get_program_descriptor("watch_veth_peers")) ||
      !set_socket_option(link_socket, SOL_NETLINK, NETLINK_LISTEN_ALL_NSID, 1)) {
    return make_system_error("cannot filter the link notifications of other namespaces");
  }
  veth_keys_ = programs.get_array<std::uint64_t>("veth_keys");
  return {};
}

Result<bool> GuestWatcher::arm_watch(const Link& link, bool is_guest_tap, const Link* own_tap) {
  if (is_guest_tap) {
    BLOCKNAT_RETURN_IF_ERROR(check_neighbor_eviction(link));
  }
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
  bool is_new_peer = false;
  if (!veth_keys_.empty()) {
    const std::uint64_t key = link.peer_index != 0 ? make_veth_key(link.index, link.peer_index) : 0;
    is_new_peer = veth_keys_[watch_index] != key;
    flow::store_shared(veth_keys_[watch_index], key);
  }
  if (is_armed(watch_index) && covers_bridge(watches_[watch_index], own_tap)) {
    return is_new_peer;
  }
  bridge_index = 0;
  BLOCKNAT_RETURN_IF_ERROR(ensure_programs());
  // A port ID is unique only in its network namespace, and the kernel's first choice is the PID.
  const std::uint32_t port_id = static_cast<std::uint32_t>(generate_nonce()) | 1U << 31U;
  GuestWatchRequest& request = (*programs_)->get_array<GuestWatchRequest>("watch_request").front();
  flow::store_shared(request, GuestWatchRequest{port_id, watch_index});
  const Status status = add_neighbor_entry(link, !is_guest_tap, port_id);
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
                                          std::uint64_t device_id) {
  const std::uint32_t watch_index = ensure_watch(link.index);
  std::uint64_t& shared_id = watches_[watch_index].device_id;
  // Linux announces nothing about a link that is down, so a TAP's entry would outlast a close.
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
  const std::map<std::string, int> descriptors{{"guest_watches", watch_map_.get_descriptor()},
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
