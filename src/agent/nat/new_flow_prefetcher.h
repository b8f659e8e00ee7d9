#pragma once

#include <array>

#include "agent/nat/tables/stages.h"
#include "agent/nat/translator_state.h"

namespace blocknat::nat {

/// Prefetches what create_flow will read, for the packets of one group that have no flow.
class NewFlowPrefetcher {
 public:
  /// `vm_index` is below state.vms.size(), and `parsed` outlives the prefetcher.
  void add_packet(TranslatorState& state, VmIndex vm_index, const ParsedPacket& parsed) {
    prefetch_range(&state.pools, &state.expiry);
    __builtin_prefetch(&state.vms[vm_index]);
    entries_[entry_count_++] = {&state, &parsed, vm_index};
  }

  /// Follows each chain of pointers one level at a time for all packets.
  void prefetch_all();

 private:
  struct Entry {
    TranslatorState* state;
    const ParsedPacket* parsed;
    VmIndex vm_index;
    std::uint32_t destination_index;
    const Pool* pool;
    std::uint64_t destination_hash;
  };

  std::array<Entry, kStageWidth> entries_;
  std::size_t entry_count_ = 0;
};

}  // namespace blocknat::nat
