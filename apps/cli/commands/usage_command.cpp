// blocknat usage: the gateways' traffic by hour.

#include <algorithm>
#include <boost/json/serialize.hpp>

#include "apps/cli/command.h"
#include "apps/cli/output.h"
#include "apps/cli/paged_list.h"

namespace blocknat::cli {
namespace {

namespace json = boost::json;

const std::vector<Column>& get_columns() {
  static const std::vector<Column> kColumns{{"HOUR", "/hour"},
                                            {"TENANT", "/tenant"},
                                            {"GATEWAY", "/gateway"},
                                            {"CONNECTIONS", "/created_flows"},
                                            {"BYTES_OUT", "/outbound_bytes"},
                                            {"BYTES_IN", "/inbound_bytes"},
                                            {"PACKETS_OUT", "/outbound_packets"},
                                            {"PACKETS_IN", "/inbound_packets"},
                                            {"COMPLETE", "/complete"}};
  return kColumns;
}

/// A name starts with a letter or a digit and has no comma, quote or space, so it needs no quoting
/// and no spreadsheet takes it for a formula. The controllers store no other text.
std::string format_csv_rows(const json::array& rows) {
  std::string text;
  for (const json::value& row : rows) {
    for (const Column& column : get_columns()) {
      const json::value& value = row.at_pointer(column.pointer);
      text += value.is_string() ? format_field(value, "") : json::serialize(value);
      text += ',';
    }
    text.back() = '\n';
  }
  return text;
}

std::string format_csv_header() {
  std::string text;
  for (const Column& column : get_columns()) {
    text.append(column.pointer.substr(1)).push_back(',');
  }
  text.back() = '\n';
  return text;
}

/// Returns the first page with the completeness and warnings of all, and without its rows, which go
/// to `add_rows`.
Result<json::object> fetch_pages(api::ApiClient& client,
                                 std::map<std::string, std::string> parameters,
                                 const std::function<void(const json::array&)>& add_rows) {
  json::object result;
  json::array warnings;
  do {
    BLOCKNAT_ASSIGN_OR_RETURN(page, client.get(api::make_target("/v1/usage", parameters)));
    add_rows(page.at("usage").as_array());
    for (const json::value& warning : page.at("warnings").as_array()) {
      if (std::ranges::count(warnings, warning) == 0) {
        warnings.push_back(warning);
      }
    }
    // Times that are relative to now would move from page to page.
    for (const char* key : {"from", "to"}) {
      parameters[key] = result.emplace(key, page.at(key)).first->value().as_string();
    }
    const json::value* token = page.as_object().if_contains("next_page_token");
    parameters["page_token"] = token == nullptr ? "" : token->as_string();
  } while (!parameters["page_token"].empty());
  result["complete"] = warnings.empty();
  result["warnings"] = std::move(warnings);
  return result;
}

/// Prints nothing if a page fails.
Status print_usage(api::ApiClient& client, const GlobalOptions& options,
                   const std::map<std::string, std::string>& parameters) {
  const std::string& format = options.output_format;
  std::vector<TableRows> table_parts;
  std::vector<std::string> parts;
  const auto add_rows = [&](const json::array& rows) {
    if (options.is_table_output()) {
      table_parts.push_back(format_rows(rows, get_columns()));
    } else if (!rows.empty()) {
      parts.push_back(format == "csv" ? format_csv_rows(rows) : format_list_items(rows, format));
    }
  };
  BLOCKNAT_ASSIGN_OR_RETURN(result, fetch_pages(client, parameters, add_rows));
  if (options.is_table_output()) {
    print_table_rows(table_parts, get_columns());
  } else if (format == "csv") {
    write_output(format_csv_header());
    std::ranges::for_each(parts, write_output);
  } else {
    print_list_parts(result, "usage", parts, format);
    return {};
  }
  print_warnings(result);
  return {};
}

}  // namespace

void add_usage_command(CLI::App& app, const GlobalOptions& options) {
  CLI::App& command =
      *app.add_subcommand("usage", "Show the gateways' bytes, packets and connections by hour");
  auto parameters = std::make_shared<std::map<std::string, std::string>>();
  command.add_option("--tenant", (*parameters)["tenant"], "Only this tenant");
  command
      .add_option("--from", (*parameters)["from"],
                  "RFC 3339 time, Unix time in seconds, or a duration before now (default: 24 "
                  "hours before --to)")
      ->type_name("TIME");
  command.add_option("--to", (*parameters)["to"], "The end, which is excluded (default: now)")
      ->type_name("TIME");
  set_api_action(command, options, [&options, parameters](api::ApiClient& client) {
    return print_usage(client, options, *parameters);
  });
}

}  // namespace blocknat::cli
