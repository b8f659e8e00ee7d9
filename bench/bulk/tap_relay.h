#pragma once

#include "dev/network_namespace.h"

namespace blocknat::bench {

/// Copies frames, with their offload state, between the TAP devices guest0 of `host` and eth0 of
/// `guest`, as a virtual machine monitor does. Answers each line on standard input with its totals
/// as JSON, and returns at the end of the input.
void run_tap_relay(const dev::NetworkNamespace& host, const dev::NetworkNamespace& guest);

}  // namespace blocknat::bench
