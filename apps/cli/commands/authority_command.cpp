// `authority rotate`.

#include <fmt/ranges.h>

#include <thread>

#include "apps/cli/command.h"
#include "apps/cli/result_printer.h"
#include "install/client_renewal.h"
#include "io/clock.h"

namespace blocknat::cli {
namespace {

namespace json = boost::json;

struct RotateOptions {
  bool start = false;
  bool force = false;
};

/// Advances by at most one stage, and keeps the caller's own credentials up to date.
Result<json::value> advance_rotation(const GlobalOptions& options, const RotateOptions& rotate) {
  BLOCKNAT_ASSIGN_OR_RETURN(context, resolve_context(options));
  // A new client each time, because the trusted CAs change.
  BLOCKNAT_ASSIGN_OR_RETURN(client, create_client(options));
  BLOCKNAT_RETURN_IF_ERROR(install::renew_client_certificate(client, context.credentials_directory,
                                                             /*only_if_due=*/true));
  return client.post(api::make_target(
      "/v1/authority/rotate",
      {{"start", rotate.start ? "true" : ""}, {"force", rotate.force ? "true" : ""}}));
}

Status rotate_authorities(const GlobalOptions& options, RotateOptions rotate) {
  // Controllers renew their certificates within a few seconds.
  constexpr Duration kProgressTimeout = 3s;
  json::value result;
  for (MonotonicTime deadline = kNoDeadline; get_monotonic_time() < deadline;
       std::this_thread::sleep_for(200ms)) {
    BLOCKNAT_ASSIGN_OR_RETURN(latest, advance_rotation(options, rotate));
    rotate.start = false;
    if (std::exchange(result, latest) != latest) {
      deadline = get_monotonic_time() + kProgressTimeout;
    } else if (format_field(result, "/stage") == "stable") {
      break;
    }
  }
  const std::string stage = format_field(result, "/stage");
  print_result(options, result,
               fmt::format("Stage: {}\nCompleted rotations: {}", stage,
                           format_field(result, "/completed_rotations")));
  std::vector<std::string> obstacles;
  for (const json::value& obstacle : result.at("waiting_for").as_array()) {
    obstacles.push_back(format_field(obstacle, ""));
  }
  if (stage == "stable" && obstacles.empty()) {
    return {};
  }
  return make_error("the rotation is waiting for:\n  {}", fmt::join(obstacles, "\n  "));
}

}  // namespace

void add_authority_command(CLI::App& app, const GlobalOptions& options) {
  const auto rotate = std::make_shared<RotateOptions>();
  CLI::App& command = *app.add_subcommand("authority", "Replace the certificate authorities")
                           ->require_subcommand(1)
                           ->add_subcommand("rotate", "Advance the rotation as far as is safe");
  command.add_flag("--start", rotate->start, "Start a rotation, unless one is in progress");
  command.add_flag("--force", rotate->force,
                   "Lock out the nodes and clients that have not renewed");
  set_action(command, [&options, rotate] { return rotate_authorities(options, *rotate); });
}

}  // namespace blocknat::cli
