#include "controller/nodes/outdated_nodes.h"

#include <fmt/format.h>

#include "base/version.h"

namespace blocknat::controller {
namespace {

/// An agent without an answer tries each controller in turn.
constexpr Duration kRetention = 60s;

std::string describe_refusal(const std::string& node) {
  return fmt::format(
      "{} runs release 0.1.0, and the oldest supported release is {}: upgrade it, which ends the "
      "flows of a host",
      node, kOldestLiveRelease);
}

}  // namespace

bool OutdatedNodes::record_version(std::string_view kind, const std::string& name,
                                   const proto::NodeVersion& version, MonotonicTime current_time) {
  // Every release after 0.1.0 reports its number.
  const bool is_outdated = version.release().empty();
  if (!is_outdated && report_times_.empty()) {
    return false;
  }
  const std::string node = fmt::format("{} {}", kind, name);
  if (!is_outdated) {
    report_times_.erase(node);
  } else if (report_times_.insert_or_assign(node, current_time).second) {
    output_.log_event(describe_refusal(node));
  }
  return is_outdated;
}

std::optional<Alert> OutdatedNodes::find_alert(MonotonicTime current_time) const {
  for (const auto& [node, report_time] : report_times_) {
    if (current_time - report_time < kRetention) {
      return Alert{"NodeOutdated", describe_refusal(node)};
    }
  }
  return std::nullopt;
}

}  // namespace blocknat::controller
