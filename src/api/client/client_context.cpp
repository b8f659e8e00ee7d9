#include "api/client/client_context.h"

#include <fmt/format.h>
#include <yaml-cpp/emitter.h>

#include <algorithm>
#include <cstdlib>

#include "api/client/server_names.h"
#include "config/yaml_reader.h"

namespace blocknat::api {
namespace {

namespace fs = std::filesystem;

fs::path get_environment_path(const char* variable, const fs::path& default_path = {}) {
  const char* value = std::getenv(variable);
  return value != nullptr && *value != '\0' ? fs::path(value) : default_path;
}

}  // namespace

fs::path get_dev_directory() {
  const fs::path state_home =
      get_environment_path("XDG_STATE_HOME", get_environment_path("HOME") / ".local/state");
  return get_environment_path("BLOCKNAT_DEV_DIR", state_home / "blocknat/dev");
}

fs::path get_user_config_directory() {
  return get_environment_path("XDG_CONFIG_HOME", get_environment_path("HOME") / ".config") /
         "blocknat";
}

Result<fs::path> find_context_file() {
  if (fs::path path = get_environment_path("BLOCKNAT_CONTEXT"); !path.empty()) {
    return path;
  }
  std::vector<fs::path> directories{get_dev_directory()};
  if (get_environment_path("BLOCKNAT_DEV_DIR").empty()) {
    directories.push_back(get_user_config_directory());
    directories.emplace_back("/etc/blocknat");
  }
  for (const fs::path& directory : directories) {
    if (std::error_code error; fs::exists(directory / "context.yaml", error)) {
      return directory / "context.yaml";
    }
  }
  return make_error(
      "no cluster is configured: run `blocknat dev up`, or pass --context, or pass --server and "
      "--credentials");
}

Status resolve_servers(ClientContext& context) {
  context.servers.clear();
  for (const std::string& name : context.server_names) {
    BLOCKNAT_RETURN_IF_ERROR(validate_server(name));
    const Result<std::vector<Endpoint>> endpoints = resolve_server(name);
    if (!endpoints) {
      context.warnings.push_back(endpoints.error().message);
      continue;
    }
    for (const Endpoint endpoint : *endpoints) {
      if (std::ranges::count(context.servers, endpoint) == 0) {
        context.servers.push_back(endpoint);
      }
    }
  }
  return context.servers.empty() ? make_error("{}", fmt::join(context.warnings, "; ")) : Status();
}

Result<ClientContext> read_context_file(const fs::path& path) {
  BLOCKNAT_ASSIGN_OR_RETURN(context, read_unresolved_context(path));
  BLOCKNAT_RETURN_IF_ERROR(resolve_servers(context));
  return context;
}

Result<ClientContext> read_unresolved_context(const fs::path& path) {
  BLOCKNAT_ASSIGN_OR_RETURN(document, config::read_yaml_file(path));
  return config::decode_document(*document, [&](const config::ConfigNode& root) {
    root.check_keys({"servers", "credentials"});
    ClientContext context{.credentials_directory =
                              path.parent_path() / root.at("credentials").as_string()};
    for (const config::ConfigNode& server : root.at("servers").get_items()) {
      if (const Status status = validate_server(server.as_string()); !status) {
        server.throw_error(status.error().message);
      }
      context.server_names.push_back(server.as_string());
    }
    if (context.server_names.empty()) {
      root.at("servers").throw_error("expected at least one server");
    }
    return context;
  });
}

std::string format_context(const ClientContext& context) {
  YAML::Emitter emitter;
  emitter << YAML::BeginMap << "servers" << YAML::BeginSeq;
  for (const std::string& name : context.server_names) {
    emitter << name;
  }
  if (context.server_names.empty()) {
    for (const Endpoint server : context.servers) {
      emitter << to_string(server);
    }
  }
  emitter << YAML::EndSeq << "credentials" << context.credentials_directory.string()
          << YAML::EndMap;
  return fmt::format("{}\n", emitter.c_str());
}

}  // namespace blocknat::api
