#pragma once

#include <mutex>
#include <vector>

#include "base/address.h"
#include "base/time.h"

namespace blocknat::border {

/// The recent fragmented UDP datagrams without a checksum, which a border drops, so that a
/// diagnosis can name the VM that missed them. Thread-safe.
class UnverifiableDatagramLog {
 public:
  static constexpr std::size_t kMaxEntryCount = 64;
  static constexpr Duration kLifetime = 60s;

  struct Entry {
    Endpoint destination;
    Endpoint source;
    MonotonicTime time;
  };

  /// Keeps one entry per destination, and replaces the oldest one at kMaxEntryCount.
  void record_datagram(const Entry& entry);
  std::vector<Entry> list_entries(MonotonicTime current_time) const;

 private:
  mutable std::mutex mutex_;
  std::vector<Entry> entries_;
};

}  // namespace blocknat::border
