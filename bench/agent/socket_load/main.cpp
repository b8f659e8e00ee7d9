// socket_load: short TCP connections or DNS queries on the kernel's sockets, with checked replies.

#include <CLI/CLI.hpp>

#include "bench/agent/socket_load/client.h"
#include "bench/agent/socket_load/server.h"
#include "io/daemon/daemon.h"

int main(int argc, char** argv) try {
  blocknat::bench::ClientOptions options;
  std::string endpoint_text;
  bool is_server = false;
  CLI::App app("Exchanges one request and reply on each of many new sockets.");
  app.add_option("endpoint", endpoint_text, "The server's ADDRESS:PORT")->required();
  app.add_flag("--server", is_server, "Answer on TCP and UDP");
  app.add_option("--ports", options.port_count, "Consecutive server ports")
      ->check(CLI::PositiveNumber);
  app.add_flag("--udp", options.is_udp, "Send DNS queries over UDP instead of TCP");
  app.add_option("--rate", options.rate, "Exchanges per second")->check(CLI::PositiveNumber);
  app.add_option("--max-open", options.max_open_count, "Limit on simultaneous exchanges")
      ->check(CLI::PositiveNumber);
  app.add_option("--count", options.exchange_count, "Default: until standard input ends");
  CLI11_PARSE(app, argc, argv);
  const auto endpoint = blocknat::parse_endpoint(endpoint_text);
  if (!endpoint) {
    throw std::runtime_error(endpoint.error().message);
  }
  options.first_endpoint = *endpoint;
  blocknat::raise_descriptor_limit();
  if (is_server) {
    throw std::runtime_error(
        blocknat::bench::run_server(*endpoint, options.port_count).error().message);
  }
  std::puts(blocknat::bench::run_client(options).c_str());
} catch (const std::exception& error) {
  std::fprintf(stderr, "error: %s\n", error.what());
  return 1;
}
