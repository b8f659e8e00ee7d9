#include "agent/nat/outage_clock.h"

#include <algorithm>
#include <utility>

namespace blocknat::nat {
namespace {

constexpr std::size_t kMaxLossCount = 32;

}  // namespace

void OutageClock::set_address_reachable(Ipv4Address address, bool is_reachable) {
  Account& account = addresses_[address];
  // The time since the last verdict was an outage unless both verdicts say otherwise.
  if (!account.is_reachable || !is_reachable) {
    account.totals.outage += get_verdict_age(account);
  }
  account.is_reachable = is_reachable;
  account.verdict_time = border_time_;
}

void OutageClock::record_stall(Duration duration) {
  host_.totals.outage += are_borders_reachable_ ? duration : 0s;
}

void OutageClock::record_loss(Duration duration, std::optional<Ipv4Address> address) {
  Account& account = address ? addresses_[*address] : host_;
  const Duration uncounted = current_time_ - std::exchange(account.loss_end_time, current_time_);
  const Duration loss = std::min(duration, uncounted);
  if (!are_borders_reachable_ || !account.is_reachable || loss <= 0s) {
    return;
  }
  account.totals.loss += loss;
  if (!address) {
    // An unreachable address counts this time as an outage.
    for (auto& [other_address, other] : addresses_) {
      other.totals.loss -= other.is_reachable ? 0s : loss;
    }
  }
  std::vector<Loss>& losses = account.losses;
  if (loss != uncounted || losses.empty()) {
    losses.emplace_back();
  }
  losses.back() = {current_time_, losses.back().duration + loss};
  if (losses.size() > kMaxLossCount) {
    losses[1].duration += losses[0].duration;
    losses.erase(losses.begin());
  }
}

Duration OutageClock::Account::sum_losses_after(MonotonicTime start_time) const {
  Duration sum{};
  for (auto loss = losses.rbegin(); loss != losses.rend() && loss->end_time > start_time; ++loss) {
    sum += std::min(loss->duration, loss->end_time - start_time);
  }
  return sum;
}

Duration OutageClock::get_recent_loss(Ipv4Address address, Duration duration) const {
  const MonotonicTime start_time = current_time_ - duration;
  const auto entry = addresses_.find(address);
  return std::max<Duration>(start_time_ - start_time, 0s) + host_.sum_losses_after(start_time) +
         (entry != addresses_.end() ? entry->second.sum_losses_after(start_time) : 0s);
}

OutageClock::Totals OutageClock::get_totals(Ipv4Address address) const {
  Totals totals = host_.totals;
  if (const auto entry = addresses_.find(address); entry != addresses_.end()) {
    const Account& account = entry->second;
    totals.outage += account.totals.outage + (account.is_reachable ? 0s : get_verdict_age(account));
    totals.loss += account.totals.loss;
  }
  return totals;
}

Duration OutageClock::get_unconfirmed_time(Ipv4Address address) const {
  const auto entry = addresses_.find(address);
  return entry != addresses_.end() && entry->second.is_reachable ? get_verdict_age(entry->second)
                                                                 : Duration::zero();
}

Duration OutageClock::get_unverified_time(Ipv4Address address) const {
  const auto entry = addresses_.find(address);
  const bool is_verified =
      entry != addresses_.end() && entry->second.is_reachable && entry->second.verdict_time;
  return is_verified ? 0s : current_time_ - start_time_;
}

MonotonicTime OutageClock::get_reachable_time(Ipv4Address address) const {
  const Totals totals = get_totals(address);
  return current_time_ - totals.outage - totals.loss - get_unconfirmed_time(address);
}

}  // namespace blocknat::nat
