#include "state/block_array.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace blocknat {

static_assert(std::endian::native == std::endian::little, "release_order is copied as it is");

void BlockArray::occupy_block(std::size_t index, const Block& block) {
  if (unused_slot_indexes_.empty()) {
    entries_[index] = static_cast<std::uint16_t>(slots_.size());
    slots_.push_back(block);
  } else {
    entries_[index] = unused_slot_indexes_.back();
    unused_slot_indexes_.pop_back();
    slots_[entries_[index]] = block;
  }
}

void BlockArray::set_state(std::size_t index, BlockState state) {
  slots_[entries_[index]].state = state;
  if (state != BlockState::Free) {
    return;
  }
  if (last_release_order_ == kMaxReleaseOrder) {
    compact_release_order();
  }
  unused_slot_indexes_.push_back(entries_[index]);
  entries_[index] = kFreeFlag + ++last_release_order_;
}

void BlockArray::compact_release_order() {
  std::vector<std::uint16_t*> released_entries;
  for (std::uint16_t& entry : entries_) {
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
  std::ranges::transform(entries_, orders.begin(), [](std::uint16_t entry) {
    return static_cast<std::uint16_t>(std::max(entry, kFreeFlag) - kFreeFlag);
  });
  return {reinterpret_cast<const char*>(orders.data()), orders.size() * sizeof(std::uint16_t)};
}

bool BlockArray::import_release_order(std::string_view bytes) {
  if (bytes.size() != size() * sizeof(std::uint16_t)) {
    return bytes.empty();
  }
  std::memcpy(entries_.data(), bytes.data(), bytes.size());
  std::uint16_t last_order = 0;
  for (std::uint16_t& entry : entries_) {
    last_order = std::max(last_order, entry);
    entry |= kFreeFlag;
  }
  last_release_order_ = last_order;
  return last_order <= kMaxReleaseOrder;
}

}  // namespace blocknat
