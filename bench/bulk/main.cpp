// The endpoints and the virtual machine monitor of bench/bulk/compare.py.

#include <CLI/CLI.hpp>

#include "bench/bulk/tap_relay.h"
#include "bench/bulk/transfer.h"

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): any failure ends the run.
  using namespace blocknat;
  CLI::App app("Bulk transfers of a guest behind a TAP device");
  std::string guest_path;
  std::string peer_path;
  bench::TransferOptions options;
  app.add_option("--guest", guest_path, "Path of the guest's network namespace")->required();
  app.require_subcommand(1);
  CLI::App* relay = app.add_subcommand("relay", "Connect the guest to its host");
  relay->add_option("--host", peer_path, "Path of the host's network namespace")->required();
  CLI::App* transfer = app.add_subcommand("transfer", "Transfer and check a stream of bytes");
  transfer->add_option("--internet", peer_path, "Path of the server's namespace")->required();
  transfer->add_option("--bytes", options.byte_count)->required();
  transfer->add_flag("--udp", options.is_udp);
  transfer->add_flag("--download", options.is_download);
  CLI11_PARSE(app, argc, argv);
  const auto guest = dev::NetworkNamespace::open_path(guest_path).value();
  const auto peer = dev::NetworkNamespace::open_path(peer_path).value();
  if (*relay) {
    bench::run_tap_relay(peer, guest);
  } else {
    bench::run_transfer(guest, peer, options);
  }
}
