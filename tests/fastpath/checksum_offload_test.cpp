// Packets of a VM that leaves a checksum to its device.

#include <fcntl.h>
#include <gtest/gtest-spi.h>
#include <linux/if_packet.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/utsname.h>

#include "fastpath/agent/fabric_routes.h"
#include "fastpath/bpf/tunnel_headers.h"
#include "io/clock.h"
#include "io/device/features.h"
#include "packet/build.h"
#include "packet/checksum.h"
#include "packet/tcp_options.h"
#include "tests/fastpath/vm_link.h"

namespace blocknat::fastpath {
namespace {

constexpr Endpoint kClient{kVmAddress, 5000};
constexpr Endpoint kServer{Ipv4Address(198, 51, 100, 1), 4789};
constexpr std::size_t kPayloadOffset = sizeof(Ipv4Header) + sizeof(UdpHeader);

UdpHeader& view_udp_header(Bytes& packet) {
  return view_header<UdpHeader>(&packet[sizeof(Ipv4Header)]);
}

/// Returns a datagram whose checksum field holds the sum of its pseudo-header.
Bytes make_partial_datagram(const Bytes& payload) {
  Bytes packet(kPayloadOffset + payload.size());
  build_udp_packet(packet, kClient, kServer, payload);
  view_udp_header(packet).checksum = sum_pseudo_header(view_header<Ipv4Header>(packet.data()));
  return packet;
}

/// Returns `segment`, which has no options or payload, followed by `suffix`. Its checksum field
/// holds the sum of its pseudo-header.
Bytes make_partial_segment(Bytes segment, const Bytes& suffix) {
  std::ranges::copy(suffix, std::back_inserter(segment));
  auto& ip = view_header<Ipv4Header>(segment.data());
  ip.total_length.set(segment.size());
  fill_ipv4_checksum(segment.data());
  view_header<TcpHeader>(&segment[sizeof ip]).checksum = sum_pseudo_header(ip);
  return segment;
}

/// Returns an IPv6 header and a UDP header without a payload.
Bytes make_ipv6_datagram() {
  Bytes packet{0x60, 0, 0, 0, 0, sizeof(UdpHeader), static_cast<std::uint8_t>(IpProtocol::Udp), 64};
  packet.resize(40 + sizeof(UdpHeader));
  return packet;
}

Bytes make_geneve_header(std::uint8_t option_size) {
  Bytes header{static_cast<std::uint8_t>(option_size / 4), 0, 0x65, 0x58};
  header.resize(8 + option_size + sizeof(EthernetHeader));
  return header;
}

OffloadHeader make_udp_offload(std::size_t udp_offset) {
  return {.flags = OffloadHeader::kNeedsChecksum,
          .checksum_start = static_cast<std::uint16_t>(udp_offset),
          .checksum_offset = offsetof(UdpHeader, checksum)};
}

/// Sets the 16 bits at `word_offset` so that the outer checksum is valid once the checksum of the
/// UDP header that ends `packet` has been completed.
void fit_word_to_outer_checksum(Bytes& packet, std::size_t word_offset) {
  const std::size_t udp_offset = packet.size() - sizeof(UdpHeader);
  Bytes completed = packet;
  view_header<UdpHeader>(&completed[udp_offset]).checksum =
      compute_checksum(std::span(packet).subspan(udp_offset));
  const std::uint16_t correction =
      ~fold_checksum(sum_bytes(std::span(completed).subspan(sizeof(Ipv4Header))) +
                     view_udp_header(packet).checksum);
  auto& word = view_header<BigEndian<std::uint16_t>>(&packet[word_offset]);
  word.raw = fold_checksum(std::uint64_t{word.raw} + correction);
}

/// Before Linux 6.2, a packet socket rejects UDP segmentation.
bool can_segment_udp() {
  utsname system{};
  return uname(&system) == 0 && strverscmp(system.release, "6.2") >= 0;
}

class ChecksumOffloadTest : public ProgramTest {
 protected:
  enum class Path : std::uint8_t { Kernel, Daemon };

  /// Returns once the attached program forwards the flow from kClient to kServer.
  void open_flow(std::uint32_t tunnel_mtu = kTunnelMtu,
                 const nat::GatewayConfig& gateway = {.id = GatewayId(1)}) {
    link_.emplace(kEtherTypeIpv4);
    agent_.emplace(Backend::Kernel, gateway, tunnel_mtu);
    agent_->send_from_vm(0, make_datagram(kClient, kServer));
    ASSERT_TRUE(wait_until(
        [this] { return send_packet(make_datagram(kClient, kServer), {}) == Path::Kernel; }));
  }

  /// Opens a TCP connection from kClient to kServer, and returns the client's last segment.
  Bytes establish_connection() {
    Bytes segment(sizeof(Ipv4Header) + sizeof(TcpHeader));
    build_tcp_packet(segment, {kClient, kServer, 0, 0, kTcpSyn, 1000});
    agent_->send_from_vm(0, segment);
    const SentPacket syn = agent_->take_sent_packets().back();
    build_tcp_packet(segment, {kServer, read_plain_fields(syn.bytes.data()).source, 0, 1,
                               kTcpSyn | kTcpAck, 1000});
    agent_->send_from_border(syn.lease_id, segment);
    build_tcp_packet(segment, {kClient, kServer, 1, 1, kTcpAck, 1000});
    agent_->send_from_vm(0, segment);
    return segment;
  }

  /// Checks that the packet arrives once, with valid checksums.
  Path send_packet(const Bytes& packet, const OffloadHeader& offload) {
    link_->send_packet(packet, offload);
    const std::size_t size = view_header<Ipv4Header>(packet.data()).total_length.get();
    std::vector<Bytes> received;
    Path path{};
    wait_until([&] {
      received = link_->receive_at_border();
      path = received.empty() ? Path::Daemon : Path::Kernel;
      std::ranges::move(link_->receive_at_daemon(), std::back_inserter(received));
      std::erase_if(received, [&](const Bytes& other) { return other.size() != size; });
      return !received.empty();
    });
    EXPECT_TRUE(received.size() == 1 && has_valid_checksums(received[0]))
        << "size=" << size << " received_count=" << received.size();
    return path;
  }

  std::optional<VmLink> link_;
  std::optional<AgentUnderTest> agent_;
};

TEST_F(ChecksumOffloadTest, KernelForwardsADatagramWithItsOwnChecksumPending) {
  open_flow();
  Random random(1);
  for (const std::size_t size : {0, 1, 27, 28, 29, 60, 100, 400, 503, 504, 505, 1400}) {
    Bytes payload(size);
    std::ranges::generate(payload, [&] { return random.draw_below(256); });
    EXPECT_EQ(send_packet(make_partial_datagram(payload), make_udp_offload(sizeof(Ipv4Header))),
              Path::Kernel);
  }
}

TEST_F(ChecksumOffloadTest, KernelForwardsAPaddedFrameWithAPendingChecksum) {
  open_flow();
  for (const std::size_t size : {0, 1, 2, 17}) {
    Bytes packet = make_partial_datagram(Bytes(size, 0xa7));
    packet.resize(46);
    EXPECT_EQ(send_packet(packet, make_udp_offload(sizeof(Ipv4Header))), Path::Kernel);
  }
}

TEST_F(ChecksumOffloadTest, KernelForwardsAJumboFrameWithAPendingChecksum) {
  ASSERT_TRUE(dev::NetworkNamespace::open_current().run_ip_commands(
      "link set underlay mtu 15000\nlink set router mtu 15000\n"
      "link set vnet0 mtu 15000\nlink set vnet1 mtu 15000\n"));
  open_flow(14'948);
  for (const std::size_t size : {4087, 4088, 8971, 8972, 14'919, 14'920}) {
    EXPECT_EQ(
        send_packet(make_partial_datagram(Bytes(size, 0xa7)), make_udp_offload(sizeof(Ipv4Header))),
        Path::Kernel);
  }
}

TEST_F(ChecksumOffloadTest, KernelClampsTheSegmentSizeOfASynWithAPendingChecksum) {
  open_flow();
  Bytes syn(sizeof(Ipv4Header) + sizeof(TcpHeader));
  OffloadHeader offload = make_udp_offload(sizeof(Ipv4Header));
  offload.checksum_offset = offsetof(TcpHeader, checksum);

  build_tcp_packet(syn, {kClient, kServer, 0, 0, kTcpSyn, 1000});
  syn[sizeof(Ipv4Header) + 12] = 6U << 4U;  // The header's length in words.
  link_->send_packet(make_partial_segment(syn, {kTcpOptionMaxSegmentSize, 4, 0x23, 0}), offload);
  std::vector<Bytes> received;
  ASSERT_TRUE(wait_until([&] { return !(received = link_->receive_at_border()).empty(); }));
  EXPECT_TRUE(has_valid_checksums(received[0]));
  EXPECT_EQ(view_header<BigEndian<std::uint16_t>>(&received[0].at(syn.size() + 2)).get(),
            kTunnelMtu - syn.size());
}

TEST_F(ChecksumOffloadTest, KernelClampsTheSegmentSizeOutsideTheLinearPartOfAFrame) {
  ASSERT_TRUE(dev::NetworkNamespace::open_current().run_ip_commands(
      "link set underlay mtu 9000\nlink set router mtu 9000\n"
      "link set vnet0 mtu 9000\nlink set vnet1 mtu 9000\n"));
  open_flow(8000);
  const Bytes options{1, 1, 1, 1, kTcpOptionMaxSegmentSize, 4, 0x23, 0};
  // A packet socket puts all but `header_length` bytes of a frame above one page into fragments.
  Bytes syn(7000);
  syn.resize(
      build_tcp_packet(syn, {kClient, kServer, 0, 0, kTcpSyn, 1000, options, Bytes(6000)}).size());
  link_->send_packet(
      syn, {.header_length = sizeof(EthernetHeader) + sizeof(Ipv4Header) + sizeof(TcpHeader)});

  std::vector<Bytes> received;
  ASSERT_TRUE(wait_until([&] { return !(received = link_->receive_at_border()).empty(); }));
  EXPECT_TRUE(has_valid_checksums(received[0]));
  EXPECT_EQ(view_header<BigEndian<std::uint16_t>>(&received[0].at(46)).get(), 8000 - 40);
}

TEST_F(ChecksumOffloadTest, GuestCannotHaveAChecksumWrittenOverATranslatedPort) {
  open_flow();
  const Bytes segment = make_partial_segment(establish_connection(), {});

  for (const auto& [packet, valid_offset] :
       {std::pair(make_partial_datagram(Bytes(10)), offsetof(UdpHeader, checksum)),
        std::pair(segment, offsetof(TcpHeader, checksum))}) {
    OffloadHeader offload = make_udp_offload(sizeof(Ipv4Header));
    for (std::size_t offset = 0; offset < valid_offset; ++offset) {
      offload.checksum_offset = offset;
      link_->send_packet(packet, offload);
    }
    offload.checksum_offset = valid_offset;
    // This fails if any of the packets above arrives too.
    EXPECT_EQ(send_packet(packet, offload), Path::Kernel);
  }
}

TEST_F(ChecksumOffloadTest, SegmentationOffloadWithAWrongChecksumPositionReachesNoBorder) {
  constexpr std::uint8_t kFragmentUdp = 3;
  constexpr OffloadHeader kValidOffload{.flags = OffloadHeader::kNeedsChecksum,
                                        .segmentation = OffloadHeader::kSegmentTcp,
                                        .segment_size = 100,
                                        .checksum_start = sizeof(Ipv4Header),
                                        .checksum_offset = offsetof(TcpHeader, checksum)};
  open_flow();
  const Bytes segment = make_partial_segment(establish_connection(), Bytes(200));

  OffloadHeader offload = kValidOffload;
  const auto send_at_wrong_positions = [&](const Bytes& packet) {
    for (int start = -int{sizeof(EthernetHeader)}; start < 26; ++start) {
      for (const std::uint16_t offset : {0, 2, 6, 16}) {
        offload.checksum_start = start;
        offload.checksum_offset = offset;
        if (start != sizeof(Ipv4Header) || offset != (packet == segment ? 16 : 6)) {
          link_->send_packet(packet, offload);
          ASSERT_EQ(link_->receive_at_border().size(), 0)
              << "segmentation=" << int{offload.segmentation} << " start=" << start
              << " offset=" << offset << " size=" << packet.size();
        }
      }
    }
  };
  for (const std::uint8_t type : {OffloadHeader::kSegmentTcp, OffloadHeader::kSegmentTcpOverIpv6,
                                  OffloadHeader::kSegmentUdp, kFragmentUdp}) {
    for (const std::uint8_t flag : {std::uint8_t{0}, OffloadHeader::kSegmentEcnFlag}) {
      offload.segmentation = type | flag;
      send_at_wrong_positions(segment);
      send_at_wrong_positions(make_partial_datagram(Bytes(200)));
    }
  }

  link_->send_packet(segment, kValidOffload);
  std::size_t segment_count = 0;
  wait_until([&] { return (segment_count += link_->receive_at_border().size()) >= 2; });
  EXPECT_EQ(segment_count, 2);
}

/// The guest is behind a TAP device. A veth would validate its packets before the program gets
/// them.
class TapSegmentationTest : public ChecksumOffloadTest {
 protected:
  static constexpr std::uint16_t kSegmentSize = 600;
  static constexpr OffloadHeader kValidOffload{.flags = OffloadHeader::kNeedsChecksum,
                                               .segmentation = OffloadHeader::kSegmentTcp,
                                               .segment_size = kSegmentSize,
                                               .checksum_start = sizeof(Ipv4Header),
                                               .checksum_offset = offsetof(TcpHeader, checksum)};

  static bool has_feature(const std::string& device, const std::string& feature) {
    return list_active_features(device).value().contains(feature);
  }

  void connect_guest() {
    const auto network = dev::NetworkNamespace::open_current();
    ASSERT_TRUE(network.run_ip_commands("link delete vnet0\n"));
    tap_ = FileDescriptor(open("/dev/net/tun", O_RDWR | O_CLOEXEC));
    ifreq request{};
    std::string_view("vnet0").copy(request.ifr_name, IFNAMSIZ - 1);
    request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
    ASSERT_EQ(ioctl(tap_.get(), TUNSETIFINDEX, &kFirstVmInterface), 0);
    ASSERT_EQ(ioctl(tap_.get(), TUNSETIFF, &request), 0);
    ASSERT_TRUE(network.run_ip_commands("link set vnet0 up\n"));
    agent_.emplace(Backend::Kernel, nat::GatewayConfig{.id = GatewayId(1)}, kTunnelMtu);
    agent_->send_from_vm(0, make_datagram(kClient, kServer));
    segment_ = make_partial_segment(establish_connection(), Bytes(std::size_t{2} * kSegmentSize));
  }

  /// Returns once the guest's valid packets pass the device.
  void start_capture(int interface_index) {
    capture_socket_ = FileDescriptor(socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK, 0));
    const sockaddr_ll address{.sll_family = AF_PACKET,
                              .sll_protocol = convert_byte_order(std::uint16_t{ETH_P_ALL}),
                              .sll_ifindex = interface_index};
    ASSERT_EQ(
        bind(capture_socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
        0);
    ASSERT_TRUE(wait_until([this] { return is_transmitted(segment_, kValidOffload); }));
  }

  /// A bridge without ports has tx-gso-robust and every segmentation offload, as a virtio NIC can.
  void move_route_to_robust_device() {
    ASSERT_TRUE(dev::NetworkNamespace::open_current().run_ip_commands(
        "link add robust index 30 up type bridge\n"
        "address add 10.3.0.1/24 dev robust\n"
        "neighbor add 10.3.0.254 lladdr 02:00:00:00:00:02 dev robust\n"
        "route replace default via 10.3.0.254\n"));
    ASSERT_TRUE(has_feature("robust", "tx-gso-robust"));
    start_capture(30);
  }

  void enable_direct_egress() {
    fabric_routes_.emplace(agent_->get_maps());
    ASSERT_TRUE(wait_until(
        [&] { return fabric_routes_->send_to_each_route(make_datagram(kClient, kServer)) == 1; }));
    agent_->enable_direct_egress();
    fabric_routes_->enable_next_hops();
  }

  bool is_transmitted(const Bytes& packet, const OffloadHeader& offload) {
    send_frame(tap_, {kGatewayMacAddress, get_vm_mac_address(0), packet}, offload);
    // The kernel handles a frame before the write returns. The device's own frames are smaller.
    bool has_segment = false;
    for (ssize_t size = 0; (size = recv(capture_socket_.get(), nullptr, 0, MSG_TRUNC)) > 0;) {
      has_segment |= size > kSegmentSize;
    }
    return has_segment;
  }

  int count_transmitted_wrong_positions(const Bytes& packet, std::uint8_t segmentation) {
    OffloadHeader offload = kValidOffload;
    offload.segmentation = segmentation;
    int count = 0;
    for (int start = -int{sizeof(EthernetHeader)}; start < 26; ++start) {
      for (const std::uint16_t offset : {0, 2, 6, 16}) {
        offload.checksum_start = start;
        offload.checksum_offset = offset;
        count += start != sizeof(Ipv4Header) && is_transmitted(packet, offload) ? 1 : 0;
      }
    }
    return count;
  }

  void expect_only_valid_position_transmitted() {
    for (const std::uint8_t type : {OffloadHeader::kSegmentTcp, OffloadHeader::kSegmentTcpOverIpv6,
                                    OffloadHeader::kSegmentUdp}) {
      for (const Bytes& packet : {segment_, make_partial_datagram(Bytes(segment_.size()))}) {
        EXPECT_EQ(count_transmitted_wrong_positions(packet, type), 0)
            << "segmentation=" << int{type} << " is_tcp=" << (packet == segment_);
      }
    }
    EXPECT_TRUE(is_transmitted(segment_, kValidOffload));
  }

  FileDescriptor tap_;
  FileDescriptor capture_socket_;
  Bytes segment_;
  std::optional<FabricRoutes> fabric_routes_;
};

TEST_F(TapSegmentationTest, WrongChecksumPositionDoesNotCrossAVethUnderlay) {
  ASSERT_NO_FATAL_FAILURE(connect_guest());
  ASSERT_NO_FATAL_FAILURE(start_capture(kRouterInterface));

  expect_only_valid_position_transmitted();
  constexpr std::uint8_t kFragmentUdp = 3;
  EXPECT_EQ(count_transmitted_wrong_positions(segment_, kFragmentUdp), 0);
  ASSERT_NO_FATAL_FAILURE(enable_direct_egress());
  expect_only_valid_position_transmitted();
  EXPECT_TRUE(has_feature("underlay", "tx-tcp-segmentation"));
}

TEST_F(TapSegmentationTest, WrongChecksumPositionReachesNoRobustDeviceInTheTunnel) {
  ASSERT_NO_FATAL_FAILURE(connect_guest());
  ASSERT_NO_FATAL_FAILURE(move_route_to_robust_device());

  expect_only_valid_position_transmitted();
  EXPECT_TRUE(has_feature("robust", "tx-tcp-segmentation"));
}

TEST_F(TapSegmentationTest, WrongChecksumPositionReachesNoRobustDeviceWithDirectEgress) {
  ASSERT_NO_FATAL_FAILURE(connect_guest());
  ASSERT_NO_FATAL_FAILURE(move_route_to_robust_device());
  ASSERT_NO_FATAL_FAILURE(enable_direct_egress());

  expect_only_valid_position_transmitted();
  ASSERT_TRUE(request_device_feature("robust", "tx-tcp-segmentation", true));
  EXPECT_TRUE(wait_until([] { return !has_feature("robust", "tx-tcp-segmentation"); }));
}

TEST_F(ChecksumOffloadTest, SegmentsBeyondTheIpLengthAreLeftToTheDaemon) {
  open_flow();
  Bytes segment = make_partial_segment(establish_connection(), Bytes(1));
  segment.resize(1000);

  link_->send_packet(segment, {.flags = OffloadHeader::kNeedsChecksum,
                               .segmentation = OffloadHeader::kSegmentTcp,
                               .segment_size = 100,
                               .checksum_start = sizeof(Ipv4Header),
                               .checksum_offset = offsetof(TcpHeader, checksum)});

  // The kernel handles a frame before the send returns.
  EXPECT_EQ(link_->receive_at_border().size(), 0);
}

TEST_F(ChecksumOffloadTest, SegmentsWithoutDfGetDistinctIdentificationsFromTheirVmsPorts) {
  constexpr std::size_t kSegmentSize = 600;
  OffloadHeader offload{.flags = OffloadHeader::kNeedsChecksum,
                        .segmentation = OffloadHeader::kSegmentTcp,
                        .segment_size = kSegmentSize,
                        .checksum_start = sizeof(Ipv4Header),
                        .checksum_offset = offsetof(TcpHeader, checksum)};
  open_flow();
  Bytes header = establish_connection();
  view_header<Ipv4Header>(header.data()).fragmentation.set(0);

  std::vector<std::uint16_t> identifications;
  for (const std::size_t segment_count : {2, 45, 20, 45, 1, 64, 33, 33, 7, 45, 45}) {
    link_->send_packet(make_partial_segment(header, Bytes(segment_count * kSegmentSize)), offload);
    const std::size_t expected_count = identifications.size() + segment_count;
    ASSERT_TRUE(wait_until([&] {
      for (Bytes& segment : link_->receive_at_border()) {
        identifications.push_back(view_header<Ipv4Header>(segment.data()).identification.get());
      }
      return identifications.size() == expected_count;
    })) << "segment_count="
        << segment_count;
  }

  for (auto value = identifications.begin(); value != identifications.end(); ++value) {
    ASSERT_LT(*value % kLeaseSpacing, 64);
    ASSERT_LT(*value / kLeaseSpacing - 1U, AgentUnderTest::kLeasesPerVm);
    const auto window_end = value + std::min<std::ptrdiff_t>(64, identifications.end() - value);
    ASSERT_EQ(std::count(value, window_end, *value), 1);
  }
  // No block has this many consecutive ports. The kernel handles a frame before the send returns.
  link_->send_packet(make_partial_segment(header, Bytes(65 * kSegmentSize)), offload);
  EXPECT_EQ(link_->receive_at_border().size(), 0);
}

// An expected failure: the bug is open.
TEST_F(ChecksumOffloadTest, MoreUdpSegmentsWithoutDfThanABlockHasPortsNeedNoDaemon) {
  constexpr std::uint16_t kBlockSize = 16;
  constexpr std::size_t kSegmentSize = 600;
  if (!can_segment_udp()) {
    GTEST_SKIP() << "before Linux 6.2, a packet socket rejects UDP segmentation";
  }
  open_flow(kTunnelMtu, {.id = GatewayId(1), .block_size = kBlockSize});
  OffloadHeader offload = make_udp_offload(sizeof(Ipv4Header));
  offload.segmentation = OffloadHeader::kSegmentUdp;
  offload.segment_size = kSegmentSize;
  const auto is_sent_by_kernel = [&](std::size_t segment_count) {
    Bytes packet = make_partial_datagram(Bytes(segment_count * kSegmentSize));
    view_header<Ipv4Header>(packet.data()).fragmentation.set(0);
    fill_ipv4_checksum(packet.data());
    link_->send_packet(packet, offload);
    bool has_reached_border = false;
    EXPECT_TRUE(wait_until([&] {
      has_reached_border = !link_->receive_at_border().empty();
      return has_reached_border || !link_->receive_at_daemon().empty();
    }));
    return has_reached_border;
  };

  const bool is_large_packet_sent_by_kernel = is_sent_by_kernel(kBlockSize + 1);

  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_large_packet_sent_by_kernel) << "N262", "N262");
  EXPECT_TRUE(is_sent_by_kernel(kBlockSize));
}

TEST_F(ChecksumOffloadTest, MoreSegmentsThanABlockHasPortsLeaveWithDfWhileTheDaemonIsDead) {
  constexpr std::size_t kSegmentCount = 65;
  constexpr std::size_t kSegmentSize = 600;
  open_flow();
  Bytes header = establish_connection();
  view_header<Ipv4Header>(header.data()).fragmentation.set(0);
  agent_->fast_path->set_daemon_deadline(get_monotonic_time());

  link_->send_packet(make_partial_segment(header, Bytes(kSegmentCount * kSegmentSize)),
                     {.flags = OffloadHeader::kNeedsChecksum,
                      .segmentation = OffloadHeader::kSegmentTcp,
                      .segment_size = kSegmentSize,
                      .checksum_start = sizeof(Ipv4Header),
                      .checksum_offset = offsetof(TcpHeader, checksum)});

  std::vector<Bytes> segments;
  ASSERT_TRUE(wait_until([&] {
    std::ranges::move(link_->receive_at_border(), std::back_inserter(segments));
    return segments.size() == kSegmentCount;
  }));
  for (const Bytes& segment : segments) {
    EXPECT_TRUE(view_header<Ipv4Header>(segment.data()).has_dont_fragment());
    EXPECT_TRUE(has_valid_checksums(segment));
  }
}

TEST_F(ChecksumOffloadTest, KernelAddsAChecksumToADatagramThatARouterMayFragment) {
  open_flow();
  for (const std::size_t size : {549, 1016, 1017, 1400}) {
    Bytes packet = make_partial_datagram(Bytes(size, 0xa7));
    view_udp_header(packet).checksum = 0;
    view_header<Ipv4Header>(packet.data()).fragmentation.set(0);
    fill_ipv4_checksum(packet.data());
    link_->send_packet(packet);

    std::vector<Bytes> received;
    ASSERT_TRUE(wait_until([&] { return !(received = link_->receive_at_border()).empty(); }));
    EXPECT_NE(view_udp_header(received[0]).checksum, 0) << "size=" << size;
    EXPECT_TRUE(has_valid_checksums(received[0])) << "size=" << size;
  }
}

TEST_F(ChecksumOffloadTest, DirectUdpSegmentsKeepTheirPortAndIdentificationWhateverTheGuestAsks) {
  constexpr std::uint8_t kFragmentUdp = 3;
  open_flow();
  agent_->enable_direct_egress();
  const Bytes packet = make_partial_datagram(Bytes(400, 0xa7));
  OffloadHeader offload = make_udp_offload(sizeof(Ipv4Header));
  offload.segment_size = 100;
  const bool can_segment = can_segment_udp();
  offload.segmentation = can_segment ? OffloadHeader::kSegmentUdp : 0;
  link_->send_packet(packet, offload);
  std::vector<Bytes> segments;
  ASSERT_TRUE(wait_until([&] {
    std::ranges::move(link_->receive_at_router(), std::back_inserter(segments));
    return segments.size() == (can_segment ? 4U : 1U);
  }));
  EXPECT_TRUE(std::ranges::all_of(
      segments, [](const Bytes& segment) { return has_valid_checksums(segment); }));
  const std::uint16_t public_port = view_udp_header(segments[0]).source_port.get();

  for (const std::uint8_t type :
       {OffloadHeader::kSegmentTcp, OffloadHeader::kSegmentUdp, kFragmentUdp}) {
    for (int position = 0; position < 40 * 4; ++position) {
      offload.segmentation = type;
      offload.checksum_start = position / 4 - int{sizeof(EthernetHeader)};
      offload.checksum_offset = std::to_array({0, 2, 6, 16})[position % 4];
      link_->send_packet(packet, offload);
      for (Bytes& received : link_->receive_at_router()) {
        const auto& ip = view_header<Ipv4Header>(received.data());
        ASSERT_EQ(ip.source.get(), Ipv4Address(203, 0, 113, 1).get_value());
        ASSERT_TRUE(!ip.is_fragment() ||
                    (ip.identification.get() / kLeaseSpacing - 1U < AgentUnderTest::kLeasesPerVm));
        ASSERT_TRUE((ip.fragmentation.get() & 0x1fff) != 0 ||
                    view_udp_header(received).source_port.get() == public_port);
      }
    }
  }
}

TEST_F(ChecksumOffloadTest, DaemonGetsATunnelWhoseCompleteOuterChecksumEqualsAPartialOne) {
  open_flow();
  std::vector<Bytes> tunnel_headers{make_geneve_header(20), make_geneve_header(252)};
  for (std::size_t size = 0; size <= 80; size += 2) {
    tunnel_headers.emplace_back(size);
  }
  tunnel_headers.emplace_back(1300);
  for (const Bytes& tunnel_header : tunnel_headers) {
    for (const Bytes& inner_packet : {make_partial_datagram({}), make_ipv6_datagram()}) {
      Bytes payload = tunnel_header;
      std::ranges::copy(inner_packet, std::back_inserter(payload));
      Bytes packet = make_partial_datagram(payload);
      // The inner header's checksum in IPv4, and a part of its destination in IPv6.
      fit_word_to_outer_checksum(packet, packet.size() - 18);
      EXPECT_EQ(send_packet(packet, make_udp_offload(packet.size() - sizeof(UdpHeader))),
                Path::Daemon);
    }
  }
}

}  // namespace
}  // namespace blocknat::fastpath
