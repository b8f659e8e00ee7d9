#include "api/changes/resource_patch.h"

#include "config/json_reader.h"
#include "config/manifest.h"
#include "config/merge_patch.h"
#include "state/resources/defaults.h"

namespace blocknat::api {
namespace {

namespace json = boost::json;

Result<proto::ApplyRequest> decode_declaration(proto::ResourceKind kind, const std::string& name,
                                               const json::value& declaration) {
  BLOCKNAT_ASSIGN_OR_RETURN(document, config::convert_json(declaration));
  return config::decode_document(*document, [&](const config::ConfigNode& root) {
    return config::decode_resource(root, kind, name);
  });
}

/// The merge drops the null of a misspelled key, which would leave the intended key in force.
Status check_removed_keys(proto::ResourceKind kind, const std::string& name, json::object current,
                          const json::object& patch) {
  for (const auto& [key, value] : patch) {
    current.emplace(key, nullptr);
  }
  const auto decoded = decode_declaration(kind, name, current);
  if (!decoded && decoded.error().message.find("unknown key") != std::string::npos) {
    return tl::make_unexpected(decoded.error());
  }
  return {};
}

}  // namespace

Result<proto::ApplyRequest> decode_patched_resource(proto::ResourceKind kind,
                                                    const std::string& name, json::object current,
                                                    const json::object& patch) {
  current.erase("status");
  BLOCKNAT_RETURN_IF_ERROR(check_removed_keys(kind, name, current, patch));
  json::value declaration = current;
  config::apply_merge_patch(declaration, patch);
  for (const auto& [key, value] : current) {
    if (key == "uid" || key == "generation") {
      declaration.get_object().emplace(key, value);
    } else if (value.is_object()) {
      // A declaration that omits a map, such as `tenant_rules`, keeps it.
      declaration.get_object().emplace(key, json::object());
    }
  }
  BLOCKNAT_ASSIGN_OR_RETURN(request, decode_declaration(kind, name, declaration));
  if (request.has_settings() && request.settings().generation() == 0) {
    request.mutable_settings()->set_generation(kUnchangedSettingsGeneration);
  }
  return request;
}

}  // namespace blocknat::api
