// Random UDP traffic of two VMs with endpoint-independent mapping, beside a model of what the peers
// know. Guests change, blocks drain and pass between the VMs, and the agent restarts.

#include <array>
#include <map>

#include "base/random.h"
#include "tests/agent/nat/translator_fixture.h"

namespace blocknat::nat {
namespace {

constexpr std::uint16_t kSocketCount = 24;
constexpr std::uint16_t kPeerCount = 6;

struct Socket {
  int guest = 0;
  std::uint16_t port = 0;

  auto operator<=>(const Socket&) const = default;
};

/// What a peer knows about one public endpoint.
struct Session {
  Socket socket;
  /// Of the last packet that the translator has forwarded.
  MonotonicTime last_packet_time;
  /// The peer keeps sending, however long the socket is silent.
  bool is_streaming = false;
  bool is_mapped = false;
};

class MappingModelTest : public TranslatorTest {
 protected:
  void run_seed(std::uint64_t seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    random = Random(options.seed = seed);
    gateway.has_endpoint_independent_mapping = true;
    gateway.block_size = gateway.min_ports_per_vm = 16;
    // Below kMinEvictionAgeMs, so a flow ends only by its timeout.
    gateway.udp_timeout = 10s;
    gateway.reuse_delay = 5s;
    reset_translator();
    vms = {vm, add_vm()};
    guests = {++last_guest, ++last_guest};
    sessions.clear();
    for (const VmIndex owner : {vms[0], vms[1], vms[0], vms[1]}) {
      grant_blocks(1, kPublicAddress, owner);
    }
    deny_all_grants();
    for (int step = 0; step < 600 && !HasFailure(); ++step) {
      inject_event();
      for (std::uint64_t count = random.draw_below(8); count != 0; --count) {
        send_request(random.draw_below(2));
      }
      send_from_peers();
      advance_time(random.draw_duration(0s, 1s));
      regrant_released_blocks();
    }
  }

  void deny_all_grants() {
    for (const VmIndex index : vms) {
      translator->set_pool_status(vm_ids.at(index), {.is_grant_denied = true}, current_time);
    }
  }

  void inject_event() {
    const std::size_t index = random.draw_below(2);
    if (random.draw_bool(0.01)) {
      remove_vm(vms[index]);
      update_vm(make_vm_config(vms[index]));
      guests[index] = ++last_guest;
    } else if (random.draw_bool(0.01)) {
      restart_translator();
    } else if (random.draw_bool(0.01)) {
      const std::vector<LeaseConfig> leases = translator->list_leases();
      LeaseConfig lease = leases[random.draw_below(leases.size())];
      lease.state = LeaseState::Draining;
      add_lease(lease);
    }
    deny_all_grants();
  }

  void regrant_released_blocks() {
    for (const ReleasedLease& released : translator->take_released_leases()) {
      std::erase_if(leases_by_first_endpoint,
                    [&](const auto& entry) { return entry.second == released.id; });
      grant_blocks(1, kPublicAddress, vms[random.draw_below(2)]);
      ++event_counts["regranted blocks"];
    }
  }

  bool is_current(Socket socket) const { return std::ranges::count(guests, socket.guest) != 0; }
  bool is_live(const Session& session) const {
    return is_current(session.socket) &&
           current_time - session.last_packet_time < gateway.udp_timeout;
  }

  void send_request(std::size_t index) {
    const Socket socket{guests[index],
                        static_cast<std::uint16_t>(1 + random.draw_below(kSocketCount))};
    const Endpoint peer{kServer.address,
                        static_cast<std::uint16_t>(4000 + random.draw_below(kPeerCount))};
    const TranslatorCounters old_counters = get_counters();
    const std::optional<Endpoint> endpoint = send_datagram(vms[index], socket.port, peer);
    if (!endpoint) {
      // No waiting packet may leave unseen.
      advance_time(options.pending_timeout);
      EXPECT_GT(get_counters().refusals.get_total(), old_counters.refusals.get_total());
      ++event_counts["refusals"];
      return;
    }
    if (get_counters().created_flows != old_counters.created_flows) {
      const bool is_mapped = get_counters().unmapped_flows == old_counters.unmapped_flows;
      check_new_flow(socket, peer, *endpoint, is_mapped);
      sessions[{*endpoint, peer}] = {
          .socket = socket, .is_streaming = random.draw_bool(0.1), .is_mapped = is_mapped};
    }
    Session& session = sessions.at({*endpoint, peer});
    EXPECT_EQ(session.socket, socket);
    session.last_packet_time = current_time;
  }

  void check_new_flow(Socket socket, Endpoint peer, Endpoint endpoint, bool is_mapped) {
    for (const auto& [tuple, session] : sessions) {
      if (tuple == std::pair(endpoint, peer)) {
        EXPECT_FALSE(is_live(session)) << "the tuple has a live flow";
        EXPECT_FALSE(session.is_streaming && session.socket.guest != socket.guest)
            << "the peer still sends to another guest";
      }
      if (!is_live(session) || !session.is_mapped) {
        continue;
      }
      if (is_mapped) {
        EXPECT_EQ(tuple.first == endpoint, session.socket == socket);
        event_counts["flows on an existing mapping"] += session.socket == socket;
      } else if (session.socket == socket) {
        const auto conflict = sessions.find({tuple.first, peer});
        EXPECT_TRUE(conflict != sessions.end()) << "the mapped tuple was never used";
        ++event_counts["unmapped flows"];
      }
    }
  }

  void send_from_peers() {
    for (auto& [tuple, session] : sessions) {
      const auto [endpoint, peer] = tuple;
      // Any other peer sends only within the timeout after the last packet.
      if (!session.is_streaming &&
          (current_time - session.last_packet_time >= gateway.udp_timeout ||
           !random.draw_bool(0.03))) {
        continue;
      }
      EXPECT_FALSE(send_inbound(make_udp_packet({kOtherServer.address, peer.port}, endpoint)));
      const std::optional<Delivery> delivery = send_inbound(make_udp_packet(peer, endpoint));
      EXPECT_TRUE(delivery || !is_live(session)) << "a live flow has lost a reply";
      if (delivery) {
        const Socket receiver{guests[delivery->port_handle == vms[0] ? 0 : 1],
                              parse_valid_packet(delivery->packet).destination.port};
        EXPECT_EQ(receiver, session.socket) << "P1";
        session.last_packet_time = current_time;
      }
      ++event_counts[delivery ? "deliveries" : "replies to a former guest"];
      session.is_streaming &= !random.draw_bool(0.02);
    }
  }

  Random random{0};
  std::array<VmIndex, 2> vms{};
  std::array<int, 2> guests{};
  int last_guest = 0;
  /// By public endpoint and peer.
  std::map<std::pair<Endpoint, Endpoint>, Session> sessions;
  std::map<std::string, int> event_counts;
};

TEST_F(MappingModelTest, SocketsKeepTheirPortsAndGetOnlyTheirOwnReplies) {
  for (std::uint64_t seed = 1; seed <= 20 && !HasFailure(); ++seed) {
    run_seed(seed);
  }
  for (const char* event : {"deliveries", "flows on an existing mapping", "refusals",
                            "regranted blocks", "replies to a former guest", "unmapped flows"}) {
    EXPECT_GT(event_counts[event], 10) << event;
    RecordProperty(event, event_counts[event]);
  }
}

}  // namespace
}  // namespace blocknat::nat
