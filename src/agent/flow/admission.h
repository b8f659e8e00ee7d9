#pragma once

// The limits that a VM's new connection must meet before it gets a port.
// Freestanding: this header also compiles for the BPF target.

#include "agent/flow/context.h"
#include "agent/flow/destination_rules.h"
#include "agent/flow/shared_memory.h"
#include "agent/flow/tcp_state_machine.h"
#include "packet/address_class.h"

namespace blocknat::flow {

// NOLINTBEGIN(misc-definitions-in-headers): a BPF object has one translation unit.

/// A VM at its rate limit may open this long's worth of connections at once.
inline constexpr uint64_t kRateBurstNs = 1'000'000'000;

/// Returns true if an outbound TCP, UDP or echo request packet without a flow starts one.
constexpr bool can_open_flow(const Context& context) {
  return context.key.protocol != IpProtocol::Tcp || is_initial_syn(context.segment.flags);
}

/// Returns false if the VM is at its limit for an overload, and otherwise counts a flow toward it.
[[gnu::always_inline]] inline bool admit_during_overload(const Context& context) {
  VmLimits* const limits = find_vm_limits(context);
  return limits == nullptr || take_overload_token(*limits, context.time_ns);
}

[[gnu::always_inline]] inline bool is_host_isolated(const Context& context) {
  const VmLimits* const limits = find_vm_limits(context);
  return limits != nullptr && context.time_ns < load_shared(limits->isolation_end_ns);
}

enum class Admission : uint8_t {
  /// `context.refusal_reason` has the cause.
  Refused,
  Admitted,
  /// The VM has source rules. They may have changed since the socket's previous flow opened, so the
  /// new one must not continue on that tuple.
  NeedsNewTuple,
  /// The same, and a source rule has the destination.
  NeedsReservedAddress,
};

/// Returns the Admission of the flow in `context.key`.
BLOCKNAT_FLOW_STEP int admit_flow(Context* context) {
  const VmState* const vm = context != nullptr ? find_vm_state(*context) : nullptr;
  if (vm == nullptr) {
    return static_cast<int>(Admission::Refused);
  }
  const RuleMatches rules(vm->denied_destinations, vm->denied_destination_count, context->key);
  if (vm->is_suspended) {
    context->refusal_reason = RefusalReason::VmSuspended;
  } else if (!is_public_unicast(context->key.remote_address)) {
    context->refusal_reason = RefusalReason::ForbiddenDestination;
  } else if (rules.refuses_flow()) {
    context->refusal_reason = RefusalReason::DeniedDestination;
  } else if (load_shared(vm->live_count) >= vm->max_live_count) {
    context->refusal_reason = vm->flow_limit_reason;
  } else if (vm->connection_interval_ns != 0 &&
             load_shared(vm->rate_limiter_full_ns) + vm->connection_interval_ns >
                 context->time_ns + kRateBurstNs) {
    context->refusal_reason = RefusalReason::VmRateLimit;
  } else if (is_host_isolated(*context)) {
    context->refusal_reason = RefusalReason::NoBorder;
  } else if (!admit_during_overload(*context)) {
    context->refusal_reason = RefusalReason::Overloaded;
  } else {
    return static_cast<int>(rules.matches_source_rule() ? Admission::NeedsReservedAddress
                            : rules.has_source_rules()  ? Admission::NeedsNewTuple
                                                        : Admission::Admitted);
  }
  return static_cast<int>(Admission::Refused);
}

inline void consume_rate_token(VmState& vm, uint64_t time_ns) {
  if (vm.connection_interval_ns != 0) {
    if (const uint64_t full_ns = load_shared(vm.rate_limiter_full_ns); full_ns < time_ns) {
      replace_shared(vm.rate_limiter_full_ns, full_ns, time_ns);
    }
    add_shared(vm.rate_limiter_full_ns, vm.connection_interval_ns);
  }
}

/// Call it once for each refusal that is sent.
inline void count_refusal(const Context& context, VmState& vm, RefusalReason reason) {
  if (const uint64_t index = static_cast<uint8_t>(reason); index < kMaxRefusalReasons) {
    add_shared(vm.refusals[index], 1);
  }
  vm.last_refusal_reason = reason;
  vm.last_refused_address = context.key.remote_address;
  vm.last_refused_port = context.key.remote_port;
  vm.last_refusal_ns = context.time_ns;
}

// NOLINTEND(misc-definitions-in-headers)

}  // namespace blocknat::flow
