#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/result.h"

namespace blocknat::api {

/// Where a cluster's API is, and the credentials to present to it.
struct ClientContext {
  std::vector<Endpoint> servers;
  /// Holds ca.crt, node.crt and node.key.
  std::filesystem::path credentials_directory;
  /// If not empty, the entries from which `servers` was resolved.
  std::vector<std::string> server_names;
  /// Why some of those are missing from `servers`.
  std::vector<std::string> warnings;
};

/// Sets `servers` from `server_names`. Fails if one is malformed, or if none can be resolved.
Status resolve_servers(ClientContext& context);

/// Returns $BLOCKNAT_DEV_DIR, or ${XDG_STATE_HOME:-~/.local/state}/blocknat/dev.
std::filesystem::path get_dev_directory();

/// Returns ${XDG_CONFIG_HOME:-~/.config}/blocknat.
std::filesystem::path get_user_config_directory();

/// Returns $BLOCKNAT_CONTEXT, or the first existing context.yaml in the dev directory,
/// ${XDG_CONFIG_HOME:-~/.config}/blocknat and /etc/blocknat. With $BLOCKNAT_DEV_DIR set, only the
/// dev directory is searched.
Result<std::filesystem::path> find_context_file();

/// Reads `{servers: [HOST[:PORT]...], credentials: DIRECTORY}`. A relative directory is
/// resolved against the file's own.
Result<ClientContext> read_context_file(const std::filesystem::path& path);
/// Like read_context_file, but leaves `servers` empty.
Result<ClientContext> read_unresolved_context(const std::filesystem::path& path);

/// Returns the content of a context file.
std::string format_context(const ClientContext& context);

}  // namespace blocknat::api
