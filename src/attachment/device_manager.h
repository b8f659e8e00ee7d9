#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "attachment/interface_watcher.h"
#include "attachment/tap_monitor.h"
#include "io/worker_thread.h"

namespace blocknat::fastpath {
class AgentFastPath;
}

namespace blocknat::attachment {

struct AttachmentCounters {
  /// Frames whose offload header contradicts their contents.
  std::uint64_t malformed_count = 0;
  /// Packets that the kernel refused to send to a VM.
  std::uint64_t send_error_count = 0;
  /// Packets for a VM without an open interface, and frames left in the queue of a closed one.
  std::uint64_t closed_count = 0;
  /// Frames that did not fit a socket's receive queue.
  std::uint64_t overflow_count = 0;
  /// Frames of a guest other than the VM's, or read in one batch with such frames.
  std::uint64_t other_guest_count = 0;
  /// Packets that were refused because their guest's pin is not durable.
  std::uint64_t unsaved_guest_count = 0;
  /// The kernel's counts for the VMs' interfaces, and for the underlay's, with their qdiscs.
  std::uint64_t vm_interface_drop_count = 0;
  std::uint64_t underlay_drop_count = 0;
};

/// Exchanges packets with the attached VMs, as their interfaces appear and disappear. No method
/// blocks: other threads open, watch and close the interfaces.
class DeviceManager {
 public:
  using Packets = std::span<const std::span<std::uint8_t>>;
  /// Returns the number of packets that could not be sent.
  using SendFunction = std::function<std::size_t(std::size_t thread_index, Packets packets)>;

  struct Handlers {
    std::function<void(VmId, Packets)> on_packets;
    /// The guest that owned the VM's flows is gone. Packets sent during the call are dropped.
    std::function<void(VmId)> on_loss;
    /// Stores its argument with the flows, before it returns.
    std::function<void(const proto::FlowOwners&)> save_owners;
    /// Invokes the function with the packets, on any thread, in order for each key.
    std::function<void(std::uint64_t order_key, Packets, const SendFunction&)> send_packets;
    /// Returns after send_packets has invoked every function.
    std::function<void()> finish_sends;
  };

  DeviceManager(EventLoop& loop, ReconcilerOptions options, Handlers handlers);
  ~DeviceManager() { handlers_.finish_sends(); }

  /// Attaches every device, now and later, to `fast_path`, which may be null.
  void set_fast_path(fastpath::AgentFastPath* fast_path);
  /// Call it before the first attach_device. A VM without a watch then has no fast path.
  void set_guest_watcher(std::shared_ptr<fastpath::GuestWatcher> watcher) {
    options_.guest_watcher = std::move(watcher);
  }
  /// The VMs that are attached between these two calls may have flows of a predecessor, whose last
  /// argument of save_owners was `owners`.
  void start_resumption(const proto::FlowOwners& owners);
  void finish_resumption() { inherited_owners_.reset(); }
  /// Records that a controller has just shown the declared VMs to be current.
  void confirm_declarations();

  /// These four invoke neither on_packets nor on_loss.
  void attach_device(const proto::Vm& vm);
  void detach_device(VmId vm_id);
  void queue_packet(VmId vm_id, std::span<const std::uint8_t> packet);
  void flush_packets();

  /// Applies the `additional_prefixes` of an attached VM.
  void update_device(const proto::Vm& vm);
  /// Returns whether each VM's interface has been looked for.
  bool has_checked_interfaces() const;
  /// The same for the VMs that were attached before the first confirm_declarations.
  bool has_checked_initial_interfaces() const;
  /// Returns true unless has_checked_interfaces does, and for a limited time while a new gateway
  /// port does not forward.
  bool is_opening_interfaces() const;
  /// Returns whether packets wait for a guest's pin or identity. export_devices omits those.
  bool has_held_packets() const {
    return std::ranges::any_of(
        devices_, [](const auto& entry) { return !entry.second->held_packets.empty(); });
  }
  std::size_t discard_queued();
  /// Returns why the VM's interface carries no packets, or an empty string.
  std::string get_error(VmId vm_id) const;
  std::optional<MonotonicTime> find_undeclared_request_time(VmId vm_id) const;
  AttachmentCounters get_counters() const;
  std::size_t count_devices(PacketPath path) const;

  /// Lists the open interfaces in `state`.
  void export_devices(proto::HandoverProcess& state) const;
  /// Makes attach_device duplicate the descriptors in `state` instead of opening interfaces.
  void import_devices(const proto::HandoverProcess& state);
  /// Ends the effect of import_devices. Call it before those descriptors are closed.
  void finish_import() { inherited_devices_.clear(); }

 private:
  struct Device {
    VmId get_id() const { return VmId(request.vm->attachment_id()); }
    /// Returns VmAttachment::may_forward.
    bool may_forward() const;

    VmRequest request;
    /// Exactly one of these two is set.
    std::string error = "the interface is being opened";
    std::shared_ptr<EthernetPort> port;
    std::optional<ReadWatcher> packet_watcher;
    std::optional<ReadWatcher> arp_watcher;
    std::vector<std::span<std::uint8_t>> send_queue;
    std::vector<EthernetGateway::Prefix> prefixes;
    bool is_own_tap = false;
    bool is_initial = false;
    bool has_update = false;
    bool is_reporting_loss = false;
    /// Set while InterfaceUpdate::awaits_gateway_port is.
    std::optional<MonotonicTime> gateway_port_deadline;
    /// Empty until the first update, unless it is inherited.
    std::optional<FlowOwner> owner;
    /// When this process learned of the owner's device.
    MonotonicTime owner_time;
    /// A batch for which must_hold_packets was true. The port is not read while there is one.
    std::vector<std::vector<std::uint8_t>> held_packets;
    MonotonicTime hold_deadline;
    /// The guest has no NAT until the publication with this number, which has its pin, is durable.
    std::uint64_t awaited_publication = 0;
    /// That write has failed, or has taken until a `hold_deadline`.
    bool has_save_failed = false;
    /// The guest of the agent's TAP has no NAT until the pass after this publication has made its
    /// entry in their bridge static.
    std::uint64_t bridge_entry_publication = 0;
    /// The guest of the VM's previous attachment, or zero. It gets `announcement_count` more
    /// announcements, because the gateway's MAC address changes with the VM's address.
    MacAddress previous_guest_address{};
    int announcement_count = 0;
    /// The port is not read until the pass after this publication shows whether its TAP is open.
    std::uint64_t tap_check_publication = 0;
  };

  struct SaveResult {
    std::uint64_t publication = 0;
    bool is_durable = false;
  };

  void schedule_publication(Duration delay);
  void publish_requests();
  /// Returns a function for any thread, which makes `loop_` call `method` unless this is destroyed.
  template <typename Argument>
  std::function<void(Argument)> bind_to_loop(void (DeviceManager::*method)(Argument));
  void apply_result(ReconcileResult result);
  void apply_update(Device& device, InterfaceUpdate& update);
  void set_binding(Device& device, const Binding& binding);
  void set_owner(Device& device, const InterfaceUpdate& update);
  void save_owners();
  /// Returns false if another guest may have the device of the binding.
  bool has_bound_guest(const Device& device);
  /// Sets `gate` if the guest has a GuestWatch.
  bool has_watched_guest(const Device& device, const WriteGate*& gate);
  /// Applies what the port has learned of the guest. Returns false if the frames that were just
  /// read must be dropped.
  bool accept_guest(Device& device);
  bool may_be_undeclared_guest(const Device& device) const;
  void query_silent_guests();
  void announce_gateways();
  void watch_port(Device& device, std::shared_ptr<EthernetPort> port);
  void close_port(Device& device);
  void close_in_background(std::shared_ptr<EthernetPort> port);
  void attach_fast_path(const Device& device);
  void detach_fast_path(const Device& device);
  bool take_guest_change(const Device& device);
  void check_guests();
  void report_loss(Device& device);
  void watch_packets(Device& device);
  void receive_packets(Device& device);
  void finish_tap_check(Device& device);
  void finish_pass(std::uint64_t publication);
  void update_forwarding(const Device& device);
  void set_awaited_publication(Device& device, std::uint64_t publication);
  void finish_save(SaveResult result);
  bool must_hold_packets(const Device& device);
  void hold_packets(Device& device, Packets packets);
  void discard_held_packets(Device& device);
  void release_packets();
  /// Passes `packets` to on_packets, or refuses them if the guest's pin is not durable.
  void submit_packets(Device& device, Packets packets);

  EventLoop& loop_;
  ReconcilerOptions options_;
  Handlers handlers_;
  fastpath::AgentFastPath* fast_path_ = nullptr;
  boost::unordered_flat_map<VmId, std::unique_ptr<Device>> devices_;
  std::map<VmId, proto::HandoverDevice> inherited_devices_;
  std::optional<std::map<VmId, FlowOwner>> inherited_owners_;
  /// See ReconcileResult. Such a VM keeps its port and its flows.
  std::set<VmId> down_vm_ids_;
  MonotonicTime confirmation_time_;
  Duration query_interval_{};
  Timer query_timer_{loop_, [this] { query_silent_guests(); }};
  /// The guests of the VMs that were detached since the last publication, by the VM's UID.
  std::map<std::uint64_t, MacAddress> detached_guests_;
  Timer announcement_timer_{loop_, [this] { announce_gateways(); }};
  /// Starts with the first TAP of the agent, or the first binding that has no GuestWatch.
  std::optional<TapMonitor> tap_monitor_;
  PacketArena send_arena_;
  std::vector<Device*> devices_with_packets_;
  /// Excludes the counters of the open ports.
  AttachmentCounters counters_;
  MonotonicTime publication_time_ = kNoDeadline;
  Timer publication_timer_{loop_, [this] { publish_requests(); }};
  std::uint64_t publication_count_ = 0;
  Timer release_timer_{loop_, [this] { release_packets(); }};
  Timer guest_check_timer_{loop_, [this] { check_guests(); }};
  /// Expires with this object, so that a queued result is ignored.
  std::shared_ptr<DeviceManager*> self_ = std::make_shared<DeviceManager*>(this);
  /// Both start with the first device.
  std::optional<WorkerThread> closing_thread_;
  std::optional<InterfaceWatcher> watcher_;
};

}  // namespace blocknat::attachment
