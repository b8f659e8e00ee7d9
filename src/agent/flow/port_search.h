#pragma once

// Chooses the public port of a VM's new connection. journal/decisions/port-choice.md has the
// reasons for the order of the search.
// Freestanding: this header also compiles for the BPF target.

#include "agent/flow/mapping.h"

namespace blocknat::flow {

// NOLINTBEGIN(misc-definitions-in-headers): a BPF object has one translation unit.

/// The tuples that one stage of open_flow looks up.
inline constexpr uint32_t kProbeCount = 24;
/// The limit if used ports are skipped, or if the next stage would change the VM's address. The
/// further probes cover a window of 64 ports completely.
inline constexpr uint32_t kMaxProbeCount = kProbeCount + 64;
/// UDP and ICMP keep to this many of a VM's first ports, because their holds outlast those of TCP.
inline constexpr uint32_t kMinDatagramWindowSize = 1024;

/// The state of a search for a port. It covers a window of the VM's port positions: the first
/// `leading_count`, and then the last ones.
struct PortSearch {
  /// All that the protocol may use.
  uint32_t port_count;
  uint32_t window_size;
  uint32_t leading_count;
  uint32_t first_index;
  /// The search ends at a tuple with this rating.
  int32_t sufficient_rating;
  int32_t best_rating;
  uint32_t best_index;
  uint8_t remaining_probe_count;
  bool skips_used_ports;
  OpenResult result;
};

/// In the order in which open_flow tries them.
enum class SearchStage : uint8_t {
  /// The preferred ports that have no live flow to any destination.
  UnusedPorts,
  /// Those on the VM's primary address, so that a server sees one address (RFC 4787, REQ-2). For
  /// UDP and ICMP, only the first of them.
  PreferredPorts,
  AllPorts,
};

/// Sets the window of `search` to the preferred ports toward a destination with `tuple_count`
/// records and with `cursor`.
inline void select_preferred_ports(const Context& context, const VmState& vm, uint32_t tuple_count,
                                   uint32_t cursor, PortSearch& search) {
  const bool is_tcp = context.key.protocol == IpProtocol::Tcp;
  const PrimaryRanges primary = load_shared(vm.primary_ranges);
  const uint32_t shift = vm.block_size_log2 & 15U;
  const uint32_t leading_count = uint32_t{primary.leading_count} << shift;
  const uint32_t size = leading_count + (is_tcp ? uint32_t{primary.trailing_count} << shift : 0);
  if (size != 0 && size < search.port_count) {
    search.window_size = size;
    search.leading_count = leading_count;
    // A destination that has outgrown the address does not search it at length for each flow.
    constexpr uint8_t kOverflowProbeCount = 4;
    search.remaining_probe_count = tuple_count < size ? kMaxProbeCount
                                   : cursor > size    ? kOverflowProbeCount
                                                      : kProbeCount;
  }
  if (!is_tcp) {
    const uint32_t limit =
        2 * tuple_count > kMinDatagramWindowSize ? 2 * tuple_count : kMinDatagramWindowSize;
    search.window_size = limit < search.window_size ? limit : search.window_size;
  }
}

/// Prepares `search`, of which only `result` carries over, for `stage`. Returns 0 if the VM has no
/// port. TCP goes through the ports in turn, which reaches the oldest tuple first. The others start
/// at a random port.
BLOCKNAT_FLOW_STEP int start_search_stage(Context* context, PortSearch* search, uint32_t stage) {
  const VmState* const vm = context != nullptr ? find_vm_state(*context) : nullptr;
  if (vm == nullptr || search == nullptr) {
    return 0;
  }
  context->tables = load_shared(vm->tables);
  const DestinationGroup* const group =
      context->tables.bucket_count != 0 ? find_destination_group(*context, *vm) : nullptr;
  if (group == nullptr) {
    search->result = OpenResult::NeedsSpace;
    return 0;
  }
  const uint32_t cursor = load_shared(group->cursor);
  const int32_t signed_count = load_shared(group->tuple_count);
  const uint32_t tuple_count = signed_count > 0 ? signed_count : 0;
  search->port_count = search->window_size = search->leading_count =
      get_port_count(*vm, context->key.protocol);
  search->first_index =
      context->key.protocol == IpProtocol::Tcp && cursor != 0 ? cursor : context->random_bits;
  search->best_rating = kUnusable;
  search->remaining_probe_count = kProbeCount;
  search->skips_used_ports = static_cast<SearchStage>(stage) == SearchStage::UnusedPorts;
  if (static_cast<SearchStage>(stage) != SearchStage::AllPorts) {
    select_preferred_ports(*context, *vm, tuple_count, cursor, *search);
  }
  // Once nearly every tuple has a record, a longer search finds nothing better.
  constexpr int32_t kSaturatedRating = kMinEndedRating + 99;
  const uint32_t size = search->window_size;
  search->sufficient_rating = tuple_count >= size - size / kProbeCount ? kSaturatedRating : kUnused;
  return size != 0 ? 1 : 0;
}

/// Returns the index in the window of the port that `search` tries at its step `probe`.
constexpr uint32_t get_probe_index(const Context& context, const PortSearch& search,
                                   uint32_t probe) {
  constexpr uint32_t kSequentialProbeCount = 4;
  constexpr uint32_t kPrimeStride = 40'487;
  const uint32_t index = probe < kSequentialProbeCount ? search.first_index + probe
                         : probe < kProbeCount ? (context.random_bits + probe) * 0x9e3779b1U >> 4
                                               : (context.random_bits >> 4) + probe * kPrimeStride;
  return index % search.window_size;
}

constexpr uint32_t get_position(const PortSearch& search, uint32_t index) {
  return index < search.leading_count ? index
                                      : search.port_count - 1 - (index - search.leading_count);
}

inline SearchStage get_first_stage(const Context& context, const VmState& vm) {
  // The agent resolves a TCP collision, and then obtains more ports. It therefore does not search a
  // large, crowded pool.
  constexpr uint32_t kMinCrowdedFlowCount = 192;
  const auto live_count = static_cast<uint32_t>(load_shared(vm.live_count));
  const bool is_crowded = !may_lack_agent(context) && context.key.protocol == IpProtocol::Tcp &&
                          live_count >= kMinCrowdedFlowCount &&
                          3 * live_count > 2 * load_shared(vm.tcp_port_count);
  return prefers_unused_port(context.key) && tracks_used_ports(vm) && !is_crowded
             ? SearchStage::UnusedPorts
             : SearchStage::PreferredPorts;
}

#ifndef __bpf__
/// Returns the first step of `search` from `probe` on that skips no used port, and sets
/// `public_key` to its tuple. Returns at least kMaxProbeCount if there is none.
[[gnu::always_inline]] inline uint32_t find_next_probe(const Context& context, const VmState& vm,
                                                       const PortSearch& search,
                                                       KeyHash destination_hash, uint32_t probe,
                                                       Key& public_key) {
  for (; probe < kMaxProbeCount; ++probe) {
    const uint32_t position = get_position(search, get_probe_index(context, search, probe));
    if (PortRange range; copy_range(find_range(context, vm, position), range)) {
      public_key = make_public_key(context, destination_hash, range, position);
      if (!search.skips_used_ports || !is_port_used(vm, public_key)) {
        break;
      }
    }
  }
  return probe;
}
#endif

/// Tries the port at `index` of the window. Returns 1 if the search has ended: the flow has opened,
/// or is Contended.
BLOCKNAT_FLOW_STEP int try_port(Context* context, PortSearch* search, uint32_t index) {
  if (context == nullptr || search == nullptr) {
    return 0;
  }
  const uint32_t position = get_position(*search, index);
  const int32_t rating = context->key.protocol == kMappingProtocol
                             ? probe_mapping_port(context, position)
                             : probe_port(context, position, search->skips_used_ports ? 1 : 0);
  search->remaining_probe_count -= rating != kSkipped ? 1 : 0;
  if (rating >= search->sufficient_rating) {
    const OpenResult result = take_port(*context, position);
    search->result = result != OpenResult::NeedsPort ? result : search->result;
    if (result == OpenResult::Opened) {
      record_demand(context, index, rating);
    }
    return result == OpenResult::Opened || result == OpenResult::Contended ? 1 : 0;
  }
  if (rating > search->best_rating) {
    search->best_rating = rating;
    search->best_index = index;
  }
  return 0;
}

/// Returns true if the search has ended in this stage. It falls back to the oldest ended flow that
/// it has seen, and in the last stage to the oldest idle one.
inline bool run_search_stage(Context& context, PortSearch& search, bool is_last_stage) {
  uint32_t probe = 0;
#ifndef __bpf__
  probe = search.skips_used_ports ? context.first_probe : 0;
#endif
#pragma nounroll
  for (; probe < kMaxProbeCount && search.remaining_probe_count != 0; ++probe) {
    if (try_port(&context, &search, get_probe_index(context, search, probe)) != 0) {
      return true;
    }
  }
  search.sufficient_rating = is_last_stage ? kUnusable + 1 : kMinEndedRating;
  return search.best_rating >= search.sufficient_rating &&
         try_port(&context, &search, search.best_index) != 0;
}

/// Adds the record with `context.key` on a port from a sample of the VM's.
[[gnu::always_inline]] inline OpenResult search_ports(Context& context, SearchStage first_stage) {
  PortSearch search{.result = OpenResult::NeedsPort};
#pragma nounroll
  for (auto stage = static_cast<uint32_t>(first_stage);
       stage <= static_cast<uint32_t>(SearchStage::AllPorts) &&
       start_search_stage(&context, &search, stage) != 0;
       ++stage) {
    const bool is_last_stage = !search.skips_used_ports && search.window_size == search.port_count;
    if (run_search_stage(context, search, is_last_stage) || is_last_stage) {
      break;
    }
  }
  return search.result;
}

/// Opens the flow on the port of its socket's mapping, which it creates if there is none. If that
/// port's range is closed or its tuple is unusable, only the agent can decide.
[[gnu::always_inline]] inline OpenResult open_mapped_flow(Context& context) {
  select_mapping_key(context);
  auto result = static_cast<OpenResult>(refresh_mapping(&context));
  if (result == OpenResult::NeedsPort) {
    result = search_ports(context, SearchStage::PreferredPorts);
  }
  restore_packet_key(context);
  if (result != OpenResult::Opened) {
    return result;
  }
  const uint32_t position = get_position_hint(context.flow);
  const int32_t rating = probe_mapped_port(&context, position);
  return rating > kUnusable ? take_mapped_port(context, position, rating) : OpenResult::NeedsPort;
}

/// Opens a flow for an outbound packet that track_packet gave NoFlow, and that can_open_flow.
inline OpenResult open_flow(Context& context, const VmState& vm,
                            bool is_below_destination_limit = false) {
  const auto admission = static_cast<Admission>(admit_flow(&context));
  if (admission == Admission::Refused) {
    return OpenResult::Refused;
  }
  if (admission == Admission::NeedsReservedAddress) {
    return OpenResult::NeedsPort;
  }
  if (!is_below_destination_limit && is_near_destination_limit(context, vm)) {
    return OpenResult::NeedsPort;
  }
  // The peer may have missed the reset. On the same tuple, the SYN clears its connection.
  if (context.has_reset_predecessor && admission == Admission::Admitted &&
      static_cast<OpenResult>(reuse_record(&context, kUnknownPosition)) == OpenResult::Opened) {
    return OpenResult::Opened;
  }
  return needs_mapping(vm, context.key) ? open_mapped_flow(context)
                                        : search_ports(context, get_first_stage(context, vm));
}

// NOLINTEND(misc-definitions-in-headers)

}  // namespace blocknat::flow
