// Threads run the flow code as kernel programs do, while the translator resizes and sweeps the
// table and is replaced. Every result holds for any interleaving.

#include <atomic>
#include <deque>
#include <set>
#include <thread>

#include "agent/flow/port_search.h"
#include "tests/agent/nat/translator_fixture.h"

namespace blocknat::nat {
namespace {

using flow::Direction;

/// Frees no table, as the kernel frees none that a program may still use, and gives each access the
/// table that has the number then.
class SharedStore : public HeapTableStore, public flow::FlowListener {
 public:
  static constexpr std::uint32_t kCapacity = 8192;

  SharedStore() : HeapTableStore(/*is_shared=*/true) {}

  /// Tables have one capacity, so that a stale index stays in bounds.
  Result<flow::Bucket*> create_table(VmIndex /*vm_index*/, std::uint32_t table,
                                     std::uint32_t bucket_count) override {
    EXPECT_LE(bucket_count, kCapacity);
    flow::Bucket* const buckets = tables_.emplace_back(kCapacity).data();
    std::atomic_ref(view.tables[table]).store(buckets);
    return buckets;
  }
  flow::Bucket* find_table(VmIndex /*vm_index*/, std::uint32_t table) override {
    return view.tables[table];
  }
  void destroy_table(VmIndex /*vm_index*/, std::uint32_t /*table*/) override {}
  void handle_flow_event(FlowEvent /*event*/, const flow::Flow& /*flow*/) override {}
  void handle_signal() override {}
  std::size_t get_table_count() const { return tables_.size(); }

  flow::TableView view{.state = find_state(1), .listener = this};

 private:
  std::deque<std::vector<flow::Bucket>> tables_;
};

struct Stream {
  flow::Key private_key{};
  flow::Flow flow{};
  std::uint32_t sequence = 1;
  bool is_open = false;
};

/// One CPU's packets.
class Program {
 public:
  Program(const SharedStore& store, std::uint32_t index, std::uint64_t time_ns)
      : store_(store), random_(index), index_(index), time_ns_(time_ns) {}

  /// Opens connections, closes every other one, and sends data on the rest.
  void run_connections(std::size_t connection_count) {
    while (streams.size() < connection_count && !testing::Test::HasFailure()) {
      Stream stream{{kVmAddress.get_value(), kServer.address.get_value(),
                     static_cast<std::uint16_t>(index_ * connection_count + streams.size()),
                     static_cast<std::uint16_t>(kServer.port + streams.size() / 2 % 8),
                     IpProtocol::Tcp}};
      if (!open_stream(stream)) {
        std::this_thread::yield();
        continue;
      }
      streams.push_back(stream);
      for (int count = 0; count < 8; ++count) {
        if (Stream& other = streams[random_.draw_below(streams.size())]; other.is_open) {
          exchange_data(other);
        }
      }
      if (streams.size() % 2 == 0) {
        EXPECT_EQ(send_segment<Direction::Outbound>(streams.back(), kTcpRst, 0),
                  flow::Verdict::Forward);
        streams.back().is_open = false;
      }
    }
  }

  /// The reply passes only if the flow has recorded the request.
  void exchange_data(Stream& stream) {
    EXPECT_EQ(send_segment<Direction::Outbound>(stream, kTcpAck, 1000), flow::Verdict::Forward);
    EXPECT_EQ(context_.flow.public_port, stream.flow.public_port);
    EXPECT_EQ(send_segment<Direction::Inbound>(stream, kTcpAck, 0), flow::Verdict::Forward);
    EXPECT_EQ(context_.flow.private_port, stream.private_key.local_port);
  }

  std::vector<Stream> streams;

 private:
  bool open_stream(Stream& stream) {
    EXPECT_EQ(send_segment<Direction::Outbound>(stream, kTcpSyn, 1), flow::Verdict::NoFlow);
    if (flow::open_flow(context_, *store_.view.state) != flow::OpenResult::Opened) {
      return false;
    }
    stream.flow = context_.flow;
    stream.is_open = true;
    EXPECT_EQ(send_segment<Direction::Inbound>(stream, kTcpSyn | kTcpAck, 0),
              flow::Verdict::Forward);
    return true;
  }

  template <Direction PacketDirection>
  flow::Verdict send_segment(Stream& stream, std::uint8_t flags, std::uint32_t length) {
    context_ = {.view = &store_.view,
                .time_ns = time_ns_,
                .lease_id = stream.flow.lease_id,
                .random_bits = static_cast<std::uint32_t>(random_())};
    if constexpr (PacketDirection == Direction::Outbound) {
      context_.key = stream.private_key;
      context_.segment = {stream.sequence, stream.sequence + length, 1, 1000, flags};
      stream.sequence += length;
    } else {
      context_.key = stream.flow.get_key(Direction::Inbound);
      context_.segment = {(flags & kTcpSyn) == 0, 1,
                          stream.sequence + (std::uint32_t{stream.flow.sequence_shift} << 16), 1000,
                          flags};
    }
    // A kernel program would pass a contended packet to the agent.
    flow::Verdict verdict = flow::Verdict::Contended;
    while (verdict == flow::Verdict::Contended) {
      verdict = flow::track_packet<PacketDirection>(context_, *store_.view.state);
    }
    return verdict;
  }

  const SharedStore& store_;
  flow::Context context_{};
  Random random_;
  std::uint32_t index_;
  std::uint64_t time_ns_;
};

TEST_F(TranslatorTest, ConcurrentProgramsLoseNoUpdateAndShareNoTuple) {
  constexpr std::size_t kProgramCount = 4;
  constexpr std::size_t kConnectionCount = 4000;
  constexpr std::uint32_t kBlockCount = 20;
  const auto shared_store = std::make_shared<SharedStore>();
  gateway.min_ports_per_vm = kBlockCount * 64;
  gateway.tcp_transitory_timeout = gateway.reuse_delay = 1h;
  translator = std::make_unique<Translator>(options, *shared_store, sink, current_time);
  store = shared_store;
  translator->set_gateway(gateway, current_time);
  vm = add_vm();
  grant_blocks(kBlockCount);
  advance_time(1ms);
  const std::size_t initial_table_count = shared_store->get_table_count();
  std::deque<Program> programs;
  std::atomic<std::size_t> running_count = kProgramCount;
  {
    std::vector<std::jthread> threads;
    for (std::uint32_t index = 0; index < kProgramCount; ++index) {
      Program& program =
          programs.emplace_back(*shared_store, index, current_time.time_since_epoch().count());
      threads.emplace_back([&] {
        program.run_connections(kConnectionCount);
        --running_count;
      });
    }
    for (int step = 1; running_count != 0; ++step) {
      translator->poll_signals(current_time);
      advance_time(20us);
      if (step % 64 == 0) {
        restart_translator();
      }
    }
  }

  advance_time(10s);
  std::set<std::pair<std::uint16_t, std::uint16_t>> live_ports;
  for (Program& program : programs) {
    for (Stream& stream : program.streams) {
      if (stream.is_open) {
        program.exchange_data(stream);
        EXPECT_TRUE(live_ports.emplace(stream.flow.public_port, stream.flow.remote_port).second);
      }
    }
  }
  EXPECT_GT(shared_store->get_table_count(), initial_table_count);
  EXPECT_EQ(get_counters().live_flow_count, kProgramCount * kConnectionCount / 2);
}

TEST_F(TranslatorTest, ConcurrentProgramsGiveEachSocketOneMapping) {
  constexpr std::uint16_t kProgramCount = 4;
  constexpr std::uint16_t kSocketCount = 2000;
  constexpr std::uint32_t kBlockCount = 48;
  const auto shared_store = std::make_shared<SharedStore>();
  gateway.min_ports_per_vm = kBlockCount * 64;
  gateway.has_endpoint_independent_mapping = true;
  translator = std::make_unique<Translator>(options, *shared_store, sink, current_time);
  store = shared_store;
  translator->set_gateway(gateway, current_time);
  vm = add_vm();
  grant_blocks(kBlockCount);
  // The translator never reaches this time, so it takes no stalled thread's claim for abandoned.
  const MonotonicTime packet_time = current_time + 24h;
  // Each program sends from every socket in turn, to a server port of its own.
  const auto open_flows = [&](std::uint16_t server_port, std::vector<std::uint16_t>& public_ports) {
    for (Random random(server_port); public_ports.size() < kSocketCount;) {
      flow::Context context{
          .view = &shared_store->view,
          .time_ns = static_cast<std::uint64_t>(packet_time.time_since_epoch().count()),
          .key = {kVmAddress.get_value(), kServer.address.get_value(),
                  static_cast<std::uint16_t>(public_ports.size()), server_port, IpProtocol::Udp},
          .random_bits = static_cast<std::uint32_t>(random())};
      if (flow::open_flow(context, *shared_store->view.state) == flow::OpenResult::Opened) {
        public_ports.push_back(context.flow.public_port);
      } else {
        std::this_thread::yield();
      }
    }
  };
  std::array<std::vector<std::uint16_t>, kProgramCount> public_ports;
  std::atomic<std::size_t> running_count = kProgramCount;
  {
    std::vector<std::jthread> threads;
    threads.reserve(kProgramCount);
    for (std::uint16_t index = 0; index < kProgramCount; ++index) {
      threads.emplace_back([&, index] {
        open_flows(4000 + index, public_ports[index]);
        --running_count;
      });
    }
    while (running_count != 0) {
      translator->poll_signals(current_time);
      advance_time(20us);
    }
  }

  EXPECT_EQ(std::ranges::count(public_ports, public_ports[0]), kProgramCount);
  EXPECT_EQ(std::set(public_ports[0].begin(), public_ports[0].end()).size(), kSocketCount);
}

class PreemptedOpeningTest : public TranslatorTest {
 protected:
  PreemptedOpeningTest() : TranslatorTest(/*is_shared=*/true) { grant_blocks(1); }

  /// Returns the context of a program whose lookup of a datagram from kClient has found no flow.
  flow::Context miss_lookup() {
    view = {.state = store->find_state(vm),
            .tables = {store->find_table(vm, 0), store->find_table(vm, 1)},
            .listener = &listener};
    flow::Context context{
        .view = &view,
        .time_ns = static_cast<std::uint64_t>(current_time.time_since_epoch().count()),
        .key = {kClient.address.get_value(), kServer.address.get_value(), kClient.port,
                kServer.port, IpProtocol::Udp}};
    EXPECT_EQ(flow::track_packet<Direction::Outbound>(context, *view.state), flow::Verdict::NoFlow);
    return context;
  }

  SharedStore listener;
  flow::TableView view;
};

TEST_F(PreemptedOpeningTest, OpensNoSecondFlowForOneSocket) {
  flow::Context context = miss_lookup();
  const Endpoint public_endpoint = send_datagram(vm, kClient.port).value();

  EXPECT_NE(flow::open_flow(context, *view.state), flow::OpenResult::Opened);

  EXPECT_EQ(flow::track_packet<Direction::Outbound>(context, *view.state), flow::Verdict::Forward);
  EXPECT_EQ(context.flow.public_port, public_endpoint.port);
  EXPECT_EQ(view.state->record_count, 1);
}

TEST_F(PreemptedOpeningTest, ClaimOfAKilledWriterBlocksItsSocketOnlyBriefly) {
  flow::Context context = miss_lookup();
  ASSERT_EQ(flow::open_flow(context, *view.state), flow::OpenResult::Opened);
  flow::find_record(context, context.slot)->control.state = FlowState::Claimed;
  EXPECT_FALSE(send_datagram(vm, kClient.port));
  EXPECT_TRUE(send_datagram(vm, kClient.port + 1));
  advance_time(1s);
  EXPECT_TRUE(send_datagram(vm, kClient.port));
}

}  // namespace
}  // namespace blocknat::nat
