#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>

#include "api/status/cluster_summary.h"
#include "base/prefix.h"

/// What the borders' reports say about the path between the router and the hosts.

namespace blocknat::api {

/// P4 allows 2 s of lost replies. The rest is for the router to update its forwarding table.
inline constexpr Duration kMaxDetectionTime = 1500ms;

/// Returns why `border` carries no traffic, as a predicate such as "is not connected".
std::optional<std::string> find_forwarding_obstacle(const BorderSummary& border);

/// Returns the longest time for which a router would keep using `border` after a silent failure.
std::optional<Duration> get_detection_time(const BorderSummary& border);

/// Returns a RouterSessionDown or SlowFailureDetection alert for each faulty session of `border`.
std::vector<controller::Alert> list_router_problems(const BorderSummary& border);

/// The prefixes that the forwarding borders announce.
class AnnouncedPrefixes {
 public:
  explicit AnnouncedPrefixes(std::span<const BorderSummary> borders);

  /// Returns the addresses of `gateway` that are known not to be announced. That is none while a
  /// forwarding border does not report its prefixes, or while no border forwards.
  std::vector<std::string> list_missing_addresses(const proto::Gateway& gateway) const;

 private:
  bool is_complete_ = false;
  std::set<Ipv4Prefix> prefixes_;
  std::set<std::uint32_t> lengths_;
};

/// Returns whether BIRD has only some of its BFD sessions with the border's daemon.
bool has_outdated_bird_config(const BorderSummary& border);

}  // namespace blocknat::api
