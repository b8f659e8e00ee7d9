#pragma once

#include <span>

#include "base/prefix.h"
#include "border/bird_query.h"

/// Has BIRD announce the prefixes of the address pools, through a file that its configuration
/// includes.
namespace blocknat::border {

struct BirdRoutes {
  std::string file_text;
  /// A constant that the file defines, from which BIRD tells which version it has loaded.
  std::uint32_t digest = 0;
};

/// The file uses the templates of deploy/bird/blocknat.conf.
BirdRoutes format_bird_routes(std::span<const Ipv4Prefix> prefixes);

Result<bool> has_loaded_routes(const BirdCommandRunner& run_command, const BirdRoutes& routes);

/// Makes BIRD read its configuration again, which keeps its sessions and its other routes.
Status reload_bird(const BirdCommandRunner& run_command);

}  // namespace blocknat::border
