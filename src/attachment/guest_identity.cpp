#include "attachment/guest_identity.h"

#include <algorithm>

namespace blocknat::attachment {
namespace {

/// Limits the disk writes that a guest can cause by changing its MAC address.
constexpr Duration kStationChangeDelay = 1s;
constexpr Duration kSaveRetryInterval = 1s;
/// Controllers answer each heartbeat, so none is reachable after this long without an answer.
constexpr Duration kMaxConfirmationAge = 3s;
/// The previous MAC address of a VM whose guest sent nothing. No station has it.
constexpr MacAddress kSilentGuestAddress{0xff, 0xff, 0xff, 0xff, 0xff, 0xff};
/// Between the ARP requests to a guest that has sent nothing. The interval doubles.
constexpr Duration kMinQueryInterval = 250ms;
constexpr Duration kMaxQueryInterval = 30s;
constexpr Duration kAbsentProbeInterval = 1s;

const MacAddress& get_learned_address(const EthernetGateway& gateway) {
  return gateway.get_outgoing_header().destination;
}

void request_pass(GuestActions& actions, Duration delay) {
  actions.request_delay = std::min(actions.request_delay.value_or(delay), delay);
}

}  // namespace

GuestIdentity::GuestIdentity(GuestEvidence evidence,
                             const std::optional<FlowOwner>& inherited_owner,
                             MonotonicTime confirmation_time)
    : evidence_(evidence),
      owner_(inherited_owner.value_or(FlowOwner())),
      has_owner_(inherited_owner.has_value()),
      // Only a pin outlasts the device on which its guest was heard.
      is_heard_(!is_pinned() && owner_.mac_address != MacAddress{}),
      confirmation_time_(confirmation_time) {
  if (owner_.has_unsaved_pin && is_pinned()) {
    pin_save_.start();
  }
}

GuestActions GuestIdentity::handle_inherited_device(const DeviceStatus& device,
                                                    EthernetGateway& gateway,
                                                    MonotonicTime current_time) {
  device_ = device;
  owner_.mac_address = {};
  configure_gateway(gateway, current_time);
  return {};
}

GuestActions GuestIdentity::handle_device_change(const DeviceChange& change,
                                                 EthernetGateway* gateway,
                                                 MonotonicTime current_time) {
  GuestActions actions{.ends_flows = change.has_lost_guest};
  evidence_ = change.evidence;
  if (!is_pinned()) {
    pin_save_.cancel();
    owner_.has_ambiguous_pin = false;
  }
  if (change.has_lost_guest) {
    forget_guest();
  }
  has_owner_ = true;
  device_ = change.device;
  const DeviceStatus device = device_.value_or(DeviceStatus());
  owner_.device = device.identity;
  owner_.is_behind_switch = device.is_behind_switch;
  if (!alternative_addresses_) {
    alternative_addresses_ = change.alternative_mac_addresses;
  }
  if (change.has_unsaved_pin && is_pinned() && !pin_save_.is_pending()) {
    start_pin_save();
    request_pass(actions, 0s);
  }
  if (!device.is_closed) {
    closed_device_check_.cancel();
  }
  if (gateway == nullptr) {
    return actions;
  }
  if (change.has_lost_guest && !is_pinned()) {
    gateway->clear_vm_mac_address();
  }
  configure_gateway(*gateway, current_time);
  if (needs_confirmation() && !device.is_closed) {
    actions.requests_confirmation = true;
    if (confirmation_time_ >= current_time - kMaxConfirmationAge) {
      confirmation_deadline_ = current_time + kMaxConfirmationWait;
    }
  }
  return actions;
}

void GuestIdentity::forget_guest() {
  owner_.is_confirmed = owner_.has_ambiguous_pin = false;
  is_heard_ = false;
  presence_deadline_ = {};
  if (is_pinned()) {
    return;  // A pinned guest stays the VM's on a new device too.
  }
  if (owner_.mac_address != MacAddress{}) {
    owner_.previous_mac_address = std::exchange(owner_.mac_address, {});
  } else if (owner_.previous_mac_address == MacAddress{} && owner_.device.device_id != 0) {
    owner_.previous_mac_address = kSilentGuestAddress;
  }
}

void GuestIdentity::configure_gateway(EthernetGateway& gateway, MonotonicTime current_time) {
  if (owner_.mac_address != MacAddress{} && owner_.mac_address != get_learned_address(gateway)) {
    gateway.set_vm_mac_address(owner_.mac_address);
    gateway.take_station_change();
  }
  owner_.mac_address = get_learned_address(gateway);
  gateway.take_guest_activity();
  if (is_pinned()) {
    gateway.pin_vm_mac_address();
    if (owner_.has_ambiguous_pin) {
      gateway.mark_pin_ambiguous();
    }
    for (const MacAddress& address : alternative_addresses_.value_or(std::vector<MacAddress>())) {
      gateway.add_alternative_address(address);
    }
  } else {
    gateway.unpin_vm_mac_address();
  }
  query_interval_ = kMinQueryInterval;
  // A probe that is due already keeps its time, so that changes do not add to the count.
  next_query_time_ = is_probed() && next_query_time_ != kNoDeadline
                         ? std::min(next_query_time_, current_time + kProbeInterval)
                         : current_time;
}

GuestActions GuestIdentity::handle_frames(EthernetGateway& gateway, bool has_same_port,
                                          MonotonicTime current_time) {
  const bool has_guest_activity = gateway.take_guest_activity();
  if (!has_same_port || !device_) {
    // The next pass would end the flows that the new guest opens now.
    gateway.set_vm_mac_address(owner_.mac_address);
    gateway.take_station_change();
    return {.drops_batch = true};
  }
  GuestActions actions;
  const bool has_station_changed = gateway.take_station_change();
  const MacAddress mac_address = get_learned_address(gateway);
  if (mac_address == MacAddress{} && gateway.has_prefixes()) {
    actions.arp_frame = gateway.make_guest_query();  // It may never send from the VM's address.
  }
  // The VM may have been deleted, and its interface's name given to another tenant's VM.
  if (needs_confirmation() && mac_address != owner_.previous_mac_address) {
    gateway.clear_vm_mac_address();
    actions.drops_batch = true;
    return actions;
  }
  // The batch may mix the packets of both stations.
  actions.ends_flows = actions.drops_batch = has_station_changed;
  owner_.has_ambiguous_pin = gateway.has_ambiguous_pin();
  if (const bool is_heard = !gateway.get_refused_station() && (is_heard_ || has_guest_activity);
      std::exchange(is_heard_, is_heard) != is_heard) {
    // Two stations can alternate, and only the first frame on a device is urgent.
    request_pass(actions, owner_.mac_address == MacAddress{} ? 0s : kStationChangeDelay);
  }
  if (alternative_addresses_ && *alternative_addresses_ != gateway.get_alternative_addresses()) {
    alternative_addresses_ = gateway.get_alternative_addresses();
    request_pass(actions, 0s);
  }
  if (std::exchange(owner_.mac_address, mac_address) != mac_address) {
    owner_.previous_mac_address = {};
    request_pass(actions, has_station_changed ? kStationChangeDelay : 0s);
    if (is_pinned()) {
      start_pin_save();
    }
    if (device_->needs_bridge_entry) {
      bridge_entry_.start();
    }
    last_probe_time_ = current_time;
    next_query_time_ = current_time + kProbeInterval;
  }
  if (has_guest_activity) {
    record_presence(current_time);
  }
  return actions;
}

// A frame may have waited in a queue while this process did not run. The queue was read before the
// last probe, so the frame shows only that the guest was there at that time.
void GuestIdentity::record_presence(MonotonicTime current_time) {
  presence_deadline_ = last_probe_time_ + kPresenceDuration;
  unanswered_probe_count_ = 0;
  if (is_probed()) {
    next_query_time_ =
        std::min(next_query_time_, std::max(last_probe_time_ + kProbeInterval, current_time));
  }
}

// Frames from a closed TAP have waited in a bandwidth limit. Their flows would pass to the next
// guest.
GuestActions GuestIdentity::handle_closed_device_frames() {
  closed_device_check_.start();
  return {.request_delay = 0s};
}

// Opening a TAP changes no ID, so an answer while it is closed would confirm every later process.
void GuestIdentity::handle_confirmation(MonotonicTime current_time) {
  confirmation_time_ = current_time;
  if (alternative_addresses_ && device_ && !device_->is_closed && needs_confirmation()) {
    owner_.is_confirmed = true;
  }
}

void GuestIdentity::handle_request_sent(std::uint64_t generation) {
  for (RequestWait* wait : {&pin_save_, &bridge_entry_, &closed_device_check_}) {
    wait->record_request(generation);
  }
}

GuestActions GuestIdentity::handle_pass(std::uint64_t generation) {
  if (bridge_entry_.is_covered_by(generation)) {
    bridge_entry_.cancel();
  }
  if (!closed_device_check_.is_covered_by(generation)) {
    return {};
  }
  closed_device_check_.cancel();
  return {.discards_queue = true};
}

GuestActions GuestIdentity::handle_save(std::uint64_t generation, bool is_durable) {
  if (!pin_save_.is_covered_by(generation)) {
    return {};
  }
  has_save_failed_ = !is_durable;
  if (!is_durable) {
    return {.request_delay = kSaveRetryInterval};
  }
  pin_save_.cancel();
  return {};
}

void GuestIdentity::start_pin_save() {
  pin_save_.start();
  has_save_failed_ = false;
}

void GuestIdentity::handle_deferral_timeout() {
  has_save_failed_ |= pin_save_.is_pending();
}

GuestActions GuestIdentity::handle_timeout(const EthernetGateway& gateway, bool is_reading,
                                           MonotonicTime current_time) {
  if (current_time >= confirmation_deadline_) {
    confirmation_deadline_ = kNoDeadline;
  }
  if (current_time < next_query_time_) {
    return {};
  }
  if (is_silent()) {
    next_query_time_ = current_time + query_interval_;
    query_interval_ = std::min(2 * query_interval_, kMaxQueryInterval);
    return {.arp_frame = gateway.make_guest_query()};
  }
  if (!is_probed()) {
    next_query_time_ = kNoDeadline;
    return {};
  }
  next_query_time_ = current_time + kProbeInterval;
  if (!is_reading) {
    return {};
  }
  // Whoever answers later may be a clone. Only the orchestrator's label says that it is not.
  const bool ends_flows =
      unanswered_probe_count_ == kMaxProbeCount && evidence_ != GuestEvidence::Label;
  unanswered_probe_count_ = std::min(unanswered_probe_count_, kMaxProbeCount) + 1;
  if (is_absent()) {
    next_query_time_ = current_time + kAbsentProbeInterval;
  }
  last_probe_time_ = current_time;
  return {.ends_flows = ends_flows, .arp_frame = gateway.make_guest_probe()};
}

GuestState GuestIdentity::get_state(MonotonicTime current_time) const {
  if (!device_) {
    return GuestState::Detached;
  }
  if (device_->is_closed) {
    return GuestState::DeviceClosed;
  }
  if (confirmation_deadline_ != kNoDeadline && needs_confirmation()) {
    return GuestState::AwaitingConfirmation;
  }
  if (bridge_entry_.is_pending()) {
    return GuestState::AwaitingBridgeEntry;
  }
  if (pin_save_.is_pending()) {
    return has_save_failed_ ? GuestState::PinUnsaved : GuestState::SavingPin;
  }
  if (current_time >= get_reply_deadline()) {
    return is_absent() ? GuestState::Absent : GuestState::Unresponsive;
  }
  return GuestState::Accepted;
}

MonotonicTime GuestIdentity::get_reply_deadline() const {
  return device_ && device_->is_behind_switch ? presence_deadline_ : kNoDeadline;
}

MonotonicTime GuestIdentity::get_next_deadline() const {
  return device_ ? std::min(confirmation_deadline_, next_query_time_) : kNoDeadline;
}

std::optional<FlowOwner> GuestIdentity::get_owner() const {
  FlowOwner owner = owner_;
  owner.has_unsaved_pin = pin_save_.is_pending();
  return has_owner_ ? std::optional(owner) : std::nullopt;
}

bool GuestIdentity::needs_confirmation() const {
  return evidence_ == GuestEvidence::InterfaceName && !owner_.is_confirmed &&
         owner_.previous_mac_address != MacAddress{};
}

bool GuestIdentity::is_probed() const {
  return device_ && device_->is_behind_switch && owner_.mac_address != MacAddress{};
}

// A VM that is not pinned yet would accept the next guest that gets its interface's name.
bool GuestIdentity::is_silent() const {
  return is_pinned() && !is_heard_ && !is_probed();
}

}  // namespace blocknat::attachment
