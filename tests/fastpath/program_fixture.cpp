#include "tests/fastpath/program_fixture.h"

#include <bpf/bpf.h>
#include <linux/pkt_cls.h>
#include <sched.h>

#include "fastpath/attachments.h"
#include "packet/build.h"
#include "packet/checksum.h"
#include "protocol/tunnel_header.h"

namespace blocknat::fastpath {

Bytes make_datagram(Endpoint source, Endpoint destination) {
  Bytes packet(sizeof(Ipv4Header) + sizeof(UdpHeader));
  build_udp_packet(packet, source, destination, {});
  return packet;
}

Bytes encapsulate_packet(const TunnelPacket& tunneled) {
  Bytes payload(tunnel::kDataHeaderSize);
  view_header<tunnel::DataHeader>(payload.data()) =
      tunnel::make_data_header(tunneled.host_id.get_value(), tunneled.lease_id.get_value());
  payload.insert(payload.end(), tunneled.packet.begin(), tunneled.packet.end());
  Bytes datagram(tunnel::kEncapsulationOverhead + tunneled.packet.size());
  build_udp_packet(datagram, {tunneled.source, 6081}, tunneled.destination, payload);
  return datagram;
}

TunnelPacket decapsulate_packet(const Bytes& datagram) {
  ParsedPacket outer;
  EXPECT_EQ(parse_packet(datagram, outer), ParseStatus::Ok);
  EXPECT_EQ(outer.total_length, datagram.size());
  const auto& header =
      view_header<tunnel::DataHeader>(&datagram[sizeof(Ipv4Header) + sizeof(UdpHeader)]);
  EXPECT_TRUE(header.is_valid());
  return {outer.source.address, outer.destination, HostId(header.get_host_id()),
          LeaseId(header.get_lease_id()),
          Bytes(datagram.begin() + tunnel::kEncapsulationOverhead, datagram.end())};
}

void mutate_packet(Bytes& packet, Random& random) {
  std::uint8_t& byte = packet[random.draw_below(std::min<std::size_t>(packet.size(), 48))];
  byte = random.draw_bool(0.7) ? byte ^ 1U << random.draw_below(8) : random.draw_below(3);
  if (packet[0] == kIpv4WithoutOptions && random.draw_bool(0.9)) {
    fill_ipv4_checksum(packet.data());
  }
  if (ParsedPacket parsed; parse_packet(packet, parsed) == ParseStatus::Ok && !parsed.is_fragment) {
    fill_transport_checksum(std::span(packet).first(parsed.total_length));
  }
}

std::optional<Frame> run_program(const BpfObject& object, const char* name,
                                 unsigned interface_index, const Frame& frame) {
  Bytes input(sizeof(EthernetHeader));
  view_header<EthernetHeader>(input.data()) = {
      frame.destination, frame.source, {convert_byte_order(kEtherTypeIpv4)}};
  input.insert(input.end(), frame.packet.begin(), frame.packet.end());
  Bytes output(4096);
  __sk_buff context{.ifindex = interface_index};
  bpf_test_run_opts options;
  std::memset(&options, 0, sizeof options);  // libbpf rejects nonzero padding.
  options.sz = sizeof options;
  options.data_in = input.data();
  options.data_size_in = input.size();
  options.data_out = output.data();
  options.data_size_out = output.size();
  options.ctx_in = &context;
  options.ctx_size_in = sizeof context;
  // BPF_F_TEST_SKB_CHECKSUM_COMPLETE checks that a NIC's sum of the frame stays right. Older
  // kernels reject it.
  options.flags = std::string_view(name) == "forward_inbound" ? 1U << 2U : 0;
  int result = bpf_prog_test_run_opts(object.get_program_descriptor(name), &options);
  if (result == -EINVAL && std::exchange(options.flags, 0) != 0) {
    result = bpf_prog_test_run_opts(object.get_program_descriptor(name), &options);
  }
  EXPECT_EQ(result, 0);
  output.resize(options.data_size_out);
  if (options.retval != TC_ACT_REDIRECT) {
    EXPECT_EQ(output, input);
    return std::nullopt;
  }
  const auto& ethernet = view_header<EthernetHeader>(output.data());
  const auto packet = output.begin() + sizeof ethernet;
  return Frame{ethernet.destination, ethernet.source,
               Bytes(packet, packet + view_header<Ipv4Header>(&*packet).total_length.get())};
}

bool wait_until(const std::function<bool()>& predicate) {
  for (int attempt = 0; attempt < 3000; ++attempt) {
    if (predicate()) {
      return true;
    }
    std::this_thread::sleep_for(10ms);
  }
  return false;
}

void ProgramTest::SetUp() {
  const Result<dev::NetworkNamespace> created =
      Attachments::check_kernel_support().and_then(dev::NetworkNamespace::create);
  if (!created) {
    GTEST_SKIP() << created.error().message;
  }
  const Status status = created->run_ip_commands(
      "link add underlay index 10 address 02:00:00:00:00:01 up type veth peer name router index "
      "11\n"
      "link add vnet0 index 12 type veth peer name vnet1 index 13\n"
      "link set router up\n"
      "address add 10.1.0.1/24 dev underlay\n"
      "neighbor add 10.1.0.254 lladdr 02:00:00:00:00:02 dev underlay\n"
      "route add default via 10.1.0.254\n"
      "tuntap add nat0 mode tun\n"
      "link set nat0 up\n");
  ASSERT_TRUE(status) << status.error().message;
  ASSERT_TRUE(created->set_parameters({{"ipv4/ip_forward", "1"}}));
  ASSERT_EQ(setns(created->get_descriptor(), CLONE_NEWNET), 0);
}

void ProgramTest::TearDown() {
  setns(original_namespace_.get_descriptor(), CLONE_NEWNET);
}

}  // namespace blocknat::fastpath
