#pragma once

#include <map>
#include <mutex>

#include "base/address.h"
#include "base/time.h"

namespace blocknat::border {

/// Tells which public addresses the router accepts as the source of an address probe. A reverse
/// path check drops the packets from one that is not announced. Thread-safe.
///
/// A test is a packet from that address to the border's own, so it returns to this border, whatever
/// happens to the packets toward public addresses.
class ProbeSourceMonitor {
 public:
  static constexpr Duration kTestInterval = 1s;
  static constexpr Duration kTestTimeout = 500ms;
  /// A test has this many copies of its packet, so that random loss rejects no source.
  static constexpr int kTestPacketCount = 3;

  struct Verdict {
    /// False from the timeout of a test until the next answer.
    bool is_accepted = true;
    /// The caller must send a test.
    bool is_test_due = false;
  };

  Verdict check_source(Ipv4Address source, MonotonicTime current_time);
  void handle_answer(Ipv4Address source);

 private:
  struct Source {
    MonotonicTime next_test_time = MonotonicTime::min();
    /// When the oldest unanswered test times out.
    MonotonicTime rejection_time = kNoDeadline;
  };

  std::mutex mutex_;
  /// At most one for each address that the region has had.
  std::map<Ipv4Address, Source> sources_;
};

}  // namespace blocknat::border
