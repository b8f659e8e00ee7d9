#pragma once

#include <boost/describe/enum.hpp>
#include <cstdint>

#include "base/hash.h"
#include "sim/standin/scenario/plan.h"
#include "sim/standin/traffic/large_array.h"

namespace blocknat::sim {

enum class BindingState : std::uint8_t { Opening, Established, Closed, TimeWait };
BOOST_DESCRIBE_ENUM(BindingState, Opening, Established, Closed, TimeWait)

/// The flow that last used a (public address, port, protocol, server) tuple.
struct alignas(32) Binding {
  /// The packed tuple; 0 marks an empty slot.
  std::uint64_t key;
  std::uint32_t vm;
  std::uint32_t serial;
  /// When the VM sent the flow's latest packet or, once closed, the packet that closed it.
  Tick send_tick;
  /// When the binding stops mattering. 0 in a binding that was just inserted.
  Tick expiry_tick;
  union {
    /// While the flow is open: the tick before which neither its VM nor an idle timeout ends it.
    Tick earliest_end_tick;
    /// Once it is closed: the sequence number of the VM's FIN.
    std::uint32_t fin_sequence;
  };
  std::uint16_t private_port;
  BindingState state;
};
static_assert(sizeof(Binding) == 32);

/// A fixed-size hash table with linear probing. It holds 100 million bindings at peak, so it
/// never rehashes and lets callers prefetch.
class BindingTable {
 public:
  explicit BindingTable(std::size_t capacity) : slots_(capacity) {}

  std::size_t get_capacity() const { return slots_.size(); }
  std::size_t get_size() const { return size_; }

  void prefetch_binding(std::uint64_t key) const {
    const Binding* slot = &slots_[get_home_index(key)];
    __builtin_prefetch(slot, 1);
    __builtin_prefetch(slot + 2, 1);
  }

  Binding* find_binding(std::uint64_t key) {
    Binding& slot = probe_slots(key);
    return slot.key == key ? &slot : nullptr;
  }

  /// Returns the binding of `key`, which is zeroed if it is new, or nullptr if the table is full.
  Binding* insert_binding(std::uint64_t key) {
    Binding& slot = probe_slots(key);
    if (slot.key == 0) {
      if (size_ >= slots_.size() - slots_.size() / 16) {
        return nullptr;
      }
      ++size_;
      slot = {.key = key};
    }
    return &slot;
  }

  /// Removes the expired bindings from the next `slot_count` slots.
  void remove_expired(Tick current_tick, std::size_t slot_count);

 private:
  std::size_t get_home_index(std::uint64_t key) const {
    return slots_.get_index_for_hash(mix_bits(key));
  }
  std::size_t get_next_index(std::size_t index) const {
    return index + 1 == slots_.size() ? 0 : index + 1;
  }
  Binding& probe_slots(std::uint64_t key) {
    std::size_t index = get_home_index(key);
    while (slots_[index].key != key && slots_[index].key != 0) {
      index = get_next_index(index);
    }
    return slots_[index];
  }
  void remove_binding(std::size_t empty_index);

  LargeArray<Binding> slots_;
  std::size_t size_ = 0;
  std::size_t sweep_index_ = 0;
};

}  // namespace blocknat::sim
