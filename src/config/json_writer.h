#pragma once

#include <boost/json/value.hpp>
#include <string>

namespace blocknat::config {

/// Serializes `value` with indentation, and without a final newline.
std::string format_json(const boost::json::value& value);

/// Serializes the items of an array without its brackets, each on lines indented by `indentation`.
std::string format_json_items(const boost::json::array& items, std::size_t indentation);

}  // namespace blocknat::config
