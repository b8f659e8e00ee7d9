#pragma once

// Most of a packet's time goes to cache misses, each of which waits for the one before. BPF has no
// prefetch instruction, so these functions load words that a later step needs, and discard them.
// The CPU then overlaps the misses with each other, and with the instructions that follow. An
// atomic operation or a read of the clock waits for all of them.

#include "agent/flow/table.h"
#include "fastpath/bpf/agent_access.h"

namespace blocknat::fastpath {

inline void preload_word(const auto& word) {
  static_cast<void>(flow::load_shared(word));
}

/// For the VM's counters and limits, and for the lines in which the search for its flow starts.
template <flow::Direction PacketDirection>
void preload_flow(flow::Context& context) {
  const flow::VmState* vm = flow::find_vm_state(context);
  const flow::VmLimits* limits = flow::find_vm_limits(context);
  if (vm == nullptr || limits == nullptr) {
    return;
  }
  const auto cpu = call_helper<BPF_FUNC_get_smp_processor_id, uint32_t>();
  preload_word(vm->traffic[cpu % flow::kTrafficLaneCount].bytes[0]);
  preload_word(limits->has_bandwidth_limit);
  context.tables = flow::load_shared(vm->tables);
  const flow::KeyHash hash = flow::compute_hash(context.key, vm->hash_seed);
  const flow::Bucket* bucket = flow::find_bucket(context, context.tables.current_table, hash);
  if (bucket == nullptr) {
    return;
  }
  const uint64_t tag = make_opaque(hash.get_tag());
  if constexpr (PacketDirection == flow::Direction::Inbound) {
    preload_word(bucket->tags[0]);
    preload_word(bucket->flows[tag % flow::kFlowsPerBucket].control);
    return;
  }
  preload_word(bucket->private_entries[tag % flow::kPrivateEntriesPerBucket]);
  if (!flow::is_initial_syn(context.segment.flags)) {
    return;
  }
  // The search fails after every entry, and a flow opens.
  preload_word(bucket->private_entries[0]);
  preload_word(bucket->private_entries[flow::kPrivateEntriesPerBucket - 1]);
  preload_word(vm->live_count);
  if (const flow::DestinationGroup* group = flow::find_destination_group(context, *vm)) {
    preload_word(group->cursor);
  }
}

// NOLINTBEGIN(misc-definitions-in-headers): a BPF object has one translation unit.

BLOCKNAT_BPF_FUNCTION int preload_outbound_flow(flow::Context* context) {
  if (context != nullptr) {
    preload_flow<flow::Direction::Outbound>(*context);
  }
  return 0;
}

BLOCKNAT_BPF_FUNCTION int preload_inbound_flow(flow::Context* context) {
  if (context != nullptr) {
    preload_flow<flow::Direction::Inbound>(*context);
  }
  return 0;
}

// NOLINTEND(misc-definitions-in-headers)

}  // namespace blocknat::fastpath
