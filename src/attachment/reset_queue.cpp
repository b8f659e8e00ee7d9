#include "attachment/reset_queue.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "packet/build.h"

namespace blocknat::attachment {

bool ResetQueue::prepare_for_guest(std::uint64_t mac_address) {
  if (resets_.mac_address() != mac_address) {
    resets_.Clear();
    resets_.set_mac_address(mac_address);
  }
  return resets_.resets_size() < kMaxResetCount;
}

void ResetQueue::add_packet(std::span<const std::uint8_t> packet, const MacAddress& mac_address) {
  ParsedPacket parsed;
  if (parse_packet(packet, parsed) != ParseStatus::Ok || parsed.kind != PacketKind::Tcp ||
      parsed.is_fragment) {
    return;
  }
  const auto& tcp = view_header<TcpHeader>(&packet[parsed.ip_header_length]);
  if ((tcp.flags & kTcpRst) == 0 ||
      !prepare_for_guest(boost::endian::load_big_u48(mac_address.data()))) {
    return;
  }
  is_deliverable_ = mac_address == MacAddress{};
  proto::TcpReset& reset = *resets_.add_resets();
  reset.set_remote_address(parsed.source.address.get_value());
  reset.set_remote_port(parsed.source.port);
  reset.set_vm_address(parsed.destination.address.get_value());
  reset.set_vm_port(parsed.destination.port);
  reset.set_sequence(tcp.sequence.get());
  reset.set_acknowledgment(tcp.acknowledgment.get());
}

void ResetQueue::add_moved_resets(const proto::GuestResets& resets) {
  for (const proto::TcpReset& reset : resets.resets()) {
    if (prepare_for_guest(resets.mac_address())) {
      *resets_.add_resets() = reset;
    }
    is_deliverable_ = true;
  }
}

MacAddress ResetQueue::get_mac_address() const {
  MacAddress mac_address{};
  boost::endian::store_big_u48(mac_address.data(), resets_.mac_address());
  return mac_address;
}

std::vector<std::vector<std::uint8_t>> ResetQueue::build_packets(const MacAddress& mac_address,
                                                                 int max_count) {
  std::vector<std::vector<std::uint8_t>> packets;
  if (resets_.mac_address() != 0 && get_mac_address() != mac_address) {
    resets_ = proto::GuestResets();
  }
  const int packet_count = is_deliverable_ ? std::min(max_count, resets_.resets_size()) : 0;
  for (int index = 1; index <= packet_count; ++index) {
    const proto::TcpReset& reset = resets_.resets(resets_.resets_size() - index);
    packets.emplace_back(sizeof(Ipv4Header) + sizeof(TcpHeader));
    build_tcp_packet(
        packets.back(),
        {{Ipv4Address(reset.remote_address()), static_cast<std::uint16_t>(reset.remote_port())},
         {Ipv4Address(reset.vm_address()), static_cast<std::uint16_t>(reset.vm_port())},
         reset.sequence(),
         reset.acknowledgment(),
         kTcpRst | kTcpAck});
  }
  return packets;
}

void ResetQueue::remove_resets(int packet_count) {
  resets_.mutable_resets()->DeleteSubrange(resets_.resets_size() - packet_count, packet_count);
  if (resets_.resets().empty()) {
    resets_ = proto::GuestResets();
  }
}

}  // namespace blocknat::attachment
