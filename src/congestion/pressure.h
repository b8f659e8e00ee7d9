#pragma once

#include "base/time.h"

namespace blocknat::congestion {

/// The usual interval between two samples of an overloaded queue.
inline constexpr Duration kSampleInterval = 50ms;

/// What a node knows about one of its own queues during one sample interval.
struct Pressure {
  /// The part of the interval in which the queue had a backlog.
  double backlog_fraction = 0;
  /// The part of the arriving packets, or of the first packets, that was dropped.
  double loss_fraction = 0;
  /// The queue has become shorter, as it does after a stall or a burst.
  bool is_draining = false;
  /// The backlog has lasted longer than a stall or a burst explains. Only this starts a limit.
  bool is_lasting = false;
  /// The part of the interval in which the reader had nothing to read, or 0 if that is unknown.
  double idle_fraction = 0;
};

}  // namespace blocknat::congestion
