#include "api/administration/majority_clock.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/clock.h"
#include "io/time_namespace.h"
#include "pki/enrollment_messages.h"

namespace blocknat::api {
namespace {

constexpr Duration kPollInterval = 10s;
constexpr Duration kFirstPollInterval = 1s;
constexpr Duration kPollTimeout = 1s;
/// A peer reads its clock at an unknown time during the poll, so this also bounds that error.
constexpr Duration kMaxOffset = 2s;

/// A border's report has no round trip that bounds its delay.
constexpr Duration kMaxBorderOffset = 10s;
/// A border's clock is ignored once another border has reported for this much longer.
constexpr Duration kBorderClockRetention = 30s;

/// Returns the median of `times` that is nearest to `own_unix_ms`, or `own_unix_ms` if the two
/// differ by at most `tolerance`.
std::int64_t select_median(std::int64_t own_unix_ms, std::vector<std::int64_t> times,
                           Duration tolerance) {
  std::ranges::sort(times);
  const std::int64_t median =
      std::clamp(own_unix_ms, times[(times.size() - 1) / 2], times[times.size() / 2]);
  return std::abs(median - own_unix_ms) > to_milliseconds(tolerance) ? median : own_unix_ms;
}

}  // namespace

std::int64_t select_majority_time(std::int64_t own_unix_ms,
                                  std::vector<std::int64_t> peer_unix_ms) {
  peer_unix_ms.push_back(own_unix_ms);
  return select_median(own_unix_ms, std::move(peer_unix_ms), kMaxOffset);
}

std::optional<std::int64_t> find_confirmed_time(const ClockReadings& readings) {
  if (readings.peer_unix_ms.empty()) {
    return std::nullopt;
  }
  const std::int64_t unix_ms = select_majority_time(readings.own_unix_ms, readings.peer_unix_ms);
  const auto has_majority = [&](int sign) {
    const auto is_bounded = [&](std::int64_t other_unix_ms) {
      return sign * (other_unix_ms - unix_ms) <= to_milliseconds(kMaxOffset);
    };
    const std::size_t clock_count = std::ranges::count_if(readings.peer_unix_ms, is_bounded) +
                                    (is_bounded(readings.own_unix_ms) ? 1 : 0);
    return 2 * clock_count > readings.controller_count;
  };
  return has_majority(1) && has_majority(-1) ? std::optional(unix_ms) : std::nullopt;
}

WallTime select_wall_time(const ClockReadings& readings) {
  const std::int64_t own_unix_ms = readings.own_unix_ms;
  if (const auto confirmed_unix_ms = find_confirmed_time(readings)) {
    return {*confirmed_unix_ms};
  }
  if (readings.peer_confirmed_unix_ms) {
    return {select_median(own_unix_ms, {*readings.peer_confirmed_unix_ms}, kMaxOffset)};
  }
  WallTime time{select_majority_time(own_unix_ms, readings.peer_unix_ms)};
  std::vector<std::int64_t> other_unix_ms = readings.peer_unix_ms;
  if (other_unix_ms.empty() && !readings.border_unix_ms.empty()) {
    other_unix_ms = {select_median(own_unix_ms, readings.border_unix_ms, kMaxBorderOffset)};
  }
  time.is_compared = !other_unix_ms.empty();
  other_unix_ms.push_back(own_unix_ms);
  for (const std::int64_t unix_ms : other_unix_ms) {
    if (const auto offset_ms = std::abs(unix_ms - time.unix_ms);
        offset_ms > to_milliseconds(kMaxOffset)) {
      time.uncertainty_ms = std::max(time.uncertainty_ms, offset_ms + to_milliseconds(kMaxOffset));
    }
  }
  return time;
}

MajorityClock::MajorityClock(EventLoop& loop, const TlsContext& tls,
                             const std::map<std::string, Ipv4Address>& controllers)
    : peer_count_(controllers.size() - 1),
      peers_(loop, tls, controllers),
      poll_timer_(loop, [this] { poll_peers(); }) {
  poll_timer_.set_timeout(0s);
}

std::int64_t MajorityClock::get_confirmed_unix_milliseconds() const {
  return find_confirmed_time(read_clocks()).value_or(0);
}

void MajorityClock::record_border_time(const std::string& name, std::int64_t unix_ms) {
  const std::int64_t boot_ms = to_milliseconds(get_boot_time());
  border_clocks_[name] = {unix_ms > 0 ? std::optional(unix_ms - boot_ms) : std::nullopt, boot_ms};
  std::erase_if(border_clocks_, [&](const auto& entry) {
    return boot_ms - entry.second.report_boot_ms > to_milliseconds(kBorderClockRetention);
  });
}

ClockReadings MajorityClock::read_clocks() const {
  ClockReadings readings{.own_unix_ms = blocknat::get_unix_milliseconds(),
                         .controller_count = peer_count_ + 1};
  const std::int64_t boot_ms = to_milliseconds(get_boot_time());
  for (const auto& [name, offset_ms] : offsets_ms_) {
    readings.peer_unix_ms.push_back(boot_ms + offset_ms);
  }
  if (confirmed_offset_ms_) {
    readings.peer_confirmed_unix_ms = boot_ms + *confirmed_offset_ms_;
  }
  if (offsets_ms_.empty()) {
    for (const auto& [name, clock] : border_clocks_) {
      readings.border_unix_ms.push_back(clock.offset_ms ? boot_ms + *clock.offset_ms
                                                        : readings.own_unix_ms);
    }
  }
  return readings;
}

void MajorityClock::poll_peers() {
  const auto record_offsets = [this, start_time = get_boot_time()](const PeerBodies& bodies) {
    for (const auto& [name, body] : bodies) {
      const Result<IdentityList> list = parse_identity_list(body);
      if (list && list->time_unix_ms > 0 && get_boot_time() - start_time < kMaxOffset) {
        offsets_ms_[name] = list->time_unix_ms - to_milliseconds(start_time);
        if (list->confirmed_time_unix_ms > 0) {
          confirmed_offset_ms_ = list->confirmed_time_unix_ms - to_milliseconds(start_time);
        }
      }
    }
    log_offset_change();
    poll_timer_.set_timeout(offsets_ms_.size() < peer_count_ ? kFirstPollInterval : kPollInterval);
  };
  peers_.send_to_peers({.target = "/v1/identities"}, kPollTimeout, record_offsets);
}

void MajorityClock::log_offset_change() {
  const WallTime time = get_wall_time();
  if (time.uncertainty_ms != 0 && !is_contradicted_) {
    spdlog::warn(
        "the wall clock is {} s off another node's, and no majority of controllers decides: "
        "drain deadlines are postponed, and lookups for this period are incomplete",
        time.uncertainty_ms / 1000);
  }
  is_contradicted_ = time.uncertainty_ms != 0;
  const std::int64_t offset_ms = blocknat::get_unix_milliseconds() - time.unix_ms;
  const bool is_outvoted = std::abs(offset_ms) > to_milliseconds(kMaxOffset);
  if (is_outvoted && !is_outvoted_) {
    spdlog::warn("the wall clock is {:+} s off the other controllers', so their time is used",
                 offset_ms / 1000);
  }
  is_outvoted_ = is_outvoted;
}

}  // namespace blocknat::api
