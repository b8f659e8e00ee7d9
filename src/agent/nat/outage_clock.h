#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/address.h"
#include "base/time.h"

namespace blocknat::nat {

/// Adds up the time in which packets to a public address could not arrive. Silence at such times
/// says nothing about a peer.
class OutageClock {
 public:
  struct Totals {
    /// No packet could arrive.
    Duration outage{};
    /// Some packets were lost.
    Duration loss{};
  };

  explicit OutageClock(MonotonicTime current_time)
      : current_time_(current_time), start_time_(current_time) {}

  /// Constant time: it runs for every batch of packets.
  void advance_to(MonotonicTime current_time) {
    if (current_time > current_time_) {
      (are_borders_reachable_ ? border_time_ : host_.totals.outage) += current_time - current_time_;
      current_time_ = current_time;
    }
  }
  void set_borders_reachable(bool is_reachable) { are_borders_reachable_ = is_reachable; }
  void set_address_reachable(Ipv4Address address, bool is_reachable);
  void record_stall(Duration duration);
  /// For the last `duration`. Without an `address`, it concerns all of them.
  void record_loss(Duration duration, std::optional<Ipv4Address> address);
  /// The address must have no lease.
  void forget_address(Ipv4Address address) { addresses_.erase(address); }

  Totals get_totals(Ipv4Address address) const;
  /// Returns at least the loss at `address` within the last `duration`. An earlier agent's losses
  /// are unknown, so all time before this clock's start counts.
  Duration get_recent_loss(Ipv4Address address, Duration duration) const;
  /// Returns how long ago packets to `address` were last known to arrive, not counting outages.
  Duration get_unconfirmed_time(Ipv4Address address) const;
  /// Returns 0 if the last verdict on `address` was an answered probe, or else this clock's age.
  Duration get_unverified_time(Ipv4Address address) const;
  /// Returns a clock that runs only while every packet to `address` is known to arrive.
  MonotonicTime get_reachable_time(Ipv4Address address) const;
  /// Returns the reachable time at which `duration` from now has certainly passed.
  MonotonicTime get_reachable_deadline(Ipv4Address address, Duration duration) const {
    return get_reachable_time(address) + get_unconfirmed_time(address) + duration;
  }

 private:
  struct Loss {
    MonotonicTime end_time;
    Duration duration{};
  };
  struct Account {
    Duration sum_losses_after(MonotonicTime start_time) const;

    Totals totals;
    /// Oldest first. The first one may stand for several.
    std::vector<Loss> losses;
    MonotonicTime loss_end_time;
    bool is_reachable = true;
    /// `border_time_` at the last set_address_reachable. `totals` excludes the time since then.
    std::optional<Duration> verdict_time;
  };

  Duration get_verdict_age(const Account& account) const {
    return border_time_ - account.verdict_time.value_or(border_time_);
  }

  MonotonicTime current_time_;
  /// The total time in which the borders were reachable.
  Duration border_time_{};
  bool are_borders_reachable_ = true;
  MonotonicTime start_time_;
  Account host_;
  std::map<Ipv4Address, Account> addresses_;
};

}  // namespace blocknat::nat
