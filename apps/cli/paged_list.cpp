#include "apps/cli/paged_list.h"

#include <fmt/format.h>
#include <unistd.h>

#include <boost/json/serialize.hpp>
#include <deque>
#include <future>
#include <optional>

#include "apps/cli/resource_collections.h"
#include "config/json_reader.h"
#include "config/json_writer.h"
#include "config/yaml_writer.h"
#include "io/clock.h"

namespace blocknat::cli {
namespace {

namespace json = boost::json;

constexpr std::size_t kMaxConcurrentPageCount = 4;
constexpr Duration kProgressDelay = 500ms;

/// Shows on a terminal's standard error how far a slow list has got, and erases that at the end.
class ProgressLine {
 public:
  explicit ProgressLine(std::string_view collection) : collection_(collection) {}
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;
  ~ProgressLine() {
    if (is_shown_) {
      std::ignore = std::fputs("\r\033[K", stderr);
    }
  }

  void add_items(std::size_t item_count) {
    item_count_ += item_count;
    if (get_monotonic_time() >= start_time_ + kProgressDelay && isatty(STDERR_FILENO) != 0) {
      is_shown_ = true;
      fmt::print(stderr, "\rfetched {} {}", item_count_, collection_);
    }
  }

 private:
  std::string_view collection_;
  MonotonicTime start_time_ = get_monotonic_time();
  std::size_t item_count_ = 0;
  bool is_shown_ = false;
};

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
  const std::size_t page_size = request.collection == "leases" ? 10'000 : 2000;
  parameters["limit"] = std::to_string(page_size);
  ProgressLine progress(request.collection);
  std::deque<std::future<Result<std::optional<Output>>>> pending_pages;
  std::vector<Output> outputs;
  for (bool has_next_page = true; has_next_page;) {
    BLOCKNAT_ASSIGN_OR_RETURN(page, client.get_page(api::make_target(
                                        make_resource_path(request.collection, ""), parameters)));
    has_next_page = !page.next_page_token.empty();
    if (has_next_page) {
      progress.add_items(page_size);
    }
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
  const auto format_page = [&](const json::value& items) {
    return format_list_items(items.as_array(), output_format);
  };
  BLOCKNAT_ASSIGN_OR_RETURN(parts, format_pages<std::string>(client, request, format_page));
  print_list_parts({}, request.collection, parts, output_format);
  return {};
}

std::string format_list_items(const json::array& items, std::string_view output_format) {
  return output_format == "json" ? config::format_json_items(items, 4)
                                 : config::format_yaml(items, 2);
}

void print_list_parts(json::object fields, std::string_view collection,
                      std::span<const std::string> parts, std::string_view output_format) {
  if (parts.empty()) {
    fields[collection] = json::array();
    print_document(fields, output_format);
    return;
  }
  const bool is_json = output_format == "json";
  if (is_json) {
    write_output("{\n");
    for (const auto& [key, value] : fields) {
      write_output(fmt::format("  {}: {},\n", json::serialize(key), json::serialize(value)));
    }
  } else if (!fields.empty()) {
    print_document(fields, output_format);
  }
  write_output(is_json ? fmt::format("  \"{}\": [\n", collection)
                       : fmt::format("{}:\n  ", collection));
  for (const std::string& part : parts) {
    if (&part != &parts.front()) {
      write_output(is_json ? ",\n" : "\n  ");
    }
    write_output(part);
  }
  write_output(is_json ? "\n  ]\n}\n" : "\n");
}

}  // namespace blocknat::cli
