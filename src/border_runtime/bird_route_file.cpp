#include "border_runtime/bird_route_file.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <cstdio>

#include "io/clock.h"
#include "io/file.h"

namespace blocknat::border {
namespace {

constexpr Duration kRetryInterval = 10s;

/// BIRD runs as another user, which the daemon's umask excludes. An unreadable file would fail
/// BIRD's whole configuration, so the file has its mode before it gets its name.
Status write_world_readable_file(const std::filesystem::path& path, std::string_view contents) {
  const std::string staging_path = path.native() + ".new";
  BLOCKNAT_RETURN_IF_ERROR(write_file_durably(staging_path, contents));
  if (::chmod(staging_path.c_str(), 0644) != 0 ||
      std::rename(staging_path.c_str(), path.c_str()) != 0) {
    return make_system_error("cannot save {}", path.native());
  }
  return {};
}

}  // namespace

void BirdRouteFile::reconcile_routes(std::span<const Ipv4Prefix> prefixes,
                                     const BirdCommandRunner& run_command) {
  if (std::error_code error; prefixes.empty() && !std::filesystem::exists(path_, error)) {
    return;
  }
  const BirdRoutes routes = format_bird_routes(prefixes);
  if (routes.digest == failed_digest_ && get_monotonic_time() < retry_time_) {
    return;
  }
  if (const Status status = load_routes(routes, run_command); !status) {
    spdlog::error("the address pools' prefixes are not announced: {}", status.error().message);
    failed_digest_ = routes.digest;
    retry_time_ = get_monotonic_time() + kRetryInterval;
  }
}

Status BirdRouteFile::load_routes(const BirdRoutes& routes,
                                  const BirdCommandRunner& run_command) const {
  if (read_file(path_).value_or("") != routes.file_text) {
    BLOCKNAT_RETURN_IF_ERROR(write_world_readable_file(path_, routes.file_text));
  }
  BLOCKNAT_ASSIGN_OR_RETURN(was_loaded, has_loaded_routes(run_command, routes));
  if (was_loaded) {
    return {};
  }
  BLOCKNAT_RETURN_IF_ERROR(reload_bird(run_command));
  BLOCKNAT_ASSIGN_OR_RETURN(is_loaded, has_loaded_routes(run_command, routes));
  if (!is_loaded) {
    return make_error("BIRD has not loaded {}; include it as bird.conf.example does",
                      path_.string());
  }
  spdlog::info("BIRD has loaded {}", path_.string());
  return {};
}

}  // namespace blocknat::border
