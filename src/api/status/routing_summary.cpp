#include "api/status/routing_summary.h"

#include <algorithm>
#include <map>

namespace blocknat::api {
namespace {

bool has_routing_status(const BorderSummary& border) {
  return border.health.has_routing() && border.health.routing().error().empty();
}

Ipv4Prefix make_prefix(std::uint32_t address, std::uint32_t length) {
  Ipv4Prefix prefix{.length = std::min(length, 32U)};
  prefix.address = Ipv4Address(address - address % prefix.count_addresses());
  return prefix;
}

bool lacks_router_session(const BorderSummary& border) {
  return has_routing_status(border) && std::ranges::none_of(border.health.routing().sessions(),
                                                            &proto::RouterSession::established);
}

}  // namespace

std::optional<std::string> find_forwarding_obstacle(const BorderSummary& border) {
  if (lacks_router_session(border)) {
    return "has no established BGP session";
  }
  static const std::map<std::string_view, std::string> kObstacles{
      {"down", "is not connected"},
      {"joining", "is not a member yet"},
      {"catching_up", "is catching up"},
      {"uplink_down", "has no route to the router, or IP forwarding is off"},
      {"hosts_unreachable", "cannot reach the hosts"}};
  for (const std::string_view state : {border.state, std::string_view(border.health.condition())}) {
    if (const auto obstacle = kObstacles.find(state); obstacle != kObstacles.end()) {
      return obstacle->second;
    }
  }
  return std::nullopt;
}

bool has_outdated_bird_config(const BorderSummary& border) {
  return border.health.condition() == "healthy" && !border.health.has_routing_state();
}

std::optional<Duration> get_detection_time(const BorderSummary& border) {
  std::optional<Duration> longest;
  for (const proto::RouterSession& session : border.health.routing().sessions()) {
    if (session.established()) {
      longest = std::max<Duration>(longest.value_or(0s), session.detection_time_ms() * 1ms);
    }
  }
  return longest;
}

std::vector<controller::Alert> list_router_problems(const BorderSummary& border) {
  std::vector<controller::Alert> problems;
  const std::string& name = border.border->name();
  const proto::RoutingStatus& routing = border.health.routing();
  if (!routing.error().empty()) {
    problems.push_back({"RouterSessionDown",
                        fmt::format("the sessions of {} are unknown: {}", name, routing.error())});
  } else if (border.health.has_routing() && routing.sessions().empty()) {
    problems.push_back(
        {"RouterSessionDown",
         fmt::format("BIRD on {} is not running, or has no BGP session configured", name)});
  }
  if (has_outdated_bird_config(border)) {
    problems.push_back({"BirdConfigOutdated",
                        fmt::format("BIRD on {} lacks some of the four BFD sessions with the "
                                    "daemon, so the border can attract replies while it is cut "
                                    "off; install the current blocknat.conf and bird.conf",
                                    name)});
  }
  for (const proto::RouterSession& session : routing.sessions()) {
    const Duration detection_time = session.detection_time_ms() * 1ms;
    if (!session.established()) {
      problems.push_back(
          {"RouterSessionDown", fmt::format("the BGP session of {} with {} is not established",
                                            name, session.neighbor_address())});
    } else if (detection_time > kMaxDetectionTime) {
      problems.push_back(
          {"SlowFailureDetection",
           fmt::format(
               "router {} would withdraw a silent {} after {} ({}), and P4 needs at most {}",
               session.neighbor_address(), name, format_duration(detection_time),
               session.bfd_up() ? "the BFD detection time" : "the BGP hold time: BFD is not up",
               format_duration(kMaxDetectionTime))});
    }
  }
  return problems;
}

AnnouncedPrefixes::AnnouncedPrefixes(std::span<const BorderSummary> borders) {
  for (const BorderSummary& border : borders) {
    if (find_forwarding_obstacle(border)) {
      continue;
    }
    is_complete_ = has_routing_status(border) && !border.health.routing().has_omitted_prefixes();
    if (!is_complete_) {
      return;
    }
    for (const proto::AnnouncedPrefix& prefix : border.health.routing().announced_prefixes()) {
      lengths_.insert(
          prefixes_.insert(make_prefix(prefix.address(), prefix.length())).first->length);
    }
  }
}

std::vector<std::string> AnnouncedPrefixes::list_missing_addresses(
    const proto::Gateway& gateway) const {
  std::vector<std::string> addresses;
  for (const std::uint32_t address : gateway.addresses()) {
    if (is_complete_ && std::ranges::none_of(lengths_, [&](std::uint32_t length) {
          return prefixes_.contains(make_prefix(address, length));
        })) {
      addresses.push_back(to_string(Ipv4Address(address)));
    }
  }
  return addresses;
}

}  // namespace blocknat::api
