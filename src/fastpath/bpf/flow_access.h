#pragma once

// Connects the flow code of src/agent/flow to the program's maps.

#include "agent/flow/context.h"
#include "agent/flow/shared_memory.h"
#include "fastpath/bpf/agent_maps.h"
#include "fastpath/bpf/kernel.h"

namespace blocknat::fastpath {

/// A TCP header with its options. The mask proves each index to the verifier.
struct TcpHeaderCopy {
  union {
    uint8_t bytes[64];
    uint32_t words[16];
  };

  [[gnu::nodebug]] uint8_t& operator[](uint64_t index) {
    return bytes[make_opaque(index) % sizeof bytes];
  }
  [[gnu::nodebug]] uint8_t operator[](uint64_t index) const {
    return bytes[make_opaque(index) % sizeof bytes];
  }
};

/// What a program knows of its current packet. It would not fit the stack.
struct PacketState {
  flow::Context context;
  /// A copy of the VM's port, and its version before the copy.
  VmInterface interface;
  uint32_t port_version;
  /// Of an inbound packet's lease.
  LeaseOwners owners;
  /// Of the IP packet.
  uint32_t length;
  uint32_t transport_header_length;
  uint8_t ttl;
  bool has_dont_fragment;
  /// The value of the MSS option, or 0. Valid only if flow::needs_tcp_options.
  uint16_t announced_segment_size;
  /// The other three are valid only if `has_tcp_header`.
  bool has_tcp_header;
  uint32_t scan_offset;
  TcpOptionOffsets option_offsets;
  TcpHeaderCopy tcp_header;
};

}  // namespace blocknat::fastpath

BLOCKNAT_BPF_MAP(packet_state, BPF_MAP_TYPE_PERCPU_ARRAY, blocknat::fastpath::PacketState, 1, 0);
// The daemon creates and pins each map that is declared like these.
BLOCKNAT_SHARED_MAP(vm_states, uint32_t, blocknat::flow::VmState);
BLOCKNAT_SHARED_MAP(vm_limits, uint32_t, blocknat::flow::VmLimits);
// An array of maps, with each VM's two tables.
BLOCKNAT_SHARED_MAP(vm_tables, uint32_t, void);
BLOCKNAT_SHARED_MAP(program_counters, uint32_t, blocknat::fastpath::ProgramCounters);
// A ring buffer.
BLOCKNAT_SHARED_MAP(events, uint32_t, void);

namespace blocknat::fastpath {

inline void increment_counter(uint64_t ProgramCounters::* counter) {
  if (ProgramCounters* totals = find_element(program_counters, 0)) {
    ++(totals->*counter);
  }
}

}  // namespace blocknat::fastpath

namespace blocknat::flow {

inline VmState* find_vm_state(const Context& context) {
  return fastpath::find_element(vm_states, context.vm_index);
}

inline VmLimits* find_vm_limits(const Context& context) {
  return fastpath::find_element(vm_limits, context.vm_index);
}

inline Bucket* find_bucket(const Context& context, uint32_t table, uint32_t bucket_index) {
  void* const buckets = fastpath::find_element(vm_tables, 2 * context.vm_index + table);
  return buckets != nullptr
             ? fastpath::call_helper<BPF_FUNC_map_lookup_elem, Bucket*>(buckets, &bucket_index)
             : nullptr;
}

/// The daemon polls for these records, and is woken only if the ring is filling. They leave room
/// for the signals.
inline void report_flow_event(const Context& context, FlowEvent event) {
  using namespace fastpath;
  const VmState* const vm = find_vm_state(context);
  const auto queued_size =
      call_helper<BPF_FUNC_ringbuf_query, uint64_t>(&events, uint64_t{BPF_RB_AVAIL_DATA});
  auto* const record = vm != nullptr && queued_size < kEventRingSize - kEventRingSize / 16
                           ? call_helper<BPF_FUNC_ringbuf_reserve, FlowEventRecord*>(
                                 &events, sizeof(FlowEventRecord), uint64_t{0})
                           : nullptr;
  if (record == nullptr) {
    increment_counter(&ProgramCounters::lost_flow_events);
    return;
  }
  *record = {context.vm_index, vm->vm_id, context.time_ns, context.flow, event};
  call_helper<BPF_FUNC_ringbuf_submit, void>(
      record, uint64_t{queued_size > kEventRingSize / 8 ? BPF_RB_FORCE_WAKEUP : BPF_RB_NO_WAKEUP});
}

inline void signal_agent(const Context& context) {
  const fastpath::SignalRecord record{context.vm_index};
  fastpath::call_helper<BPF_FUNC_ringbuf_output>(&events, &record, sizeof record,
                                                 uint64_t{BPF_RB_FORCE_WAKEUP});
}

}  // namespace blocknat::flow
