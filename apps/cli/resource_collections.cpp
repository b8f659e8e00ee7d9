#include "apps/cli/resource_collections.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>

namespace blocknat::cli {

Result<std::string> parse_collection(const std::string& kind) {
  for (const std::string_view collection : kCollections) {
    if (boost::iequals(kind, collection) || boost::iequals(kind + "s", collection)) {
      return std::string(collection);
    }
  }
  return make_error("unknown kind {:?}; valid kinds: {}", kind, fmt::join(kCollections, ", "));
}

std::string make_resource_path(std::string_view collection, std::string_view name) {
  return fmt::format("/v1/{}{}{}", collection, name.empty() ? "" : "/",
                     api::encode_url_component(name));
}

}  // namespace blocknat::cli
