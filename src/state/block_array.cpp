#include "state/block_array.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace blocknat {

static_assert(std::endian::native == std::endian::little, "release_order is copied as it is");

void BlockArray::reserve_blocks(std::size_t block_count) {
  std::vector<Block>& slots = storage_.get_mutable().slots;
  slots.reserve(slots.size() + block_count);
}

void BlockArray::occupy_block(std::size_t index, const Block& block) {
  auto& [entries, slots, unused_slot_indexes] = storage_.get_mutable();
  if (unused_slot_indexes.empty()) {
    entries[index] = static_cast<std::uint16_t>(slots.size());
    append_sparingly(slots, block);
  } else {
    entries[index] = unused_slot_indexes.back();
    unused_slot_indexes.pop_back();
    slots[entries[index]] = block;
  }
}

void BlockArray::set_state(std::size_t index, BlockState state) {
  auto& [entries, slots, unused_slot_indexes] = storage_.get_mutable();
  slots[entries[index]].state = state;
  if (state != BlockState::Free) {
    return;
  }
  if (last_release_order_ == kMaxReleaseOrder) {
    compact_release_order();
  }
  unused_slot_indexes.push_back(entries[index]);
  entries[index] = kFreeFlag + ++last_release_order_;
}

void BlockArray::compact_release_order() {
  std::vector<std::uint16_t*> released_entries;
  for (std::uint16_t& entry : storage_.get_mutable().entries) {
    if (entry > kFreeFlag) {
      released_entries.push_back(&entry);
    }
  }
  std::ranges::sort(released_entries, {}, [](const std::uint16_t* entry) { return *entry; });
  last_release_order_ = 0;
  for (std::uint16_t* entry : released_entries) {
    *entry = kFreeFlag + ++last_release_order_;
  }
}

std::string BlockArray::export_release_order() const {
  if (last_release_order_ == 0) {
    return {};
  }
  std::vector<std::uint16_t> orders(size());
  std::ranges::transform(storage_->entries, orders.begin(), [](std::uint16_t entry) {
    return static_cast<std::uint16_t>(std::max(entry, kFreeFlag) - kFreeFlag);
  });
  return {reinterpret_cast<const char*>(orders.data()), orders.size() * sizeof(std::uint16_t)};
}

bool BlockArray::import_release_order(std::string_view bytes) {
  if (bytes.size() != size() * sizeof(std::uint16_t)) {
    return bytes.empty();
  }
  std::vector<std::uint16_t>& entries = storage_.get_mutable().entries;
  std::memcpy(entries.data(), bytes.data(), bytes.size());
  std::uint16_t last_order = 0;
  for (std::uint16_t& entry : entries) {
    last_order = std::max(last_order, entry);
    entry |= kFreeFlag;
  }
  last_release_order_ = last_order;
  return last_order <= kMaxReleaseOrder;
}

}  // namespace blocknat
