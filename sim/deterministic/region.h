#pragma once

#include <map>
#include <set>

#include "protocol/resources.pb.h"
#include "sim/deterministic/node.h"

namespace blocknat::deterministic {

class ControllerNode;
class HostNode;

/// The orchestrator: keeps the manifest, and submits it until a controller confirms it.
class Region {
 public:
  explicit Region(World& world) : world_(world) {}

  /// Declares the world's nodes, two gateways and their VMs.
  void declare_resources();
  /// Gives a random VM a new interface on a random host.
  void replace_vm();
  void replace_vm(int vm_index, HostNode& host);
  /// Declares the VM on `host`, and starts its guest there without stopping it on its former host.
  void evacuate_vm(int vm_index, HostNode& host);
  void declare_zone(const HostNode& host, const std::string& zone);
  /// Sets a floor with which the VMs of the last gateway lease nearly all of its blocks.
  void fill_last_pool();
  /// Applies replace_vm to every VM.
  void replace_all_vms();
  /// Gives every VM, and each later one, its interface as its `guest_id`.
  void declare_guest_ids();
  /// Returns true if `vm` got its `guest_id` after its attachment, so that another guest may
  /// follow.
  bool has_late_guest_id(const proto::Vm& vm) const { return late_ids_.contains(vm.guest_id()); }
  /// Both do nothing if the VM with `interface` has been replaced.
  void declare_host(const std::string& interface, const std::string& host_name);
  void cancel_migration(const std::string& interface);
  /// Exchanges the addresses of the two gateways.
  void exchange_addresses();
  /// Draws a new floor for a random gateway.
  void change_floor();
  /// Draws a new source rule, or none, for a random gateway.
  void change_source_rules();
  /// Sets the UDP and ICMP timeouts of every gateway.
  void set_datagram_timeout(Duration timeout);
  /// Declares every border except `absent_borders`.
  void declare_borders(const std::vector<Node*>& absent_borders);

  const proto::ApplyRequest& get_manifest() const { return manifest_; }
  bool is_applied() const { return applied_version_ == version_ && cancelled_interfaces_.empty(); }
  /// Submits the manifest until it is applied.
  void record_change();

 private:
  void submit_manifest();
  void submit_cancellations(ControllerNode& controller);
  void place_vm(proto::Vm& vm);
  void place_vm(proto::Vm& vm, HostNode& host);
  void draw_floor(proto::Gateway& gateway);
  void draw_source_rules(proto::Gateway& gateway);

  World& world_;
  bool is_egress_direct_ = false;
  proto::ApplyRequest manifest_;
  std::uint64_t version_ = 0;
  std::uint64_t applied_version_ = 0;
  bool is_retry_scheduled_ = false;
  std::size_t interface_count_ = 0;
  std::set<std::string> late_ids_;
  /// By interface, the version that last changed its VM's host.
  std::map<std::string, std::uint64_t> declaration_versions_;
  /// The VMs whose announcement is to be cancelled.
  std::set<std::string> cancelled_interfaces_;
};

}  // namespace blocknat::deterministic
