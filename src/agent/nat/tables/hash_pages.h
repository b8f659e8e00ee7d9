#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <memory>
#include <utility>

#include "agent/nat/tables/paged_array.h"
#include "base/hash.h"

namespace blocknat::nat {

/// A seeded hash of two words, so that a VM or a remote peer cannot compute collisions.
class KeyHasher {
 public:
  explicit KeyHasher(std::uint64_t seed)
      : first_seed_(combine_hashes(seed, 1)), second_seed_(combine_hashes(seed, 2)) {}

  std::uint64_t operator()(std::uint64_t first, std::uint64_t second) const {
    const auto product = static_cast<__uint128_t>(first ^ first_seed_) * (second ^ second_seed_);
    return static_cast<std::uint64_t>(product ^ product >> 64) * 0x9e3779b97f4a7c15ULL;
  }

 private:
  std::uint64_t first_seed_;
  std::uint64_t second_seed_;
};

/// The pages of a hash table that grows by linear hashing: it splits one page at a time, so no
/// insertion moves more than a page of entries. Bits 32 to 47 of a hash select its page.
///
/// A round of splits doubles the table. It starts at `SplitLoad` entries per page, and ends before
/// the remaining pages have a quarter more.
template <typename Page, std::uint32_t SplitLoad>
class HashPages {
 public:
  HashPages() {
    pages_->append_page();
    directory_.push_back(&(*pages_)[0]);
  }

  Page& find_page(std::uint64_t hash) const { return *directory_[hash >> 32 & directory_mask_]; }
  void prefetch_address(std::uint64_t hash) const {
    __builtin_prefetch(static_cast<const void*>(&directory_[hash >> 32 & directory_mask_]));
  }
  Page& get_page(std::uint32_t page_index) const { return *directory_[page_index]; }
  std::uint32_t get_page_count() const { return pages_->get_size(); }

  bool needs_split(std::uint32_t entry_count) const { return entry_count > split_threshold_; }

  /// Divides the hashes of one page between it and a new last page. Both are then empty, and the
  /// caller inserts the entries of the returned copy again.
  Page split_page() {
    const std::uint32_t page_count = pages_->get_size();
    if (page_count == directory_.size()) {
      directory_.resize(2 * directory_.size());
      std::copy_n(directory_.begin(), page_count, directory_.begin() + page_count);
      directory_mask_ = 2 * page_count - 1;
    }
    pages_->append_page();
    split_threshold_ = page_count == directory_mask_ ? (page_count + 1) * SplitLoad
                                                     : split_threshold_ + SplitLoad / 4;
    return std::exchange(*std::exchange(directory_[page_count], &(*pages_)[page_count]), {});
  }

  std::size_t get_memory_usage() const {
    return pages_->get_memory_usage() + directory_.capacity() * sizeof(void*);
  }

 private:
  static_assert(PagedArray<Page>::kElementsPerPage == 1);

  /// A page that the current round has not split yet appears in both halves.
  TableVector<Page*> directory_;
  std::uint32_t directory_mask_ = 0;
  std::uint32_t split_threshold_ = SplitLoad;
  /// Out of line, because lookups do not read it and many tables share a few cache lines.
  std::unique_ptr<PagedArray<Page>> pages_ = std::make_unique<PagedArray<Page>>();
};

}  // namespace blocknat::nat
