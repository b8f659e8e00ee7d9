// Containers whose copies share memory. Each copy belongs to one thread at a time, and different
// copies may be used on different threads without a lock.
#pragma once

#include <array>
#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <utility>

#include "base/hash.h"

namespace blocknat {

/// A value that is copied at the first change after its holder was copied.
template <typename Value>
class CopyOnWrite {
 public:
  CopyOnWrite() = default;
  explicit CopyOnWrite(Value value) : value_(std::make_shared<Value>(std::move(value))) {}

  const Value& operator*() const { return value_ != nullptr ? *value_ : get_default_value(); }
  const Value* operator->() const { return &**this; }

  /// Invalidates every reference into the value.
  Value& get_mutable() {
    if (value_.use_count() != 1) {
      value_ = std::make_shared<Value>(**this);
    }
    // Orders the reads of a copy that another thread has just destroyed before the next write.
    std::atomic_thread_fence(std::memory_order_acquire);
    return *value_;
  }

 private:
  static const Value& get_default_value() {
    static const Value value{};
    return value;
  }

  std::shared_ptr<Value> value_;
};

/// A hash map in which a change after a copy, or a rehash, touches 1/256 of the entries.
template <typename Key, typename Value>
class ShardedMap {
 public:
  bool is_empty() const { return size_ == 0; }
  std::size_t size() const { return size_; }

  /// Returns null if `key` is absent. Valid until the next change.
  const Value* find_value(const Key& key) const {
    const Shard& shard = *shards_[get_shard_index(key)];
    const auto entry = shard.find(key);
    return entry == shard.end() ? nullptr : &entry->second;
  }

  /// An existing entry keeps its key.
  void set_value(const Key& key, Value value) {
    Shard& shard = shards_[get_shard_index(key)].get_mutable();
    size_ += shard.insert_or_assign(key, std::move(value)).second ? 1 : 0;
  }

  void erase_key(const Key& key) {
    if (size_ != 0 && find_value(key) != nullptr) {
      size_ -= shards_[get_shard_index(key)].get_mutable().erase(key);
    }
  }

  void reserve(std::size_t entry_count) {
    if (entry_count > kShardCount) {
      for (CopyOnWrite<Shard>& shard : shards_) {
        shard.get_mutable().reserve(entry_count / kShardCount);
      }
    }
  }

 private:
  using Shard = boost::unordered_flat_map<Key, Value>;
  static constexpr std::size_t kShardCount = 256;

  static std::size_t get_shard_index(const Key& key) {
    return mix_bits(boost::hash<Key>()(key)) % kShardCount;
  }

  std::array<CopyOnWrite<Shard>, kShardCount> shards_;
  std::size_t size_ = 0;
};

}  // namespace blocknat
