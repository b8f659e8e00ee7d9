#include "apps/controller/options.h"

#include <CLI/CLI.hpp>

#include "state/resources/validation.h"

namespace blocknat::controller {

void add_controller_options(CLI::App& app, ControllerDaemonOptions& options) {
  add_daemon_options(app, options.daemon);
  store::add_store_options(app, options.store);
  store::add_member_option(app, options.store.controllers);
  app.add_option(
      "--authority", options.authority_directory,
      "Directory with the cluster's and the store's CA, to issue and renew certificates");
  const auto store_validity = [&options](const std::string& text) {
    options.certificate_validity = parse_duration(text).value_or(0s);
    if (options.certificate_validity < 10s) {
      throw CLI::ValidationError("--certificate-validity",
                                 "expected a duration of at least 10s, got " + text);
    }
  };
  app.add_option_function<std::string>("--certificate-validity", store_validity,
                                       "Validity of the certificates that are issued")
      ->type_name("DURATION")
      ->default_str("365d");
  app.add_option("--zone", options.zone, "This machine's zone, as its borders and hosts name it")
      ->type_name("NAME")
      ->check([](const std::string& zone) {
        return is_valid_name(zone) ? "" : "expected 1 to 63 letters, digits, '.', '_' or '-'";
      });
  app.add_option("--fence-command", options.fence_command,
                 "Powers off the borders named by its arguments; exit status 0 if all are off")
      ->type_name("PROGRAM");
  app.add_option("--history-size", options.history_bytes,
                 "Disk space for the lease history (default: 8GiB)")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true));
}

}  // namespace blocknat::controller
