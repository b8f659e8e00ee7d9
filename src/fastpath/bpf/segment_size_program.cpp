// The socket filter of a SegmentSizeRecorder.

#include "fastpath/bpf/kernel.h"
#include "fastpath/bpf/segment_size_maps.h"
#include "packet/headers.h"

using namespace blocknat;
using namespace blocknat::fastpath;

// Keyed by FramePrefix::compute_key.
BLOCKNAT_BPF_MAP(segment_sizes, BPF_MAP_TYPE_LRU_HASH, uint16_t, 16384, 0);

/// Accepts no frame.
extern "C" [[gnu::section("socket")]] int record_segment_size(__sk_buff* context) {
  constexpr uint32_t kProtocolOffset = 14 + __builtin_offsetof(Ipv4Header, protocol);
  const uint16_t segment_size = context->gso_size;
  IpProtocol protocol{};
  if (segment_size == 0 ||
      call_helper<BPF_FUNC_skb_load_bytes>(context, kProtocolOffset, &protocol, sizeof protocol) !=
          0 ||
      protocol != IpProtocol::Udp) {
    return 0;
  }
  FramePrefix prefix{};
  if (call_helper<BPF_FUNC_skb_load_bytes>(context, 0, &prefix, sizeof prefix) != 0) {
    call_helper<BPF_FUNC_skb_load_bytes>(context, 0, &prefix, FramePrefix::kHeaderSize);
  }
  const uint32_t key = prefix.compute_key(context->ifindex);
  call_helper<BPF_FUNC_map_update_elem>(&segment_sizes, &key, &segment_size, uint64_t{BPF_ANY});
  return 0;
}
