// Decodes what a runtime passes to the plugin. Every function may throw PluginError.
#pragma once

#include <array>
#include <boost/json/object.hpp>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/prefix.h"
#include "base/time.h"
#include "cni/plugin_error.h"

namespace blocknat::cni {

/// In ascending order. Earlier versions have no chained plugins.
inline constexpr std::array kSupportedVersions{"0.3.0", "0.3.1", "0.4.0", "1.0.0", "1.1.0"};
inline constexpr std::size_t kMaxConfigBytes = 4 << 20;

/// The CNI_* variables.
struct Environment {
  std::string command;
  std::string container_id;
  std::string namespace_path;
  std::string interface_name;
  std::string arguments;
};

enum class Command : std::uint8_t { Add, Delete, Check, CollectGarbage, Status, Version };

/// Identifies an attachment within its network.
struct AttachmentKey {
  std::string container_id;
  std::string interface_name;
};

struct Request {
  Command command = Command::Version;
  std::string version;
  std::string network_name;
  std::filesystem::path context_path = "/etc/blocknat/cni/context.yaml";
  Duration timeout = 30s;

  /// For ADD, DEL and CHECK. DEL may have no `namespace_path`.
  AttachmentKey key;
  std::string namespace_path;

  /// For ADD and CHECK.
  boost::json::object previous_result;
  /// The IPv4 addresses of the container's interface in `previous_result`. There is at least one.
  std::vector<Ipv4Address> addresses;
  /// The destinations that do not take the NAT.
  std::vector<Ipv4Prefix> internal_prefixes;
  /// For ADD.
  std::string gateway;
  /// NAMESPACE.POD, or the container's ID, as the start of a resource name.
  std::string vm_name_prefix;

  /// For GC. Empty if the runtime has given no list.
  std::optional<std::vector<AttachmentKey>> valid_attachments;
};

boost::json::object parse_config(std::string_view text);

/// Returns the version for an error about `config`.
std::string get_config_version(const boost::json::object& config);

/// DEL and GC ignore the keys that they do not need, so that they succeed after an ADD that has
/// rejected one.
Request decode_request(const Environment& environment, const boost::json::object& config);

}  // namespace blocknat::cni
