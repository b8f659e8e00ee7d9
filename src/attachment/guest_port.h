#pragma once

#include <functional>
#include <vector>

#include "attachment/guest_identity.h"
#include "attachment/reset_queue.h"
#include "attachment/vm_device.h"
#include "io/event_loop.h"

namespace blocknat::attachment {

/// Passes one VM's packets between its VmDevice and the NAT, as its GuestIdentity permits.
class GuestPort {
 public:
  struct Handlers {
    std::function<void(Packets)> on_packets;
    /// The guest that owned the VM's flows is gone. is_ending_flows is true during the call.
    std::function<void()> end_flows;
    /// get_saved_owner has changed.
    std::function<void()> save_owner;
    /// has_accepted_guest has changed.
    std::function<void()> on_guest_change;
    /// See GuestActions.
    std::function<void()> request_confirmation;
    std::function<void(Duration)> schedule_request;
  };

  /// `device` and `counters` must outlive this object.
  GuestPort(EventLoop& loop, VmDevice& device, GuestIdentity identity, Handlers handlers,
            AttachmentCounters& counters);

  /// Each of these passes an event to the GuestIdentity, and performs its actions.
  void handle_inherited_device(const DeviceStatus& status);
  /// `has_new_queue` is true if the device's previous queue was closed.
  void handle_device_change(const DeviceChange& change, bool has_new_queue);
  void handle_confirmation();
  void handle_request_sent(std::uint64_t generation) { identity_.handle_request_sent(generation); }
  void handle_pass(std::uint64_t generation);
  void handle_save(std::uint64_t generation, bool is_durable);

  /// Reads one batch, unless reading is suspended.
  void receive_packets();
  void send_packets(Packets packets);
  /// Drops the frames in the device's queue, and returns their number.
  std::size_t discard_queued();
  /// Ends the flows if VmDevice::take_station_change reports one.
  void check_station();
  /// Tells the guest of the VM's previous attachment, which has `mac_address`, of the gateway's MAC
  /// address. That changes with the VM's address.
  void announce_gateway(const MacAddress& mac_address);

  /// While `is_seeking`, a guest that has not been heard gets ARP requests, also after each of its
  /// frames: a hypervisor announces a migrated guest by RARP, which does not have its address.
  void set_seeking_guest(bool is_seeking);
  /// While `mac_address` is engaged, is_ending_flows is true, and keep_reset is for that guest.
  void set_ending_guest(const std::optional<MacAddress>& mac_address);
  /// Returns true if the guest of get_identity has been heard on the present device, and is not
  /// GuestState::Absent.
  bool has_accepted_guest() const;

  /// These three pass to the ResetQueue, which is sent once its guest is heard. `packet` is for the
  /// guest of get_saved_owner.
  void keep_reset(std::span<const std::uint8_t> packet);
  void add_moved_resets(const proto::GuestResets& resets);
  const proto::GuestResets& get_resets() const { return resets_.get_resets(); }

  const GuestIdentity& get_identity() const { return identity_; }
  /// Returns the owner of the VM's flows, to be stored with them.
  const std::optional<FlowOwner>& get_saved_owner() const { return saved_owner_; }
  /// Returns the MAC address of this attachment's guest, or else that of announce_gateway.
  MacAddress get_last_mac_address() const;
  /// Both count only this VM's frames, and exclude the device's own drops.
  std::uint64_t get_expired_count() const { return expired_count_; }
  std::uint64_t get_other_guest_count() const { return other_guest_count_; }
  bool is_ending_flows() const { return is_ending_flows_ || ending_mac_address_; }
  bool has_deferred_packets() const { return !deferred_requests_.empty(); }
  /// Returns why the guest has no NAT although it has a device, or an empty string.
  std::string get_error(std::string_view interface_name) const;

 private:
  using PacketCopies = std::vector<std::vector<std::uint8_t>>;

  /// Returns false if the frames that were just read must be dropped.
  bool check_frames();
  void perform_actions(const GuestActions& actions);
  void apply_state();
  void end_flows();
  void handle_timeout();
  void query_sought_guest();
  void send_announcement();
  bool is_guest_present();
  void start_resets();
  void send_resets();
  Verdict get_request_verdict();
  void submit_packets(Packets packets, Verdict verdict);
  void refuse_packets(Packets packets);
  void release_requests();
  void discard_requests();

  VmDevice& device_;
  GuestIdentity identity_;
  Handlers handlers_;
  AttachmentCounters& counters_;
  std::optional<FlowOwner> saved_owner_;
  std::uint64_t expired_count_ = 0;
  std::uint64_t other_guest_count_ = 0;
  bool is_reading_ = false;
  bool is_ending_flows_ = false;
  bool is_seeking_guest_ = false;
  bool had_accepted_guest_ = false;
  std::optional<MacAddress> ending_mac_address_;
  /// Of the last guest that was lost. Its flows may wait for a move.
  MacAddress lost_mac_address_{};
  /// One batch. The device is not read while there is one.
  PacketCopies deferred_requests_;
  MonotonicTime deferral_deadline_;
  PacketCopies deferred_replies_;
  MacAddress announced_mac_address_{};
  int announcement_count_ = 0;
  ResetQueue resets_;
  /// Between the ARP requests to the guest of `resets_`, or 0 unless that is being looked for.
  Duration reset_query_interval_{};
  Timer reset_timer_;
  Timer identity_timer_;
  Timer deferral_timer_;
  Timer announcement_timer_;
  Timer station_timer_;
  Timer query_timer_;
};

}  // namespace blocknat::attachment
