#include "config/json_reader.h"

#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parser.hpp>
#include <boost/json/serialize.hpp>

namespace blocknat::config {
namespace {

using Type = ConfigNode::Type;

ConfigNode convert_value(const boost::json::value& value, std::size_t& node_count) {
  if (++node_count > kMaxNodeCount) {
    throw ConfigError(fmt::format("the document has more than {} values", kMaxNodeCount));
  }
  if (const auto* object = value.if_object()) {
    ConfigNode node(Type::Map, 0);
    node.reserve_children(std::min(object->size(), kMaxNodeCount - node_count));
    for (const auto& entry : *object) {
      node.append_child(convert_value(entry.value(), node_count), std::string(entry.key()));
    }
    return node;
  }
  if (const auto* array = value.if_array()) {
    ConfigNode node(Type::List, 0);
    node.reserve_children(std::min(array->size(), kMaxNodeCount - node_count));
    for (const auto& item : *array) {
      node.append_child(convert_value(item, node_count));
    }
    return node;
  }
  if (value.is_null()) {
    return {Type::Null, 0};
  }
  return {Type::Scalar, 0,
          value.is_string() ? std::string(value.get_string()) : boost::json::serialize(value)};
}

}  // namespace

Result<boost::json::value> parse_json(std::string_view text) {
  if (text.size() > kMaxDocumentBytes) {
    return make_error("the document is larger than {} bytes", kMaxDocumentBytes);
  }
  boost::json::parse_options options;
  options.max_depth = kMaxNestingDepth;
  boost::json::parser parser(boost::json::make_shared_resource<boost::json::monotonic_resource>(),
                             options);
  boost::json::error_code error;
  const std::size_t offset = parser.write(text.data(), text.size(), error);
  if (error) {
    return make_error("invalid JSON at byte {}: {}", offset, error.message());
  }
  return parser.release();
}

Result<Document> convert_json(const boost::json::value& value) {
  try {
    std::size_t node_count = 0;
    return ConfigNode::make_document(convert_value(value, node_count), "");
  } catch (const ConfigError& error) {
    return make_error("{}", error.what());
  }
}

}  // namespace blocknat::config
