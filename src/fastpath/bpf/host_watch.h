#pragma once

// What the programs know of the host's rules, and who keeps that knowledge current. It is pinned,
// like the maps of agent_maps.h. Freestanding.

#include "fastpath/bpf/agent_maps.h"
#include "fastpath/bpf/guest_watch.h"

namespace blocknat::fastpath {

/// A set of the following bits. Each stands for a member of attachment::InterfacePolicy.
using RuleKinds = uint8_t;
inline constexpr RuleKinds kIngressFilters = 0x01;
inline constexpr RuleKinds kDeviceChains = 0x02;
inline constexpr RuleKinds kEgressRules = 0x04;
inline constexpr RuleKinds kBridgeRules = 0x08;
inline constexpr RuleKinds kForwardingRules = 0x10;
inline constexpr RuleKinds kSwitchRules = 0x20;
inline constexpr RuleKinds kIfbRedirects = 0x40;
inline constexpr RuleKinds kAllRuleKinds = 0x7f;

/// The first byte has the RuleKinds that an interface may have. The second has those of them that
/// appeared while the agent was absent. The others count the changes, so that a compare-and-swap
/// fails if one follows the query whose result it stores.
using RuleState = uint32_t;
inline constexpr RuleState kRuleChangeUnit = 0x10000;

/// Returns the rules that stop a VM in user space too, until its path applies them. A running agent
/// instead forwards while it changes the path, which only delays a new rule.
constexpr RuleKinds get_enforced_rules(RuleState state) {
  return state >> 8U;
}

/// The names of the agent's nftables tables: in the bridge and netdev families, and in ip.
inline constexpr char kLinkTableName[] = "blocknat";
inline constexpr char kIpTableName[] = "blocknat_gateway";

/// Values of WatchedInterface::link_namespace_id.
inline constexpr uint64_t kSameNamespace = 0xffff'ffff;
inline constexpr uint64_t kUnknownNamespace = kSameNamespace + 1;

/// Selects the notifications that concern a GuestWatch.
struct WatchedInterface {
  /// The result of make_veth_key, or 0.
  uint64_t veth_key;
  /// IFLA_LINK_NETNSID in the notifications about the veth's peer. A filter cannot see their
  /// namespace, so only this excludes other namespaces' veths with the same key.
  uint64_t link_namespace_id;
  /// The VM's interface, or 0 if the watch is unused.
  uint32_t vm_interface_index;
  /// The TAP that the guest's process holds, or 0.
  uint32_t tap_index;
  /// Of that TAP. It loses its carrier when the process closes it.
  uint32_t carrier_loss_count;
  uint32_t is_persistent_tap;
};

/// The processes that each have a ChangeListener.
enum class Listener : uint32_t { Agent, Guard };

struct alignas(8) ListenerWords {
  /// By Listener. Each is a robust futex, whose thread ID Linux erases when that thread ends.
  uint32_t words[2];
};

inline constexpr uint32_t kThreadIdMask = 0x3fffffff;

constexpr bool has_listener(ListenerWords listeners) {
  return ((listeners.words[0] | listeners.words[1]) & kThreadIdMask) != 0;
}

struct HostWatch {
  ListenerWords listeners;
  /// Identifies the program file of the guard.
  uint64_t guard_program_id;
  /// The rules that the path of each VmPort applies.
  RuleKinds applied_rules[kMaxVmCount];
  /// Both are indexed like the GuestWatches.
  RuleState rule_states[kMaxGuestWatchCount];
  WatchedInterface interfaces[kMaxGuestWatchCount];
};

/// Returns true if the port at `vm_index` applies every rule that the interface of `watch_index`
/// may have. Without a listener, any rule may have been added, and the guest may have changed (P1).
inline bool may_forward(const HostWatch& host, uint64_t vm_index, uint64_t watch_index) {
  return has_listener(flow::load_shared(host.listeners)) &&
         (flow::load_shared(host.rule_states[watch_index % kMaxGuestWatchCount]) &
          ~flow::load_shared(host.applied_rules[vm_index % kMaxVmCount]) & kAllRuleKinds) == 0;
}

/// `time_ns` is on CLOCK_MONOTONIC.
inline bool is_agent_absent(const HostWatch& host, const AgentSettings& settings,
                            uint64_t time_ns) {
  const uint32_t word = flow::load_shared(host.listeners.words[uint32_t(Listener::Agent)]);
  return (word & kThreadIdMask) == 0 || time_ns > flow::load_shared(settings.daemon_deadline_ns);
}

/// Makes a RuleState include `kinds`, also if a query is in progress.
inline void add_rule_kinds(RuleState& state, RuleKinds kinds, bool is_agent_absent) {
  flow::add_shared(state, kRuleChangeUnit);
  __sync_fetch_and_or(&state, (is_agent_absent ? RuleState{kinds} << 8U : 0) | kinds);
}

/// Stores the `kinds` that a query has found. `previous_state` was loaded before that query.
inline void store_rule_kinds(RuleState& state, RuleState previous_state, RuleKinds kinds,
                             bool was_agent_absent) {
  const RuleState enforced = was_agent_absent ? kinds : kinds & get_enforced_rules(previous_state);
  const RuleState bits = enforced << 8U | kinds;
  if (!flow::replace_shared(state, previous_state, (previous_state & -kRuleChangeUnit) | bits)) {
    __sync_fetch_and_or(&state, bits);
  }
}

}  // namespace blocknat::fastpath
