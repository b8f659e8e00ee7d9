#include "agent/nat/tables/port_bitmap.h"

#include <algorithm>
#include <bit>
#include <cstdlib>

#include "base/check.h"

namespace blocknat::nat {

void PortBitmap::clear_all() {
  if (has_array_) {
    std::free(array_);
  }
  has_array_ = false;
  inline_word_ = 0;
}

std::uint32_t PortBitmap::find_open_recalled_chunk(const BlockSet& blocks) const {
  for (std::uint32_t chunk_index = 0; chunk_index < blocks.get_chunk_limit(); ++chunk_index) {
    if (blocks.get_chunk_block(chunk_index).state == BlockState::Recalled &&
        get_word(chunk_index) != blocks.get_chunk_mask()) {
      return chunk_index;
    }
  }
  return BlockSet::kNoChunk;
}

std::uint32_t PortBitmap::count_unusable_ports(const BlockSet& blocks) const {
  if (has_array_ && array_->block_set_version == blocks.get_version()) {
    return array_->unusable_port_count;
  }
  std::uint32_t port_count = 0;
  visit_words([&](std::uint32_t chunk_index, std::uint64_t word) {
    port_count += blocks.is_chunk_usable(chunk_index) ? 0 : std::popcount(word);
  });
  if (has_array_) {
    array_->block_set_version = blocks.get_version();
    array_->unusable_port_count = port_count;
  }
  return port_count;
}

void PortBitmap::grow_array(std::uint32_t chunk_index, const BlockSet& blocks) {
  const std::uint32_t last_chunk = std::max<std::uint32_t>(chunk_index, inline_chunk_index_);
  const std::uint32_t capacity = last_chunk + last_chunk / 2 + 3;
  auto* const array = static_cast<Array*>(std::calloc(1, Array::get_size(capacity)));
  BLOCKNAT_CHECK(array != nullptr, "out of memory: chunk_capacity={}", capacity);
  array->chunk_capacity = capacity;
  visit_words([&](std::uint32_t chunk, std::uint64_t word) {
    array->store_word(chunk, word, blocks.get_chunk_mask());
  });
  clear_all();
  array_ = array;
  has_array_ = true;
}

}  // namespace blocknat::nat
