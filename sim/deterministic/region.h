#pragma once

#include "protocol/resources.pb.h"
#include "sim/deterministic/node.h"

namespace blocknat::deterministic {

/// The orchestrator: keeps the manifest, and submits it until a controller confirms it.
class Region {
 public:
  explicit Region(World& world) : world_(world) {}

  /// Declares the world's nodes, two gateways and their VMs.
  void declare_resources();
  /// Gives a random VM a new interface on a random host.
  void replace_vm();
  /// Sets a floor with which the VMs of the last gateway lease nearly all of its blocks.
  void fill_last_pool();
  /// Applies replace_vm to every VM.
  void replace_all_vms();
  /// Exchanges the addresses of the two gateways.
  void exchange_addresses();
  /// Draws a new floor for a random gateway.
  void change_floor();
  /// Sets the UDP and ICMP timeouts of every gateway.
  void set_datagram_timeout(Duration timeout);
  /// Declares every border except `absent_borders`.
  void declare_borders(const std::vector<Node*>& absent_borders);

  const proto::ApplyRequest& get_manifest() const { return manifest_; }
  bool is_applied() const { return applied_version_ == version_; }
  /// Submits the manifest until it is applied.
  void record_change();

 private:
  void submit_manifest();
  void place_vm(proto::Vm& vm);
  void draw_floor(proto::Gateway& gateway);

  World& world_;
  bool is_egress_direct_ = false;
  proto::ApplyRequest manifest_;
  std::uint64_t version_ = 0;
  std::uint64_t applied_version_ = 0;
  bool is_retry_scheduled_ = false;
  std::size_t interface_count_ = 0;
};

}  // namespace blocknat::deterministic
