#include "api/changes/resource_patch.h"

#include <functional>

#include "config/json_reader.h"
#include "config/manifest.h"
#include "config/merge_patch.h"
#include "state/resources/defaults.h"

namespace blocknat::api {
namespace {

namespace json = boost::json;

/// More than any resource has. Each costs one decoding on the controller's main thread.
constexpr int kMaxAbsentKeyCount = 64;

Result<proto::ApplyRequest> decode_declaration(proto::ResourceKind kind, const std::string& name,
                                               const json::value& declaration) {
  BLOCKNAT_ASSIGN_OR_RETURN(document, config::convert_json(declaration));
  return config::decode_document(*document, [&](const config::ConfigNode& root) {
    return config::decode_resource(root, kind, name);
  });
}

/// The merge drops the null of a misspelled key, which would leave the intended key in force. So
/// `check_keys` is called for each null or map of `patch` that `target` lacks, with that key added.
Status check_removed_keys(json::object& target, const json::object& patch,
                          const std::function<Status()>& check_keys) {
  for (const auto& [key, value] : patch) {
    if (!value.is_null() && !value.is_object()) {
      continue;
    }
    const auto [entry, is_new] = target.emplace(key, json::object());
    if (is_new) {
      BLOCKNAT_RETURN_IF_ERROR(check_keys());
    }
    if (value.is_object() && entry->value().is_object()) {
      BLOCKNAT_RETURN_IF_ERROR(
          check_removed_keys(entry->value().get_object(), value.get_object(), check_keys));
    }
    if (is_new) {
      target.erase(key);
    }
  }
  return {};
}

}  // namespace

Result<proto::ApplyRequest> decode_patched_resource(proto::ResourceKind kind,
                                                    const std::string& name, json::object current,
                                                    const json::object& patch) {
  current.erase("status");
  int absent_key_count = 0;
  BLOCKNAT_RETURN_IF_ERROR(check_removed_keys(current, patch, [&]() -> Status {
    if (++absent_key_count > kMaxAbsentKeyCount) {
      return make_error("the patch removes more than {} keys that are not set", kMaxAbsentKeyCount);
    }
    const auto decoded = decode_declaration(kind, name, current);
    // Any other error concerns the added key's value.
    if (!decoded && decoded.error().message.find("unknown key") != std::string::npos) {
      return tl::make_unexpected(decoded.error());
    }
    return {};
  }));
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
