#include "install/node_config.h"

#include <fmt/ranges.h>

#include <CLI/CLI.hpp>

#include "api/client/client_context.h"
#include "base/default_ports.h"
#include "install/unit_override.h"
#include "io/daemon/config_file_parser.h"
#include "io/file.h"

namespace blocknat::install {
namespace {

std::string format_option(std::string_view name, const std::string& value) {
  return fmt::format("{} = \"{}\"\n", name, value);
}

std::string format_daemon_config(const InstallLayout& layout, const NodeConfig& config) {
  const bool is_controller = config.role == Role::Controller;
  std::vector<std::string> controllers;
  controllers.reserve(config.controllers.size());
  for (const auto& [name, address] : config.controllers) {
    controllers.push_back((is_controller ? name + "=" : "") + to_string(address));
  }
  std::string text = fmt::format("# `blocknat-{} --help` lists all options.\n{} = [\"{}\"]\n",
                                 to_string(config.role), is_controller ? "member" : "controller",
                                 fmt::join(controllers, "\", \""));
  text += format_option("credentials", layout.get_credentials_directory(config.role));
  text += format_option("data-directory", layout.get_data_directory(config.role));
  if (is_controller) {
    text += format_option("store-credentials", layout.get_store_credentials_directory());
    text += format_option("authority", layout.get_authority_directory());
  }
  if (config.underlay) {
    text += format_option("underlay", to_string(*config.underlay));
  }
  if (config.role == Role::Border) {
    text += format_option("tun", "nat0");
    text += format_option("bird-socket", "/run/bird/bird.ctl");
  }
  return text;
}

std::string format_user_context(const InstallLayout& layout, const NodeConfig& config) {
  api::ClientContext context{.credentials_directory =
                                 layout.get_credentials_directory(config.role)};
  for (const ControllerAddress& controller : config.controllers) {
    context.servers.push_back({controller.address, kApiPort});
  }
  return api::format_context(context);
}

Status apply_option(const std::string& name, const std::string& value, NodeConfig& config) {
  if (name == "member" || name == "controller") {
    const std::size_t separator = value.find('=');
    BLOCKNAT_ASSIGN_OR_RETURN(endpoint, parse_endpoint(value.substr(separator + 1), kControlPort));
    config.controllers.push_back({value.substr(0, separator), endpoint.address});
  } else if (name == "underlay") {
    BLOCKNAT_ASSIGN_OR_RETURN(endpoint, parse_endpoint(value, kTunnelPort));
    config.underlay = endpoint;
  } else if (name == "credentials") {
    config.credentials_directory = value;
  } else if (name == "data-directory") {
    config.data_directory = value;
  } else if (name == "metrics") {
    config.metrics_endpoint = value;
  } else if (name == "etcd-binary") {
    config.etcd_program = value;
  } else if (name == "vm-mtu" && !CLI::detail::lexical_cast(value, config.vm_mtu)) {
    return make_error("expected a number");
  }
  return {};
}

}  // namespace

std::filesystem::path get_config_path(const InstallLayout& layout, Role role) {
  return is_daemon_role(role) ? layout.get_config_file(role) : layout.get_context_file();
}

Status write_node_config(const InstallLayout& layout, const NodeConfig& config) {
  BLOCKNAT_RETURN_IF_ERROR(write_unit_override(layout, config.role));
  return write_file_durably(get_config_path(layout, config.role),
                            is_daemon_role(config.role) ? format_daemon_config(layout, config)
                                                        : format_user_context(layout, config));
}

Result<NodeConfig> read_node_config(const InstallLayout& layout, Role role) {
  const std::filesystem::path path = layout.get_config_file(role);
  BLOCKNAT_ASSIGN_OR_RETURN(options, read_config_file(path));
  NodeConfig config{.role = role};
  for (const ConfigOption& option : options) {
    for (const std::string& value : option.values) {
      if (const Status status = apply_option(option.name, value, config); !status) {
        return make_error("{}:{}: {}: {}", path.native(), option.line_number, option.name,
                          status.error().message);
      }
    }
  }
  return config;
}

}  // namespace blocknat::install
