#pragma once

#include <cstdint>
#include <map>

#include "base/time.h"
#include "protocol/tunnel.h"

namespace blocknat::border {

/// Tells from a border's packet counters whether the internet's packets still arrive. No probe
/// reaches beyond the router, so this is the only evidence of an outage there (S10).
///
/// The router chooses the border that receives a flow, and the host the one that sends it, so a
/// reception at any border counts.
class UplinkMonitor {
 public:
  /// Traffic is steady if it has lasted this long without a pause of this length.
  static constexpr Duration kSteadyDuration = 1s;
  static constexpr std::uint64_t kMinUnansweredCount = 100;
  /// A region whose traffic has become one-way would otherwise never release a block.
  static constexpr Duration kMaxOutageDuration = 1h;

  /// The counts are totals. `received_count` increases with packets from the internet only.
  void record_counts(std::uint64_t received_count, std::uint64_t sent_count,
                     MonotonicTime current_time);
  /// Takes the time of the last reception at another border, for the next record_counts. A time
  /// before the first record_counts is ignored: it may precede a predecessor's outage.
  void set_peer_reception_time(MonotonicTime time) { peer_reception_time_ = time; }
  /// Returns this border's own last reception whose time is known, or MonotonicTime::min().
  MonotonicTime get_local_reception_time() const { return local_reception_time_; }
  /// Takes the total of the direct packets that hosts have reported as unanswered. A report is
  /// late, so it counts only while the uplink is already idle.
  void record_direct_count(std::uint64_t direct_count);

  /// For a successor, which may start during an outage.
  bool has_had_steady_traffic(MonotonicTime current_time) const {
    return current_time < steady_time_ + kMaxOutageDuration;
  }
  void assume_steady_traffic(MonotonicTime current_time) {
    steady_time_ = current_time;
    has_history_ = true;
  }
  /// Returns true if only a reception can still prevent a suspicion. It waits for kSteadyDuration,
  /// so that steady traffic never changes it.
  bool expects_outage() const { return expects_outage_; }
  /// Continues a predecessor's suspicion until the next reception, even if nothing is sent.
  void assume_outage() {
    unanswered_direct_count_ = kMinUnansweredCount;
    expects_outage_ = true;
    suspects_outage_ = true;
  }
  /// These two are for a successor without a disk, to which the agents return the history.
  tunnel::UplinkHistory get_history(MonotonicTime current_time) const;
  /// Does nothing unless get_history returns Unknown.
  void restore_history(tunnel::UplinkHistory history, MonotonicTime current_time);

  /// Returns true if nothing has arrived for tunnel::ProbeReply::kUplinkIdleDelay.
  bool is_idle() const { return is_idle_; }
  /// Returns true if steady traffic has stopped arriving, although packets still leave.
  bool suspects_outage() const { return suspects_outage_; }

 private:
  void record_sent_count(std::uint64_t sent_count, MonotonicTime previous_time);
  /// `sent_count` is the total at `reception_time`.
  void record_reception(MonotonicTime reception_time, std::uint64_t sent_count);

  MonotonicTime start_time_ = MonotonicTime::max();
  /// These two are arguments of the last record_counts.
  MonotonicTime sample_time_ = MonotonicTime::min();
  std::uint64_t sent_count_ = 0;
  /// The same for each call after which packets left, back to the last kMinUnansweredCount packets.
  std::map<MonotonicTime, std::uint64_t> earlier_sent_counts_;
  MonotonicTime local_reception_time_ = MonotonicTime::min();
  MonotonicTime peer_reception_time_ = MonotonicTime::min();
  std::uint64_t received_count_ = 0;
  /// The total of sent packets at `last_reception_time_`.
  std::uint64_t answered_count_ = 0;
  std::uint64_t direct_count_ = 0;
  /// The part of it that counts since `last_reception_time_`.
  std::uint64_t unanswered_direct_count_ = 0;
  /// The first and last receptions without a pause of kSteadyDuration between them.
  MonotonicTime first_reception_time_ = MonotonicTime::min();
  MonotonicTime last_reception_time_ = MonotonicTime::min();
  /// The last reception of steady traffic, unless later traffic has made it obsolete.
  MonotonicTime steady_time_ = MonotonicTime::min();
  /// `steady_time_` has been set or erased.
  bool has_history_ = false;
  bool is_idle_ = true;
  bool expects_outage_ = false;
  bool suspects_outage_ = false;
};

}  // namespace blocknat::border
