#pragma once

// Copies of the hash maps' entries. A lookup costs one cache line instead of a call and three
// dependent lines. They are pinned with those maps. Freestanding: shared by the programs and the
// daemon, which is the only writer.

#include "agent/flow/shared_memory.h"

namespace blocknat::fastpath {

template <uint32_t Size>
struct LookupCache {
  static constexpr uint32_t kValueBits = 16;

  /// Each has a key above its value.
  uint64_t words[Size];

  /// Returns 0 if the caller must search the map.
  [[gnu::nodebug]] uint16_t find_value(uint64_t key) const {
    const uint64_t word = flow::load_shared(words[key % Size]);
    return word >> kValueBits == key ? static_cast<uint16_t>(word) : 0;
  }

  /// A `value` of 0 removes the key.
  [[gnu::nodebug]] void store_value(uint64_t key, uint16_t value) {
    if (key >> (64U - kValueBits) == 0 && (value != 0 || find_value(key) != 0)) {
      flow::store_shared(words[key % Size], key << kValueBits | value);
    }
  }
};

struct LookupCaches {
  /// The values are 1.
  LookupCache<256> direct_addresses;
  LookupCache<256> interface_owners;
  /// Only the leases with one owner.
  LookupCache<2048> lease_owners;
};

}  // namespace blocknat::fastpath
