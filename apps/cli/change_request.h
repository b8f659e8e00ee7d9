#pragma once

#include <map>
#include <memory>
#include <string>

#include "apps/cli/command.h"

namespace blocknat::cli {

/// The options of every command that changes declared resources.
struct ChangeOptions {
  bool dry_run = false;
  bool wait = false;
  bool confirmed = false;
  std::string timeout = "30s";
};

struct ChangeRequest {
  std::string method = "POST";
  std::string path;
  std::map<std::string, std::string> parameters;
  std::string body;
  /// Optional. Returns the source location to print before the server's `error`.
  std::function<std::string(const boost::json::value& error)> locate_error;
};

std::shared_ptr<ChangeOptions> add_change_options(CLI::App& command);

/// If the server requires confirmation, prompts on a terminal and fails otherwise. The server may
/// take `wait` longer than usual.
Result<api::ApiResponse> send_confirmed_request(api::ApiClient& client, ChangeRequest request,
                                                const ChangeOptions& change, Duration wait);

/// Sends `request` with send_confirmed_request, and prints the changes.
Status submit_change(api::ApiClient& client, ChangeRequest request, const ChangeOptions& change,
                     const GlobalOptions& options);

}  // namespace blocknat::cli
