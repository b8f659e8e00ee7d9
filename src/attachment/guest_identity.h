// Decides whether the guest on a VM's device may use the NAT. It performs no I/O.
#pragma once

#include <optional>
#include <vector>

#include "attachment/flow_owner.h"
#include "base/time.h"

namespace blocknat::attachment {

/// What shows that a guest is the VM's.
enum class GuestEvidence : std::uint8_t {
  /// Its device has the label of the VM's `guest_id`.
  Label,
  /// Its device has the name that the operator chose. A guest with a new MAC address needs a
  /// controller's confirmation that the name is still the VM's.
  InterfaceName,
  /// The name is reused, like vnet0, so the VM is pinned to the MAC address of its first guest.
  FirstMacAddress,
};

/// The first of these that applies.
enum class GuestState : std::uint8_t {
  /// The VM has no usable device.
  Detached,
  /// The device is a TAP that no process has open.
  DeviceClosed,
  /// The device may have a new guest, and a controller's confirmation is expected soon.
  AwaitingConfirmation,
  /// The bridge could still flood the guest's replies, until a pass has made its entry static.
  AwaitingBridgeEntry,
  /// A power loss could still erase the guest's pin.
  SavingPin,
  /// The write of the pin has failed or timed out.
  PinUnsaved,
  /// The guest is behind a switch and has not been heard for kPresenceDuration.
  Unresponsive,
  /// It has also left kMaxProbeCount ARP requests unanswered.
  Absent,
  Accepted,
};

enum class Verdict : std::uint8_t { Forward, Defer, Refuse, Drop };

struct GuestPermissions {
  /// If it is false, the guest's frames stay in the device's queue.
  bool may_read = true;
  Verdict requests = Verdict::Forward;
  Verdict replies = Verdict::Forward;
};

constexpr GuestPermissions get_permissions(GuestState state) {
  switch (state) {
    case GuestState::Detached:
    case GuestState::DeviceClosed:
      return {.may_read = false, .requests = Verdict::Drop, .replies = Verdict::Drop};
    case GuestState::AwaitingConfirmation:
      return {.may_read = false, .requests = Verdict::Defer, .replies = Verdict::Defer};
    case GuestState::AwaitingBridgeEntry:
    case GuestState::SavingPin:
      return {.requests = Verdict::Defer, .replies = Verdict::Defer};
    case GuestState::PinUnsaved:
      return {.requests = Verdict::Refuse, .replies = Verdict::Drop};
    case GuestState::Unresponsive:
      return {.replies = Verdict::Defer};
    case GuestState::Absent:
      return {.replies = Verdict::Drop};
    case GuestState::Accepted:
      break;
  }
  return {};
}

struct DeviceStatus {
  DeviceIdentity identity;
  bool is_closed = false;
  /// A switch that the agent cannot see may connect the device to other guests.
  bool is_behind_switch = false;
  /// Replies need an entry for the guest's MAC address: in a bridge, or for a routed gateway port.
  bool needs_bridge_entry = false;
};

struct DeviceChange {
  /// By which the pass has selected the device. It changes only with the VM's first `guest_id`.
  GuestEvidence evidence = GuestEvidence::Label;
  /// Empty if the VM has no usable device now.
  std::optional<DeviceStatus> device;
  /// The guest that the VM last had, possibly under a predecessor of this process, is gone.
  bool has_lost_guest = false;
  /// The VM has the pin of a previous attachment, and no record on the disk has it.
  bool has_unsaved_pin = false;
  /// See EthernetGateway::get_alternative_addresses. Only those of the first change count.
  std::vector<MacAddress> alternative_mac_addresses;
};

/// What the caller must do after an event, in this order.
struct GuestActions {
  /// The frames that were just read may be another guest's.
  bool drops_batch = false;
  /// Nothing that is queued in the device is the next guest's.
  bool discards_queue = false;
  bool ends_flows = false;
  std::optional<ArpFrame> arp_frame;
  bool requests_confirmation = false;
  /// Send the VM's request to the reconciler, after at most this long.
  std::optional<Duration> request_delay;
};

/// One VM's guest. After each event, the caller also stores get_owner if it has changed, and
/// applies the permissions of get_state. Events that take `gateway` read and correct the MAC
/// address that the device's link layer has learned.
class GuestIdentity {
 public:
  static constexpr Duration kProbeInterval = 200ms;
  /// How long after a probe its answer allows replies.
  static constexpr Duration kPresenceDuration = 800ms;
  static constexpr int kMaxProbeCount = 6;
  /// Longer than the interval of the agent's heartbeats.
  static constexpr Duration kMaxConfirmationWait = 1500ms;

  /// `confirmation_time` is that of the host's last handle_confirmation.
  GuestIdentity(GuestEvidence evidence, const std::optional<FlowOwner>& inherited_owner,
                MonotonicTime confirmation_time);

  /// The device is a predecessor's open one, which no pass has checked yet.
  GuestActions handle_inherited_device(const DeviceStatus& device, EthernetGateway& gateway,
                                       MonotonicTime current_time);
  /// A pass has found a change. `gateway` is null without a device, and may be a new one.
  GuestActions handle_device_change(const DeviceChange& change, EthernetGateway* gateway,
                                    MonotonicTime current_time);
  /// `gateway` has seen a batch of frames. `has_same_port` is VmDevice::has_same_port.
  GuestActions handle_frames(EthernetGateway& gateway, bool has_same_port,
                             MonotonicTime current_time);
  /// A closed device has frames.
  GuestActions handle_closed_device_frames();
  /// A controller has shown the declared VMs to be current.
  void handle_confirmation(MonotonicTime current_time);
  /// The reconciler has been sent the VM's request. `generation` increases with each call.
  void handle_request_sent(std::uint64_t generation);
  /// These two report the outcome of that request.
  GuestActions handle_pass(std::uint64_t generation);
  GuestActions handle_save(std::uint64_t generation, bool is_durable);
  /// The guest's packets have been deferred for too long.
  void handle_deferral_timeout();
  /// Call it at get_next_deadline, after reading the device. `is_reading` is false while the
  /// guest's frames stay in the device's queue.
  GuestActions handle_timeout(const EthernetGateway& gateway, bool is_reading,
                              MonotonicTime current_time);

  GuestState get_state(MonotonicTime current_time) const;
  /// Replies must stop at this time, even if this process does not run then.
  MonotonicTime get_reply_deadline() const;
  MonotonicTime get_next_deadline() const;
  /// Returns true from handle_closed_device_frames until a pass shows whether the device is open.
  bool is_checking_closed_device() const { return closed_device_check_.is_pending(); }
  /// Returns true if the guest has left kMaxProbeCount ARP requests unanswered.
  bool is_absent() const { return unanswered_probe_count_ > kMaxProbeCount; }
  /// Empty until the first change of the device, unless it is inherited.
  std::optional<FlowOwner> get_owner() const;
  GuestEvidence get_evidence() const { return evidence_; }
  /// Zero if it is unknown.
  const MacAddress& get_mac_address() const { return owner_.mac_address; }
  const std::optional<std::vector<MacAddress>>& get_alternative_addresses() const {
    return alternative_addresses_;
  }
  /// Returns the `device_id` on which the VM's own guest has been heard, or 0.
  std::uint64_t get_accepted_device_id() const { return is_heard_ ? owner_.device.device_id : 0; }

 private:
  /// Waits for the outcome of the next request to the reconciler.
  class RequestWait {
   public:
    void start() { generation_ = kUnsent; }
    void cancel() { generation_ = 0; }
    void record_request(std::uint64_t generation) {
      generation_ = generation_ == kUnsent ? generation : generation_;
    }
    bool is_pending() const { return generation_ != 0; }
    bool is_covered_by(std::uint64_t generation) const {
      return is_pending() && generation_ <= generation;
    }

   private:
    static constexpr std::uint64_t kUnsent = UINT64_MAX;
    std::uint64_t generation_ = 0;
  };

  bool is_pinned() const { return evidence_ == GuestEvidence::FirstMacAddress; }
  bool needs_confirmation() const;
  bool is_probed() const;
  bool is_silent() const;
  void forget_guest();
  void configure_gateway(EthernetGateway& gateway, MonotonicTime current_time);
  void start_pin_save();
  void record_presence(MonotonicTime current_time);

  GuestEvidence evidence_;
  FlowOwner owner_;
  bool has_owner_;
  /// The VM's own guest has sent a frame on the present device, and no other guest since.
  bool is_heard_;
  std::optional<DeviceStatus> device_;
  /// Empty until a pass has checked the device.
  std::optional<std::vector<MacAddress>> alternative_addresses_;

  MonotonicTime confirmation_time_;
  MonotonicTime confirmation_deadline_ = kNoDeadline;
  RequestWait pin_save_;
  bool has_save_failed_ = false;
  RequestWait bridge_entry_;
  RequestWait closed_device_check_;

  /// Of the next ARP request to a silent guest, or to one behind a switch.
  MonotonicTime next_query_time_ = kNoDeadline;
  Duration query_interval_{};
  MonotonicTime last_probe_time_;
  MonotonicTime presence_deadline_;
  int unanswered_probe_count_ = 0;
};

}  // namespace blocknat::attachment
