#include "border/paths/uplink_monitor.h"

#include <gtest/gtest.h>

namespace blocknat::border {
namespace {

class UplinkMonitorTest : public testing::Test {
 protected:
  /// The counts are those of each 100 ms.
  void run_traffic(Duration duration, std::uint64_t received_count, std::uint64_t sent_count) {
    for (const MonotonicTime end_time = time_ + duration; time_ < end_time; time_ += 100ms) {
      monitor_.record_counts(received_count_ += received_count, sent_count_ += sent_count, time_);
    }
  }

  UplinkMonitor monitor_;
  MonotonicTime time_{100s};
  std::uint64_t received_count_ = 0;
  std::uint64_t sent_count_ = 0;
};

TEST_F(UplinkMonitorTest, SuspectsAnOutageWhileSteadyTrafficIsUnanswered) {
  run_traffic(2s, 1, 10);
  EXPECT_FALSE(monitor_.is_idle());
  run_traffic(4s, 0, 10);
  EXPECT_TRUE(monitor_.suspects_outage());
  run_traffic(100ms, 1, 10);
  EXPECT_FALSE(monitor_.suspects_outage());
}

TEST_F(UplinkMonitorTest, TrafficThatEndsInBothDirectionsIsNoOutage) {
  run_traffic(2s, 100, 100);
  run_traffic(60s, 0, 0);
  EXPECT_TRUE(monitor_.is_idle());
  EXPECT_FALSE(monitor_.suspects_outage());
}

TEST_F(UplinkMonitorTest, ReportedSteadyTrafficReplacesALostDisk) {
  run_traffic(5s, 0, 10);
  EXPECT_EQ(monitor_.get_history(time_), tunnel::UplinkHistory::Unknown);
  monitor_.restore_history(tunnel::UplinkHistory::SteadyTraffic, time_);
  run_traffic(100ms, 0, 0);
  EXPECT_TRUE(monitor_.suspects_outage());
  EXPECT_EQ(monitor_.get_history(time_), tunnel::UplinkHistory::Outage);

  run_traffic(UplinkMonitor::kMaxOutageDuration, 0, 10);
  monitor_.restore_history(tunnel::UplinkHistory::Outage, time_);
  run_traffic(100ms, 0, 10);
  EXPECT_FALSE(monitor_.suspects_outage());
  EXPECT_EQ(monitor_.get_history(time_), tunnel::UplinkHistory::NoSteadyTraffic);
}

TEST_F(UplinkMonitorTest, ReportedOutageContinuesWithoutSentPackets) {
  monitor_.restore_history(tunnel::UplinkHistory::Outage, time_);
  run_traffic(10s, 0, 0);
  EXPECT_TRUE(monitor_.suspects_outage());
}

TEST_F(UplinkMonitorTest, ReportedOutageIsObsoleteAfterAReception) {
  run_traffic(100ms, 1, 0);
  monitor_.restore_history(tunnel::UplinkHistory::Outage, time_);
  run_traffic(10s, 0, 0);
  EXPECT_FALSE(monitor_.suspects_outage());
  EXPECT_EQ(monitor_.get_history(time_), tunnel::UplinkHistory::SteadyTraffic);
}

TEST_F(UplinkMonitorTest, PauseAfterABurstIsNoOutage) {
  run_traffic(10s, 0, 100);
  EXPECT_FALSE(monitor_.suspects_outage());
  run_traffic(500ms, 100, 100);
  run_traffic(10s, 0, 100);
  EXPECT_FALSE(monitor_.suspects_outage());
}

TEST_F(UplinkMonitorTest, DirectPacketsCountOnlyOnceTheUplinkIsIdle) {
  run_traffic(2s, 1, 0);
  run_traffic(1s, 0, 0);
  monitor_.record_direct_count(1000);
  run_traffic(10s, 0, 0);
  EXPECT_FALSE(monitor_.suspects_outage());
  monitor_.record_direct_count(1100);
  run_traffic(100ms, 0, 0);
  EXPECT_TRUE(monitor_.suspects_outage());
  run_traffic(2s, 1, 0);
  run_traffic(10s, 0, 0);
  EXPECT_FALSE(monitor_.suspects_outage());
}

TEST_F(UplinkMonitorTest, FlapsOfTheLinkDoNotHideAnOutage) {
  run_traffic(2s, 1, 10);
  for (const Duration pause : {2s, 10s, 10s}) {
    run_traffic(pause, 0, 10);
    run_traffic(600ms, 1, 10);
  }
  run_traffic(4s, 0, 10);
  EXPECT_TRUE(monitor_.suspects_outage());
}

TEST_F(UplinkMonitorTest, PredecessorsSuspicionLastsUntilTheNextReception) {
  monitor_.assume_steady_traffic(time_);
  monitor_.assume_outage();
  run_traffic(60s, 0, 0);
  EXPECT_TRUE(monitor_.suspects_outage());
  run_traffic(100ms, 1, 0);
  run_traffic(10s, 0, 0);
  EXPECT_FALSE(monitor_.suspects_outage());
}

TEST_F(UplinkMonitorTest, OneWayTrafficIsNoOutageForEver) {
  run_traffic(2s, 1, 10);
  run_traffic(UplinkMonitor::kMaxOutageDuration, 0, 10);
  EXPECT_FALSE(monitor_.suspects_outage());
}

/// Another border receives the traffic, and reports each reception 200 ms later.
class PeerReceptionTest : public UplinkMonitorTest {
 protected:
  void run_peer_traffic(Duration duration, std::uint64_t sent_count) {
    for (const MonotonicTime end_time = time_ + duration; time_ < end_time;) {
      const MonotonicTime reception_time = time_;
      run_traffic(200ms, 0, sent_count);
      monitor_.set_peer_reception_time(reception_time);
    }
  }
};

TEST_F(PeerReceptionTest, SuspicionStartsAndEndsWithAnotherBordersTraffic) {
  run_peer_traffic(10s, 10);
  EXPECT_FALSE(monitor_.is_idle());
  run_traffic(4s, 0, 10);
  EXPECT_TRUE(monitor_.suspects_outage());
  run_peer_traffic(200ms, 0);
  run_traffic(10s, 0, 0);
  EXPECT_FALSE(monitor_.suspects_outage());
  EXPECT_EQ(monitor_.get_local_reception_time(), MonotonicTime::min());
}

TEST_F(PeerReceptionTest, OnlyPacketsAfterTheReceptionAreUnanswered) {
  for (const bool is_sent_after_reception : {false, true}) {
    run_peer_traffic(2s, 0);
    const MonotonicTime reception_time = time_;
    run_traffic(100ms, 0, is_sent_after_reception ? 0 : 500);
    run_traffic(100ms, 0, is_sent_after_reception ? 500 : 0);
    monitor_.set_peer_reception_time(reception_time);
    run_traffic(10s, 0, 0);
    EXPECT_EQ(monitor_.suspects_outage(), is_sent_after_reception);
  }
}

TEST_F(PeerReceptionTest, ReceptionBeforeARestartDoesNotEndThePredecessorsSuspicion) {
  monitor_.assume_steady_traffic(time_);
  monitor_.assume_outage();
  monitor_.set_peer_reception_time(time_ - 2s);
  run_traffic(10s, 0, 0);
  EXPECT_TRUE(monitor_.suspects_outage());
}

TEST_F(UplinkMonitorTest, ExpectsAnOutageBeforeTheUplinkIsIdle) {
  run_traffic(2s, 1, 0);
  run_traffic(500ms, 0, 100);
  EXPECT_FALSE(monitor_.expects_outage());
  run_traffic(500ms, 0, 0);
  EXPECT_TRUE(monitor_.expects_outage());
  EXPECT_FALSE(monitor_.suspects_outage());
}

TEST_F(UplinkMonitorTest, OutageSoonAfterARestartIsSuspected) {
  monitor_.assume_steady_traffic(time_);
  run_traffic(5s, 0, 0);
  run_traffic(500ms, 1, 10);
  run_traffic(4s, 0, 10);
  EXPECT_TRUE(monitor_.suspects_outage());
}

TEST_F(PeerReceptionTest, ReportAfterAPartitionEndsOnlyAnEarlierSuspicion) {
  run_peer_traffic(2s, 0);
  const MonotonicTime start_time = time_;
  run_traffic(10s, 0, 10);
  run_traffic(60s, 0, 0);
  for (const Duration offset : {5s, 15s}) {
    monitor_.set_peer_reception_time(start_time + offset);
    run_traffic(100ms, 0, 0);
    EXPECT_EQ(monitor_.suspects_outage(), offset == 5s);
  }
}

TEST_F(UplinkMonitorTest, ReceptionDuringAPauseIsNotReportedToPeers) {
  run_traffic(2s, 1, 0);
  const MonotonicTime reception_time = time_ - 100ms;
  time_ += 10s;
  run_traffic(100ms, 1, 0);
  EXPECT_EQ(monitor_.get_local_reception_time(), reception_time);
}

}  // namespace
}  // namespace blocknat::border
