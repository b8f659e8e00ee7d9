#pragma once

#include <boost/iterator/permutation_iterator.hpp>
#include <cstdint>
#include <span>
#include <vector>

#include "base/ids.h"

namespace blocknat {

enum class BlockState : std::uint8_t { Free, Leased, Fencing, Quarantined };

/// A revoked block keeps its last lease and holder, except after a RevokeAll.
struct Block {
  LeaseId lease_id;
  HostId host_id;
  BlockState state = BlockState::Free;
};

/// An array of fewer than 65,536 blocks, in which a free block takes 2 bytes. Most of a region's
/// blocks are free. `occupy_block` invalidates references and iterators.
class BlockArray {
 public:
  explicit BlockArray(std::size_t block_count) : slot_indexes_(block_count, kFreeSlotIndex) {}
  BlockArray() = default;

  std::size_t size() const { return slot_indexes_.size(); }
  const Block& operator[](std::size_t index) const { return slots_[slot_indexes_[index]]; }
  auto begin() const {
    return boost::make_permutation_iterator(slots_.begin(), slot_indexes_.begin());
  }
  auto end() const { return boost::make_permutation_iterator(slots_.begin(), slot_indexes_.end()); }

  /// Returns every block that is not free and some free ones, in no particular order.
  std::span<const Block> get_unordered_blocks() const { return slots_; }

  /// The block at `index` must be free.
  void occupy_block(std::size_t index, const Block& block) {
    if (unused_slot_indexes_.empty()) {
      slot_indexes_[index] = static_cast<std::uint16_t>(slots_.size());
      slots_.push_back(block);
    } else {
      slot_indexes_[index] = unused_slot_indexes_.back();
      unused_slot_indexes_.pop_back();
      slots_[slot_indexes_[index]] = block;
    }
  }

  /// The block at `index` must not be free.
  void set_state(std::size_t index, BlockState state) {
    std::uint16_t& slot_index = slot_indexes_[index];
    slots_[slot_index].state = state;
    if (state == BlockState::Free) {
      unused_slot_indexes_.push_back(slot_index);
      slot_index = kFreeSlotIndex;
    }
  }

 private:
  /// All free blocks share this slot.
  static constexpr std::uint16_t kFreeSlotIndex = 0;

  std::vector<std::uint16_t> slot_indexes_;
  std::vector<Block> slots_{Block()};
  std::vector<std::uint16_t> unused_slot_indexes_;
};

}  // namespace blocknat
