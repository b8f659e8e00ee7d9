#pragma once

#include <string>
#include <vector>

#include "base/address.h"
#include "base/time.h"
#include "fastpath/border/border_fast_path.h"
#include "fastpath/mode.h"
#include "io/daemon/daemon.h"

namespace blocknat::border {

struct BorderOptions {
  DaemonOptions daemon;
  Endpoint underlay;
  std::vector<Endpoint> controllers;
  /// Exactly one of `routers` and `tun_name` is set.
  std::vector<Endpoint> routers;
  std::string tun_name;
  /// Empty if the border has no BIRD.
  std::string bird_socket;
  std::string bird_routes = "/run/blocknat-pools.conf";
  fastpath::Mode fast_path_mode = fastpath::Mode::Auto;
  /// See fastpath::select_block_capacity for the default.
  std::optional<std::uint32_t> fast_path_block_capacity;
  std::filesystem::path pin_directory;
  fastpath::Mode xdp_mode = fastpath::BorderFastPathOptions().xdp_mode;
  bool sends_router_probes = true;
  std::size_t worker_count = 1;
  /// Minimum time between a worker's batches on the stand-in link, unless it has a backlog.
  Duration batch_interval = 800us;
};

}  // namespace blocknat::border
