#include "install/unit_override.h"

#include <algorithm>

#include "io/file.h"

namespace blocknat::install {
namespace {

constexpr const char* kUnitDirectory = "/etc/systemd/system";

/// BindPaths also reaches a directory that ProtectHome or PrivateTmp hides.
constexpr std::string_view kOverride = R"(# Written for the option --state-directory of `blocknat`.
[Unit]
RequiresMountsFor={0}

[Service]
ProtectHome=tmpfs
BindPaths={0}
ReadWritePaths={0}
)";

bool is_used_by_unit(const InstallLayout& layout, Role role) {
  return is_daemon_role(role) && ::access(kUnitDirectory, F_OK) == 0 &&
         layout.get_config_file(role).lexically_normal() == InstallLayout().get_config_file(role);
}

}  // namespace

Status check_unit_override(const InstallLayout& layout, Role role) {
  const std::string directory = layout.get_data_directory(role);
  if (is_used_by_unit(layout, role) && !std::ranges::all_of(directory, [](unsigned char character) {
        return std::isalnum(character) != 0 ||
               std::string_view("/._+-").find(static_cast<char>(character)) !=
                   std::string_view::npos;
      })) {
    return make_error("--state-directory: {:?} has characters other than letters, digits and /._+-",
                      directory);
  }
  return {};
}

Status write_unit_override(const InstallLayout& layout, Role role) {
  if (!is_used_by_unit(layout, role)) {
    return {};
  }
  const std::filesystem::path path =
      fmt::format("{}/blocknat-{}.service.d/state-directory.conf", kUnitDirectory, to_string(role));
  const std::string directory = layout.get_data_directory(role).lexically_normal();
  if (directory == InstallLayout().get_data_directory(role)) {
    ::unlink(path.c_str());
    return {};
  }
  std::string text = fmt::format(kOverride, directory);
  if (role == Role::Controller) {
    text += fmt::format("ExecStartPre=-+chown -R blocknat: {}\n", directory);
  }
  BLOCKNAT_RETURN_IF_ERROR(ensure_directory(directory));
  BLOCKNAT_RETURN_IF_ERROR(ensure_directory(path.parent_path()));
  return write_file_durably(path, text);
}

}  // namespace blocknat::install
