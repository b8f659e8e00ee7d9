#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "apps/cli/command.h"
#include "apps/cli/declared_keys.h"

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
  /// Of a manifest. The keys that it resets are printed.
  std::optional<DeclaredKeys> declared_keys;
  /// Prints every changed key, as a dry run does.
  bool prints_all_fields = false;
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
