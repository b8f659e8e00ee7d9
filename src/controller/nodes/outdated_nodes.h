#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "controller/interface/control_plane.h"
#include "controller/interface/controller_output.h"

namespace blocknat::controller {

/// The nodes that have recently reported a release before kOldestLiveRelease.
class OutdatedNodes {
 public:
  explicit OutdatedNodes(ControllerOutput& output) : output_(output) {}

  /// Returns whether `version` is outdated, and logs that once. `kind` is "host", for example.
  bool record_version(std::string_view kind, const std::string& name,
                      const proto::NodeVersion& version, MonotonicTime current_time);
  std::optional<Alert> find_alert(MonotonicTime current_time) const;

 private:
  ControllerOutput& output_;
  /// By kind and name, the time of the last report.
  std::map<std::string, MonotonicTime> report_times_;
};

}  // namespace blocknat::controller
