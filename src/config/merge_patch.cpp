#include "config/merge_patch.h"

namespace blocknat::config {

namespace json = boost::json;

void apply_merge_patch(json::value& target, const json::value& patch) {
  if (!patch.is_object()) {
    target = patch;
    return;
  }
  json::object& object = target.is_object() ? target.get_object() : target.emplace_object();
  for (const auto& [key, value] : patch.get_object()) {
    if (value.is_null()) {
      object.erase(key);
    } else {
      apply_merge_patch(object[key], value);
    }
  }
}

json::value convert_to_json(const ConfigNode& node) {
  if (node.is_map()) {
    json::object object;
    for (const ConfigNode& entry : node.get_entries()) {
      if (!object.emplace(entry.get_key(), convert_to_json(entry)).second) {
        entry.throw_error("duplicate key");
      }
    }
    return object;
  }
  if (node.is_list()) {
    json::array array;
    for (const ConfigNode& item : node.get_items()) {
      array.push_back(convert_to_json(item));
    }
    return array;
  }
  return node.is_null() ? json::value() : json::value(node.as_string());
}

}  // namespace blocknat::config
