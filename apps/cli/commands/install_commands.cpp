// `cluster init`, `join` and `doctor`.

#include <CLI/CLI.hpp>
#include <algorithm>
#include <boost/json/value_from.hpp>
#include <thread>

#include "apps/cli/command.h"
#include "apps/cli/output.h"
#include "base/default_ports.h"
#include "install/doctor.h"
#include "install/enrollment.h"
#include "install/node_config.h"
#include "io/clock.h"
#include "io/file.h"
#include "store/etcd/store_options.h"

namespace blocknat::cli {
namespace {

namespace json = boost::json;
using install::InstallLayout;

void add_layout_options(CLI::App& command, InstallLayout& layout) {
  command
      .add_option("--config-directory", layout.config_directory, "Configuration and credentials")
      ->default_str(layout.config_directory);
  command.add_option("--state-directory", layout.state_directory, "Parent of the data directories")
      ->default_str(layout.state_directory);
}

void add_init_command(CLI::App& app, const GlobalOptions& options) {
  struct Arguments {
    InstallLayout layout;
    std::string name;
    std::map<std::string, Ipv4Address> controllers;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *app.add_subcommand("cluster", "Create a cluster")
                           ->require_subcommand(1)
                           ->add_subcommand("init", "Make this machine the first controller");
  command.add_option("--name", arguments->name, "This controller's name")->required();
  store::add_member_option(command, arguments->controllers);
  add_layout_options(command, arguments->layout);
  set_action(command, [&options, arguments]() -> Status {
    BLOCKNAT_ASSIGN_OR_RETURN(
        tokens,
        install::initialize_cluster(arguments->layout, arguments->name, arguments->controllers));
    if (!options.is_table_output()) {
      print_document(json::object{{"tokens", json::value_from(tokens)}}, options.output_format);
      return {};
    }
    fmt::print("Wrote {}. Next:\n  systemctl enable --now blocknat-controller\n",
               arguments->layout.get_config_file(Role::Controller).native());
    for (const auto& [name, token] : tokens) {
      fmt::print("\nThen on {}, within {} hours:\n  blocknat join {}\n", name,
                 install::kFoundingTokenValidity / 1h, token);
    }
    return {};
  });
}

struct JoinArguments {
  InstallLayout layout;
  std::string token;
  std::string underlay;
};

Status run_join(JoinArguments arguments, bool has_config_directory) {
  BLOCKNAT_ASSIGN_OR_RETURN(
      token_text, arguments.token == "-" ? read_file("/dev/stdin", 1 << 16) : arguments.token);
  BLOCKNAT_ASSIGN_OR_RETURN(token, decode_join_token(token_text));
  const bool is_daemon = is_daemon_role(token.role);
  if (!is_daemon && !has_config_directory) {
    arguments.layout.config_directory = api::get_user_config_directory();
  }
  std::optional<Endpoint> underlay;
  if (!arguments.underlay.empty()) {
    BLOCKNAT_ASSIGN_OR_RETURN(endpoint, parse_endpoint(arguments.underlay, kTunnelPort));
    underlay = endpoint;
  }
  const std::filesystem::path config_path = install::get_config_path(arguments.layout, token.role);
  const bool has_config = ::access(config_path.c_str(), F_OK) == 0;
  const std::string previous_config = read_file(config_path).value_or("");
  BLOCKNAT_RETURN_IF_ERROR(install::join_cluster(arguments.layout, token_text, underlay));
  const bool is_config_kept = read_file(config_path).value_or("") == previous_config;
  fmt::print("Joined as {} {}, with credentials in {}.\n{} {}.\n", to_string(token.role),
             token.name, arguments.layout.get_credentials_directory(token.role).native(),
             is_config_kept ? "Kept the existing" : "Wrote", config_path.native());
  if (is_daemon) {
    fmt::print("Next:\n  systemctl {} blocknat-{}\n",
               has_config ? "reload-or-restart" : "enable --now", to_string(token.role));
  }
  return {};
}

void add_join_command(CLI::App& app) {
  const auto arguments = std::make_shared<JoinArguments>();
  CLI::App& command =
      *app.add_subcommand("join", "Make a key on this machine and obtain its certificate");
  command.add_option("token", arguments->token, "A join token, or - for standard input")
      ->required();
  command.add_option("--underlay", arguments->underlay, "Tunnel endpoint of an agent or border")
      ->type_name("ADDRESS[:PORT]");
  add_layout_options(command, arguments->layout);
  set_action(command, [&command, arguments] {
    return run_join(*arguments, command.count("--config-directory") > 0);
  });
}

Status print_findings(const std::vector<install::Finding>& findings, const GlobalOptions& options) {
  json::array rows;
  for (const auto& [subject, check, outcome, is_advisory] : findings) {
    const char* failure_label = is_advisory ? "warning" : "failed";
    rows.push_back({{"subject", subject},
                    {"check", check},
                    {"result", outcome ? "ok" : failure_label},
                    {"detail", outcome ? *outcome : outcome.error().message}});
  }
  if (options.is_table_output()) {
    print_table(rows, {{"SUBJECT", "/subject"},
                       {"CHECK", "/check"},
                       {"RESULT", "/result"},
                       {"DETAIL", "/detail"}});
  } else {
    print_document(json::object{{"checks", rows}}, options.output_format);
  }
  if (const auto failure_count = std::ranges::count_if(findings, &install::Finding::is_failure);
      failure_count > 0) {
    return make_error("{} of {} checks failed", failure_count, findings.size());
  }
  return {};
}

std::vector<install::Finding> run_checks(const InstallLayout& layout,
                                         const GlobalOptions& options) {
  std::vector<install::Finding> findings;
  for (const Role role : install::kDaemonRoles) {
    if (::access(layout.get_config_file(role).c_str(), F_OK) == 0) {
      install::check_node(layout, role, findings);
    }
  }
  if (const Result<api::ClientContext> context = resolve_context(options)) {
    install::check_cluster(*context, findings);
  } else if (findings.empty() || !options.context_file.empty() || api::find_context_file()) {
    findings.push_back({"cluster", "context", tl::make_unexpected(context.error())});
  }
  return findings;
}

void add_doctor_command(CLI::App& app, const GlobalOptions& options) {
  struct WaitOptions {
    bool is_enabled = false;
    std::string timeout = "2m";
  };
  constexpr Duration kRetryInterval = 500ms;
  const auto layout = std::make_shared<InstallLayout>();
  const auto wait = std::make_shared<WaitOptions>();
  CLI::App& command = *app.add_subcommand("doctor", "Check this machine's daemons and the cluster");
  add_layout_options(command, *layout);
  CLI::Option* wait_flag =
      command.add_flag("--wait", wait->is_enabled, "Repeat the checks until none fails");
  command.add_option("--timeout", wait->timeout, "Limit for --wait")
      ->type_name("DURATION")
      ->capture_default_str()
      ->needs(wait_flag);
  set_action(command, [=, &options]() -> Status {
    BLOCKNAT_ASSIGN_OR_RETURN(timeout, parse_bounded_duration("--timeout", wait->timeout, 24h));
    const MonotonicTime deadline = get_monotonic_time() + (wait->is_enabled ? timeout : 0s);
    std::vector<install::Finding> findings = run_checks(*layout, options);
    while (std::ranges::any_of(findings, &install::Finding::is_failure) &&
           get_monotonic_time() < deadline) {
      std::this_thread::sleep_for(kRetryInterval);
      findings = run_checks(*layout, options);
    }
    return print_findings(findings, options);
  });
}

}  // namespace

void add_install_commands(CLI::App& app, const GlobalOptions& options) {
  add_init_command(app, options);
  add_join_command(app);
  add_doctor_command(app, options);
}

}  // namespace blocknat::cli
