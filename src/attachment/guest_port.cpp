#include "attachment/guest_port.h"

#include <fmt/format.h>

#include "io/clock.h"
#include "packet/build.h"

namespace blocknat::attachment {
namespace {

/// How long a guest's packets wait for the write of its pin, or for a pass that identifies it.
constexpr Duration kMaxDeferralDuration = 3s;
constexpr Duration kDeferralPollInterval = 10ms;
constexpr std::size_t kMaxDeferredReplyCount = 1024;
/// A bridge can take 1 s to forward on a TAP that was opened again.
constexpr int kAnnouncementCount = 10;
constexpr Duration kAnnouncementInterval = 250ms;
/// A TAP queues 1,000 frames.
constexpr int kResetBatchSize = 128;
constexpr Duration kResetBatchInterval = 10ms;
constexpr Duration kMinResetQueryInterval = 250ms;
constexpr Duration kMaxResetQueryInterval = 4s;
constexpr Duration kGuestQueryInterval = 100ms;

std::vector<std::span<std::uint8_t>> view_packets(std::vector<std::vector<std::uint8_t>>& copies) {
  return {copies.begin(), copies.end()};
}

void copy_packets(Packets packets, std::vector<std::vector<std::uint8_t>>& copies) {
  for (const std::span<std::uint8_t> packet : packets) {
    copies.emplace_back(packet.begin(), packet.end());
  }
}

}  // namespace

GuestPort::GuestPort(EventLoop& loop, VmDevice& device, GuestIdentity identity, Handlers handlers,
                     AttachmentCounters& counters)
    : device_(device),
      identity_(std::move(identity)),
      handlers_(std::move(handlers)),
      counters_(counters),
      saved_owner_(identity_.get_owner()),
      reset_timer_(loop, [this] { send_resets(); }),
      identity_timer_(loop, [this] { handle_timeout(); }),
      deferral_timer_(loop, [this] { apply_state(); }),
      announcement_timer_(loop, [this] { send_announcement(); }),
      station_timer_(loop, [this] { check_station(); }),
      query_timer_(loop, [this] { query_sought_guest(); }) {
  device_.set_handlers({.on_readable = [this] { receive_packets(); },
                        .on_arp_frames =
                            [this] {
                              if (check_frames()) {
                                check_station();
                              }
                            }});
}

void GuestPort::handle_inherited_device(const DeviceStatus& status) {
  const GuestActions actions =
      identity_.handle_inherited_device(status, *device_.find_gateway(), get_monotonic_time());
  saved_owner_ = identity_.get_owner();  // The other VMs' owners are not loaded yet.
  perform_actions(actions);
}

void GuestPort::handle_device_change(const DeviceChange& change, bool has_new_queue) {
  if (has_new_queue) {
    counters_.closed_count += std::exchange(deferred_requests_, {}).size();
  }
  GuestActions actions =
      identity_.handle_device_change(change, device_.find_gateway(), get_monotonic_time());
  // A veth or the agent's TAP outlasts its guest.
  actions.discards_queue |= change.has_lost_guest && !has_new_queue;
  actions.ends_flows |= device_.take_station_change();
  perform_actions(actions);
  if (has_new_queue) {
    send_announcement();
    query_sought_guest();
  }
  start_resets();
}

void GuestPort::handle_confirmation() {
  identity_.handle_confirmation(get_monotonic_time());
  if (identity_.get_owner() != saved_owner_) {
    perform_actions({});
  }
}

void GuestPort::handle_pass(std::uint64_t generation) {
  perform_actions(identity_.handle_pass(generation));
}

void GuestPort::handle_save(std::uint64_t generation, bool is_durable) {
  perform_actions(identity_.handle_save(generation, is_durable));
}

void GuestPort::handle_timeout() {
  // The identity takes a frame that it sees after a probe as having been sent after that.
  if (identity_.get_reply_deadline() != kNoDeadline) {
    device_.receive_arp_frames();
    receive_packets();
  }
  if (const EthernetGateway* gateway = device_.find_gateway()) {
    perform_actions(identity_.handle_timeout(*gateway, is_reading_, get_monotonic_time()));
  }
}

void GuestPort::perform_actions(const GuestActions& actions) {
  if (actions.discards_queue && device_.find_gateway() != nullptr) {
    counters_.closed_count += device_.discard_queued();
  }
  if (actions.ends_flows) {
    end_flows();
  }
  // An owner is saved only after its predecessor's flows have ended. After a crash in between, the
  // successor finds the previous owner, and ends the flows again.
  if (std::optional<FlowOwner> owner = identity_.get_owner(); owner != saved_owner_) {
    saved_owner_ = owner;
    handlers_.save_owner();
  }
  if (std::exchange(had_accepted_guest_, has_accepted_guest()) != has_accepted_guest()) {
    handlers_.on_guest_change();
  }
  if (actions.arp_frame) {
    device_.send_arp_frame(*actions.arp_frame);
  }
  if (actions.requests_confirmation) {
    handlers_.request_confirmation();
  }
  if (actions.request_delay) {
    handlers_.schedule_request(*actions.request_delay);
  }
  apply_state();
}

void GuestPort::apply_state() {
  if (!deferred_requests_.empty()) {
    release_requests();
  }
  const GuestState state = identity_.get_state(get_monotonic_time());
  const GuestPermissions permissions = get_permissions(state);
  if (!deferred_replies_.empty() && permissions.replies != Verdict::Defer) {
    PacketCopies replies = std::exchange(deferred_replies_, {});
    send_packets(view_packets(replies));
  }
  if (reset_query_interval_ != 0s && is_guest_present()) {
    start_resets();
  }
  is_reading_ = permissions.may_read && deferred_requests_.empty();
  identity_timer_.set_deadline(identity_.get_next_deadline());
  if (device_.find_gateway() != nullptr) {
    // The frames of a closed TAP may be the first ones of a process that has just opened it.
    device_.set_reading(is_reading_ || (state == GuestState::DeviceClosed &&
                                        !identity_.is_checking_closed_device()));
    device_.set_forwarding(state == GuestState::Accepted, identity_.get_reply_deadline());
  }
}

void GuestPort::end_flows() {
  device_.take_station_change();
  discard_requests();
  counters_.closed_count += std::exchange(deferred_replies_, {}).size();
  if (saved_owner_ && saved_owner_->mac_address != MacAddress{}) {
    lost_mac_address_ = saved_owner_->mac_address;
  }
  is_ending_flows_ = true;
  handlers_.end_flows();
  is_ending_flows_ = false;
  start_resets();
}

void GuestPort::check_station() {
  if (device_.take_station_change()) {
    perform_actions({.ends_flows = true});
  }
}

bool GuestPort::check_frames() {
  const GuestActions actions = identity_.handle_frames(
      *device_.find_gateway(), device_.has_same_port(), get_monotonic_time());
  perform_actions(actions);
  if (!has_accepted_guest() && is_seeking_guest_) {
    query_timer_.set_timeout(0s);
  }
  return !actions.drops_batch;
}

void GuestPort::receive_packets() {
  if (!is_reading_) {
    if (identity_.get_state(get_monotonic_time()) == GuestState::DeviceClosed &&
        !identity_.is_checking_closed_device()) {
      perform_actions(identity_.handle_closed_device_frames());
    }
    return;
  }
  const Packets packets = device_.receive_packets();
  if (!check_frames()) {
    counters_.other_guest_count += packets.size();
    other_guest_count_ += packets.size();
  } else if (!packets.empty()) {
    submit_packets(packets, get_request_verdict());
  }
  if (const std::size_t expired_count = device_.discard_expired(); expired_count != 0) {
    counters_.overflow_count += expired_count;
    expired_count_ += expired_count;
    station_timer_.set_timeout(0s);  // They may include another guest's first frames.
  }
}

// The packets of a new guest would leave on its predecessor's flows until a pass has ended those.
// The check of the device must follow the read.
Verdict GuestPort::get_request_verdict() {
  const Verdict verdict = get_permissions(identity_.get_state(get_monotonic_time())).requests;
  return verdict == Verdict::Drop || device_.has_same_guest() ? verdict : Verdict::Defer;
}

void GuestPort::submit_packets(Packets packets, Verdict verdict) {
  switch (verdict) {
    case Verdict::Forward:
      handlers_.on_packets(packets);
      break;
    case Verdict::Defer:
      copy_packets(packets, deferred_requests_);
      deferral_deadline_ = get_monotonic_time() + kMaxDeferralDuration;
      if (!device_.has_same_guest()) {
        handlers_.schedule_request(0s);  // Otherwise only a notification or the poll starts a pass.
      }
      apply_state();
      break;
    case Verdict::Refuse:
      refuse_packets(packets);
      break;
    case Verdict::Drop:
      counters_.closed_count += packets.size();
      break;
  }
}

void GuestPort::refuse_packets(Packets packets) {
  counters_.unsaved_guest_count += packets.size();
  std::array<std::uint8_t, kMaxIcmpErrorLength> buffer;
  for (const std::span<std::uint8_t> packet : packets) {
    if (ParsedPacket parsed; parse_packet(packet, parsed) == ParseStatus::Ok) {
      if (const auto reply = build_rejection(buffer, packet, parsed); !reply.empty()) {
        std::vector<std::uint8_t> copy(reply.begin(), reply.end());
        device_.send_packets(std::array{std::span(copy)});
      }
    }
  }
}

void GuestPort::release_requests() {
  const bool has_timed_out = get_monotonic_time() >= deferral_deadline_;
  if (has_timed_out) {
    identity_.handle_deferral_timeout();
  }
  if (const Verdict verdict = get_request_verdict(); verdict != Verdict::Defer) {
    PacketCopies requests = std::exchange(deferred_requests_, {});
    apply_state();
    submit_packets(view_packets(requests), verdict);
  } else if (has_timed_out) {
    discard_requests();
  } else {
    deferral_timer_.set_timeout(kDeferralPollInterval);
  }
}

void GuestPort::discard_requests() {
  if (!deferred_requests_.empty()) {
    counters_.closed_count +=
        std::exchange(deferred_requests_, {}).size() + device_.discard_queued();
  }
}

void GuestPort::send_packets(Packets packets) {
  const Verdict verdict = get_permissions(identity_.get_state(get_monotonic_time())).replies;
  if (verdict == Verdict::Defer &&
      deferred_replies_.size() + packets.size() <= kMaxDeferredReplyCount) {
    copy_packets(packets, deferred_replies_);
  } else if (verdict != Verdict::Forward || !device_.send_packets(packets)) {
    counters_.closed_count += packets.size();
  }
}

std::size_t GuestPort::discard_queued() {
  station_timer_.set_timeout(0s);  // The discarded frames may be another guest's first ones.
  return device_.find_gateway() != nullptr ? device_.discard_queued() : 0;
}

void GuestPort::announce_gateway(const MacAddress& mac_address) {
  announced_mac_address_ = mac_address;
  announcement_count_ = kAnnouncementCount;
}

void GuestPort::send_announcement() {
  if (const EthernetGateway* gateway = device_.find_gateway();
      gateway != nullptr && announcement_count_ != 0) {
    --announcement_count_;
    device_.send_arp_frame(gateway->make_announcement(announced_mac_address_));
    announcement_timer_.set_timeout(kAnnouncementInterval);
  }
}

void GuestPort::keep_reset(std::span<const std::uint8_t> packet) {
  if (identity_.get_evidence() == GuestEvidence::Label) {
    resets_.add_packet(packet, MacAddress{});
    return;
  }
  const bool has_owner = saved_owner_ && saved_owner_->mac_address != MacAddress{};
  if (const MacAddress mac_address =
          ending_mac_address_.value_or(has_owner ? saved_owner_->mac_address : lost_mac_address_);
      mac_address != MacAddress{}) {
    resets_.add_packet(packet, mac_address);
  }
}

bool GuestPort::has_accepted_guest() const {
  return identity_.get_accepted_device_id() != 0 && identity_.get_mac_address() != MacAddress{} &&
         !identity_.is_absent();
}

void GuestPort::set_ending_guest(const std::optional<MacAddress>& mac_address) {
  ending_mac_address_ = mac_address;
  start_resets();
}

void GuestPort::set_seeking_guest(bool is_seeking) {
  is_seeking_guest_ = is_seeking;
  query_timer_.set_timeout(0s);
}

void GuestPort::query_sought_guest() {
  if (!is_seeking_guest_) {
    return;
  }
  if (const EthernetGateway* gateway = device_.find_gateway();
      gateway != nullptr && !has_accepted_guest()) {
    device_.send_arp_frame(gateway->make_guest_query());
  }
  query_timer_.set_timeout(kGuestQueryInterval);
}

void GuestPort::add_moved_resets(const proto::GuestResets& resets) {
  resets_.add_moved_resets(resets);
  start_resets();
}

bool GuestPort::is_guest_present() {
  return identity_.get_state(get_monotonic_time()) == GuestState::Accepted &&
         identity_.get_accepted_device_id() != 0 && device_.has_same_guest();
}

void GuestPort::start_resets() {
  reset_query_interval_ = 0s;
  if (resets_.has_deliverable_resets()) {
    reset_timer_.set_timeout(0s);
  }
}

// A guest with only idle connections sends nothing by itself.
void GuestPort::send_resets() {
  const EthernetGateway* gateway = device_.find_gateway();
  if (gateway == nullptr || !resets_.has_deliverable_resets()) {
    return;
  }
  if (is_guest_present()) {
    PacketCopies packets = resets_.build_packets(identity_.get_mac_address(), kResetBatchSize);
    // Nothing else repeats a reset, and the guest ignores a duplicate.
    const bool is_sent = device_.send_packets_now(view_packets(packets));
    if (is_sent) {
      resets_.remove_resets(static_cast<int>(packets.size()));
    }
    reset_timer_.set_timeout(is_sent ? kResetBatchInterval : kMinResetQueryInterval);
    return;
  }
  ArpFrame query = gateway->make_guest_query();
  if (const MacAddress mac_address = resets_.get_mac_address(); mac_address != MacAddress{}) {
    query.ethernet.destination = mac_address;
  }
  device_.send_arp_frame(query);
  reset_query_interval_ =
      std::clamp(2 * reset_query_interval_, kMinResetQueryInterval, kMaxResetQueryInterval);
  reset_timer_.set_timeout(reset_query_interval_);
}

MacAddress GuestPort::get_last_mac_address() const {
  const MacAddress& mac_address = identity_.get_mac_address();
  return mac_address != MacAddress{} ? mac_address : announced_mac_address_;
}

std::string GuestPort::get_error(std::string_view interface_name) const {
  const EthernetGateway* gateway = device_.find_gateway();
  if (gateway != nullptr && gateway->get_refused_station()) {
    return fmt::format(
        "interface {} belongs to another guest: its frames come from {}, and the VM's came from "
        "{}; declare the guest's interface, or delete the VM and declare it again",
        interface_name, format_mac_address(gateway->get_refused_station().value_or(MacAddress{})),
        format_mac_address(identity_.get_mac_address()));
  }
  switch (identity_.get_state(get_monotonic_time())) {
    case GuestState::PinUnsaved:
      return "the guest's connections are refused until the agent has saved its MAC address; "
             "check the disk of the agent's data directory";
    case GuestState::Absent:
      return fmt::format(
          "the guest {} is behind a switch and answers no ARP request, so it gets no replies",
          format_mac_address(identity_.get_mac_address()));
    default:
      return {};
  }
}

}  // namespace blocknat::attachment
