#pragma once

// Access to words that kernel programs and the agent change concurrently. BPF has no fences, so
// each read-modify-write is a full barrier, and loads and stores keep their order as on x86-64.
// Freestanding: this header also compiles for the BPF target.

#include <stdint.h>

/// Marks a function that would otherwise force its caller's variables into memory. The BPF build
/// inlines it anyway, in an order that needs less stack.
#ifdef __bpf__
#define BLOCKNAT_FLOW_INLINE
#else
#define BLOCKNAT_FLOW_INLINE __attribute__((always_inline))
#endif

namespace blocknat::flow {

template <unsigned Size>
struct WordOfSize;
template <>
struct WordOfSize<1> {
  using Type = uint8_t;
};
template <>
struct WordOfSize<2> {
  using Type [[gnu::may_alias]] = uint16_t;
};
template <>
struct WordOfSize<4> {
  using Type [[gnu::may_alias]] = uint32_t;
};
template <>
struct WordOfSize<8> {
  using Type [[gnu::may_alias]] = uint64_t;
};

template <typename Value>
Value load_shared(const Value& value) {
  using Word = typename WordOfSize<sizeof(Value)>::Type;
#ifdef __bpf__
  const Word word = *reinterpret_cast<const volatile Word*>(&value);
  asm volatile("" ::: "memory");
#else
  const Word word = __atomic_load_n(reinterpret_cast<const Word*>(&value), __ATOMIC_ACQUIRE);
#endif
  return __builtin_bit_cast(Value, word);
}

template <typename Value, typename Source>
void store_shared(Value& destination, Source value) {
  using Word = typename WordOfSize<sizeof(Value)>::Type;
  const auto word = __builtin_bit_cast(Word, static_cast<Value>(value));
#ifdef __bpf__
  asm volatile("" ::: "memory");
  *reinterpret_cast<volatile Word*>(&destination) = word;
#else
  __atomic_store_n(reinterpret_cast<Word*>(&destination), word, __ATOMIC_RELEASE);
#endif
}

template <typename Value>
bool have_same_bits(Value first, Value second) {
  using Word = typename WordOfSize<sizeof(Value)>::Type;
  return __builtin_bit_cast(Word, first) == __builtin_bit_cast(Word, second);
}

/// Compare-and-swap of a 32-bit or 64-bit value.
template <typename Value>
bool replace_shared(Value& destination, Value expected, Value desired) {
  using Word = typename WordOfSize<sizeof(Value)>::Type;
  return __sync_bool_compare_and_swap(reinterpret_cast<Word*>(&destination),
                                      __builtin_bit_cast(Word, expected),
                                      __builtin_bit_cast(Word, desired));
}

/// Returns the new value.
template <typename Integer, typename Delta>
Integer add_shared(Integer& destination, Delta delta) {
  const auto addend = static_cast<Integer>(delta);
  return __sync_fetch_and_add(&destination, addend) + addend;
}

}  // namespace blocknat::flow
