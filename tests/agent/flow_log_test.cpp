#include "agent_runtime/flow_log.h"

#include <gtest/gtest.h>

#include <boost/json.hpp>
#include <fstream>

#include "tests/support/temporary_directory.h"

namespace blocknat::agent {
namespace {

class FlowLogTest : public testing::Test {
 protected:
  std::vector<boost::json::value> read_records() const {
    std::vector<boost::json::value> records;
    std::ifstream file(path);
    for (std::string line; std::getline(file, line);) {
      records.push_back(boost::json::parse(line));
    }
    return records;
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "flows.jsonl";
};

TEST_F(FlowLogTest, NamesVmAndEndpointsOnOneLine) {
  proto::Vm vm;
  vm.set_name("vm\"\n0");
  FlowLog log(path);
  log.record_event(nat::FlowEvent::Created, {.public_endpoint = {{203, 0, 113, 1}, 1024}}, vm);
  log.close();

  const auto records = read_records();
  ASSERT_EQ(records.size(), 1);
  EXPECT_EQ(records[0].at("vm").as_string(), vm.name());
  EXPECT_EQ(records[0].at("public"), "203.0.113.1:1024");
  EXPECT_EQ(records[0].at("event"), "created");
}

TEST_F(FlowLogTest, SuccessorWritesTheEventsOfAPausedLogOnce) {
  FlowLog log(path);
  ASSERT_TRUE(log.request_pause());
  log.record_event(nat::FlowEvent::Created, {}, {});
  log.record_lost_events(3);
  log.close();
  EXPECT_TRUE(read_records().empty());

  FlowLog successor(path);
  successor.add_lines(log.list_unwritten_lines());
  successor.close();

  const auto records = read_records();
  ASSERT_EQ(records.size(), 2);
  EXPECT_EQ(records[0].at("event"), "created");
  EXPECT_EQ(records[1].at("dropped_events"), 3);
}

TEST_F(FlowLogTest, WritesTheEventsOfAPauseAfterAFailedHandover) {
  FlowLog log(path);
  ASSERT_TRUE(log.request_pause());
  log.record_event(nat::FlowEvent::Created, {}, {});
  log.close();
  log.resume_writing();
  log.close();

  EXPECT_EQ(read_records().size(), 1);
}

TEST_F(FlowLogTest, ReplacesThePartialLastLineOfACrash) {
  for (const char* contents : {"{\"vers", "{}\n{\"vers", "{}\n"}) {
    std::ofstream(path) << contents;
    FlowLog log(path);
    log.record_event(nat::FlowEvent::Created, {}, {});
    log.close();

    const auto records = read_records();
    ASSERT_EQ(records.size(), 1 + std::ranges::count(std::string_view(contents), '\n'));
    EXPECT_EQ(records.back().at("event"), "created");
  }
}

TEST_F(FlowLogTest, AccountsForEveryEventWhenQueueOverflows) {
  constexpr int kEventCount = 1000;
  FlowLog log(path, 2);
  for (int index = 0; index < kEventCount; ++index) {
    log.record_event(nat::FlowEvent::Created, {}, {});
  }
  log.close();

  std::int64_t accounted_count = 0;
  for (const boost::json::value& record : read_records()) {
    accounted_count += record.at("event") == "gap" ? record.at("dropped_events").as_int64() : 1;
  }
  EXPECT_EQ(accounted_count, kEventCount);
  EXPECT_GT(log.get_dropped_count(), 0);
}

TEST_F(FlowLogTest, CountsEventsThatCannotBeWritten) {
  FlowLog log(directory.get_path());
  log.record_event(nat::FlowEvent::Created, {}, {});
  log.close();
  EXPECT_EQ(log.get_dropped_count(), 1);
}

}  // namespace
}  // namespace blocknat::agent
