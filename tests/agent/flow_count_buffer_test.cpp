#include "agent_runtime/flow_count_buffer.h"

#include <gtest/gtest.h>

#include <boost/json.hpp>

#include "tests/support/temporary_directory.h"

namespace blocknat::agent {
namespace {

using flow::Direction;

/// The log is paused, so its queue shows what the buffer has passed on.
class FlowCountBufferTest : public testing::Test {
 protected:
  FlowCountBufferTest() {
    vm.emplace().set_name("web");
    log.request_pause();
  }

  FlowCountBuffer create_buffer(FlowCountOptions options) {
    return {loop, log, [this](VmId) { return vm ? &*vm : nullptr; }, options};
  }

  static flow::CountRecord make_record(std::uint16_t port, Direction direction) {
    return {{.vm_id = 1, .private_port = port}, flow::make_counts(direction, 2, 100)};
  }

  std::vector<boost::json::value> list_events() const {
    std::vector<boost::json::value> events;
    for (const std::string& line : log.list_unwritten_lines()) {
      events.push_back(boost::json::parse(line));
    }
    return events;
  }

  TemporaryDirectory directory;
  EventLoop loop;
  FlowLog log{directory.get_path() / "flows.jsonl", /*max_queued_events=*/4};
  std::optional<proto::Vm> vm;
};

TEST_F(FlowCountBufferTest, LogsOneSumForEachFlowWithTheNameOfARemovedVm) {
  FlowCountBuffer buffer = create_buffer({.delay = 1ms});
  buffer.remember_vm(VmId(1));
  vm.reset();
  buffer.add_counts(make_record(1, Direction::Outbound));
  buffer.add_counts(make_record(2, Direction::Inbound));
  buffer.add_counts(make_record(1, Direction::Inbound));
  buffer.add_counts(make_record(1, Direction::Inbound));
  EXPECT_TRUE(list_events().empty());

  ASSERT_TRUE(loop.run_until([&] { return list_events().size() == 2; }, 60s));
  const boost::json::value event = list_events().front();
  EXPECT_EQ(event.at("event"), "traffic");
  EXPECT_EQ(event.at("vm"), "web");
  EXPECT_EQ(event.at("outbound_packets"), 2);
  EXPECT_EQ(event.at("outbound_bytes"), 100);
  EXPECT_EQ(event.at("inbound_packets"), 4);
  EXPECT_EQ(event.at("inbound_bytes"), 200);
}

TEST_F(FlowCountBufferTest, SuccessorGetsTheSumsOfAttachedVmsOnly) {
  FlowCountBuffer buffer = create_buffer({});
  buffer.add_counts(make_record(1, Direction::Outbound));
  const std::string bytes = buffer.export_counts();
  EXPECT_TRUE(list_events().empty());
  create_buffer({}).import_counts(bytes);
  EXPECT_EQ(list_events().size(), 1);

  vm.reset();
  EXPECT_EQ(buffer.export_counts(), "");
  buffer.flush_counts();

  ASSERT_EQ(list_events().size(), 2);
  for (const boost::json::value& event : list_events()) {
    EXPECT_EQ(event.at("vm"), "web");
    EXPECT_EQ(event.at("outbound_bytes"), 100);
  }
}

TEST_F(FlowCountBufferTest, ExcessFlowsBecomeAGapAndLeaveRoomForOtherEvents) {
  FlowCountBuffer buffer = create_buffer({.max_flow_count = 5});
  for (std::uint16_t port = 1; port <= 10; ++port) {
    buffer.add_counts(make_record(port, Direction::Outbound));
  }
  log.record_event(nat::FlowEvent::Created, {}, *vm);
  buffer.flush_counts();

  std::string kinds;
  for (const boost::json::value& event : list_events()) {
    kinds += event.at("event").as_string().front();
  }
  EXPECT_EQ(kinds, "ttctttttg");
  EXPECT_EQ(log.get_dropped_count(), 3);
}

}  // namespace
}  // namespace blocknat::agent
