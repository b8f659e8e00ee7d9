#pragma once

#include <boost/iterator/transform_iterator.hpp>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"

namespace blocknat {

enum class BlockState : std::uint8_t { Free, Leased, Fencing, Quarantined };

/// A revoked block keeps its last lease and holder, except after a RevokeAll or a move of its
/// address.
struct Block {
  LeaseId lease_id;
  HostId host_id;
  BlockState state = BlockState::Free;
};

/// An array of fewer than 32,768 blocks, in which a free block takes 2 bytes. Most of a region's
/// blocks are free. `occupy_block` invalidates references and iterators.
class BlockArray {
  struct EntryResolver {
    const Block* slots = nullptr;
    const Block& operator()(std::uint16_t entry) const {
      return slots[entry >= kFreeFlag ? kFreeSlotIndex : entry];
    }
  };

 public:
  explicit BlockArray(std::size_t block_count) : entries_(block_count, kFreeFlag) {}
  BlockArray() = default;

  std::size_t size() const { return entries_.size(); }
  const Block& operator[](std::size_t index) const {
    return EntryResolver{slots_.data()}(entries_[index]);
  }
  auto begin() const {
    return boost::make_transform_iterator(entries_.begin(), EntryResolver{slots_.data()});
  }
  auto end() const {
    return boost::make_transform_iterator(entries_.end(), EntryResolver{slots_.data()});
  }

  bool is_free(std::size_t index) const { return entries_[index] >= kFreeFlag; }
  /// Returns a value that is larger for a free block that was freed later, and 0 for one that was
  /// never used.
  std::uint16_t get_release_order(std::size_t index) const {
    return is_free(index) ? entries_[index] - kFreeFlag : 0;
  }

  /// The block at `index` must be free.
  void occupy_block(std::size_t index, const Block& block);
  /// The block at `index` must not be free.
  void set_state(std::size_t index, BlockState state);

  /// Returns AddressSnapshot.release_order.
  std::string export_release_order() const;
  /// Returns false if `bytes` is malformed. The blocks must be free.
  bool import_release_order(std::string_view bytes);

 private:
  /// All free blocks share this slot.
  static constexpr std::uint16_t kFreeSlotIndex = 0;
  static constexpr std::uint16_t kFreeFlag = 0x8000;
  static constexpr std::uint16_t kMaxReleaseOrder = kFreeFlag - 1;

  void compact_release_order();

  /// An index in `slots_`, or kFreeFlag plus the release order.
  std::vector<std::uint16_t> entries_;
  std::vector<Block> slots_{Block()};
  std::vector<std::uint16_t> unused_slot_indexes_;
  std::uint16_t last_release_order_ = 0;
};

}  // namespace blocknat
