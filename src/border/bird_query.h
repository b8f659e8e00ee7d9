#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/result.h"
#include "protocol/border_health.pb.h"

/// Reads the state of a border's BGP and BFD sessions through the command line protocol of BIRD 2.
namespace blocknat::border {

/// Each report carries the prefixes, so their number is limited.
inline constexpr int kMaxAnnouncedPrefixes = 1024;

/// Returns whether `reply` ends with the last line of a reply: a four-digit code and a space.
bool is_bird_reply_complete(std::string_view reply);

/// Sends one command, and returns its complete reply.
using BirdCommandRunner = std::function<Result<std::string>(const std::string& command)>;

Result<proto::RoutingStatus> query_routing_status(const BirdCommandRunner& run_command);

}  // namespace blocknat::border
