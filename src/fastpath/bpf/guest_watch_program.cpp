// The programs of GuestWatcher. They use the kernel address of a neighbor entry or a bridge only as
// a key, and read no kernel memory.

#include "fastpath/bpf/guest_watch.h"
#include "fastpath/bpf/kernel.h"

using namespace blocknat;
using namespace blocknat::fastpath;

BLOCKNAT_SHARED_MAP(guest_watches, uint32_t, GuestWatch);
// From the kernel address of a neighbor entry or a bridge to the index of its watch.
BLOCKNAT_SHARED_MAP(watch_neighbors, uint64_t, uint32_t);
BLOCKNAT_BPF_MAP(watch_request, BPF_MAP_TYPE_ARRAY, GuestWatchRequest, 1, BPF_F_MMAPABLE);
BLOCKNAT_BPF_MAP(bridge_request, BPF_MAP_TYPE_ARRAY, BridgeWatchRequest, 1, BPF_F_MMAPABLE);

namespace {

struct NeighborUpdateArguments {
  uint64_t neighbor;
  uint64_t link_address;
  uint64_t new_state;
  uint64_t flags;
  /// Of the netlink socket that requested the update, or 0.
  uint64_t port_id;
};

void set_watch_state(uint32_t watch_index, uint64_t state) {
  if (GuestWatch* watch = find_element(guest_watches, watch_index)) {
    fastpath::set_watch_state(*watch, state);
  }
}

void disarm_by_address(uint64_t kernel_address) {
  if (const uint32_t* entry = find_element(watch_neighbors, kernel_address)) {
    set_watch_state(*entry, GuestWatch::kDisarmed);
    call_helper<BPF_FUNC_map_delete_elem>(&watch_neighbors, &kernel_address);
  }
}

bool is_requesting_thread(const BridgeWatchRequest& request) {
  const uint32_t thread_id = flow::load_shared(request.thread_id);
  bpf_pidns_info current{};
  return thread_id != 0 &&
         call_helper<BPF_FUNC_get_ns_current_pid_tgid>(
             request.namespace_device, request.namespace_inode, &current, sizeof current) == 0 &&
         current.pid == thread_id;
}

bool is_kernel_worker() {
  constexpr char kNamePrefix[] = {'k', 'w', 'o', 'r', 'k', 'e', 'r', '/'};
  uint64_t name[2] = {};
  call_helper<BPF_FUNC_get_current_comm, void>(name, sizeof name);
  return name[0] == __builtin_bit_cast(uint64_t, kNamePrefix);
}

}  // namespace

/// Runs when a neighbor entry of any network namespace is added or changed.
extern "C" [[gnu::section("raw_tp")]] int arm_watch(const NeighborUpdateArguments* arguments) {
  const GuestWatchRequest* shared_request = find_element(watch_request, 0);
  if (shared_request == nullptr || arguments->port_id == 0) {
    return 0;
  }
  const GuestWatchRequest request = flow::load_shared(*shared_request);
  const uint64_t neighbor = arguments->neighbor;
  if (arguments->port_id == request.port_id &&
      call_helper<BPF_FUNC_map_update_elem>(&watch_neighbors, &neighbor, &request.watch_index,
                                            uint64_t{BPF_ANY}) == 0) {
    set_watch_state(request.watch_index, GuestWatch::kArmed);
  }
  return 0;
}

/// Runs when one is removed.
extern "C" [[gnu::section("raw_tp")]] int disarm_watch(const uint64_t* arguments) {
  disarm_by_address(arguments[0]);
  return 0;
}

/// Runs when a bridge deletes a forwarding entry, as it does when a port leaves. A kernel worker
/// deletes the entries that have aged or lost their carrier, and those of a deleted interface.
extern "C" [[gnu::section("raw_tp")]] int watch_bridge(const uint64_t* arguments) {
  const uint64_t bridge = arguments[0];
  BridgeWatchRequest* request = find_element(bridge_request, 0);
  if (request != nullptr && is_requesting_thread(*request)) {
    const uint32_t watch_index = request->watch_index;
    if (call_helper<BPF_FUNC_map_update_elem>(&watch_neighbors, &bridge, &watch_index,
                                              uint64_t{BPF_ANY}) == 0) {
      flow::store_shared(request->is_registered, 1);
    }
  } else if (!is_kernel_worker()) {
    disarm_by_address(bridge);
  }
  return 0;
}
