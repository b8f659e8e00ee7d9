// The source address of the packet that carries an address probe.

#include <gtest/gtest.h>

#include <set>

#include "border/forwarding/forwarder.h"
#include "border/forwarding/looped_probe.h"
#include "border/paths/probe_source_monitor.h"
#include "tests/border/test_region.h"
#include "tests/support/recording_sink.h"

namespace blocknat::border {
namespace {

constexpr HostId kHostId(1);

constexpr Ipv4Address get_other_address(std::uint8_t index) {
  return {192, 0, 2, index};
}

class ProbeSourceTest : public testing::Test, public UplinkSink {
 protected:
  void assign_other_addresses(std::uint8_t count) {
    for (std::uint8_t index = 0; index < count; ++index) {
      log_.assign_address(get_other_address(index), 64);
    }
    shared_state_.publish_view(install_log(log_, installer_));
  }

  Endpoint loop_probe(std::uint64_t token) {
    tunnel::append_control(bundler_, {}, tunnel::AddressProbe{kHostId, kPublicAddress, token});
    bundler_.flush();
    forwarder_.handle_tunnel_datagram({get_host_underlay(kHostId), sink_.datagrams.back().bytes},
                                      MonotonicTime(100s));
    return std::exchange(last_source_, {});
  }

  std::set<Ipv4Address> collect_sources() {
    std::set<Ipv4Address> sources;
    for (std::uint64_t index = 0; index < kProbeSourceCount; ++index) {
      sources.insert(loop_probe(index * kProbePortCount).address);
    }
    return sources;
  }

  std::set<Ipv4Address> rejected_sources_;

 private:
  void send_packets(PacketBatch packets) override {
    const auto& probe = view_header<LoopedProbe>(packets.front().data());
    last_source_ = {Ipv4Address(probe.ip.source.get()), probe.udp.source_port.get()};
  }
  bool can_loop_packets() const override { return true; }
  bool check_probe_source(Ipv4Address source, MonotonicTime /*current_time*/) override {
    return !rejected_sources_.contains(source);
  }

  TestLog log_{1, 1};
  TableInstaller installer_;
  SharedState shared_state_;
  RecordingSink sink_;
  Bundler bundler_{sink_};
  Forwarder forwarder_{shared_state_, bundler_, *this};
  Endpoint last_source_;
};

TEST_F(ProbeSourceTest, RepetitionHasTheSameSource) {
  assign_other_addresses(40);
  for (std::uint64_t index = 1; index < 100; ++index) {
    const std::uint64_t token = mix_bits(index);
    EXPECT_EQ(loop_probe(token), loop_probe(token & tunnel::AddressProbe::kPathMask));
  }
  EXPECT_EQ(collect_sources().size(), 40U);
}

TEST_F(ProbeSourceTest, AvoidsRejectedSources) {
  assign_other_addresses(3);
  rejected_sources_ = {get_other_address(0), get_other_address(2)};
  EXPECT_EQ(collect_sources(), std::set{get_other_address(1)});
  rejected_sources_.insert(get_other_address(1));
  EXPECT_EQ(collect_sources(), std::set{kPublicAddress});
}

TEST_F(ProbeSourceTest, UsesAnotherAddressIfTheRouterDropsEveryTest) {
  assign_other_addresses(1);
  rejected_sources_ = {get_other_address(0), kPublicAddress};
  EXPECT_EQ(collect_sources(), std::set{get_other_address(0)});
}

TEST(ProbeSourceMonitorTest, RejectsASourceFromATimeoutUntilAnAnswer) {
  ProbeSourceMonitor monitor;
  const MonotonicTime start_time(100s);
  const auto check_source = [&](Duration offset) {
    const auto verdict = monitor.check_source(kPublicAddress, start_time + offset);
    return std::pair(verdict.is_accepted, verdict.is_test_due);
  };

  EXPECT_EQ(check_source(0s), std::pair(true, true));
  EXPECT_EQ(check_source(499ms), std::pair(true, false));
  EXPECT_EQ(check_source(500ms), std::pair(false, false));
  EXPECT_EQ(check_source(1s), std::pair(false, true));
  monitor.handle_answer(kPublicAddress);
  EXPECT_EQ(check_source(1h), std::pair(true, true));
}

}  // namespace
}  // namespace blocknat::border
