#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "agent/nat/types/config.h"
#include "agent/nat/types/flow_state.h"
#include "base/address.h"
#include "base/ids.h"
#include "base/time.h"

namespace blocknat::nat {

/// The state of a flow that changes while it is offloaded.
struct FlowActivity {
  /// The last forwarded packet, in either direction.
  MonotonicTime last_activity_time;
  FlowProgress progress{};
};

struct OffloadedFlow {
  IpProtocol protocol = IpProtocol::Tcp;
  Endpoint private_endpoint;
  Endpoint public_endpoint;
  Endpoint remote;
  std::uint64_t port_handle = 0;
  LeaseId lease_id;
  /// Valid during the call. Every flow is taken back when its gateway's timeouts change.
  const GatewayConfig* gateway = nullptr;
  FlowActivity activity;
};

/// Identifies an installed flow. Handles are small and reused.
using OffloadHandle = std::uint32_t;
inline constexpr OffloadHandle kNoOffloadHandle = 0;

/// Forbids the offload to open a flow from `private_endpoint` to `remote`. With a zero
/// `private_endpoint`, it only says that `remote` is not a kNewDestination. Exclusions are counted.
struct Exclusion {
  IpProtocol protocol = IpProtocol::Tcp;
  Endpoint private_endpoint;
  Endpoint remote;
};

/// Stands for any remote endpoint without an Exclusion.
inline constexpr Endpoint kNewDestination{};

/// Ports on which the offload may open one flow each, in order, until `deadline`.
struct PortOffer {
  struct Port {
    Endpoint public_endpoint;
    LeaseId lease_id;
  };

  /// Small, and reused after withdraw_ports.
  std::uint32_t index = 0;
  /// The VM, protocol and remote endpoint of those flows. Its private port is 0.
  OffloadedFlow pattern;
  MonotonicTime deadline;
  std::vector<Port> ports;
};

/// A flow that the offload has opened and installed. If its offer was for kNewDestination, the
/// offload has also added the Exclusion of `remote`.
struct OpenedFlow {
  std::uint32_t offer_index = 0;
  OffloadHandle handle = kNoOffloadHandle;
  Endpoint remote;
  std::uint16_t private_port = 0;
};

/// Forwards the packets of live flows without the Translator, and opens flows on the ports that it
/// is offered. It must stop forwarding a flow that has been idle for its timeout or has closed, and
/// have a closed flow reclaimed with Translator::synchronize_offload.
class FlowOffload {
 public:
  virtual ~FlowOffload() = default;

  /// Replaces the flow's Exclusion. Returns kNoOffloadHandle if the flow stays in user space.
  virtual OffloadHandle install_flow(const OffloadedFlow& flow) = 0;
  virtual FlowActivity read_flow(OffloadHandle handle, MonotonicTime current_time) = 0;
  /// Like read_flow, and replaces the flow with its Exclusion before it returns.
  virtual FlowActivity remove_flow(OffloadHandle handle, MonotonicTime current_time) = 0;
  /// A hint before remove_flow or, without a `handle`, before remove_exclusion.
  virtual void prefetch_flow(const Exclusion& exclusion, Endpoint public_endpoint,
                             OffloadHandle handle) = 0;

  virtual void add_exclusion(const Exclusion& exclusion) = 0;
  virtual void remove_exclusion(const Exclusion& exclusion) = 0;

  /// Returns false if the offload takes none of the ports.
  virtual bool offer_ports(const PortOffer& offer) = 0;
  /// When this returns, no further flow opens on the offer's ports.
  virtual void withdraw_ports(std::uint32_t offer_index) = 0;
  /// Returns the flows opened since the last call, in order. They stay valid until the next call.
  virtual std::span<const OpenedFlow> take_opened_flows() = 0;

  /// No flow opens while this recursive lock is held.
  virtual void lock() = 0;
  virtual void unlock() = 0;
};

}  // namespace blocknat::nat
