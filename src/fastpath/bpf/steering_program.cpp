// Takes the TCP and UDP replies for vhost-user guests from an underlay interface to its AF_XDP
// sockets. Every other frame goes to the kernel.

#include "fastpath/bpf/frame.h"
#include "fastpath/bpf/steering_table.h"

using namespace blocknat;
using namespace blocknat::fastpath;

// Keyed by queue index.
BLOCKNAT_SHARED_MAP(sockets, uint32_t, void);
BLOCKNAT_SHARED_MAP(steering_table, uint32_t, SteeringTable);

extern "C" [[gnu::section("xdp")]] int steer_replies(xdp_md* context) {
  const SteeringTable* const table = find_element(steering_table, 0);
  const auto* const ethernet = find_header<ethhdr>(*context, 0);
  if (table == nullptr || ethernet == nullptr ||
      ethernet->h_proto != convert_byte_order(uint16_t{ETH_P_IP})) {
    return XDP_PASS;
  }
  const TunnelHeaders* const outer =
      find_tunnel_headers(*context, table->underlay_address, table->underlay_port);
  if (outer == nullptr) {
    return XDP_PASS;
  }
  const auto& inner = *reinterpret_cast<const Ipv4Header*>(outer + 1);
  const uint64_t lease_id = outer->data.get_lease_id();
  const SteeringBucket& bucket = table->buckets[get_key_version_index(lease_id)];
  if ((inner.protocol != IpProtocol::Tcp && inner.protocol != IpProtocol::Udp) ||
      inner.is_fragment() || lease_id == 0 || !has_steered_lease(bucket, lease_id)) {
    return XDP_PASS;
  }
  const auto time_ns = call_helper<BPF_FUNC_ktime_get_coarse_ns, uint64_t>();
  const uint64_t thread_index =
      make_opaque(context->rx_queue_index % table->thread_count) % kMaxExternalThreadCount;
  // Replies that wait for a stalled thread would refresh no hold.
  if (time_ns < bucket.suspension_end_ns || time_ns >= table->deadlines[thread_index].time_ns) {
    return XDP_PASS;
  }
  return call_helper<BPF_FUNC_redirect_map, int>(&sockets, context->rx_queue_index,
                                                 uint64_t{XDP_PASS});
}
