#pragma once

#include <filesystem>

#include "base/time.h"
#include "border/bird_routes.h"

namespace blocknat::border {

/// Reconciles the file of the pools' routes, and the version that BIRD has loaded. Its calls block.
class BirdRouteFile {
 public:
  explicit BirdRouteFile(std::filesystem::path path) : path_(std::move(path)) {}

  /// Logs a failure, and repeats the attempt in a later call.
  void reconcile_routes(std::span<const Ipv4Prefix> prefixes, const BirdCommandRunner& run_command);

 private:
  Status load_routes(const BirdRoutes& routes, const BirdCommandRunner& run_command) const;

  std::filesystem::path path_;
  std::uint32_t failed_digest_ = 0;
  MonotonicTime retry_time_ = MonotonicTime::min();
};

}  // namespace blocknat::border
