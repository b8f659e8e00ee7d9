#pragma once

#include <array>
#include <cstdint>
#include <utility>

#include "agent/nat/tables/hash_pages.h"

namespace blocknat::nat {

/// A hash map that grows a page at a time, with linear probing so that one prefetch covers a
/// lookup. `Key{}` is not a valid key. Any insertion or erasure invalidates pointers to values.
template <typename Key, typename Value, typename Hasher>
class PagedMap {
 public:
  explicit PagedMap(Hasher hasher) : hasher_(hasher) {}

  /// Returns the cache line that a lookup of `key` reads first.
  const void* locate_entry(const Key& key) const {
    const std::uint64_t hash = hasher_(key);
    return &pages_.find_page(hash)[get_home_position(hash)];
  }

  /// Returns null if `key` is absent.
  Value* find_value(const Key& key) const {
    Entry* const entry = find_entry(key);
    return entry == nullptr || entry->is_empty() ? nullptr : &entry->value;
  }

  /// Inserts `Value{}` if `key` is absent.
  Value& operator[](const Key& key) {
    Entry* entry = find_entry(key);
    while (entry == nullptr || pages_.needs_split(entry_count_)) [[unlikely]] {
      split_page();
      entry = find_entry(key);
    }
    entry_count_ += entry->is_empty();
    entry->key = key;
    return entry->value;
  }

  /// `key` is present.
  void erase_key(const Key& key) {
    Page& page = pages_.find_page(hasher_(key));
    erase_entry(page, find_entry(key) - page.data());
  }

  /// Erases the entries of one page that satisfy `should_erase(key, value)`.
  template <typename Predicate>
  void erase_in_page(std::uint32_t page_index, Predicate should_erase) {
    Page& page = pages_.get_page(page_index);
    for (std::size_t position = 0; position < kEntriesPerPage; ++position) {
      while (!page[position].is_empty() && should_erase(page[position].key, page[position].value)) {
        erase_entry(page, position);
      }
    }
  }

  /// Calls `visit(key, value)` for each entry.
  template <typename Visitor>
  void visit_entries(Visitor visit) const {
    for (std::uint32_t page_index = 0; page_index < get_page_count(); ++page_index) {
      for (const Entry& entry : pages_.get_page(page_index)) {
        if (!entry.is_empty()) {
          visit(entry.key, entry.value);
        }
      }
    }
  }

  bool is_empty() const { return entry_count_ == 0; }
  std::uint32_t get_entry_count() const { return entry_count_; }
  std::uint32_t get_page_count() const { return pages_.get_page_count(); }
  std::size_t get_memory_usage() const { return pages_.get_memory_usage(); }

 private:
  struct Entry {
    Key key{};
    Value value{};

    bool is_empty() const { return key == Key{}; }
  };

  static constexpr std::size_t kEntriesPerPage = kTablePageSize / sizeof(Entry);
  using Page = std::array<Entry, kEntriesPerPage>;

  static std::size_t get_home_position(std::uint64_t hash) {
    return (hash >> 48) * kEntriesPerPage >> 16;
  }
  static std::size_t get_next_position(std::size_t position) {
    return position + 1 == kEntriesPerPage ? 0 : position + 1;
  }
  static std::size_t get_distance(std::size_t start, std::size_t end) {
    return (end + kEntriesPerPage - start) % kEntriesPerPage;
  }

  /// Returns the entry of `key`, or the empty one where it belongs, or null if its page is full.
  Entry* find_entry(const Key& key) const {
    const std::uint64_t hash = hasher_(key);
    Page& page = pages_.find_page(hash);
    std::size_t position = get_home_position(hash);
    while (page[position].key != key && !page[position].is_empty()) {
      position = get_next_position(position);
      if (position == get_home_position(hash)) [[unlikely]] {
        return nullptr;
      }
    }
    return &page[position];
  }

  /// Backward-shift deletion: a later entry fills the gap unless its home position is after it.
  void erase_entry(Page& page, std::size_t gap) {
    --entry_count_;
    page[gap] = {};
    for (std::size_t position = get_next_position(gap); !page[position].is_empty();
         position = get_next_position(position)) {
      if (get_distance(get_home_position(hasher_(page[position].key)), position) >=
          get_distance(gap, position)) {
        page[gap] = std::exchange(page[position], {});
        gap = position;
      }
    }
  }

  [[gnu::noinline]] void split_page() {
    for (const Entry& entry : pages_.split_page()) {
      if (!entry.is_empty()) {
        *find_entry(entry.key) = entry;
      }
    }
  }

  Hasher hasher_;
  std::uint32_t entry_count_ = 0;
  HashPages<Page, kEntriesPerPage / 2> pages_;
};

}  // namespace blocknat::nat
