#include "border_runtime/path_prober.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <map>

#include "base/default_ports.h"
#include "io/clock.h"
#include "io/entropy.h"
#include "packet/build.h"
#include "protocol/tunnel.h"

namespace blocknat::border {
namespace {

/// That of BFD echo packets (RFC 5881), which routers are used to forwarding.
constexpr std::uint16_t kEchoPort = 3785;
constexpr std::uint16_t kEchoSourcePort = 49152;
/// About 1 ms of sending, after which probes get a turn.
constexpr std::size_t kNoticeBatchSize = 128;

struct EchoPayload {
  std::uint64_t uplink_index;
  std::uint64_t masked_sequence;
};

constexpr std::size_t kEchoSize = sizeof(Ipv4Header) + sizeof(UdpHeader) + sizeof(EchoPayload);

void raise_thread_priority() {
  const sched_param parameters{.sched_priority = 1};
  if (pthread_setschedparam(pthread_self(), SCHED_FIFO, &parameters) != 0) {
    spdlog::info("probing without real-time priority, which needs CAP_SYS_NICE");
  }
}

}  // namespace

Result<std::unique_ptr<PathProber>> PathProber::start(Ipv4Address underlay_address,
                                                      bool has_router_socket, Handlers handlers) {
  BLOCKNAT_ASSIGN_OR_RETURN(socket, DatagramSocket::open({.local = {underlay_address, kGossipPort},
                                                          .buffer_size = 1 << 20,
                                                          .max_bundle_size = 0}));
  std::optional<RouterSocket> router_socket;
  if (has_router_socket) {
    BLOCKNAT_ASSIGN_OR_RETURN(opened, RouterSocket::open(kEchoPort));
    router_socket = std::move(opened);
  }
  return std::unique_ptr<PathProber>(
      new PathProber(std::move(socket), std::move(router_socket), std::move(handlers)));
}

PathProber::PathProber(std::unique_ptr<DatagramSocket> socket,
                       std::optional<RouterSocket> router_socket, Handlers handlers)
    : socket_(std::move(socket)),
      router_socket_(std::move(router_socket)),
      handlers_(std::move(handlers)),
      echo_secret_(generate_nonce()),
      peer_watcher_(loop_, socket_->get_descriptor(), [this] { receive_peer_probes(); }),
      timer_(loop_, [this] { receive_peer_probes(); }) {
  if (router_socket_) {
    router_watcher_.emplace(loop_, router_socket_->get_descriptor(),
                            [this] { receive_uplink_echoes(); });
  }
  thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), "border-prober");
    raise_thread_priority();
    loop_.run();
  });
}

PathProber::~PathProber() {
  loop_.post([this] { loop_.stop(); });
  thread_.join();
}

void PathProber::set_config(PathConfig config) {
  loop_.post([this, config = std::move(config)] {
    monitor_.set_config(config, get_monotonic_time());
    follow_monitor();
  });
}

void PathProber::set_router_hops(std::vector<RouterHop> hops) {
  loop_.post([this, hops = std::move(hops)] {
    if (router_socket_ && std::exchange(hops_, hops) != hops) {
      monitor_.reset_uplinks(hops_.size());
    }
  });
}

void PathProber::set_hosts(const ForwardingTable& table) {
  std::map<Endpoint, HostId> hosts;
  for (const HostId host_id : table.host_underlays.get_keys()) {
    hosts.emplace(*table.host_underlays.find_value(host_id), host_id);
  }
  loop_.post([this, hosts = std::move(hosts)] { hosts_.assign(hosts.begin(), hosts.end()); });
}

void PathProber::send_peer_probe(Ipv4Address peer, const PeerProbe& probe) {
  std::ranges::copy(encode_peer_probe(probe),
                    bundler_.append({peer, kGossipPort}, PeerProbe::kSize));
}

void PathProber::send_uplink_echo(std::size_t uplink_index, std::uint64_t sequence) {
  const RouterHop& hop = hops_[uplink_index];
  const EchoPayload payload{uplink_index, sequence + echo_secret_};
  std::array<std::uint8_t, kEchoSize> packet{};
  build_udp_packet(packet, {hop.local_address, kEchoSourcePort}, {hop.local_address, kEchoPort},
                   {reinterpret_cast<const std::uint8_t*>(&payload), sizeof payload});
  router_socket_->send_packet(hop, packet);
}

void PathProber::send_notices(Ipv4Address peer, Duration lifetime) {
  std::erase_if(pending_notices_, [=](const PendingNotice& notice) { return notice.peer == peer; });
  pending_notices_.push_back({peer, lifetime});
}

void PathProber::receive_peer_probes() {
  const MonotonicTime current_time = get_monotonic_time();
  for (const Datagram& datagram : socket_->receive_datagrams()) {
    if (const std::optional<PeerProbe> probe = decode_peer_probe(datagram.bytes)) {
      monitor_.handle_peer_probe(datagram.peer.address, *probe, current_time);
    }
  }
  follow_monitor();
}

void PathProber::receive_uplink_echoes() {
  for (const std::span<std::uint8_t> packet : router_socket_->receive_packets()) {
    if (EchoPayload payload{}; packet.size() == kEchoSize) {
      std::memcpy(&payload, packet.last(sizeof payload).data(), sizeof payload);
      monitor_.handle_uplink_echo(payload.uplink_index, payload.masked_sequence - echo_secret_);
    }
  }
}

void PathProber::send_notice_batch() {
  PendingNotice& notice = pending_notices_.front();
  const std::size_t end_index = std::min(notice.next_host_index + kNoticeBatchSize, hosts_.size());
  for (; notice.next_host_index < end_index; ++notice.next_host_index) {
    const auto [endpoint, host_id] = hosts_[notice.next_host_index];
    tunnel::append_control(bundler_, endpoint,
                           tunnel::BorderNotice{host_id, notice.peer, notice.lifetime});
  }
  if (end_index == hosts_.size()) {
    pending_notices_.pop_front();
  }
}

void PathProber::follow_monitor() {
  const MonotonicTime current_time = get_monotonic_time();
  monitor_.set_router_late(handlers_.is_router_late());
  monitor_.handle_timeout(current_time);
  if (!pending_notices_.empty()) {
    send_notice_batch();
  }
  bundler_.flush();
  timer_.set_deadline(pending_notices_.empty() ? monitor_.get_next_deadline() : current_time);
  if (std::exchange(report_, monitor_.get_report()) != monitor_.get_report()) {
    handlers_.on_report(report_);
  }
}

}  // namespace blocknat::border
