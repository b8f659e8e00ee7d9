#pragma once

// The inputs and results of the flow code, and the five functions that it needs from its caller.
// Freestanding: this header also compiles for the BPF target.

#include "agent/flow/layout.h"
#include "agent/flow/shared_memory.h"
#include "agent/flow/tracked_words.h"
#include "agent/flow/vm_limits.h"
#include "packet/tcp_options.h"
#include "packet/tcp_tracking.h"

/// Introduces a function that the BPF verifier checks once, apart from its callers. It takes
/// scalars and a pointer that may be null, and returns a scalar.
#ifdef __bpf__
#define BLOCKNAT_FLOW_STEP extern "C" [[gnu::noinline]]
#else
#define BLOCKNAT_FLOW_STEP [[gnu::always_inline]] inline
#endif

namespace blocknat::flow {

/// A flow's position: its table's number above its index there.
using Slot = uint32_t;
inline constexpr Slot kNoSlot = UINT32_MAX;

/// Returns the value of Control::time_ms at `time_ns`.
constexpr uint32_t to_time_ms(uint64_t time_ns) {
  return static_cast<uint32_t>(time_ns / 1'000'000);
}

#ifndef __bpf__
class FlowListener {
 public:
  virtual ~FlowListener() = default;
  virtual void handle_flow_event(FlowEvent event, const Flow& flow) = 0;
  virtual void handle_signal() = 0;
  /// Returns true if the public tuple in `key` has a long hold of another guest.
  virtual bool check_long_hold(const Key& /*key*/) { return false; }
};

/// The agent's mappings of one VM's memory.
struct TableView {
  VmState* state = nullptr;
  Bucket* tables[2] = {};
  /// Null while the VM has no limit in force.
  VmLimits* limits = nullptr;
  /// False only if no kernel program and no other thread uses the memory.
  bool is_shared = true;
  /// True for a user that also forwards while no agent runs, as kernel programs do.
  bool may_lack_agent = false;
  FlowListener* listener = nullptr;
};
#endif

/// One packet on its way through the flow code. BTF cannot describe member functions, so those of
/// this struct and of its members are `nodebug`.
struct Context {
  // Inputs.
#ifdef __bpf__
  uint64_t vm_index;
#else
  const TableView* view;
#endif
  /// CLOCK_MONOTONIC.
  uint64_t time_ns;
  /// Of an inbound packet.
  uint64_t lease_id;
  Key key;
  TcpSegment segment;
  /// Needed only if needs_tcp_options(segment.flags).
  TcpOptions options;
  /// Unpredictable bits. Needed only for a SYN and by open_flow.
  uint32_t random_bits;
  /// The first two bytes of the payload, or 0 if it has fewer. Needed only if key.is_dns(), and by
  /// open_flow if has_quic_port(key).
  uint16_t query_id;
#ifndef __bpf__
  /// Of an ICMP echo's sequence number and payload. Kernel programs leave ICMP to the agent.
  uint32_t echo_digest;
  /// A hint for open_flow: the first result of find_next_probe, or 0.
  uint32_t first_probe;
  /// An optional copy of VmState::hash_seed, with which the compiler computes each hash once.
  bool has_hash_seed;
  uint64_t hash_seed;
#endif

  // Results.
  /// A copy of the packet's flow, which has the translation.
  Flow flow;
  RefusalReason refusal_reason;

  // Internal.
  /// `flow` is the connection that the same socket had until a reset.
  bool has_reset_predecessor;
  /// The packet's key, while `key` is that of its mapping.
  Key packet_key;
  Slot slot;
  TableSet tables;
  /// Those of `flow` before the packet. On the stack they would exceed the limit of Linux 6.1.
  alignas(8) TrackedWords old_words;

  [[gnu::nodebug]] constexpr uint32_t get_time_ms() const { return to_time_ms(time_ns); }
};

constexpr bool needs_tcp_options(uint8_t tcp_flags) {
  return (tcp_flags & (kTcpSyn | kTcpFin | kTcpRst)) != 0;
}

#ifdef __bpf__
// A BPF program defines these.
inline VmState* find_vm_state(const Context& context);
/// May return null if the VM has no limit in force.
inline VmLimits* find_vm_limits(const Context& context);
/// Returns null if the table does not exist or has no such bucket.
inline Bucket* find_bucket(const Context& context, uint32_t table, uint32_t bucket_index);
/// Called with `context.flow` for a VM with a flow log.
inline void report_flow_event(const Context& context, FlowEvent event);
/// Called once each time that VmState::has_signal becomes 1.
inline void signal_agent(const Context& context);

constexpr bool has_other_writers(const Context& /*context*/) {
  return true;
}
constexpr bool may_lack_agent(const Context& /*context*/) {
  return true;
}
#else
inline bool may_lack_agent(const Context& context) {
  return context.view->may_lack_agent;
}
inline bool has_other_writers(const Context& context) {
  return context.view->is_shared;
}
inline VmState* find_vm_state(const Context& context) {
  return context.view->state;
}
inline VmLimits* find_vm_limits(const Context& context) {
  return context.view->limits;
}
inline Bucket* find_bucket(const Context& context, uint32_t table, uint32_t bucket_index) {
  return context.view->tables[table] + bucket_index;
}
[[gnu::always_inline]] inline void report_flow_event(const Context& context, FlowEvent event) {
  // With a copy, the caller's context can stay in registers.
  context.view->listener->handle_flow_event(event, Flow(context.flow));
}
inline void signal_agent(const Context& context) {
  context.view->listener->handle_signal();
}
#endif

constexpr uint64_t get_hash_seed([[maybe_unused]] const Context& context, const VmState& vm) {
#ifndef __bpf__
  if (context.has_hash_seed) {
    return context.hash_seed;
  }
#endif
  return vm.hash_seed;
}

/// Like replace_shared and add_shared. The only writer needs no atomic operation, but its stores
/// keep their order, because it may be killed between any two.
template <typename Value>
[[gnu::always_inline]] inline bool replace_word(const Context& context, Value& destination,
                                                Value expected, Value desired) {
  if (has_other_writers(context)) {
    return replace_shared(destination, expected, desired);
  }
  if (!have_same_bits(load_shared(destination), expected)) {
    return false;
  }
  store_shared(destination, desired);
  return true;
}

template <typename Integer, typename Delta>
[[gnu::always_inline]] inline Integer add_to_word(const Context& context, Integer& destination,
                                                  Delta delta) {
  return has_other_writers(context) ? add_shared(destination, delta)
                                    : destination += static_cast<Integer>(delta);
}

}  // namespace blocknat::flow
