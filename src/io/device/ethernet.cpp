#include "io/device/ethernet.h"

#include <fmt/format.h>

#include <algorithm>

#include "packet/headers.h"

namespace blocknat {
namespace {

constexpr std::size_t kMaxAlternativeCount = 16;

bool is_unicast(const MacAddress& mac_address) {
  return (mac_address[0] & 1U) == 0 && mac_address != MacAddress{};
}

}  // namespace

std::string format_mac_address(const MacAddress& mac_address) {
  return fmt::format("{:02x}", fmt::join(mac_address, ":"));
}

EthernetGateway::EthernetGateway(Ipv4Address vm_address, Ipv4Address next_hop)
    : vm_address_(vm_address), next_hop_(next_hop) {
  outgoing_header_.source = get_gateway_mac_address(vm_address);
  outgoing_header_.type.set(kEtherTypeIpv4);
}

bool EthernetGateway::accept_ipv4_frame(std::span<const std::uint8_t> frame) {
  if (frame.size() < sizeof(EthernetHeader)) {
    return false;
  }
  const auto& ethernet = view_header<EthernetHeader>(frame.data());
  // Replies to a group address would reach every station on a bridge.
  if (ethernet.type.get() != kEtherTypeIpv4 || ethernet.destination != outgoing_header_.source ||
      !is_unicast(ethernet.source)) {
    return false;
  }
  const auto packet = frame.subspan(sizeof(EthernetHeader));
  const bool has_vm_address =
      packet.size() >= sizeof(Ipv4Header) &&
      view_header<Ipv4Header>(packet.data()).source.get() == vm_address_.get_value();
  if (!accept_station(ethernet.source, has_vm_address)) {
    return false;
  }
  if (has_vm_address) {
    set_vm_mac_address(ethernet.source);
    has_guest_activity_ = true;
  }
  return true;
}

std::optional<ArpFrame> EthernetGateway::answer_arp_request(std::span<const std::uint8_t> frame) {
  if (frame.size() < sizeof(ArpFrame)) {
    return std::nullopt;
  }
  const auto& request = view_header<ArpFrame>(frame.data());
  const bool has_vm_address = request.sender_address.get() == vm_address_.get_value();
  const bool is_request = request.kind.get() == ArpFrame::kRequest;
  if (request.ethernet.type.get() != kEtherTypeArp ||
      (!is_request && request.kind.get() != ArpFrame::kReply) ||
      (!has_vm_address && !is_in_prefix(request.sender_address.get())) ||
      !is_unicast(request.sender_mac_address)) {
    return std::nullopt;
  }
  if (has_vm_address && !is_unicast(outgoing_header_.destination)) {
    set_vm_mac_address(request.sender_mac_address);
    pin_state_ = is_pinned_ && !is_request ? PinState::FromArpReply : PinState::Final;
  } else if (has_vm_address && !is_request && pin_state_ != PinState::Final &&
             request.sender_mac_address != outgoing_header_.destination) {
    mark_pin_ambiguous();
    add_alternative_address(request.sender_mac_address);
  }
  has_guest_activity_ |=
      has_vm_address && request.sender_mac_address == outgoing_header_.destination;
  if (!is_request || request.target_address.get() != next_hop_.get_value() ||
      !accept_station(request.sender_mac_address, has_vm_address)) {
    return std::nullopt;
  }
  ArpFrame reply{
      .ethernet = {request.sender_mac_address, outgoing_header_.source, request.ethernet.type},
      .sender_mac_address = outgoing_header_.source,
      .sender_address = request.target_address,
      .target_mac_address = request.sender_mac_address,
      .target_address = request.sender_address};
  reply.kind.set(ArpFrame::kReply);
  return reply;
}

bool EthernetGateway::is_undeclared_request(std::span<const std::uint8_t> frame) const {
  if (frame.size() < sizeof(ArpFrame)) {
    return false;
  }
  const auto& request = view_header<ArpFrame>(frame.data());
  // The sender is 0 in the probes of address conflict detection (RFC 5227).
  const std::uint32_t sender = request.sender_address.get();
  return request.ethernet.type.get() == kEtherTypeArp && request.kind.get() == ArpFrame::kRequest &&
         request.target_address.get() == next_hop_.get_value() &&
         is_unicast(request.sender_mac_address) &&
         request.sender_mac_address == outgoing_header_.destination && sender != 0 &&
         sender != vm_address_.get_value() && !is_in_prefix(sender);
}

ArpFrame EthernetGateway::make_guest_query() const {
  ArpFrame query{.ethernet = {.source = outgoing_header_.source},
                 .sender_mac_address = outgoing_header_.source};
  query.ethernet.destination.fill(0xff);
  query.ethernet.type.set(kEtherTypeArp);
  query.kind.set(ArpFrame::kRequest);
  query.sender_address.set(next_hop_.get_value());
  query.target_address.set(vm_address_.get_value());
  return query;
}

ArpFrame EthernetGateway::make_guest_probe() const {
  ArpFrame probe = make_guest_query();
  probe.ethernet.destination = outgoing_header_.destination;
  return probe;
}

ArpFrame EthernetGateway::make_announcement(const MacAddress& mac_address) const {
  ArpFrame announcement = make_guest_query();
  announcement.ethernet.destination = mac_address;
  announcement.target_address = announcement.sender_address;
  return announcement;
}

void EthernetGateway::unpin_vm_mac_address() {
  is_pinned_ = false;
  pin_state_ = PinState::Final;
  alternative_addresses_.clear();
  refused_station_.reset();
}

void EthernetGateway::add_alternative_address(const MacAddress& mac_address) {
  if (alternative_addresses_.size() < kMaxAlternativeCount &&
      std::ranges::count(alternative_addresses_, mac_address) == 0) {
    alternative_addresses_.push_back(mac_address);
  }
}

bool EthernetGateway::is_in_prefix(std::uint32_t address) const {
  return std::ranges::any_of(prefixes_, [&](const Prefix& prefix) {
    return std::uint64_t{address ^ prefix.address.get_value()} >>
               (32 - std::min(prefix.length, 32U)) ==
           0;
  });
}

bool EthernetGateway::accept_station(const MacAddress& mac_address, bool has_vm_address) {
  const MacAddress& vm_mac_address = outgoing_header_.destination;
  if (has_vm_address &&
      (has_ambiguous_pin() || std::ranges::count(alternative_addresses_, mac_address) != 0)) {
    set_vm_mac_address(mac_address);
  }
  if (!is_pinned_ || mac_address == vm_mac_address || !is_unicast(vm_mac_address)) [[likely]] {
    if (has_vm_address) {
      pin_state_ = PinState::Final;
      alternative_addresses_.clear();
    }
    refused_station_.reset();
    return true;
  }
  if (has_vm_address) {
    has_station_changed_ |= !refused_station_;
    refused_station_ = mac_address;
  }
  ++refused_frame_count_;
  return false;
}

void EthernetGateway::set_vm_mac_address(const MacAddress& mac_address) {
  if (mac_address != outgoing_header_.destination) {
    has_station_changed_ |= is_unicast(outgoing_header_.destination);
    outgoing_header_.destination = mac_address;
  }
}

}  // namespace blocknat
