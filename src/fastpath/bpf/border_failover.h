#pragma once

// What the agent's programs do about a failing border, whether or not the daemon runs.

#include "agent/flow/shared_memory.h"
#include "fastpath/bpf/agent_maps.h"
#include "fastpath/bpf/frame.h"
#include "fastpath/bpf/route_selection.h"

BLOCKNAT_SHARED_MAP(first_packets, uint32_t, blocknat::fastpath::FirstPacketRecord);

namespace blocknat::fastpath {

inline void apply_border_notice(AgentSettings& settings, const tunnel::ControlHeader& notice,
                                uint64_t time_ns) {
  // The low half of a big-endian identifier.
  const BigEndian<uint32_t> address{static_cast<uint32_t>(notice.identifier >> 32U)};
  const uint64_t lifetime_ms = convert_byte_order(notice.argument);
  settings.notice_end_ns[get_border_cache_index(address)] =
      time_ns +
      (lifetime_ms < kMaxNoticeLifetimeMs ? lifetime_ms : kMaxNoticeLifetimeMs) * 1'000'000;
}

/// Copies the translated packet of `size` bytes at `offset` over the oldest record of the ring.
inline void record_first_packet(__sk_buff& buffer, AgentSettings& settings, uint32_t offset,
                                uint64_t size, uint64_t lease_id, uint64_t time_ns) {
  FirstPacketRecord* record = find_element(
      first_packets, flow::add_shared(settings.first_packet_count, 1) % kFirstPacketCapacity);
  if (record == nullptr) {
    return;
  }
  const uint32_t version = flow::load_shared(record->version) & ~1U;
  size = make_opaque(size);
  if (size < kMinPacketSize || size > agent::kMaxFirstPacketSize ||
      !flow::replace_shared(record->version, version, version + 1)) {
    return;
  }
  const bool is_copied =
      call_helper<BPF_FUNC_skb_load_bytes>(&buffer, offset, record->packet, size) == 0;
  record->size = is_copied ? size : 0;
  record->time_ns = time_ns;
  record->lease_id = lease_id;
  flow::store_shared(record->version, version + 2);
}

}  // namespace blocknat::fastpath
