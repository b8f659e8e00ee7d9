// The agent opens the memory and the files that a release leaves to its successor.

#include <gtest/gtest.h>

#include <cstring>

#include "agent_runtime/host_file.h"
#include "io/file.h"
#include "protocol/usage.pb.h"
#include "tests/agent/agent_harness.h"

namespace blocknat::agent {
namespace {

constexpr std::uint16_t kSourcePort = 4000;

// The parameter is the name of a release in tests/formats.
class ReleasedStateTest : public testing::TestWithParam<const char*>, public AgentHarness {
 protected:
  static std::filesystem::path get_release_directory() {
    return std::filesystem::path("tests/formats") / GetParam();
  }

  static std::string read_sample(const char* name) {
    return read_file(get_release_directory() / name).value();
  }

  void SetUp() override {
    start_with_lease();
    vm_index_ = table_store->list_vms().at(0);
  }

  nat::VmIndex vm_index_{};
};

using StateRecorderTest = ReleasedStateTest;

// tests/formats/record_release.py runs this.
TEST_F(StateRecorderTest, DISABLED_RecordsTheStateOfThisRelease) {
  const std::uint16_t public_port = send_request(kSourcePort).value().public_endpoint.port;
  const flow::VmState& state = *table_store->find_state(vm_index_);
  const flow::Bucket* buckets = table_store->find_table(vm_index_, state.tables.current_table);
  ASSERT_TRUE(write_file_durably("agent.checkpoint", checkpoint.SerializeAsString()));
  ASSERT_TRUE(
      write_file_durably("agent.vm_state", {reinterpret_cast<const char*>(&state), sizeof state}));
  ASSERT_TRUE(write_file_durably("agent.table", {reinterpret_cast<const char*>(buckets),
                                                 state.tables.bucket_count * sizeof *buckets}));
  ASSERT_TRUE(write_file_durably("agent.port", std::to_string(public_port)));
}

TEST_P(ReleasedStateTest, SuccessorKeepsTheFlow) {
  const std::string state_bytes = read_sample("agent.vm_state");
  const std::string table_bytes = read_sample("agent.table");
  const auto public_port = static_cast<std::uint16_t>(std::stoi(read_sample("agent.port")));
  const TunneledPacket request{.lease_id = LeaseId(1),
                               .public_endpoint = {kPublicAddress, public_port}};
  ASSERT_FALSE(send_reply(request));

  core.reset();
  is_controller_answering = false;
  flow::VmState& state = *table_store->find_state(vm_index_);
  ASSERT_EQ(state_bytes.size(), sizeof state);
  std::memcpy(&state, state_bytes.data(), sizeof state);
  ASSERT_EQ(table_bytes.size(), state.tables.bucket_count * sizeof(flow::Bucket));
  std::memcpy(
      table_store->create_table(vm_index_, state.tables.current_table, state.tables.bucket_count)
          .value(),
      table_bytes.data(), table_bytes.size());
  ASSERT_TRUE(checkpoint.ParseFromString(read_sample("agent.checkpoint")));
  ASSERT_TRUE(resume_process());

  EXPECT_TRUE(send_reply(request));
  EXPECT_EQ(send_request(kSourcePort).value().public_endpoint, request.public_endpoint);
}

TEST_P(ReleasedStateTest, DeclarationListsTheVmOfItsHostOnly) {
  EventLoop loop;
  proto::HostConfig config;
  const auto load_declaration = [&](const char* host_name) {
    return HostFile(loop, get_release_directory(), "declaration", host_name).load_message(config);
  };

  ASSERT_TRUE(load_declaration("host-0"));
  ASSERT_EQ(config.vms_size(), 1);
  EXPECT_EQ(config.vms(0).name(), "vm-0");
  EXPECT_FALSE(load_declaration("host-1"));
}

INSTANTIATE_TEST_SUITE_P(Releases, ReleasedStateTest, testing::Values("3ece287", "0.2.0", "0.3.0"));

TEST(ReleasedUsageTest, FileHasTheHostsPeriod) {
  EventLoop loop;
  proto::UsageLedgerState state;
  ASSERT_TRUE(HostFile(loop, "tests/formats/0.3.0", "usage", "host-0").load_message(state));
  ASSERT_FALSE(state.periods().empty());
  EXPECT_EQ(state.periods(0).host(), "host-0");
  EXPECT_EQ(state.periods(0).gateways_size(), 1);
}

}  // namespace
}  // namespace blocknat::agent
