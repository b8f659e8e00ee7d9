#pragma once

#include <array>
#include <mutex>
#include <utility>
#include <vector>

#include "base/address.h"
#include "packet/headers.h"

namespace blocknat::border {

/// The reset that answers a TCP segment to a revoked block.
struct DeferredReset {
  Endpoint public_endpoint;
  std::array<std::uint8_t, sizeof(Ipv4Header) + sizeof(TcpHeader)> packet{};
};

/// A border may lack the block's next lease, whose connections a reset must not end (P4). So resets
/// wait here until the table has the head of a quorum read that began after their segments had
/// arrived. If the block is not leased then, neither is that segment's connection.
/// Thread-safe. A reset that finds the queue full is lost.
class ResetQueue {
 public:
  void add_reset(const DeferredReset& reset) {
    const std::scoped_lock lock(mutex_);
    if (new_resets_.size() < kMaxBatchSize) {
      new_resets_.push_back(reset);
    }
  }

  /// Makes the new resets the batch that awaits a read. Returns false if there are none.
  bool start_batch() {
    const std::scoped_lock lock(mutex_);
    batch_ = std::exchange(new_resets_, {});
    return !batch_.empty();
  }

  /// Call it after the table has been published.
  void confirm_batch() {
    const std::scoped_lock lock(mutex_);
    confirmed_resets_ = std::exchange(batch_, {});
  }

  std::vector<DeferredReset> take_confirmed_resets() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(confirmed_resets_, {});
  }

 private:
  static constexpr std::size_t kMaxBatchSize = 4096;

  std::mutex mutex_;
  std::vector<DeferredReset> new_resets_;
  std::vector<DeferredReset> batch_;
  std::vector<DeferredReset> confirmed_resets_;
};

}  // namespace blocknat::border
