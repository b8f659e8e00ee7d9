#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "agent/nat/types/offload.h"
#include "fastpath/bpf/agent_maps.h"

namespace blocknat::fastpath {

inline void publish_word(std::uint32_t& word, std::uint32_t value) {
  std::atomic_ref(word).store(value, std::memory_order_release);
}

/// Returns the word's previous value. A program holds a lock without sleeping or being preempted,
/// so the wait is short.
std::uint32_t lock_word(std::uint32_t& word);

/// The daemon's side of the OpeningQueue.
class OpeningChannel {
 public:
  explicit OpeningChannel(OpeningQueue& queue) : queue_(queue) {}

  /// See nat::FlowOffload.
  void lock();
  void unlock();
  std::span<const nat::OpenedFlow> take_opened_flows();

 private:
  OpeningQueue& queue_;
  int lock_depth_ = 0;
  std::vector<nat::OpenedFlow> opened_flows_;
};

}  // namespace blocknat::fastpath
