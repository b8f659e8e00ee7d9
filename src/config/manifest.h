#pragma once

#include <boost/json/object.hpp>
#include <optional>

#include "config/config_node.h"
#include "protocol/resources.pb.h"

/// The user-facing form of declared resources, shared by YAML manifests and JSON API bodies.
/// Decoders fill in defaults, validate each resource, and throw `ConfigError`.
namespace blocknat::config {

/// Decodes a manifest: a map of `settings`, `delete` and a list for each kind of resource,
/// or a single resource with a `kind` key.
proto::ApplyRequest decode_manifest(const ConfigNode& root);

/// Decodes one resource of `kind`. Its `name` key may be omitted, and must otherwise equal `name`.
proto::ApplyRequest decode_resource(const ConfigNode& node, proto::ResourceKind kind,
                                    const std::string& name);

proto::Settings decode_settings(const ConfigNode& node);

/// Overrides the limits and timeouts of `gateway` with those in the map `node`.
void decode_gateway_options(const ConfigNode& node, proto::Gateway& gateway);

/// Returns the last declaration of `reference` in a valid manifest, or nullptr.
const ConfigNode* find_declaration(const ConfigNode& root,
                                   const proto::ResourceReference& reference);

/// Parses a singular or plural kind name in any letter case.
std::optional<proto::ResourceKind> parse_kind(std::string_view text);

/// Each result decodes to an equal resource. A zero `uid` or `generation` is omitted.
boost::json::object encode_resource(const proto::Settings& settings);
boost::json::object encode_resource(const proto::Border& border);
boost::json::object encode_resource(const proto::Host& host);
boost::json::object encode_resource(const proto::Gateway& gateway);
boost::json::object encode_resource(const proto::Vm& vm);
boost::json::object encode_resource(const proto::Tenant& tenant);
boost::json::object encode_resource(const proto::VmLimit& limit);
boost::json::object encode_resource(const proto::AddressPool& pool);
boost::json::object encode_resource(const proto::ResourceReference& reference);

/// Encodes the declarations and deletions of `request`.
boost::json::object encode_manifest(const proto::ApplyRequest& request);

}  // namespace blocknat::config
