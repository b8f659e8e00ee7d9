#include "apps/cli/paged_list.h"

#include <fmt/format.h>

#include <deque>
#include <future>
#include <optional>

#include "apps/cli/resource_collections.h"
#include "config/json_reader.h"
#include "config/json_writer.h"
#include "config/yaml_writer.h"

namespace blocknat::cli {
namespace {

namespace json = boost::json;

constexpr std::size_t kMaxConcurrentPageCount = 4;

/// Returns `format_page(items)` for each page that has items, in order. The pages are parsed and
/// formatted on other threads, while the next ones are fetched.
template <typename Output>
Result<std::vector<Output>> format_pages(
    api::ApiClient& client, const ListRequest& request,
    const std::function<Output(const json::value&)>& format_page) {
  const auto process_page = [&](const std::string& body) -> Result<std::optional<Output>> {
    BLOCKNAT_ASSIGN_OR_RETURN(document, config::parse_json(body));
    const json::value& items = document.at(request.collection);
    return items.as_array().empty() ? std::nullopt : std::optional(format_page(items));
  };
  std::map<std::string, std::string> parameters = request.filters;
  // Encoding a page occupies the controller's event loop for a few milliseconds.
  parameters["limit"] = request.collection == "leases" ? "10000" : "2000";
  std::deque<std::future<Result<std::optional<Output>>>> pending_pages;
  std::vector<Output> outputs;
  for (bool has_next_page = true; has_next_page;) {
    BLOCKNAT_ASSIGN_OR_RETURN(page, client.get_page(api::make_target(
                                        make_resource_path(request.collection, ""), parameters)));
    has_next_page = !page.next_page_token.empty();
    parameters["page_token"] = page.next_page_token;
    pending_pages.push_back(std::async(std::launch::async, process_page, std::move(page.body)));
    for (; pending_pages.size() > (has_next_page ? kMaxConcurrentPageCount : 0);
         pending_pages.pop_front()) {
      BLOCKNAT_ASSIGN_OR_RETURN(output, pending_pages.front().get());
      if (output) {
        outputs.push_back(std::move(*output));
      }
    }
  }
  return outputs;
}

}  // namespace

Status print_list_table(api::ApiClient& client, const ListRequest& request,
                        const std::vector<Column>& columns) {
  const auto format_page = [&](const json::value& items) {
    return format_rows(items.as_array(), columns);
  };
  BLOCKNAT_ASSIGN_OR_RETURN(parts, format_pages<TableRows>(client, request, format_page));
  print_table_rows(parts, columns);
  return {};
}

Status print_list_document(api::ApiClient& client, const ListRequest& request,
                           std::string_view output_format) {
  const bool is_json = output_format == "json";
  const auto format_page = [&](const json::value& items) {
    return is_json ? config::format_json_items(items.as_array(), 4) : config::format_yaml(items, 2);
  };
  BLOCKNAT_ASSIGN_OR_RETURN(parts, format_pages<std::string>(client, request, format_page));
  if (parts.empty()) {
    print_document(json::object{{request.collection, json::array()}}, output_format);
    return {};
  }
  write_output(is_json ? fmt::format("{{\n  \"{}\": [\n", request.collection)
                       : request.collection + ":\n  ");
  for (const std::string& part : parts) {
    if (&part != &parts.front()) {
      write_output(is_json ? ",\n" : "\n  ");
    }
    write_output(part);
  }
  write_output(is_json ? "\n  ]\n}\n" : "\n");
  return {};
}

}  // namespace blocknat::cli
