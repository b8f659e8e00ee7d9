#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/hash.h"
#include "sim/standin/traffic/address_plan.h"
#include "sim/standin/traffic/large_array.h"
#include "sim/standin/traffic/tagged_packet.h"

namespace blocknat::sim {

/// The time in which a TupleTable is swept once.
inline constexpr Tick kSweepPeriod = 10'000;

/// Packs the public address, port, protocol and server of an outbound packet. Never 0.
inline std::uint64_t make_tuple_key(const Packet& packet) {
  return std::uint64_t{pack_public_endpoint(packet.source)} << 32 |
         find_server_rank(packet.destination, packet.protocol).value_or(0) << 3 |
         (static_cast<std::uint64_t>(packet.protocol) + 1);
}

/// A fixed-size hash table with linear probing. It holds 100 million entries at peak, so it never
/// rehashes and lets callers prefetch. `Entry` has a `key`, which is 0 in an empty slot, and an
/// `expiry_tick`.
template <typename Entry>
class TupleTable {
 public:
  explicit TupleTable(std::size_t capacity) : slots_(capacity) {}

  std::size_t get_capacity() const { return slots_.size(); }
  std::size_t get_size() const { return size_; }

  void prefetch_entry(std::uint64_t key) const {
    const Entry* slot = &slots_[get_home_index(key)];
    __builtin_prefetch(slot, 1);
    __builtin_prefetch(slot + 2, 1);
  }

  Entry* find_entry(std::uint64_t key) {
    Entry& slot = probe_slots(key);
    return slot.key == key ? &slot : nullptr;
  }

  /// Returns the entry of `key`, which is zeroed if it is new, or nullptr if the table is full.
  Entry* insert_entry(std::uint64_t key) {
    Entry& slot = probe_slots(key);
    if (slot.key == 0) {
      if (size_ >= slots_.size() - slots_.size() / 16) {
        return nullptr;
      }
      ++size_;
      slot = {.key = key};
    }
    return &slot;
  }

  /// Removes the expired entries from the next `slot_count` slots.
  void remove_expired(Tick current_tick, std::size_t slot_count) {
    for (; slot_count > 0; --slot_count) {
      while (slots_[sweep_index_].key != 0 && slots_[sweep_index_].expiry_tick < current_tick) {
        remove_entry(sweep_index_);
      }
      sweep_index_ = get_next_index(sweep_index_);
    }
  }

  /// Removes the expired entries from a share of the table per elapsed tick.
  void advance_sweep(Tick current_tick) {
    // After a stall, the sweep resumes at its usual pace instead of causing another stall.
    const Tick elapsed = std::min<Tick>(current_tick - std::exchange(sweep_tick_, current_tick), 4);
    remove_expired(current_tick, elapsed * (slots_.size() / kSweepPeriod + 1));
  }

 private:
  std::size_t get_home_index(std::uint64_t key) const {
    return slots_.get_index_for_hash(mix_bits(key));
  }
  std::size_t get_next_index(std::size_t index) const {
    return index + 1 == slots_.size() ? 0 : index + 1;
  }
  Entry& probe_slots(std::uint64_t key) {
    std::size_t index = get_home_index(key);
    while (slots_[index].key != key && slots_[index].key != 0) {
      index = get_next_index(index);
    }
    return slots_[index];
  }

  /// Backward-shift deletion: each later entry of the cluster moves into the empty slot unless
  /// that would put it before its home slot.
  void remove_entry(std::size_t empty_index) {
    const auto get_distance = [&](std::size_t from, std::size_t to) {
      return to >= from ? to - from : to + slots_.size() - from;
    };
    for (std::size_t index = get_next_index(empty_index); slots_[index].key != 0;
         index = get_next_index(index)) {
      if (get_distance(get_home_index(slots_[index].key), index) >=
          get_distance(empty_index, index)) {
        slots_[empty_index] = slots_[index];
        empty_index = index;
      }
    }
    slots_[empty_index].key = 0;
    --size_;
  }

  LargeArray<Entry> slots_;
  std::size_t size_ = 0;
  std::size_t sweep_index_ = 0;
  Tick sweep_tick_ = 0;
};

}  // namespace blocknat::sim
