#include "fastpath/agent/opening_channel.h"

namespace blocknat::fastpath {

std::uint32_t lock_word(std::uint32_t& word) {
  std::uint32_t value = kFlowLocked;
  while (value == kFlowLocked) {
    value = std::atomic_ref(word).exchange(kFlowLocked, std::memory_order_acquire);
  }
  return value;
}

void OpeningChannel::lock() {
  if (lock_depth_++ == 0) {
    lock_word(queue_.lock);
  }
}

void OpeningChannel::unlock() {
  if (--lock_depth_ == 0) {
    publish_word(queue_.lock, 0);
  }
}

std::span<const nat::OpenedFlow> OpeningChannel::take_opened_flows() {
  const std::uint32_t write_count =
      std::atomic_ref(queue_.write_count).load(std::memory_order_acquire);
  if (write_count == queue_.read_count) {
    return {};
  }
  opened_flows_.clear();
  for (std::uint32_t count = queue_.read_count; count != write_count; ++count) {
    const OpeningRecord& record = queue_.records[count % kOpeningQueueSize];
    opened_flows_.push_back({record.offer_index,
                             record.entry_index,
                             {Ipv4Address(record.remote_address.get()), record.remote_port.get()},
                             record.private_port.get()});
  }
  publish_word(queue_.read_count, write_count);
  return opened_flows_;
}

}  // namespace blocknat::fastpath
