#include "api/status/service_alerts.h"

#include <gtest/gtest.h>

#include "protocol/diagnostics.pb.h"
#include "tests/controller/test_region.h"

namespace blocknat::api {
namespace {

class BorderOutageTest : public testing::Test, protected controller::TestRegion {
 protected:
  bool reports_outage(std::size_t index) {
    return describe_border_outage(get_controller(index), summarize_borders(get_controller(index)))
        .has_value();
  }

  void set_borders_connected(bool is_connected) {
    for (controller::TestBorder& border : borders) {
      border.is_connected = is_connected;
    }
  }
};

TEST_F(BorderOutageTest, SilentBordersAreAnOutage) {
  run_for(5s);
  EXPECT_FALSE(reports_outage(0));
  set_borders_connected(false);
  run_for(2s);
  EXPECT_TRUE(reports_outage(0));
}

TEST_F(BorderOutageTest, SilentBordersAreNoOutageWhileAConnectedHostReachesOne) {
  const auto report_reachability = [&](bool is_reachable) {
    proto::HostUsage usage;
    usage.set_is_complete(true);
    usage.set_reaches_forwarding_border(is_reachable);
    agents[0].report.set_statistics(usage.SerializeAsString());
    run_for(2s);
  };
  run_for(5s);
  set_borders_connected(false);
  report_reachability(true);
  EXPECT_FALSE(reports_outage(0));
  report_reachability(false);
  EXPECT_TRUE(reports_outage(0));
  report_reachability(true);
  agents[0].is_connected = false;
  run_for(5s);
  EXPECT_TRUE(reports_outage(0));
}

TEST_F(BorderOutageTest, HostIsNamedOnlyWhileItReportsThatItLacksAForwardingBorder) {
  const auto has_alert_after = [&](bool lacks_border) {
    proto::HostUsage usage;
    usage.set_is_complete(true);
    usage.set_lacks_border(lacks_border);
    agents[0].report.set_statistics(usage.SerializeAsString());
    run_for(5s);
    const auto alerts =
        list_service_alerts(get_controller(0), summarize_borders(get_controller(0)));
    return std::ranges::count(alerts, "HostWithoutBorder", &ServiceAlert::name) != 0;
  };
  // The first report is also that of an agent that lacks the field.
  EXPECT_FALSE(has_alert_after(false));
  EXPECT_TRUE(has_alert_after(true));
  EXPECT_FALSE(has_alert_after(false));
  set_borders_connected(false);
  EXPECT_FALSE(has_alert_after(true));
}

TEST_F(BorderOutageTest, ResumedControllersGiveTheBordersTimeToReconnect) {
  for (const bool is_paused : {true, false}) {
    for (std::size_t index = 0; index < 3; ++index) {
      set_controller_paused(index, is_paused);
    }
    set_borders_connected(false);
    run_for(is_paused ? 18s : 1s);
  }
  EXPECT_FALSE(reports_outage(0));
  run_for(5s);
  EXPECT_TRUE(reports_outage(0));
}

TEST_F(BorderOutageTest, TimerThatPrecedesEveryInputDetectsTheStallToo) {
  set_controller_paused(2, true);
  set_borders_connected(false);
  run_for(18s);
  get_controller(2).handle_timeout(get_controller(0).get_next_deadline() - 500ms, {});
  set_controller_paused(2, false);
  run_for(1s);
  EXPECT_FALSE(reports_outage(2));
  run_for(5s);
  EXPECT_TRUE(reports_outage(2));
}

TEST_F(BorderOutageTest, ControllerThatHearsNobodyClaimsNoOutage) {
  kill_controller(1);
  kill_controller(2);
  set_borders_connected(false);
  run_for(10s);
  EXPECT_FALSE(reports_outage(0));
}

}  // namespace
}  // namespace blocknat::api
