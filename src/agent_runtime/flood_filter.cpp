#include "agent_runtime/flood_filter.h"

#include <linux/filter.h>
#include <netinet/udp.h>
#include <spdlog/spdlog.h>

#include <limits>
#include <vector>

#include "io/clock.h"
#include "io/socket.h"
#include "protocol/tunnel_header.h"

namespace blocknat::agent {
namespace {

using Program = std::vector<sock_filter>;

constexpr Duration kLogInterval = 10s;
/// The approximate buffer space that the kernel accounts to a small datagram.
constexpr std::size_t kPacketCharge = 1024;

// The filter of a UDP socket reads from the start of the UDP header.
constexpr std::uint32_t kOptionOffset = sizeof(UdpHeader) + offsetof(tunnel::DataHeader, option);
constexpr std::uint32_t kPacketOffset = sizeof(UdpHeader) + tunnel::kDataHeaderSize;

constexpr sock_filter kAccept =
    BPF_STMT(BPF_RET | BPF_K, std::numeric_limits<std::uint32_t>::max());
constexpr sock_filter kDrop = BPF_STMT(BPF_RET | BPF_K, 0);

// Indexes into the program's scratch memory.
constexpr std::uint32_t kAddressIndex = 0;
/// The protocol in the upper 16 bits, and the destination port in the lower.
constexpr std::uint32_t kProtocolAndPortIndex = 1;
constexpr std::uint32_t kProtocolIndex = 2;

/// Accepts a control frame. For a data frame, fills the scratch memory and sets the index register
/// to a random number.
Program make_prologue() {
  return {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kOptionOffset),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, convert_byte_order(tunnel::DataHeader::kOption), 1, 0),
      kAccept,
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kPacketOffset + offsetof(Ipv4Header, destination)),
      BPF_STMT(BPF_ST, kAddressIndex),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kPacketOffset + offsetof(Ipv4Header, protocol)),
      BPF_STMT(BPF_ALU | BPF_LSH | BPF_K, 16),
      BPF_STMT(BPF_ST, kProtocolIndex),
      BPF_STMT(BPF_LDX | BPF_B | BPF_MSH, kPacketOffset),
      BPF_STMT(BPF_LD | BPF_H | BPF_IND, kPacketOffset + offsetof(UdpHeader, destination_port)),
      BPF_STMT(BPF_LDX | BPF_MEM, kProtocolIndex),
      BPF_STMT(BPF_ALU | BPF_OR | BPF_X, 0),
      BPF_STMT(BPF_ST, kProtocolAndPortIndex),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_RANDOM)),
      BPF_STMT(BPF_MISC | BPF_TAX, 0)};
}

/// Two programs of FloodLimiter::kMaxLimitCount rules must fit the 20 KiB of net.core.optmem_max on
/// Linux 6.1, because the kernel charges for a new filter before it frees the old one.
void append_rule(Program& program, FloodTarget target, FloodLimit limit) {
  const std::uint32_t protocol_and_port =
      static_cast<std::uint32_t>(target.protocol) << 16U | limit.port;
  program.insert(
      program.end(),
      {BPF_STMT(BPF_LD | BPF_MEM, kAddressIndex),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, target.public_address.get_value(), 0, 5),
       BPF_STMT(BPF_LD | BPF_MEM,
                limit.port == FloodLimit::kAllPorts ? kProtocolIndex : kProtocolAndPortIndex),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, protocol_and_port, 0, 3),
       BPF_STMT(BPF_MISC | BPF_TXA, 0),
       BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, (1U << limit.sampling_shift) - 1, 0, 1), kDrop});
}

}  // namespace

Status set_flood_limits(const DatagramSocket& tunnel_socket, const FloodLimits& limits) {
  const int descriptor = tunnel_socket.get_descriptor();
  if (limits.empty()) {
    if (!set_socket_option(descriptor, SOL_SOCKET, SO_DETACH_FILTER, 0) && errno != ENOENT) {
      return make_system_error("cannot detach the flood filter");
    }
    return {};
  }
  // With GRO, a message's first frame would decide for all its frames.
  set_socket_option(descriptor, SOL_UDP, UDP_GRO, 0);
  Program program = make_prologue();
  for (const auto& [target, limit] : limits) {
    append_rule(program, target, limit);
  }
  program.push_back(kAccept);
  const sock_fprog filter{static_cast<std::uint16_t>(program.size()), program.data()};
  if (!set_socket_option(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, filter)) {
    return make_system_error("cannot attach a flood filter with limit_count={}", limits.size());
  }
  return {};
}

FloodFilter::FloodFilter(EventLoop& loop, const DatagramSocket& tunnel_socket,
                         FloodLimiter& limiter)
    : tunnel_socket_(tunnel_socket), limiter_(limiter), timer_(loop, [this] { update_filter(); }) {
  install_limits();
}

void FloodFilter::check_overflow() {
  int capacity = 0;
  socklen_t size = sizeof capacity;
  getsockopt(tunnel_socket_.get_descriptor(), SOL_SOCKET, SO_RCVBUF, &capacity, &size);
  if (tunnel_socket_.query_backlog_size() >= static_cast<std::size_t>(capacity) / 4) {
    limiter_.record_overflow();
  }
}

void FloodFilter::update_filter() {
  limiter_.update_limits({(tunnel_socket_.query_backlog_size() + kPacketCharge - 1) / kPacketCharge,
                          tunnel_socket_.get_counters().expired_count},
                         get_monotonic_time());
  if (limiter_.get_limits() != installed_limits_) [[unlikely]] {
    install_limits();
  }
  if (!installed_limits_.empty()) [[unlikely]] {
    timer_.set_timeout(FloodLimiter::kInterval);
  }
}

void FloodFilter::install_limits() {
  installed_limits_ = limiter_.get_limits();
  const Status status = set_flood_limits(tunnel_socket_, installed_limits_);
  const MonotonicTime current_time = get_monotonic_time();
  if (current_time < next_log_time_ || (status && installed_limits_.empty())) {
    return;
  }
  next_log_time_ = current_time + kLogInterval;
  if (!status) {
    spdlog::error(status.error().message);
  }
  for (const auto& [target, limit] : installed_limits_) {
    spdlog::warn("limiting an inbound flood: address={} ip_protocol={} port={}",
                 to_string(target.public_address), static_cast<int>(target.protocol),
                 limit.port == FloodLimit::kAllPorts ? "all" : std::to_string(limit.port));
  }
}

}  // namespace blocknat::agent
