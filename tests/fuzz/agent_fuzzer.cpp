// Fuzzes what an agent receives: control updates, tunnel datagrams and stand-in link datagrams.

#include <fuzzer/FuzzedDataProvider.h>
#include <google/protobuf/text_format.h>

#include "agent/agent_core.h"
#include "base/check.h"
#include "tests/agent/stub_environment.h"

namespace blocknat::agent {
namespace {

constexpr Endpoint kPeer{{10, 1, 0, 1}, 6081};
constexpr const char* kHostState = R"(
  revision { epoch: 1 sequence: 1 } incarnation: 1 config_digest: 1
  config {
    host { uid: 1 }
    borders { uid: 1 underlay_address: 0x0a010001 underlay_port: 6081 }
    gateways { floor_ports_per_vm: 64 gateway { uid: 1 block_size: 64 udp_timeout_ms: 1000 } }
    vms { attachment_id: 1 gateway_uid: 1 address: 0x0a000005 interface: "udp:10.1.0.1:6081/0" }
  }
  leases { lease_id: 1 gateway_id: 1 address: 0xcb007101 first_port: 1024 port_count: 64
           vm_ids: 1 })";

class DiscardingEnvironment final : public StubEnvironment, public DatagramSink {
 public:
  void send_report(HostIndex /*host_index*/, const proto::AgentReport& report) override {
    process_nonce = report.process_nonce();
  }
  void send_datagrams(std::span<const Datagram> /*datagrams*/) override {}

  std::uint64_t process_nonce = 0;
};

void run_agent(FuzzedDataProvider& input) {
  const google::protobuf::LogSilencer silencer;
  DiscardingEnvironment environment;
  MonotonicTime current_time{1s};
  AgentCore core({{.name = "host-0"}}, environment, environment, &environment, current_time);
  core.handle_session_open(0, current_time);
  proto::AgentUpdate update;
  BLOCKNAT_CHECK(google::protobuf::TextFormat::ParseFromString(kHostState, &update));
  update.set_process_nonce(environment.process_nonce);
  core.handle_update(0, update, current_time);
  BLOCKNAT_CHECK(core.get_hosts().front()->is_registered());

  while (input.remaining_bytes() > 0) {
    const int event = input.ConsumeIntegralInRange(0, 2);
    const std::string text = input.ConsumeRandomLengthString();
    std::vector<std::uint8_t> bytes(text.begin(), text.end());
    const std::array datagrams = {Datagram{kPeer, bytes}};
    if (event == 0) {
      core.handle_tunnel_datagrams(datagrams, current_time);
    } else if (event == 1) {
      core.handle_link_datagrams(datagrams, current_time);
    } else if (update.MergeFromString(text)) {
      update.set_config_digest(update.config_digest() + 1);
      core.handle_update(0, update, current_time);
    }
    core.handle_timeout(current_time = core.get_next_deadline());
  }
}

}  // namespace
}  // namespace blocknat::agent

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  blocknat::agent::run_agent(input);
  return 0;
}
