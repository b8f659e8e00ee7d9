#pragma once

#include <boost/json/value.hpp>
#include <string>

namespace blocknat::config {

/// Returns `value` as block-style YAML without a final newline. A string is quoted if a YAML 1.1
/// or 1.2 reader could take it for another type. Every line but the first is indented by
/// `indentation`.
std::string format_yaml(const boost::json::value& value, std::size_t indentation = 0);

}  // namespace blocknat::config
