// A process that is the only writer of its tables is killed at an arbitrary instruction, while it
// opens, closes, sweeps and moves flows. Its successor must find every flow that had a reply.

#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "tests/agent/nat/translator_fixture.h"

namespace blocknat::nat {
namespace {

constexpr std::uint32_t kMaxBucketCount = 8192;
constexpr std::uint32_t kMaxConnectionCount = 60'000;
constexpr std::uint32_t kBlockCount = 4;

struct SharedMemory {
  flow::VmState state;
  flow::Bucket tables[2][kMaxBucketCount];
  /// The endpoints' view. A connection has a port once it is established and stays open.
  Endpoint public_endpoints[kMaxConnectionCount];
  std::atomic<std::uint32_t> connection_count;
  std::atomic<MonotonicTime> time;
};

/// Has one VM.
class SharedMemoryStore : public TableStore {
 public:
  explicit SharedMemoryStore(SharedMemory& memory) : memory_(memory) {}

  std::vector<VmIndex> list_vms() override {
    return std::vector<VmIndex>(memory_.state.vm_id != 0, 1);
  }
  flow::VmState* find_state(VmIndex /*vm_index*/) override { return &memory_.state; }
  Result<flow::Bucket*> create_table(VmIndex /*vm_index*/, std::uint32_t table,
                                     std::uint32_t bucket_count) override {
    BLOCKNAT_CHECK(bucket_count <= kMaxBucketCount);
    std::fill_n(memory_.tables[table], bucket_count, flow::Bucket{});
    return memory_.tables[table];
  }
  flow::Bucket* find_table(VmIndex /*vm_index*/, std::uint32_t table) override {
    return memory_.tables[table];
  }
  void destroy_table(VmIndex /*vm_index*/, std::uint32_t /*table*/) override {}
  bool is_shared() const override { return false; }

 private:
  SharedMemory& memory_;
};

class KillTest : public TranslatorTest {
 protected:
  ~KillTest() override {
    translator.reset();
    munmap(&memory, sizeof memory);
  }

  void start_with_empty_memory() {
    translator.reset();
    memory.state = {};
    memory.connection_count = 0;
    store = std::make_shared<SharedMemoryStore>(memory);
    translator = std::make_unique<Translator>(options, *store, sink, current_time);
    translator->set_gateway(gateway, current_time);
    vm = add_vm();
    grant_blocks(kBlockCount);
    deny_grants();
    memory.time = current_time;
  }

  Connection make_connection(std::uint32_t index) const {
    return {.vm_index = vm,
            .client = {kVmAddress, static_cast<std::uint16_t>(index + 1)},
            .server = {kServer.address, static_cast<std::uint16_t>(1000 + index % 1000)}};
  }

  /// Closes every other connection. A failure ends the process.
  [[noreturn]] void run_connections() {
    while (memory.connection_count < kMaxConnectionCount && !HasFailure()) {
      const std::uint32_t index = memory.connection_count;
      memory.public_endpoints[index] = {};
      ++memory.connection_count;
      Connection connection = open_connection(make_connection(index));
      if (index % 2 == 0) {
        close_connection(connection);
      } else {
        memory.public_endpoints[index].address = connection.public_endpoint.address;
        flow::store_shared(memory.public_endpoints[index].port, connection.public_endpoint.port);
      }
      memory.time = current_time + 10ms;
      advance_time(10ms);
    }
    while (!HasFailure()) {
      pause();
    }
    _exit(1);
  }

  void kill_writer_at(std::uint32_t connection_count) {
    const pid_t child = fork();
    ASSERT_NE(child, -1);
    if (child == 0) {
      run_connections();
    }
    int status = 0;
    while (memory.connection_count < connection_count) {
      ASSERT_EQ(waitpid(child, &status, WNOHANG), 0) << "the writer has failed";
      std::this_thread::sleep_for(20us);
    }
    kill(child, SIGKILL);
    ASSERT_EQ(waitpid(child, &status, 0), child);
    ASSERT_TRUE(WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL);
  }

  /// Sends data both ways on each connection that is open, and returns their number.
  std::uint32_t check_connections() {
    std::uint32_t open_count = 0;
    for (std::uint32_t index = 0; index < memory.connection_count; ++index) {
      const Endpoint endpoint = memory.public_endpoints[index];
      if (endpoint.port == 0) {
        continue;
      }
      ++open_count;
      const Connection connection = make_connection(index);
      const auto request = send_outbound(
          vm, make_tcp_packet({connection.client, connection.server, connection.client_sequence + 1,
                               connection.server_sequence + 1, kTcpAck, connection.window}));
      EXPECT_EQ(parse_valid_packet(request.value()).source, endpoint);
      const std::uint32_t sequence =
          view_header<TcpHeader>(request.value().data() + sizeof(Ipv4Header)).sequence.get();
      const auto reply = send_inbound(make_tcp_packet(
          {connection.server, endpoint, connection.server_sequence + 1, sequence, kTcpAck}));
      EXPECT_EQ(parse_valid_packet(reply.value().packet).destination, connection.client);
    }
    return open_count;
  }

  SharedMemory& memory = *static_cast<SharedMemory*>(mmap(
      nullptr, sizeof(SharedMemory), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
};

TEST_F(KillTest, SuccessorOfTheOnlyWriterKeepsEveryConnectionAndCorrectsTheCounters) {
  gateway.min_ports_per_vm = kBlockCount * gateway.block_size;
  gateway.reuse_delay = gateway.tcp_transitory_timeout = 1s;
  Random random(1);
  for (int round = 0; round < 200 && !HasFailure(); ++round) {
    start_with_empty_memory();
    kill_writer_at(100 + random.draw_below(2000));
    current_time = memory.time;
    // Its memory is outdated, so only its declaration is used.
    restart_translator();

    const std::uint32_t open_count = check_connections();
    advance_time(70s);

    EXPECT_EQ(check_connections(), open_count);
    EXPECT_EQ(memory.state.tables.previous_bucket_count, 0U);
    std::uint32_t live_count = 0;
    translator->visit_flows([&](const FlowInfo& /*flow*/) { return ++live_count != 0; });
    // The connection in progress may remain.
    EXPECT_LE(live_count - open_count, 1U);
    EXPECT_EQ(get_counters().live_flow_count, live_count);
  }
}

}  // namespace
}  // namespace blocknat::nat
