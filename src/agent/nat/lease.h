#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <optional>

#include "agent/nat/config.h"
#include "agent/nat/outage_clock.h"

namespace blocknat::nat {

class Vm;

/// The part of a probation that a successor need not repeat.
struct ProbationProgress {
  Duration remaining_duration{};
  bool has_unowned_stray = false;
};

/// Only LeaseTable changes a Lease. It gives out const references.
struct Lease {
  struct Owner {
    Vm* vm = nullptr;
    flow::PortSpan ports{};

    bool has_port(std::uint16_t port) const {
      return static_cast<std::uint16_t>(port - ports.first) < ports.count;
    }
  };

  Vm* find_owner(std::uint16_t port) const {
    const auto owner =
        std::ranges::find_if(owners, [&](const Owner& other) { return other.has_port(port); });
    return owner != owners.end() ? owner->vm : nullptr;
  }
  bool is_active() const { return config.state == LeaseState::Active; }
  bool is_in_probation() const { return probation_end_time.has_value(); }
  /// No probe crosses the relay of an alias, so silence on it ends no hold and no probation.
  bool is_borrowed() const {
    return is_lease_alias(config.id) && config.state != LeaseState::Withdrawn;
  }
  void restart_probation(const OutageClock& clock) {
    probation_end_time = clock.get_reachable_deadline(config.address, probation);
  }
  void extend_hold(const OutageClock& clock, Duration duration) {
    hold_end_time = std::max(hold_end_time, clock.get_reachable_deadline(config.address, duration));
  }
  /// Adds the `duration` before `current_time` to `port_loss` and to the probation.
  void record_port_loss(Duration duration, MonotonicTime current_time);

  boost::container::small_vector<Owner, 1> owners;
  LeaseConfig config;
  Duration reuse_delay{};
  Duration stream_reuse_delay{};
  /// How long the peers of a revoked holder must be silent, or 0.
  Duration probation{};
  /// Both are in the reachable time of the lease's address.
  std::optional<MonotonicTime> probation_end_time;
  /// The lease is kept until then, for packets that no record accounts for.
  MonotonicTime hold_end_time = MonotonicTime::min();
  /// The time in which datagrams to one of its ports were lost, beyond OutageClock's totals, and
  /// its end.
  Duration port_loss{};
  MonotonicTime port_loss_time = MonotonicTime::min();
  /// A datagram may have arrived for ports that nobody owns, so the next holder needs a probation.
  bool has_unowned_stray = false;
  /// An earlier agent's probation did not record the strays of every owner's slice.
  bool has_new_owner = false;
  /// The probation continues that of an earlier agent, which knew that a border has the lease.
  bool has_resumed_probation = false;
  /// A stray that did not fit the table has restarted the probation.
  bool has_unrecorded_stray = false;
  /// The probation continues that of a move's source.
  bool has_continued_probation = false;
  /// The destination of a move may have had flows on the block (S13).
  bool was_sealed = false;
};

}  // namespace blocknat::nat
