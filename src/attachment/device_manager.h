#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "attachment/departed_resets.h"
#include "attachment/drop_sampler.h"
#include "attachment/guest_port.h"
#include "attachment/interface_device.h"
#include "attachment/interface_watcher.h"
#include "io/worker_thread.h"

namespace blocknat::attachment {

/// Gives each declared VM a GuestPort on an InterfaceDevice, and connects those to the
/// InterfaceReconciler. No method blocks: other threads open, watch and close the interfaces.
class DeviceManager {
 public:
  struct Handlers {
    std::function<void(VmId, Packets)> on_packets;
    /// The guest that owned the VM's flows is gone. Of the packets that are sent during the call,
    /// only resets are kept, for that guest.
    std::function<void(VmId)> on_loss;
    /// GuestPort::has_accepted_guest has changed for some VM.
    std::function<void()> on_guest_change;
    /// The VM's guest waits for confirm_declarations.
    std::function<void(VmId)> request_confirmation;
    /// Stores its argument with the flows, before it returns.
    std::function<void(const proto::FlowOwners&)> save_owners;
    /// See InterfaceContext.
    std::function<void(std::uint64_t order_key, Packets, const SendFunction&)> send_packets;
    std::function<void()> finish_sends;
  };

  DeviceManager(EventLoop& loop, ReconcilerOptions options, Handlers handlers);
  ~DeviceManager() { handlers_.finish_sends(); }

  /// Call these two before the first attach_device. A VM without a watch has no fast path.
  void set_fast_path(fastpath::AgentFastPath* fast_path) { context_.fast_path = fast_path; }
  void set_guest_watcher(std::shared_ptr<fastpath::GuestWatcher> watcher) {
    context_.guest_watcher = options_.guest_watcher = std::move(watcher);
  }
  /// The VMs that are attached between these two calls may have flows of a predecessor, whose last
  /// argument of save_owners was `owners`.
  void start_resumption(const proto::FlowOwners& owners);
  void finish_resumption() { inherited_owners_.reset(); }
  /// Records that a controller has just shown the declared VMs to be current.
  void confirm_declarations();

  /// These invoke neither on_packets nor on_loss. See agent::DeviceBackend.
  void attach_device(const proto::Vm& vm);
  /// Applies the `additional_prefixes` and the first `guest_id` of an attached VM.
  void update_device(const proto::Vm& vm);
  void prepare_detach(VmId vm_id);
  /// Returns null if the VM has no device.
  GuestPort* find_guest(VmId vm_id) const;
  void exchange_resets(const proto::DiagnosticsRequest& request,
                       proto::DiagnosticsResponse& response);
  void detach_device(VmId vm_id);
  void queue_packet(VmId vm_id, std::span<const std::uint8_t> packet);
  void flush_packets();

  /// Returns whether each VM's interface has been looked for.
  bool has_checked_interfaces() const;
  /// The same for the VMs that were attached before the first confirm_declarations.
  bool has_checked_initial_interfaces() const;
  /// Returns true unless has_checked_interfaces does, and for a limited time while a new gateway
  /// port does not forward.
  bool is_opening_interfaces() const;
  /// Returns whether packets wait for a guest's pin or identity. export_devices omits those.
  bool has_deferred_packets() const;
  std::size_t discard_queued();
  /// Returns why the VM's interface carries no packets, or an empty string.
  std::string get_error(VmId vm_id) const;
  std::optional<MonotonicTime> find_undeclared_request_time(VmId vm_id) const;
  /// Adds the recent drops on the device of the VM that `usage` names.
  void add_drops(proto::VmUsage& usage, MonotonicTime current_time);
  AttachmentCounters get_counters() const;
  std::size_t count_devices(PacketPath path) const;

  /// Lists the open interfaces in `state`.
  void export_devices(proto::HandoverProcess& state) const;
  /// Makes attach_device duplicate the descriptors in `state` instead of opening interfaces.
  void import_devices(const proto::HandoverProcess& state);
  /// Ends the effect of import_devices. Call it before those descriptors are closed.
  void finish_import() { inherited_devices_.clear(); }

 private:
  struct Attachment {
    Attachment(DeviceManager& manager, VmRequest initial_request);

    /// send_requests adds what the device and the guest know.
    VmRequest request;
    InterfaceDevice device;
    GuestPort guest;
    /// Why the device has no port.
    std::string error = "the interface is being opened";
    std::vector<std::span<std::uint8_t>> send_queue;
    DropSampler overload_drops;
    DropSampler other_guest_drops;
    bool is_initial = false;
    bool has_update = false;
    bool is_detaching = false;
    /// Set while InterfaceUpdate::awaits_gateway_port is.
    std::optional<MonotonicTime> gateway_port_deadline;
  };

  struct SaveResult {
    std::uint64_t generation = 0;
    bool is_durable = false;
  };

  Attachment* find_attachment(VmId vm_id) const;
  GuestPort::Handlers make_guest_handlers(VmId vm_id);
  /// Returns a function for any thread, which makes the loop call `method` unless this is
  /// destroyed.
  template <typename Argument>
  std::function<void(Argument)> bind_to_loop(void (DeviceManager::*method)(Argument));
  void schedule_requests(Duration delay);
  void send_requests();
  void apply_result(ReconcileResult result);
  void apply_update(Attachment& attachment, InterfaceUpdate& update);
  void finish_pass(std::uint64_t generation);
  void finish_save(SaveResult result);
  /// Ends with one save_owners for all changes since `is_batching_saves_` was set.
  void visit_guests(const std::function<void(GuestPort&)>& visit);
  void save_owners();
  void close_in_background(std::shared_ptr<EthernetPort> port);

  ReconcilerOptions options_;
  Handlers handlers_;
  InterfaceContext context_;
  /// Excludes the counters of the open ports.
  AttachmentCounters counters_;
  boost::unordered_flat_map<VmId, std::unique_ptr<Attachment>> attachments_;
  std::uint64_t attachment_count_ = 0;
  std::map<VmId, proto::HandoverDevice> inherited_devices_;
  std::optional<std::map<VmId, FlowOwner>> inherited_owners_;
  /// See ReconcileResult. Such a VM keeps its port and its flows.
  std::set<VmId> down_vm_ids_;
  MonotonicTime confirmation_time_;
  bool is_batching_saves_ = false;
  bool has_unsaved_owner_ = false;
  /// The guests of the VMs that were detached since the last requests, by the VM's UID.
  std::map<std::uint64_t, MacAddress> detached_guests_;
  DepartedResets departed_resets_;
  PacketArena send_arena_;
  std::vector<Attachment*> attachments_with_packets_;
  MonotonicTime request_time_ = kNoDeadline;
  /// The change may happen during a call from the core.
  Timer guest_change_timer_{context_.loop, [this] { handlers_.on_guest_change(); }};
  Timer request_timer_{context_.loop, [this] { send_requests(); }};
  std::uint64_t request_generation_ = 0;
  /// Expires with this object, so that a queued result is ignored.
  std::shared_ptr<DeviceManager*> self_ = std::make_shared<DeviceManager*>(this);
  /// Both start with the first device.
  std::optional<WorkerThread> closing_thread_;
  std::optional<InterfaceWatcher> watcher_;
};

}  // namespace blocknat::attachment
