#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/random.h"
#include "sim/standin/processes/manifests.h"
#include "sim/standin/processes/network/prefix_cover.h"
#include "sim/standin/report/expectations.h"
#include "tests/standin/test_network.h"

namespace blocknat::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const std::string kTraffic =
    "traffic: [{name: a, tenants: shop, rate: 50, lifetime: {median: 2s}, exchange_interval: "
    "1s}]\n";

/// Continues kTestTopology. Zone 0 has hosts 0 and 1, border 0, and controllers 0 and 1.
std::string make_zone_scenario(const std::string& text) {
  return "  zones: 2\n" + kTraffic + text;
}

std::vector<std::string> list_failures_of(TestNetwork& network) {
  return list_failures(network.plan, {.traffic = network.run_scenario()});
}

TEST(ZoneTest, RejectsFaultsThatCannotApply) {
  for (const auto& [fault, message] : std::map<std::string, std::string>{
           {"action: kill, target: zone, indexes: [2]", "indexes"},
           {"action: kill, target: host, with_leader: true", "requires target zone"},
           {"action: confirm_down, target: border", "must be zone"},
           {"action: evacuate_vms, target: border", "must be host or zone"},
           {"action: evacuate_vms, target: zone", "0 candidates"},
           {"action: evacuate_vms, target: zone, indexes: [0, 1]", "requires a running host"}}) {
    const auto context = make_run_context(
        {.scenario_text =
             kTestTopology + make_zone_scenario(fmt::format("faults: [{{at: 1s, {}}}]", fault))});
    ASSERT_FALSE(context) << fault;
    EXPECT_THAT(context.error().message, HasSubstr(message));
  }
}

TEST(ZoneTest, FaultTakesWholeProcessesAndTheLeader) {
  const auto context = make_run_context(
      {.scenario_text = kTestTopology +
                        make_zone_scenario("faults: [{at: 1s, action: kill, target: zone, indexes: "
                                           "[1], with_leader: true}]"),
       .hosts_per_process = 10});
  ASSERT_TRUE(context);
  std::vector<std::string> names;
  for (const auto* node :
       context->layout.list_fault_nodes(context->plan, context->plan.faults[0], /*leader=*/0)) {
    names.push_back(node->name);
  }
  EXPECT_THAT(names, ElementsAre("controller-0", "border-1", "host-2"));
  EXPECT_THAT(context->layout.agents[1].host_names, ElementsAre("host-2", "host-3"));
  const proto::ApplyRequest request = make_region_manifests(*context).at(0);
  EXPECT_EQ(request.hosts(1).zone(), "zone-0");
  EXPECT_EQ(request.hosts(2).zone(), request.borders(1).zone());
}

TEST(ManifestTest, DeclaresALargeRegionInSeveralRequests) {
  const auto context = make_run_context(
      {.scenario_text =
           "duration: 1s\ntopology: {borders: 1, hosts: 100, tenants: [{name: shop, count: 100, "
           "vms: 70000}]}\ntraffic: [{name: a, tenants: shop, rate: 1}]\n"});
  ASSERT_TRUE(context) << context.error().message;

  const std::vector<proto::ApplyRequest> requests = make_region_manifests(*context);

  ASSERT_EQ(requests.size(), 2U);
  EXPECT_EQ(requests[0].hosts_size(), 100);
  EXPECT_EQ(requests[0].vms_size() + requests[1].vms_size(), context->plan.initial_vm_count);
}

const std::string kEvacuation = make_zone_scenario(R"(faults:
  - {at: 1s, action: kill, target: zone, indexes: [1]}
  - {at: 2s, action: evacuate_vms, target: zone}
expect: {a: {max_evacuation: 2s}})");

TEST(ZoneTest, EvacuationDeclaresTheSameNamesInTheOtherZone) {
  const auto context = make_run_context({.scenario_text = kTestTopology + kEvacuation});
  ASSERT_TRUE(context);
  const proto::ApplyRequest request = make_fault_manifest(*context, 1);
  EXPECT_EQ(request.deletions_size(), 0);
  ASSERT_EQ(request.vms_size(), 10);
  for (const proto::Vm& vm : request.vms()) {
    EXPECT_THAT(vm.host(), testing::AnyOf("host-0", "host-1"));
    EXPECT_GE(context->plan.vms.at(std::stoi(vm.name().substr(3))).host, 2);
  }
}

TEST(ZoneTest, FailsAnEvacuatedVmThatConnectsLateOrNever) {
  for (const auto& [delay, expected] : std::map<Duration, std::string>{
           {1s, ""}, {3s, "10 of 10 evacuated VMs"}, {100s, "9 of 10 evacuated VMs"}}) {
    TestNetwork network(kEvacuation);
    bool is_started = false;
    network.step_callback = [&] {
      if (network.current_time >= 2s && !std::exchange(is_started, true)) {
        network.start_replacement_vms(1);
      }
    };
    network.outbound_filter = [&](Packet& packet) {
      return packet.tag.vm != network.plan.initial_vm_count || network.current_time >= 2s + delay;
    };
    if (expected.empty()) {
      EXPECT_THAT(list_failures_of(network), IsEmpty());
    } else {
      EXPECT_THAT(list_failures_of(network), ElementsAre(HasSubstr(expected)));
    }
  }
}

TEST(ZoneTest, CountsBrokenFlowsAndSlowRecoveryOfTheCutOffZoneApartFromSurvivors) {
  TestNetwork network(make_zone_scenario(R"(
faults: [{at: 1s, action: partition, target: zone, indexes: [1], for: 1s}]
expect: {a: {max_broken_fraction: 0}}
expect_survivors: {max_broken_fraction: 0, max_refused_fraction: 0}
expect_cluster: {max_host_recovery: 1s})"));
  network.inbound_filter = [&](Delivery& delivery) {
    if (network.plan.vms[delivery.vm].host >= 2 && network.current_time >= 1s &&
        network.current_time < (delivery.packet.protocol == Protocol::Tcp ? 2s : 4s) &&
        (delivery.packet.tcp_flags & kSyn) == 0) {
      delivery.packet.kind = PacketKind::Rejection;
    }
    return true;
  };
  EXPECT_THAT(list_failures_of(network),
              ElementsAre(testing::AllOf(HasSubstr("class a"), HasSubstr("max_broken_fraction")),
                          HasSubstr("max_host_recovery")));
  ASSERT_EQ(network.statistics.survivor_windows.size(), 10);
  EXPECT_NEAR(sum_classes(network.statistics.survivor_windows).counts.established, 250, 50);
}

TEST(ZoneTest, FailsBytesThatLeaveThroughAnotherZonesBorder) {
  TestNetwork network(make_zone_scenario("expect_cluster: {max_cross_zone_fraction: 0}"));
  std::uint32_t border_offset = 0;
  network.outbound_filter = [&](Packet& packet) {
    network.count_zone_bytes(
        packet, (network.plan.vms[packet.tag.vm].host / 2 + std::exchange(border_offset, 0)) % 2);
    return true;
  };
  network.step_callback = [&] { border_offset |= network.current_time == 5s ? 1 : 0; };
  EXPECT_THAT(list_failures_of(network), ElementsAre(HasSubstr("max_cross_zone_fraction")));
  EXPECT_LT(network.statistics.survivor_bytes.cross_zone, 1500);
}

TEST(PrefixCoverTest, ContainsExactlyTheIncludedOnesOfTheKnownAddresses) {
  Random random(1);
  for (int round = 0; round < 200; ++round) {
    std::set<Ipv4Address> included;
    std::set<Ipv4Address> excluded;
    bool is_included = false;
    std::size_t run_count = 0;
    for (std::uint32_t value = 1; value < 2000; value += 1 + random.draw_below(20)) {
      if (random.draw_bool(0.1)) {
        is_included = !is_included;
        ++run_count;
      }
      (is_included ? included : excluded).insert(Ipv4Address(value));
    }
    const auto prefixes = compute_prefix_cover(included, excluded);
    EXPECT_LE(prefixes.size(), 5 * run_count);
    for (const auto* addresses : {&included, &excluded}) {
      for (const Ipv4Address address : *addresses) {
        EXPECT_EQ(std::ranges::any_of(prefixes,
                                      [&](const auto& prefix) {
                                        return std::countl_zero(prefix.first.get_value() ^
                                                                address.get_value()) >=
                                               static_cast<int>(prefix.second);
                                      }),
                  addresses == &included);
      }
    }
  }
}

}  // namespace
}  // namespace blocknat::sim
