#pragma once

#include <memory>

#include "border/bfd/bfd_responder.h"
#include "border/paths/probe_source_monitor.h"
#include "border_runtime/kernel_routing.h"
#include "border_runtime/options.h"
#include "border_runtime/stall_guard.h"
#include "border_runtime/uplink.h"
#include "io/entropy.h"

namespace blocknat::border {

/// What the TUN uplinks of a border's workers share.
struct TunServices {
  TunServices(std::string tun_name, std::function<void()> on_routing_change)
      : routing(std::move(tun_name), std::move(on_routing_change)) {}

  BfdResponder bfd_responder;
  KernelRouting routing;
  ProbeSourceMonitor probe_sources;
  /// In each test of `probe_sources`, so that an outsider cannot forge an answer.
  std::uint64_t source_test_token = generate_nonce();
};

/// Opens one queue of the TUN device `options.tun_name`. The kernel routes between that device and
/// the interface that faces the router. The primary uplink receives the looped probes.
Result<std::unique_ptr<Uplink>> open_tun_uplink(const BorderOptions& options, bool is_primary,
                                                TunServices& services, StallGuard& guard);

}  // namespace blocknat::border
