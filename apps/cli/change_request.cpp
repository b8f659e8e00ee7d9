#include "apps/cli/change_request.h"

#include <unistd.h>

#include <iostream>
#include <span>

#include "apps/cli/result_printer.h"

namespace blocknat::cli {
namespace {

namespace json = boost::json;

bool prompt_for_confirmation(const std::string& message) {
  if (isatty(STDIN_FILENO) == 0) {
    return false;
  }
  fmt::print(stderr, "{}\nContinue? [y/N] ", message);
  std::string answer;
  std::getline(std::cin, answer);
  return answer == "y" || answer == "Y" || answer == "yes";
}

/// Returns a line for each changed key that the manifest resets, or with `has_all_fields` for each.
std::string describe_fields(const json::value& change, const ChangeRequest& request,
                            bool has_all_fields) {
  std::string lines;
  const json::value* fields = change.as_object().if_contains("fields");
  if (fields == nullptr) {
    return lines;
  }
  const std::string name = format_field(change, "/name");
  for (const auto& field : fields->as_object()) {
    const bool is_reset = request.declared_keys &&
                          request.declared_keys->is_omitted(format_field(change, "/kind"),
                                                            name == "-" ? "" : name, field.key());
    if (is_reset || has_all_fields) {
      lines +=
          fmt::format("  {}: {} -> {}{}\n", field.key_c_str(), format_field(field.value(), "/from"),
                      format_field(field.value(), "/to"), is_reset ? " (reset)" : "");
    }
  }
  return lines;
}

void print_changes(const json::value& result, const ChangeRequest& request, bool is_dry_run) {
  constexpr std::size_t kMaxPrintedChanges = 100;
  const json::array& changes = result.at("changes").as_array();
  std::size_t printed_count = 0;
  for (const json::value& change : changes) {
    const std::string fields =
        describe_fields(change, request, is_dry_run || request.prints_all_fields);
    if (is_dry_run || printed_count < kMaxPrintedChanges || !fields.empty()) {
      const std::string name = format_field(change, "/name");
      fmt::print("{}{} {}\n{}", format_field(change, "/kind"), name == "-" ? "" : "/" + name,
                 format_field(change, "/action"), fields);
      ++printed_count;
    }
  }
  if (printed_count < changes.size()) {
    fmt::print("... and {} more\n", changes.size() - printed_count);
  }
  fmt::print("{} created, {} updated, {} deleted, {} unchanged{}\n",
             format_field(result, "/created"), format_field(result, "/updated"),
             format_field(result, "/deleted"), format_field(result, "/unchanged"),
             is_dry_run ? " (dry run)" : "");
  if (const std::string flow_count = format_field(result, "/affected_flows"); is_dry_run) {
    fmt::print("{} live flows would be cut\n", flow_count);
  }
}

/// `failures` is `failed_moves` of a response.
std::string describe_failed_moves(const json::array& failures) {
  constexpr std::size_t kMaxPrintedFailures = 20;
  std::string text;
  for (const json::value& failure :
       std::span(failures.data(), std::min(failures.size(), kMaxPrintedFailures))) {
    text += fmt::format("\n  vm {} from {} to {}: {}", format_field(failure, "/vm"),
                        format_field(failure, "/source"), format_field(failure, "/destination"),
                        format_field(failure, "/reason"));
  }
  if (failures.size() > kMaxPrintedFailures) {
    text += fmt::format("\n  ... and {} more", failures.size() - kMaxPrintedFailures);
  }
  return text;
}

}  // namespace

std::shared_ptr<ChangeOptions> add_change_options(CLI::App& command) {
  auto change = std::make_shared<ChangeOptions>();
  command.add_flag("--dry-run", change->dry_run,
                   "Show the diff and the flows that it would cut; change nothing");
  command.add_flag("--wait", change->wait,
                   "Wait until the affected hosts and the borders have applied the change");
  command.add_option("--timeout", change->timeout, "Limit for --wait")
      ->type_name("DURATION")
      ->capture_default_str();
  command.add_flag("-y,--yes", change->confirmed, "Confirm a change that cuts many flows");
  return change;
}

Result<api::ApiResponse> send_confirmed_request(api::ApiClient& client, ChangeRequest request,
                                                const ChangeOptions& change, Duration wait) {
  request.parameters["dry_run"] = change.dry_run ? "true" : "";
  const auto send_request = [&](bool is_confirmed) {
    request.parameters["confirm"] = is_confirmed ? "true" : "";
    return client.send_request(request.method, api::make_target(request.path, request.parameters),
                               request.body, wait);
  };
  auto response = send_request(change.confirmed);
  if (!response || format_field(response->body, "/error/code") != "confirmation_required") {
    return response;
  }
  const std::string impact = format_field(response->body, "/error/impact");
  if (!prompt_for_confirmation(impact)) {
    return make_error("{}; nothing was changed. Review it with --dry-run and confirm it with --yes",
                      impact);
  }
  return send_request(true);
}

Status submit_change(api::ApiClient& client, ChangeRequest request, const ChangeOptions& change,
                     const GlobalOptions& options) {
  BLOCKNAT_ASSIGN_OR_RETURN(timeout, parse_duration(change.timeout));
  request.parameters["wait"] = change.wait ? change.timeout : "";
  auto response = send_confirmed_request(client, request, change, timeout);
  if (response && request.locate_error && format_field(response->body, "/error/resource") != "-") {
    return make_error("{}: {}", request.locate_error(response->body.at("error")),
                      format_field(response->body, "/error/message"));
  }
  BLOCKNAT_ASSIGN_OR_RETURN(result, api::take_body(std::move(response)));
  print_response(options, result,
                 [&](const json::value& body) { print_changes(body, request, change.dry_run); });
  if (format_field(result, "/synchronized") == "no") {
    return make_error("the change is committed, but after {} these nodes have not applied it: {}",
                      change.timeout, format_field(result, "/pending_nodes"));
  }
  if (const json::value* failures = result.as_object().if_contains("failed_moves")) {
    return make_error("the change is committed, but flows did not move:{}",
                      describe_failed_moves(failures->as_array()));
  }
  return {};
}

}  // namespace blocknat::cli
