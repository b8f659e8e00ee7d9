// The chained CNI plugin. See docs/cni.md.

#include <fmt/ranges.h>

#include <boost/json/serialize.hpp>
#include <cstdlib>

#include "base/version.h"
#include "cni/commands.h"
#include "io/file.h"

namespace blocknat::cni {
namespace {

std::string get_variable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

int print_error(const std::string& version, ErrorCode code, const char* message) {
  fmt::print("{}\n", boost::json::serialize(
                         boost::json::object{{"cniVersion", version},
                                             {"code", static_cast<unsigned>(code)},
                                             {"msg", fmt::format("blocknat: {}", message)}}));
  return 1;
}

int run_plugin() {
  const Environment environment{.command = get_variable("CNI_COMMAND"),
                                .container_id = get_variable("CNI_CONTAINERID"),
                                .namespace_path = get_variable("CNI_NETNS"),
                                .interface_name = get_variable("CNI_IFNAME"),
                                .arguments = get_variable("CNI_ARGS")};
  if (environment.command.empty()) {
    fmt::print(stderr, "blocknat-cni {} is a CNI plugin for the protocol versions {}\n",
               get_version(), fmt::join(kSupportedVersions, ", "));
    return print_error(kSupportedVersions.back(), ErrorCode::InvalidEnvironment,
                       "CNI_COMMAND is not set");
  }
  std::string version = kSupportedVersions.back();
  try {
    const boost::json::object config = parse_config(
        require_success(ErrorCode::IoFailure, read_file("/dev/stdin", kMaxConfigBytes)));
    version = get_config_version(config);
    if (const auto result = run_command(decode_request(environment, config))) {
      fmt::print("{}\n", boost::json::serialize(*result));
    }
    return 0;
  } catch (const PluginError& error) {
    return print_error(version, error.get_code(), error.what());
  } catch (const std::exception& error) {
    return print_error(version, ErrorCode::IoFailure, error.what());
  }
}

}  // namespace
}  // namespace blocknat::cni

int main() {
  try {
    return blocknat::cni::run_plugin();
  } catch (const std::exception& error) {
    std::fprintf(stderr, "error: %s\n", error.what());
    return 1;
  }
}
