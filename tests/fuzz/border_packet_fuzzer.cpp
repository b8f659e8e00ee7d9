// Fuzzes the tunnel and link parsers, the border's packet path and its BFD responder.
#include "border/bfd/bfd_responder.h"
#include "packet/checksum.h"
#include "tests/border/test_region.h"
#include "tests/support/recording_sink.h"

namespace blocknat::border {
namespace {

ForwardingView make_view() {
  TestLog log(2, 2);
  TableInstaller installer;
  log.grant_blocks(HostId(1), {kBlock});
  ForwardingView view = install_log(log, installer);
  view.reassembly_borders = {get_border_underlay(0), get_border_underlay(1)};
  view.forwarding_peers = {get_border_underlay(1)};
  return view;
}

/// The fuzzer rarely guesses a header checksum or the leased address. Two bits of the port number
/// make that address the source and the destination.
void repair_header(const link::Record& record) {
  if (record.packet.size() < sizeof(Ipv4Header)) {
    return;
  }
  auto& ip = view_header<Ipv4Header>(record.packet.data());
  if ((record.port_number & 32U) != 0) {
    ip.source.set(kPublicAddress.get_value());
  }
  if ((record.port_number & 64U) != 0) {
    ip.destination.set(kPublicAddress.get_value());
  }
  if (ip.get_header_length() <= record.packet.size()) {
    fill_ipv4_checksum(record.packet.data());
  }
}

/// The fuzzer does not guess a Geneve header either. This puts a valid one before the payload of
/// each link record, whose port number selects the frame's kind, host and lease.
Bytes convert_to_frames(Bytes input) {
  static RecordingSink sink;
  static Bundler bundler(sink);
  link::RecordReader reader(input);
  for (link::Record record; reader.read_record(record) && record.packet.size() < 60000;) {
    const HostId host_id(record.port_number & 3U);
    const LeaseId lease_id(record.port_number >> 2U & 3U);
    if ((record.port_number & 16U) != 0) {
      tunnel::append_control(bundler, {}, tunnel::Probe{.host_id = host_id});
      tunnel::append_control(bundler, {}, tunnel::MembershipQuery{host_id});
      tunnel::append_control(bundler, {}, tunnel::WitnessReply{.host_id = host_id});
    }
    if ((record.port_number & 128U) != 0) {
      const Endpoint silent_border = get_border_underlay(record.port_number >> 8U & 3U);
      tunnel::append_control(bundler, {}, tunnel::PathCheck{host_id, silent_border.address});
    }
    repair_header(record);
    std::ranges::copy(record.packet,
                      tunnel::append_data(bundler, {}, host_id, lease_id, record.packet.size()));
  }
  bundler.flush();
  return sink.datagrams.empty() ? Bytes() : std::exchange(sink.datagrams, {}).front().bytes;
}

/// A frame for a host without a lease must be an address probe, an unchanged relay of one in
/// `peer_datagram`, or a path check from that peer. A host's path check may go only to the live
/// peer.
void check_outputs(RecordingSink& tunnel_sink, const RecordingUplink& uplink,
                   const Bytes& peer_datagram = {}) {
  for (auto& datagram : std::exchange(tunnel_sink.datagrams, {})) {
    tunnel::FrameReader reader(datagram.bytes);
    for (tunnel::Frame frame; reader.read_frame(frame);) {
      if (frame.get_kind() == tunnel::FrameKind::PathCheck) {
        BLOCKNAT_CHECK(
            peer_datagram.empty()
                ? datagram.destination == get_border_underlay(1) && frame.get_host_id() == HostId(1)
                : datagram.destination == get_host_underlay(frame.get_host_id()),
            "misdirected path check");
        continue;
      }
      BLOCKNAT_CHECK(frame.get_host_id() != HostId(2) ||
                         frame.get_kind() == tunnel::FrameKind::AddressProbe ||
                         !std::ranges::search(peer_datagram, frame.get_bytes()).empty(),
                     "frame for a host without a lease");
    }
    BLOCKNAT_CHECK(!reader.is_malformed());
  }
  for (const Bytes& packet : uplink.packets) {
    BLOCKNAT_CHECK(view_header<Ipv4Header>(packet.data()).source.get() ==
                   kPublicAddress.get_value());
  }
}

void fuzz_border(Bytes input) {
  static const ForwardingView view = make_view();
  static RecordingSink tunnel_sink;
  static Bundler bundler(tunnel_sink);
  SharedState shared_state;
  shared_state.publish_view(view);
  RecordingUplink uplink;
  Forwarder forwarder(shared_state, bundler, uplink);

  for (Bytes datagram : {input, convert_to_frames(input)}) {
    forwarder.handle_tunnel_datagram({get_host_underlay(HostId(1)), datagram}, {});
    bundler.flush();
    check_outputs(tunnel_sink, uplink);
    forwarder.handle_tunnel_datagram({get_border_underlay(1), datagram}, {});
    bundler.flush();
    check_outputs(tunnel_sink, uplink, datagram);
  }

  BfdResponder bfd_responder;
  BfdSession bfd_session(1);
  bfd_session.set_enabled(true);
  RecordingUplink bfd_sink;
  bfd_responder.announce_state(link::HelloState::PreferOthers, {}, bfd_sink);
  link::RecordReader record_reader(input);
  for (link::Record record; record_reader.read_record(record);) {
    repair_header(record);
    forwarder.handle_uplink_packets({&record.packet, 1}, {});
    bfd_responder.handle_packet(record.packet, {}, bfd_sink);
    if (record.packet.size() >= sizeof(BfdPacket)) {
      bfd_session.handle_packet(view_header<BfdPacket>(record.packet.data()), {});
      bfd_session.take_packet(MonotonicTime(record.port_number * 1ms));
    }
  }
  bundler.flush();
  check_outputs(tunnel_sink, uplink);
}

}  // namespace
}  // namespace blocknat::border

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  blocknat::border::fuzz_border({data, data + size});
  return 0;
}
