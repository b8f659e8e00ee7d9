#include <CLI/CLI.hpp>
#include <thread>

#include "bench/vhost/ring_load.h"

namespace blocknat::bench {
namespace {

void exit_on_error(const Status& status) {
  if (!status) {
    fmt::print(stderr, "{}\n", status.error().message);
    _exit(1);
  }
}

}  // namespace
}  // namespace blocknat::bench

// NOLINTNEXTLINE(bugprone-exception-escape): only a defect in the option table throws.
int main(int argc, char** argv) {
  using namespace blocknat::bench;
  CLI::App app("The load of bench/vhost/run, and its forwarder without NAT.");
  Options options;
  bool is_forwarder = false;
  app.add_option("directory", options.directory, "Of the sockets")->required();
  app.add_option("--guests", options.guest_count, "Number of guests")->check(CLI::Range(1, 200));
  app.add_option("--threads", options.thread_count, "Threads of each role")
      ->check(CLI::Range(1, 8));
  app.add_option("--tap", options.tap_name, "TAP device for the NIC's other frames");
  app.add_flag("--forward", is_forwarder, "Be the forwarder instead of the load");
  CLI11_PARSE(app, argc, argv);
  if (is_forwarder) {
    exit_on_error(run_plain_forwarder(options));
    return 0;
  }
  const std::jthread servers(
      [&](const std::stop_token& token) { exit_on_error(run_servers(options, token)); });
  exit_on_error(run_clients(options));
  return 0;
}
