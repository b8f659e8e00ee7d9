#include "cni/request.h"

#include <net/if.h>

#include <algorithm>
#include <boost/algorithm/string/split.hpp>
#include <boost/json/serialize.hpp>
#include <map>

#include "config/json_reader.h"
#include "state/resources/validation.h"

namespace blocknat::cni {
namespace {

namespace json = boost::json;
using config::ConfigNode;
using config::quote_input;

/// RFC 1918, RFC 6598 and RFC 3927.
constexpr std::array kPrivatePrefixes{
    Ipv4Prefix{Ipv4Address(10, 0, 0, 0), 8}, Ipv4Prefix{Ipv4Address(100, 64, 0, 0), 10},
    Ipv4Prefix{Ipv4Address(169, 254, 0, 0), 16}, Ipv4Prefix{Ipv4Address(172, 16, 0, 0), 12},
    Ipv4Prefix{Ipv4Address(192, 168, 0, 0), 16}};
constexpr std::size_t kMaxInternalPrefixCount = 256;
/// Leaves room for a dot and 16 digits in a resource name.
constexpr std::size_t kMaxNamePrefixLength = 46;

constexpr auto kOwnKeys = std::to_array<std::string_view>(
    {"gateway", "namespace_gateways", "internal_prefixes", "context", "timeout"});
constexpr auto kProtocolKeys =
    std::to_array<std::string_view>({"cniVersion", "cniVersions", "name", "type", "capabilities",
                                     "runtimeConfig", "args", "prevResult", "ipam", "dns"});

struct CommandName {
  std::string_view name;
  Command command;
  std::string_view first_version;
};
constexpr auto kCommandNames = std::to_array<CommandName>({{"ADD", Command::Add, "0.3.0"},
                                                           {"DEL", Command::Delete, ""},
                                                           {"CHECK", Command::Check, "0.4.0"},
                                                           {"GC", Command::CollectGarbage, "1.1.0"},
                                                           {"STATUS", Command::Status, "1.1.0"},
                                                           {"VERSION", Command::Version, ""}});

Command decode_command(const std::string& name, const std::string& version) {
  const auto* entry = std::ranges::find(kCommandNames, name, &CommandName::name);
  if (entry == kCommandNames.end()) {
    throw PluginError(ErrorCode::InvalidEnvironment, "CNI_COMMAND: {} is unknown",
                      quote_input(name));
  }
  if (!entry->first_version.empty() &&
      (std::ranges::count(kSupportedVersions, version) == 0 || version < entry->first_version)) {
    throw PluginError(ErrorCode::IncompatibleVersion, "cniVersion: {} needs {} to {}, and not {}",
                      name, entry->first_version, kSupportedVersions.back(), quote_input(version));
  }
  return entry->command;
}

void check_keys(const json::object& config) {
  for (const auto& entry : config) {
    const std::string_view key = entry.key();
    if (std::ranges::count(kOwnKeys, key) + std::ranges::count(kProtocolKeys, key) == 0 &&
        !key.starts_with("cni.dev/")) {
      throw PluginError(ErrorCode::UnsupportedField,
                        "unknown key {} with the value {}; valid keys: {}", quote_input(key),
                        config::escape_input(json::serialize(entry.value())),
                        fmt::join(kOwnKeys, ", "));
    }
  }
}

bool is_name_character(char character) {
  return is_valid_name(std::string{'a', character});
}

AttachmentKey decode_key(const Environment& environment) {
  const std::string& id = environment.container_id;
  if (!is_valid_name(id.substr(0, 1)) || !std::ranges::all_of(id, is_name_character)) {
    throw PluginError(ErrorCode::InvalidEnvironment,
                      "CNI_CONTAINERID: {} must be letters, digits, '.', '_' or '-', starting with "
                      "a letter or digit",
                      quote_input(id));
  }
  if (environment.interface_name.empty() || environment.interface_name.size() >= IF_NAMESIZE) {
    throw PluginError(ErrorCode::InvalidEnvironment, "CNI_IFNAME: {} must have 1 to {} characters",
                      quote_input(environment.interface_name), IF_NAMESIZE - 1);
  }
  return {id, environment.interface_name};
}

/// A repeated key could come from a value that contains the separator, so it is an error.
std::map<std::string, std::string> decode_arguments(const std::string& text) {
  std::vector<std::string> pairs;
  boost::split(pairs, text, [](char character) { return character == ';'; });
  std::erase(pairs, "");
  std::map<std::string, std::string> arguments;
  for (const std::string& pair : pairs) {
    const std::size_t index = pair.find('=');
    if (index == std::string::npos ||
        !arguments.emplace(pair.substr(0, index), pair.substr(index + 1)).second) {
      throw PluginError(ErrorCode::InvalidEnvironment,
                        "CNI_ARGS: {} is not KEY=VALUE with a unique key", quote_input(pair));
    }
  }
  return arguments;
}

const std::string& decode_gateway_name(const ConfigNode& node) {
  if (!is_valid_name(node.as_string())) {
    node.throw_error(fmt::format("{} is not a gateway's name", quote_input(node.as_string())));
  }
  return node.as_string();
}

/// Reads neither `args` nor `runtimeConfig`, which a pod's annotations can set.
std::string select_gateway(const ConfigNode& root, const std::string& pod_namespace) {
  if (const ConfigNode* gateways = root.find("namespace_gateways")) {
    if (const ConfigNode* gateway = gateways->find(pod_namespace)) {
      return decode_gateway_name(*gateway);
    }
    if (root.find("gateway") == nullptr) {
      gateways->throw_error(
          fmt::format("K8S_POD_NAMESPACE={} is not listed, and gateway is not set",
                      quote_input(pod_namespace)));
    }
  }
  return decode_gateway_name(root.at("gateway"));
}

std::string make_vm_name_prefix(const std::string& pod_namespace, const std::string& pod_name,
                                const std::string& container_id) {
  std::string prefix =
      fmt::format("{}.{}", pod_namespace, pod_name).substr(0, kMaxNamePrefixLength);
  std::ranges::replace_if(prefix, std::not_fn(is_name_character), '-');
  return !pod_name.empty() && is_valid_name(prefix) ? prefix
                                                    : container_id.substr(0, kMaxNamePrefixLength);
}

std::vector<Ipv4Prefix> decode_internal_prefixes(const ConfigNode& root) {
  std::vector<Ipv4Prefix> prefixes(kPrivatePrefixes.begin(), kPrivatePrefixes.end());
  const ConfigNode* list = root.find("internal_prefixes");
  if (list == nullptr) {
    return prefixes;
  }
  if (list->get_items().size() > kMaxInternalPrefixCount) {
    list->throw_error(fmt::format("{} prefixes exceed the limit of {}", list->get_items().size(),
                                  kMaxInternalPrefixCount));
  }
  for (const ConfigNode& item : list->get_items()) {
    const Result<Ipv4Prefix> prefix = parse_ipv4_prefix(item.as_string());
    if (!prefix || prefix->length < 2) {
      item.throw_error(prefix ? "the length must be at least 2" : prefix.error().message);
    }
    if (std::ranges::count(prefixes, *prefix) == 0) {
      prefixes.push_back(*prefix);
    }
  }
  return prefixes;
}

/// An address without an `interface` counts as the container's.
std::vector<Ipv4Address> decode_addresses(const ConfigNode& result,
                                          const std::string& interface_name) {
  std::vector<Ipv4Address> addresses;
  const ConfigNode* items = result.find("ips");
  for (const ConfigNode& item :
       items != nullptr ? items->get_items() : std::span<const ConfigNode>()) {
    if (const ConfigNode* index = item.find("interface")) {
      const auto interfaces = result.at("interfaces").get_items();
      if (index->as_uint64() >= interfaces.size()) {
        index->throw_error(fmt::format("there are {} interfaces", interfaces.size()));
      }
      const ConfigNode& interface = interfaces[index->as_uint64()];
      const ConfigNode* sandbox = interface.find("sandbox");
      if (interface.at("name").as_string() != interface_name || sandbox == nullptr ||
          sandbox->as_string().empty()) {
        continue;
      }
    }
    const std::string& text = item.at("address").as_string();
    if (text.find(':') == std::string::npos) {
      const Result<Ipv4Address> address = parse_ipv4_address(text.substr(0, text.find('/')));
      if (!address) {
        item.at("address").throw_error(address.error().message);
      }
      addresses.push_back(*address);
    }
  }
  if (addresses.empty()) {
    result.throw_error(
        fmt::format("interface {} has no IPv4 address", quote_input(interface_name)));
  }
  return addresses;
}

void decode_attachment(const Environment& environment, const json::object& config,
                       const ConfigNode& root, Request& request) {
  if (environment.namespace_path.empty()) {
    throw PluginError(ErrorCode::InvalidEnvironment, "CNI_NETNS is not set");
  }
  const ConfigNode* result = root.find("prevResult");
  if (result == nullptr || !result->is_map()) {
    root.throw_error("prevResult is missing: list this plugin after one such as bridge or ptp");
  }
  request.addresses = decode_addresses(*result, request.key.interface_name);
  if (const ConfigNode* routes = result->find("routes")) {
    for (const ConfigNode& route : routes->get_items()) {
      std::ignore = route.at("dst").as_string();
    }
  }
  request.previous_result = config.at("prevResult").as_object();
  request.internal_prefixes = decode_internal_prefixes(root);
  if (request.command == Command::Add) {
    auto arguments = decode_arguments(environment.arguments);
    const std::string& pod_namespace = arguments["K8S_POD_NAMESPACE"];
    request.gateway = select_gateway(root, pod_namespace);
    request.vm_name_prefix =
        make_vm_name_prefix(pod_namespace, arguments["K8S_POD_NAME"], request.key.container_id);
  }
}

void decode_config(const Environment& environment, const json::object& config,
                   const ConfigNode& root, Request& request) {
  request.network_name = root.at("name").as_string();
  const ConfigNode* context = root.find("context");
  const bool is_removal =
      request.command == Command::Delete || request.command == Command::CollectGarbage;
  if (context != nullptr && (context->is_scalar() || !is_removal)) {
    request.context_path = context->as_string();
  }
  if (!is_removal) {
    check_keys(config);
    if (const ConfigNode* timeout = root.find("timeout")) {
      request.timeout = timeout->as_duration();
      if (request.timeout < 1s || request.timeout > 10min) {
        timeout->throw_error("it is outside the range 1s to 10m");
      }
    }
  }
  if (request.command == Command::Add || request.command == Command::Check) {
    decode_attachment(environment, config, root, request);
  }
  if (const ConfigNode* list = root.find("cni.dev/valid-attachments")) {
    request.valid_attachments.emplace();
    for (const ConfigNode& item : list->get_items()) {
      request.valid_attachments->push_back(
          {item.at("containerID").as_string(), item.at("ifname").as_string()});
    }
  }
}

}  // namespace

json::object parse_config(std::string_view text) {
  json::value config = require_success(ErrorCode::DecodingFailure, config::parse_json(text));
  require_success(ErrorCode::DecodingFailure, config::check_unique_keys(text));
  if (!config.is_object()) {
    throw PluginError(ErrorCode::DecodingFailure, "the configuration is not a JSON object");
  }
  return std::move(config.get_object());
}

std::string get_config_version(const json::object& config) {
  const json::value* version = config.if_contains("cniVersion");
  // The specification's default for a configuration without the key.
  return version != nullptr && version->is_string() ? std::string(version->get_string()) : "0.2.0";
}

Request decode_request(const Environment& environment, const json::object& config) {
  Request request{.version = get_config_version(config),
                  .namespace_path = environment.namespace_path};
  request.command = decode_command(environment.command, request.version);
  if (request.command == Command::Version) {
    return request;
  }
  if (request.command != Command::CollectGarbage && request.command != Command::Status) {
    request.key = decode_key(environment);
  }
  const config::Document document =
      require_success(ErrorCode::DecodingFailure, config::convert_json(config));
  try {
    decode_config(environment, config, *document, request);
  } catch (const config::ConfigError& error) {
    throw PluginError(ErrorCode::InvalidConfig, "{}", error.what());
  }
  return request;
}

}  // namespace blocknat::cni
