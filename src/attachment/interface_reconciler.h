#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "attachment/flow_owner.h"
#include "attachment/gateway_ports.h"
#include "attachment/guest_store.h"
#include "attachment/interface_drops.h"
#include "attachment/open_interface.h"
#include "fastpath/agent/guest_watcher.h"
#include "fastpath/segment_size_recorder.h"
#include "fastpath/vlan_filters.h"

namespace blocknat::attachment {

/// What the packet thread knows of a declared VM.
struct VmRequest {
  std::shared_ptr<const proto::Vm> vm;
  /// Tells two declarations with one attachment ID apart.
  std::uint64_t serial_number = 0;
  /// See GuestIdentity::get_accepted_device_id.
  std::uint64_t accepted_device_id = 0;
  /// The binding of the open port, if there is one.
  std::optional<Binding> binding;
  /// The source of the VM's frames on that port, or zero.
  MacAddress guest_mac_address{};
  /// See GuestRecord. It has no value until the first update.
  std::optional<std::vector<MacAddress>> alternative_mac_addresses;
  /// Whether the VM may have flows of a predecessor of this process, and their owner if that saved
  /// one. It prevails over the GuestRecord, whose write may have failed.
  bool is_resumed = false;
  std::optional<FlowOwner> inherited_owner;
};

using VmRequests = std::map<VmId, VmRequest>;

struct InterfaceUpdate {
  /// Those of the VmRequest.
  std::shared_ptr<const proto::Vm> vm;
  std::uint64_t serial_number = 0;
  /// After an error, the VM's port must be closed.
  Result<Binding> binding;
  /// Replaces the VM's port unless it is null.
  std::shared_ptr<EthernetPort> port;
  /// The guest that the VM last had, possibly under a predecessor of this process, is gone.
  bool has_lost_guest = false;
  /// Those of the GuestRecord.
  std::vector<MacAddress> alternative_mac_addresses;
  /// `binding` is an error only until the bridge forwards on the VM's gateway port.
  bool awaits_gateway_port = false;
  /// The VM is pinned to a MAC address that no record on the disk has.
  bool has_unsaved_pin = false;
  /// For the VM's port, which may be inherited from a predecessor. Empty if it needs none.
  DevicePort::SegmentSizeLookup segment_size_lookup;
};

struct ReconcileResult {
  std::vector<InterfaceUpdate> updates;
  /// See InterfaceDropCounter.
  std::uint64_t vm_interface_drop_count = 0;
  std::uint64_t underlay_drop_count = 0;
  /// The VMs whose interface is administratively down.
  std::set<VmId> down_vm_ids;
  /// False if the kernel's state could not be read.
  bool is_complete = false;
  /// Whether a transient failure calls for another pass soon.
  bool needs_retry = false;
};

/// Binds each declared VM to its guest's interface, on the fastest path that applies the host's
/// policy. Every method may block.
class InterfaceReconciler {
 public:
  /// `guest_watcher` may be null.
  InterfaceReconciler(GuestStore& guests, Ipv4Address underlay_address, unsigned vm_mtu,
                      std::shared_ptr<fastpath::GuestWatcher> guest_watcher)
      : underlay_address_(underlay_address),
        vm_mtu_(vm_mtu),
        guests_(guests),
        guest_watcher_(std::move(guest_watcher)) {}

  /// Replaces the declared VMs, and records their guests.
  void apply_requests(const VmRequests& requests);
  /// Compares all VMs with the kernel's state. The updates must be applied in order.
  ReconcileResult reconcile_interfaces();
  /// Returns true if a VM gets no reply until the next reconcile_interfaces.
  bool has_disarmed_watch() const;

 private:
  struct InterfaceState {
    std::shared_ptr<const proto::Vm> vm;
    std::uint64_t serial_number = 0;
    /// Set from a new `vm` until its first update.
    bool needs_update = true;
    /// The VM has just got its first `guest_id`. The accepted device gets that label, so that the
    /// flows continue.
    bool may_label_device = false;
    /// See VmRequest.
    std::uint64_t accepted_device_id = 0;
    /// The device of a predecessor's known guest, or 0.
    std::uint64_t inherited_device_id = 0;
    /// The last update.
    Result<Binding> binding = tl::make_unexpected(Error());
    /// The last binding that the packet thread has reported.
    std::optional<Binding> applied_binding;
    InterfacePolicy policy;
    /// What the last pass has found.
    InterfacePolicy observed_policy;
    /// Until then, `policy` keeps the rules that have disappeared.
    MonotonicTime policy_expiry_time;
    /// The Binding::device_id that goes with GuestRecord::interface_id, or 0 if only that is known.
    std::uint64_t device_id = 0;
    /// The VM may have flows whose owner no predecessor has recorded.
    bool has_unknown_guest = false;
    /// Why the guest's device has no watch.
    std::string watch_error;
    /// The address of the entry that pin_guest_entry has added, or zero.
    MacAddress bridge_entry_address{};
  };
  /// The binding that each VM should have.
  using Plan = std::map<VmId, Result<Binding>>;

  GuestRecord& get_guest(const proto::Vm& vm) {
    return guests_.ensure_record(VmId(vm.attachment_id()), vm.name());
  }
  /// Returns the copy of a pinned VM's record that outlasts its attachment ID. A new gateway,
  /// address or next hop changes that ID, but not the guest.
  GuestRecord& get_pin_record(const proto::Vm& vm);
  void update_pin_records();
  /// Returns whether `binding` leads to the guest that owns the VM's flows.
  bool keeps_guest(const InterfaceState& state, const Binding& binding);
  void add_vm(const VmRequest& request);
  void update_underlay_links(const LinkTable& links);
  /// Like find_vm_link, but refuses a link of the underlay, which has the inbound program.
  Result<const Link*> find_usable_link(const proto::Vm& vm, const LinkTable& links) const;
  /// Returns whether the labels in `links` may be out of date now.
  bool label_accepted_devices(const LinkTable& links);
  /// Tags and watches the guests' devices. Returns the links as they are afterward.
  Result<LinkTable> mark_guest_devices(LinkTable links);
  Result<Binding> plan_binding(InterfaceState& state, const LinkTable& links,
                               const HostPolicy& policy);
  void reject_shared_interfaces(Plan& plan, const LinkTable& links) const;
  void assign_gateway_ports(Plan& plan, const LinkTable& links, const HostPolicy& policy);
  void attach_vlan_filters(const Plan& plan);
  /// Call it once the VMs that leave their gateway ports have sockets on their own interfaces.
  void release_gateway_ports(const HostPolicy& policy);
  std::optional<InterfaceUpdate> apply_binding(InterfaceState& state, Result<Binding> binding,
                                               const LinkTable& links);
  /// Keeps the bridge of the agent's TAP from sending replies to a port that joins it later.
  void pin_guest_entry(InterfaceState& state, const LinkTable& links);
  Result<std::shared_ptr<EthernetPort>> open_vm_port(const InterfaceState& state, Binding& binding);
  DevicePort::SegmentSizeLookup make_segment_size_lookup(const proto::Vm& vm,
                                                         const Binding& binding,
                                                         const LinkTable& links);
  void sample_drops(const LinkTable& links, const HostPolicy& policy);

  Ipv4Address underlay_address_;
  unsigned vm_mtu_;
  /// As of the current pass: list_underlay_links, and the interface on the underlay's subnet.
  std::vector<unsigned> underlay_indexes_;
  std::string underlay_interface_name_;
  std::map<VmId, InterfaceState> vms_;
  GuestStore& guests_;
  std::shared_ptr<fastpath::GuestWatcher> guest_watcher_;
  GatewayPorts gateway_ports_;
  fastpath::VlanFilters vlan_filters_;
  bool has_vlan_filter_error_ = false;
  std::shared_ptr<fastpath::SegmentSizeRecorder> segment_size_recorder_;
  InterfaceDropCounter vm_interface_drops_;
  InterfaceDropCounter underlay_drops_;
};

}  // namespace blocknat::attachment
