#pragma once

#include <array>
#include <string>

#include "api/client/api_client.h"

namespace blocknat::cli {

/// The path segments under /v1 that `get` can read.
inline constexpr std::array<std::string_view, 9> kCollections{
    "gateways", "vms",     "hosts",     "borders",      "leases",
    "settings", "tenants", "vm_limits", "address_pools"};

/// Returns the collection for a singular or plural `kind` in any letter case.
Result<std::string> parse_collection(const std::string& kind);

/// Returns the API path of one resource, or of the collection if `name` is empty.
std::string make_resource_path(std::string_view collection, std::string_view name);

}  // namespace blocknat::cli
