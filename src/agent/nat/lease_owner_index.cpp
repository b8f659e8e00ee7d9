#include "agent/nat/lease_owner_index.h"

namespace blocknat::nat {

void LeaseOwnerIndex::set_owner(LeaseId lease_id, Vm* vm) {
  const std::uint32_t index = find_index(lease_id);
  const bool is_new = entries_[index].vm == nullptr;
  if (vm == nullptr) {
    if (!is_new) {
      remove_entry(index);
    }
    return;
  }
  entries_[index] = {lease_id, vm};
  lease_count_ += is_new;
  if (lease_count_ > entries_.size() / 2) {
    std::pmr::vector<Entry> old_entries(2 * entries_.size(), entries_.get_allocator());
    entries_.swap(old_entries);
    mask_ = static_cast<std::uint32_t>(entries_.size() - 1);
    for (const Entry& entry : old_entries) {
      if (entry.vm != nullptr) {
        entries_[find_index(entry.lease_id)] = entry;
      }
    }
  }
}

/// The rest of the run is inserted again, so that no search stops at the gap.
void LeaseOwnerIndex::remove_entry(std::uint32_t index) {
  --lease_count_;
  entries_[index] = {};
  for (index = (index + 1) & mask_; entries_[index].vm != nullptr; index = (index + 1) & mask_) {
    const Entry entry = entries_[index];
    entries_[index] = {};
    entries_[find_index(entry.lease_id)] = entry;
  }
}

}  // namespace blocknat::nat
