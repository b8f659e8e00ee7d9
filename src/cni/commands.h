#pragma once

#include "cni/request.h"

namespace blocknat::cni {

/// Returns the result, if the command has one. May throw PluginError.
std::optional<boost::json::object> run_command(const Request& request);

}  // namespace blocknat::cni
