// TCP connections from one VM socket through the translator, on links that lose, delay and
// duplicate packets. The internet also reorders them, across connections too.

#include <array>
#include <map>

#include "base/random.h"
#include "tests/agent/nat/tcp_endpoint.h"
#include "tests/agent/nat/translator_fixture.h"

namespace blocknat::nat {
namespace {

constexpr int kVmSide = 0;
constexpr int kServerSide = 1;

/// The arrays are indexed by side.
struct ModelConnection {
  std::array<TcpEndpoint, 2> endpoints;
  std::array<std::uint32_t, 2> initial_sequences{};
  /// What the translator has forwarded.
  std::array<bool, 2> has_forwarded_fin{};
  bool has_forwarded_vm_ack = false;
  MonotonicTime last_forwarding_time;
  std::optional<FlowEvent> end_event;

  bool is_closing() const { return has_forwarded_fin[kVmSide] && has_forwarded_fin[kServerSide]; }
};

struct InFlightSegment {
  std::size_t connection_index = 0;
  int sender_side = kVmSide;
  RelativeSegment segment;
  bool is_translated = false;
};

class LossyNetworkTest : public TranslatorTest {
 protected:
  void run_seed(std::uint64_t seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    random = Random(seed);
    options.seed = seed;
    gateway.flow_log = true;
    reset_translator();
    grant_blocks(1);
    in_flight.clear();
    connections.clear();
    loss_probability = 0.6 * random.draw_fraction();
    max_delay = std::array<Duration, 3>{10ms, 1s, 30s}[random.draw_below(3)];
    while (connections.size() < 8 && !HasFailure()) {
      run_connection();
    }
  }

  void run_connection() {
    const auto draw_endpoint = [&](bool is_client) {
      const std::array<Duration, 4> max_lifetimes{0s, 1s, 200s, 9000s};
      const auto byte_count =
          static_cast<std::uint32_t>(random.draw_below(1U << random.draw_below(17)));
      return TcpEndpoint(
          is_client, byte_count,
          current_time + random.draw_duration(0s, max_lifetimes[random.draw_below(4)]));
    };
    // As in Linux, initial sequence numbers follow a 64 ns clock.
    const auto clock_sequence = static_cast<std::uint32_t>(current_time.time_since_epoch() / 64ns);
    connections.push_back({{draw_endpoint(true), draw_endpoint(false)},
                           {clock_sequence, clock_sequence + 0x9e3779b9}});
    const ModelConnection& connection = connections.back();
    const auto& [client, server] = connection.endpoints;
    MonotonicTime end_time = kNoDeadline;
    while (current_time < end_time && !HasFailure()) {
      send_due_segments();
      run_next_event(std::min({client.get_next_deadline(), server.get_next_deadline(), end_time}));
      check_flow_events();
      if (connection.end_event && end_time == kNoDeadline) {
        end_time = current_time + random.draw_duration(10ms, random.draw_bool(0.5) ? 1s : 90s);
      }
      EXPECT_TRUE(connection.end_event || !client.is_finished() || !server.is_finished())
          << "the flow outlives its connection";
    }
  }

  void send_due_segments() {
    for (const int side : {kVmSide, kServerSide}) {
      for (const RelativeSegment& segment :
           connections.back().endpoints[side].take_due_segments(current_time)) {
        transmit_segment({connections.size() - 1, side, segment});
      }
    }
  }

  void transmit_segment(const InFlightSegment& entry) {
    const int copy_count = random.draw_bool(loss_probability) ? 0 : 1 + random.draw_bool(0.2);
    for (int copy = 0; copy < copy_count; ++copy) {
      MonotonicTime arrival_time =
          current_time + random.draw_duration(1ms, random.draw_bool(0.2) ? max_delay : 2ms);
      // The VM's interface is a queue.
      if (entry.sender_side == kVmSide && !entry.is_translated) {
        arrival_time = last_vm_arrival_time = std::max(arrival_time, last_vm_arrival_time);
      }
      in_flight.emplace(arrival_time, entry);
    }
  }

  void run_next_event(MonotonicTime deadline) {
    deadline = std::max(current_time, std::min(deadline, translator->get_next_deadline()));
    if (in_flight.empty() || deadline < in_flight.begin()->first) {
      translator->handle_timeout(current_time = deadline);
      return;
    }
    const auto node = in_flight.extract(in_flight.begin());
    current_time = node.key();
    if (const InFlightSegment& entry = node.mapped(); !entry.is_translated) {
      pass_translator(entry);
    } else {
      connections[entry.connection_index].endpoints[1 - entry.sender_side].receive_segment(
          entry.segment, current_time);
    }
  }

  /// Returns true if the translator forwards the segment.
  bool translate_segment(const InFlightSegment& entry) {
    const auto& initial_sequences = connections[entry.connection_index].initial_sequences;
    const RelativeSegment& segment = entry.segment;
    const bool is_outbound = entry.sender_side == kVmSide;
    socket.vm_index = vm;
    socket.client_sequence =
        initial_sequences[kVmSide] + (is_outbound ? segment.start : segment.acknowledgment);
    socket.server_sequence =
        initial_sequences[kServerSide] + (is_outbound ? segment.acknowledgment : segment.start);
    return is_outbound ? send_from_client(socket, segment.flags, segment.get_payload_length())
                       : send_from_server(socket, segment.flags, segment.get_payload_length());
  }

  void pass_translator(InFlightSegment entry) {
    ModelConnection& connection = connections[entry.connection_index];
    if (!translate_segment(entry)) {
      EXPECT_TRUE(connection.end_event ||
                  !connection.endpoints[1 - entry.sender_side].needs_segment(entry.segment))
          << "a live flow lost a segment that its receiver needs";
      if (connection.end_event) {
        sink.deliveries.clear();
        sink.border_packets.clear();
      }
      return;
    }
    connection.last_forwarding_time = current_time;
    connection.has_forwarded_fin[entry.sender_side] |= (entry.segment.flags & kTcpFin) != 0;
    connection.has_forwarded_vm_ack |=
        entry.sender_side == kVmSide && (entry.segment.flags & kTcpAck);
    entry.is_translated = true;
    transmit_segment(entry);
  }

  /// Checks what the translator did from the current connection's first SYN to the end of its flow.
  void check_flow_events() {
    const RecordingSink output = std::exchange(sink, {});
    ModelConnection& connection = connections.back();
    if (connection.end_event || connection.last_forwarding_time == MonotonicTime()) {
      return;
    }
    if (!output.events.empty() && output.events.back() != FlowEvent::Created) {
      connection.end_event = output.events.back();
      check_flow_end(connection);
    }
    if (connection.end_event != FlowEvent::IdleTimeout) {
      EXPECT_TRUE(output.deliveries.empty() && output.border_packets.empty())
          << "a live flow was reset";
    }
  }

  void check_flow_end(const ModelConnection& connection) {
    if (connection.end_event != FlowEvent::IdleTimeout) {
      EXPECT_EQ(connection.end_event, FlowEvent::Closed);
      EXPECT_TRUE(std::ranges::all_of(connection.endpoints, &TcpEndpoint::has_received_fin));
      ++end_counts[FlowState::Closed];
      return;
    }
    FlowState state = connection.is_closing() ? FlowState::Closing : FlowState::Established;
    state = connection.has_forwarded_vm_ack ? state : FlowState::Opening;
    EXPECT_GE(current_time - connection.last_forwarding_time, state == FlowState::Established
                                                                  ? gateway.tcp_established_timeout
                                                                  : gateway.tcp_transitory_timeout);
    ++end_counts[state];
  }

  Random random{0};
  double loss_probability = 0;
  Duration max_delay{};
  MonotonicTime last_vm_arrival_time;
  Connection socket{.window = TcpEndpoint::kWindow};
  std::vector<ModelConnection> connections;
  std::multimap<MonotonicTime, InFlightSegment> in_flight;
  /// By the state in which a flow timed out, or Closed.
  std::map<FlowState, int> end_counts;
};

TEST_F(LossyNetworkTest, FlowEndsOnlyWhenCompleteOrIdleForItsTimeout) {
  for (std::uint64_t seed = 1; seed <= 400 && !HasFailure(); ++seed) {
    run_seed(seed);
  }
  for (const FlowState state :
       {FlowState::Opening, FlowState::Established, FlowState::Closing, FlowState::Closed}) {
    EXPECT_GT(end_counts[state], 0) << to_string(state);
    RecordProperty(std::string(to_string(state)), end_counts[state]);
  }
}

}  // namespace
}  // namespace blocknat::nat
