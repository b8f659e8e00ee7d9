#pragma once

#include <filesystem>

#include "base/identity.h"

namespace blocknat::install {

inline constexpr Role kDaemonRoles[] = {Role::Controller, Role::Border, Role::Agent};
inline constexpr char kSystemConfigDirectory[] = "/etc/blocknat";

/// Where a machine keeps each role's files. The systemd units read the default `config_directory`.
struct InstallLayout {
  std::filesystem::path config_directory = kSystemConfigDirectory;
  std::filesystem::path state_directory = "/var/lib/blocknat";

  std::filesystem::path get_config_file(Role role) const {
    return get_role_directory(role) += ".conf";
  }
  std::filesystem::path get_credentials_directory(Role role) const {
    return get_role_directory(role) / "credentials";
  }
  std::filesystem::path get_store_credentials_directory() const {
    return get_role_directory(Role::Controller) / "store-credentials";
  }
  std::filesystem::path get_authority_directory() const {
    return get_role_directory(Role::Controller) / "authority";
  }
  std::filesystem::path get_data_directory(Role role) const {
    return std::filesystem::absolute(state_directory / to_string(role));
  }
  std::filesystem::path get_context_file() const { return config_directory / "context.yaml"; }
  std::filesystem::path get_role_directory(Role role) const {
    return std::filesystem::absolute(config_directory / to_string(role));
  }
};

}  // namespace blocknat::install
