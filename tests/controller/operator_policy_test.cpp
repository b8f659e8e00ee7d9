// Operator policy reaches exactly the hosts that it concerns, and no agent that would ignore it.

#include <gtest/gtest.h>

#include "state/features.h"
#include "tests/controller/test_region.h"

namespace blocknat::controller {
namespace {

class PolicyPublishingTest : public testing::Test, protected TestRegion {
 protected:
  void commit_request(const proto::ApplyRequest& request) {
    const CommandOutcome outcome = apply_request(request);
    ASSERT_TRUE(outcome.has_value()) << outcome.error().message();
    run_for(500ms);
  }

  const proto::HostConfig& get_config(std::size_t host_index) const {
    return agents[host_index].view.get_config();
  }

  std::vector<int> count_vms() const {
    std::vector<int> counts;
    counts.reserve(agents.size());
    for (const TestAgent& agent : agents) {
      counts.push_back(agent.view.get_config().vms_size());
    }
    return counts;
  }

  static proto::ApplyRequest make_vm_limit(const std::string& name) {
    proto::ApplyRequest request;
    request.add_vm_limits()->set_name(name);
    request.mutable_vm_limits(0)->mutable_limits()->set_max_flows(5);
    return request;
  }
};

TEST_F(PolicyPublishingTest, TenantChangesOnlyItsOwnHosts) {
  const std::uint64_t other_digest = agents[2].last_update.config_digest();
  proto::ApplyRequest request;
  request.add_tenants()->set_name(manifest.gateways(0).tenant());
  request.mutable_tenants(0)->mutable_vm_ceilings()->set_max_ports(10);
  request.add_tenant_suspensions()->set_name(manifest.gateways(0).tenant());
  request.mutable_tenant_suspensions(0)->set_suspended(true);

  commit_request(request);

  EXPECT_TRUE(get_config(1).vms(0).suspended());
  EXPECT_EQ(get_config(1).gateways(0).gateway().max_ports_per_vm(), 10);
  EXPECT_LE(get_config(1).gateways(0).floor_ports_per_vm(), 10);
  EXPECT_EQ(agents[2].last_update.config_digest(), other_digest);

  manifest.set_prune(true);
  request.mutable_tenant_suspensions(0)->set_suspended(false);
  commit_request(request);
  commit_request(manifest);
  EXPECT_FALSE(get_config(1).vms(0).suspended());
  EXPECT_EQ(get_config(1).gateways(0).gateway().max_ports_per_vm(), 0);
}

TEST_F(PolicyPublishingTest, LimitOfAGuestReachesTheDestinationOfItsMove) {
  manifest.mutable_vms(0)->set_guest_id("guest");
  commit_request(manifest);
  ASSERT_TRUE(lease_blocks(0, 1));
  proto::ApplyRequest announcement;
  proto::VmMigration& migration = *announcement.add_vm_migrations();
  migration.set_name(manifest.vms(0).name());
  migration.set_action(proto::VmMigration::ANNOUNCE);
  migration.set_host("host-2");
  commit_request(announcement);

  commit_request(make_vm_limit("guest"));

  EXPECT_EQ(get_config(0).vms(0).limits().max_flows(), 5);
  EXPECT_EQ(get_config(2).moves(0).move().destination().limits().max_flows(), 5);
  EXPECT_FALSE(get_config(2).vms(0).has_limits());
}

TEST_F(PolicyPublishingTest, OutdatedAgentGetsNoVmWhosePolicyItWouldIgnore) {
  old_nodes = {"host-0", "host-1", "host-2"};
  old_node_features = make_node_version().features() & ~to_mask(Feature::GuestIds) &
                      ~to_mask(Feature::OperatorPolicy);
  commit_request(make_vm_limit(manifest.vms(0).name()));
  EXPECT_EQ(count_vms(), (std::vector{0, 1, 1, 1}));
  EXPECT_TRUE(run_until([&] { return has_alert("AgentOutdated"); }, 2s));

  manifest.mutable_gateways(1)->mutable_tenant_rules()->add_allowed_destinations()->set_last_port(
      65535);
  commit_request(manifest);
  EXPECT_EQ(count_vms(), (std::vector{0, 1, 0, 1}));

  manifest.mutable_settings()->add_denied_destinations()->set_last_port(65535);
  commit_request(manifest);
  EXPECT_EQ(count_vms(), (std::vector{0, 0, 0, 1}));

  old_nodes.clear();
  run_for(2s);
  EXPECT_EQ(count_vms(), (std::vector{1, 1, 1, 1}));
}

}  // namespace
}  // namespace blocknat::controller
