#pragma once

#include "fastpath/program_link.h"
#include "io/device/links.h"
#include "vhost_path/forwarding/packet_thread.h"

namespace blocknat::vhost_path {

struct UplinkOptions {
  std::string interface_name;
  /// Of a DPDK device, or empty for AF_XDP.
  std::string device_arguments;
};

/// Parses "af-xdp:INTERFACE" or "dpdk:INTERFACE:DEVICE".
Result<UplinkOptions> parse_uplink(std::string_view text);

/// The devices between the packet threads and the underlay. An AF_XDP uplink's program ends with
/// this object or its process, after which the kernel receives every frame again.
class Uplinks {
 public:
  /// Fills in the `uplinks` and the `steering` of `state`, which are valid as long as this object.
  /// It blocks.
  Status open_uplinks(std::span<const UplinkOptions> uplinks, ForwardingState& state);
  /// Each packet thread calls it first.
  Status register_thread() const;
  /// Requires a Pause.
  void add_sources(const ForwardingState& state, PacketThreads& threads) const;

 private:
  struct Devices {
    std::unique_ptr<Nic> nic;
    /// One of these two takes the frames for the host.
    std::unique_ptr<Nic> tap;
    std::unique_ptr<FrameSink> local_delivery;
    std::optional<fastpath::BpfMap> sockets;
    std::unique_ptr<fastpath::ProgramLink> link;
  };

  Status open_uplink(const UplinkOptions& options, ForwardingState& state);
  Status open_xdp_devices(const Link& link, ForwardingState& state, Devices& devices);

  bool has_dpdk_ = false;
  std::optional<fastpath::BpfMap> steering_table_;
  /// Indexed like ForwardingState::uplinks.
  std::vector<Devices> devices_;
};

}  // namespace blocknat::vhost_path
