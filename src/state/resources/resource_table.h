#pragma once

#include <algorithm>
#include <boost/iterator/iterator_facade.hpp>
#include <cstdint>
#include <memory>
#include <ranges>
#include <string_view>
#include <vector>

#include "base/copy_on_write.h"
#include "base/task_runner.h"

namespace blocknat {

/// Resources of one kind, indexed by name and by UID and iterated in name order.
/// Copies of a table share its resources and the unchanged parts of its indexes. A pointer to a
/// resource is valid until that resource is replaced or erased, and an iterator until any change.
template <typename Resource>
class ResourceTable {
 public:
  using Pointer = std::shared_ptr<const Resource>;

 private:
  /// Sorted by name, and not empty.
  using Chunk = CopyOnWrite<std::vector<Pointer>>;

 public:
  class Iterator
      : public boost::iterator_facade<Iterator, const Resource, boost::forward_traversal_tag> {
   public:
    Iterator() = default;
    explicit Iterator(const Chunk* chunk, std::size_t index = 0) : chunk_(chunk), index_(index) {}

   private:
    friend class boost::iterator_core_access;

    const Resource& dereference() const { return *(**chunk_)[index_]; }
    bool equal(const Iterator& other) const {
      return chunk_ == other.chunk_ && index_ == other.index_;
    }
    void increment() {
      if (++index_ == (*chunk_)->size()) {
        *this = Iterator(chunk_ + 1);
      }
    }

    const Chunk* chunk_ = nullptr;
    std::size_t index_ = 0;
  };

  ResourceTable() = default;
  /// Of several resources with one name, one is kept.
  ResourceTable(std::vector<Pointer> resources, TaskRunner& runner) {
    if (std::ranges::adjacent_find(resources, std::greater_equal{}, get_name) != resources.end()) {
      std::ranges::sort(resources, {}, get_name);
      resources.erase(std::ranges::unique(resources, {}, get_name).begin(), resources.end());
    }
    runner.run_in_parallel(2, [&](std::size_t part_index) {
      part_index == 0 ? by_name_.reserve(resources.size()) : by_uid_.reserve(resources.size());
      for (const Pointer& resource : resources) {
        part_index == 0 ? by_name_.set_value(resource->name(), resource.get())
                        : by_uid_.set_value(resource->uid(), resource.get());
      }
    });
    for (Pointer& resource : resources) {
      if (chunks_.empty() || chunks_.back()->size() == kMaxChunkSize / 2) {
        chunks_.emplace_back();
      }
      chunks_.back().get_mutable().push_back(std::move(resource));
    }
  }

  Iterator begin() const { return Iterator(chunks_.data()); }
  Iterator end() const { return Iterator(chunks_.data() + chunks_.size()); }
  /// Returns one of kParallelPartCount consecutive ranges of similar size.
  std::ranges::subrange<Iterator> get_part(std::size_t part_index) const {
    const auto [first_index, end_index] = get_part_range(chunks_.size(), part_index);
    return {Iterator(chunks_.data() + first_index), Iterator(chunks_.data() + end_index)};
  }
  /// Returns the first resource whose name sorts after `name`.
  Iterator upper_bound(std::string_view name) const {
    const auto chunk = std::ranges::upper_bound(chunks_, name, {}, get_last_name);
    return chunk == chunks_.end()
               ? end()
               : Iterator(&*chunk, std::ranges::upper_bound(**chunk, name, {}, get_name) -
                                       (*chunk)->begin());
  }
  std::size_t size() const { return by_name_.size(); }
  bool empty() const { return by_name_.is_empty(); }

  const Resource* find_by_name(std::string_view name) const {
    const Resource* const* resource = by_name_.find_value(name);
    return resource == nullptr ? nullptr : *resource;
  }

  const Resource* find_by_uid(std::uint64_t uid) const {
    const Resource* const* resource = by_uid_.find_value(uid);
    return resource == nullptr ? nullptr : *resource;
  }

  /// Returns a pointer that outlives a change, or null.
  Pointer share_by_name(std::string_view name) const {
    if (find_by_name(name) == nullptr) {
      return nullptr;
    }
    const Chunk& chunk = *std::ranges::lower_bound(chunks_, name, {}, get_last_name);
    return *std::ranges::lower_bound(*chunk, name, {}, get_name);
  }

  /// Inserts `resource`, replacing any resource with the same name.
  void put(const Resource& resource) {
    auto stored = std::make_shared<const Resource>(resource);
    const std::string_view name = stored->name();
    erase(name);
    by_uid_.set_value(stored->uid(), stored.get());
    by_name_.set_value(name, stored.get());
    if (chunks_.empty()) {
      chunks_.emplace_back(std::vector{std::move(stored)});
      return;
    }
    const auto chunk =
        std::ranges::lower_bound(chunks_.begin(), chunks_.end() - 1, name, {}, get_last_name);
    std::vector<Pointer>& resources = chunk->get_mutable();
    resources.insert(std::ranges::lower_bound(resources, name, {}, get_name), std::move(stored));
    if (resources.size() == kMaxChunkSize) {
      Chunk second_half({std::make_move_iterator(resources.begin() + kMaxChunkSize / 2),
                         std::make_move_iterator(resources.end())});
      resources.resize(kMaxChunkSize / 2);
      chunks_.insert(chunk + 1, std::move(second_half));
    }
  }

  void erase(std::string_view name) {
    const Resource* resource = find_by_name(name);
    if (resource == nullptr) {
      return;
    }
    by_uid_.erase_key(resource->uid());
    by_name_.erase_key(name);
    const auto chunk = std::ranges::lower_bound(chunks_, name, {}, get_last_name);
    std::vector<Pointer>& resources = chunk->get_mutable();
    resources.erase(std::ranges::find(resources, resource, &Pointer::get));
    if (resources.empty()) {
      chunks_.erase(chunk);
    }
  }

 private:
  static constexpr std::size_t kMaxChunkSize = 512;

  static std::string_view get_name(const Pointer& resource) { return resource->name(); }
  static std::string_view get_last_name(const Chunk& chunk) { return chunk->back()->name(); }

  std::vector<Chunk> chunks_;
  /// Each key views the name inside its own value.
  ShardedMap<std::string_view, const Resource*> by_name_;
  ShardedMap<std::uint64_t, const Resource*> by_uid_;
};

}  // namespace blocknat
