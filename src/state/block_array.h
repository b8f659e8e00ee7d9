#pragma once

#include <boost/iterator/transform_iterator.hpp>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/copy_on_write.h"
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

/// Grows `values` by an eighth. Doubling would leave a third of a region's lease memory unused.
template <typename Value>
void append_sparingly(std::vector<Value>& values, const Value& value) {
  if (values.size() == values.capacity()) {
    values.reserve(values.size() + values.size() / 8 + 4);
  }
  values.push_back(value);
}

/// An array of fewer than 32,768 blocks, in which a free block takes 2 bytes. Most of a region's
/// blocks are free. Copies share memory, so each change invalidates references and iterators.
class BlockArray {
  struct EntryResolver {
    const Block* slots = nullptr;
    const Block& operator()(std::uint16_t entry) const {
      return slots[entry >= kFreeFlag ? kFreeSlotIndex : entry];
    }
  };

  struct Storage {
    /// An index in `slots`, or kFreeFlag plus the release order.
    std::vector<std::uint16_t> entries;
    std::vector<Block> slots = std::vector<Block>(1);
    std::vector<std::uint16_t> unused_slot_indexes;
  };

 public:
  explicit BlockArray(std::size_t block_count)
      : storage_(Storage{.entries = std::vector(block_count, kFreeFlag)}), size_(block_count) {}
  BlockArray() = default;

  std::size_t size() const { return size_; }
  const Block& operator[](std::size_t index) const {
    return get_resolver()(storage_->entries[index]);
  }
  auto begin() const {
    return boost::make_transform_iterator(storage_->entries.begin(), get_resolver());
  }
  auto end() const {
    return boost::make_transform_iterator(storage_->entries.end(), get_resolver());
  }
  /// Returns every block that is not free, and some free ones.
  std::span<const Block> get_unordered_blocks() const { return storage_->slots; }

  bool is_free(std::size_t index) const { return storage_->entries[index] >= kFreeFlag; }
  /// Returns a value that is larger for a free block that was freed later, and 0 for one that was
  /// never used.
  std::uint16_t get_release_order(std::size_t index) const {
    return is_free(index) ? storage_->entries[index] - kFreeFlag : 0;
  }

  /// Allocates memory for `block_count` further calls of occupy_block.
  void reserve_blocks(std::size_t block_count);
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

  EntryResolver get_resolver() const { return {storage_->slots.data()}; }
  void compact_release_order();

  CopyOnWrite<Storage> storage_;
  std::uint16_t size_ = 0;
  std::uint16_t last_release_order_ = 0;
};

}  // namespace blocknat
