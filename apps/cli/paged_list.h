#pragma once

#include <map>
#include <string>

#include "api/client/api_client.h"
#include "apps/cli/output.h"

namespace blocknat::cli {

struct ListRequest {
  std::string collection;
  std::map<std::string, std::string> filters;
};

/// Prints every page of a list as one table. Prints nothing if a page fails.
Status print_list_table(api::ApiClient& client, const ListRequest& request,
                        const std::vector<Column>& columns);

/// Prints every page of a list as one document, as print_document would. Prints nothing if a page
/// fails.
Status print_list_document(api::ApiClient& client, const ListRequest& request,
                           std::string_view output_format);

/// Formats some items of a list for print_list_parts, as JSON or YAML. `items` is not empty.
std::string format_list_items(const boost::json::array& items, std::string_view output_format);

/// Prints a document with `fields`, and then the list `collection` with the items of `parts`.
void print_list_parts(boost::json::object fields, std::string_view collection,
                      std::span<const std::string> parts, std::string_view output_format);

}  // namespace blocknat::cli
