// Tenants, VM limits and destination rules in the planner.

#include <gmock/gmock.h>

#include <boost/json/serialize.hpp>

#include "state/resources/apply_planner.h"
#include "state/resources/flow_cuts.h"
#include "state/resources/vm_policy.h"
#include "tests/support/manifests.h"

namespace blocknat {
namespace {

using testing::HasSubstr;

std::string make_rules(int count) {
  std::string rules;
  for (int port = 1; port <= count; ++port) {
    rules += fmt::format("{{ports: {}}},", port);
  }
  return "[" + rules + "]";
}

std::string make_shop(const std::string& fields) {
  return "gateways: [{name: shop, tenant: acme, addresses: [203.0.113.1, 203.0.113.2], " + fields +
         "}]";
}

class OperatorPolicyTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(apply_manifest(kSampleRegion), ""); }

  /// Returns the error message, or an empty string.
  std::string apply_request(const proto::ApplyRequest& request) {
    const auto plan = plan_apply(resources, request);
    if (!plan) {
      return plan.error().message();
    }
    cuts = find_flow_cuts(resources, *plan);
    resources.apply_changes(*plan);
    return "";
  }

  std::string apply_manifest(const std::string& text, const std::string& tenant = {}) {
    Result<proto::ApplyRequest> request = parse_manifest(text);
    if (request && !tenant.empty()) {
      request->mutable_scope()->set_tenant(tenant);
    }
    return request ? apply_request(*request) : request.error().message;
  }

  std::string suspend_tenant(const std::string& name, bool is_suspended = true) {
    proto::ApplyRequest request;
    request.add_tenant_suspensions()->set_name(name);
    request.mutable_tenant_suspensions(0)->set_suspended(is_suspended);
    return apply_request(request);
  }

  const proto::Vm& get_vm(std::string_view name) const {
    return *resources.get_vms().find_by_name(name);
  }
  const proto::Gateway& get_shop() const { return *resources.get_gateways().find_by_name("shop"); }

  ResourceSet resources;
  FlowCuts cuts;
};

TEST_F(OperatorPolicyTest, LowestOfAllLimitsApplies) {
  ASSERT_EQ(apply_manifest(make_shop("max_ports_per_vm: 100, max_flows_per_vm: 500") + R"(
vms: [{name: vm-0, gateway: shop, host: host-0, address: 10.0.0.5, guest_id: guest-0}]
tenants: [{name: acme, max_ports_per_vm: 200, max_flows_per_vm: 400, max_bandwidth_per_vm: 1Gbit}]
vm_limits: [{name: vm-0, max_ports: 300, max_bandwidth: 5Mbit}, {name: guest-0, max_connection_rate: 7}])"),
            "");

  const proto::TrafficLimits limits = resolve_limits(resources, get_vm("vm-0"));
  EXPECT_EQ(limits.max_ports(), 100);
  EXPECT_EQ(limits.max_flows(), 400);
  EXPECT_EQ(limits.max_connection_rate(), 7);
  EXPECT_EQ(limits.max_kbit_per_second(), 5000);
  EXPECT_EQ(resolve_limits(resources, get_vm("vm-1")).ByteSizeLong(), 0);
}

TEST_F(OperatorPolicyTest, GuestIndexFollowsChangesAndAnImport) {
  for (const char* guest_id : {"old", "new"}) {
    ASSERT_EQ(
        apply_manifest(fmt::format(
            "vms: [{{name: vm-0, gateway: shop, host: host-0, address: 10.0.0.5, guest_id: {}}}]",
            guest_id)),
        "");
  }
  const std::string encoded_vm = get_vm("vm-0").SerializeAsString();
  ResourceSet imported;
  ASSERT_TRUE(imported.import_vms(std::vector<std::string_view>{encoded_vm},
                                  TaskRunner::get_inline_runner()));

  for (const ResourceSet* set : {&resources, &imported}) {
    EXPECT_EQ(set->list_guest_vms("old").size(), 0);
    EXPECT_EQ(set->list_guest_vms("new").size(), 1);
  }
}

TEST_F(OperatorPolicyTest, QuotasRejectOnlyGrowth) {
  ASSERT_EQ(
      apply_manifest("tenants: [{name: acme, max_gateways: 1, max_addresses: 1, max_vms: 1}]"), "");
  const std::string vm = "vms: [{name: new, gateway: shop, host: host-1, address: 10.0.0.9}]";

  EXPECT_EQ(apply_manifest(make_shop("flow_log: true")), "");
  EXPECT_THAT(apply_manifest("gateways: [{name: shop, tenant: acme, addresses: [203.0.113.8/30]}]"),
              HasSubstr("max_addresses: the change needs 4"));
  EXPECT_THAT(apply_manifest("gateways: [{name: acme, addresses: []}]"), HasSubstr("max_gateways"));
  EXPECT_THAT(apply_manifest(vm), HasSubstr("max_vms"));
  EXPECT_THAT(apply_manifest("vms: [{name: vm-1, gateway: shop, host: host-0, address: 10.0.0.6}]"),
              HasSubstr("max_vms"));
  EXPECT_EQ(apply_manifest(vm + "\ndelete: [{kind: vm, name: vm-0}]"), "");
}

TEST_F(OperatorPolicyTest, TenantCannotUseTheOperatorsHalfOfTheRules) {
  EXPECT_THAT(apply_manifest(
                  make_shop("tenant_rules: {denied_destinations: " + make_rules(33) + "}"), "acme"),
              HasSubstr("33 rules exceed the limit of 32"));
  ASSERT_EQ(apply_manifest(
                make_shop("tenant_rules: {allowed_destinations: " + make_rules(32) + "}"), "acme"),
            "");

  EXPECT_EQ(apply_manifest("settings: {denied_destinations: " + make_rules(32) + "}"), "");
  EXPECT_THAT(apply_manifest("settings: {denied_destinations: " + make_rules(33) + "}"),
              HasSubstr("gateway \"shop\": 33 rules of the region"));
  EXPECT_THAT(apply_manifest(make_shop("exempt_destinations: [{ports: 1}]")),
              HasSubstr("limit of 64"));
}

TEST_F(OperatorPolicyTest, TenantRulesChangeOnlyIfTheyAreStated) {
  ASSERT_EQ(
      apply_manifest(make_shop("tenant_rules: {allowed_destinations: [{ports: 443}]}"), "acme"),
      "");
  ASSERT_EQ(apply_manifest(make_shop("flow_log: true")), "");
  EXPECT_EQ(get_shop().tenant_rules().allowed_destinations_size(), 1);

  EXPECT_THAT(apply_manifest(make_shop("tenant_rules: {allowed_destinations: []}")),
              HasSubstr("ambiguous"));
  ASSERT_EQ(apply_manifest(make_shop("tenant_rules: {}")), "");
  EXPECT_FALSE(get_shop().has_tenant_rules());
}

TEST_F(OperatorPolicyTest, TenantCannotMoveAVmToAnExemption) {
  const std::string spare =
      "gateways: [{name: spare, tenant: acme, addresses: [], exempt_destinations: [{ports: 25}]}]";
  const std::string move =
      "vms: [{name: vm-0, gateway: spare, host: host-0, address: 10.0.0.5, interface: vnet0}]";
  ASSERT_EQ(apply_manifest(spare), "");

  EXPECT_THAT(apply_manifest(move, "acme"), HasSubstr("exempt_destinations has a further rule"));
  ASSERT_EQ(apply_manifest(make_shop("exempt_destinations: [{ports: 25}]")), "");
  EXPECT_EQ(apply_manifest(move, "acme"), "");
}

TEST_F(OperatorPolicyTest, SuspensionOutlastsAPruneAndBindsTheTenantAndItsHosts) {
  EXPECT_THAT(suspend_tenant("unknown"), HasSubstr("not found"));
  ASSERT_EQ(suspend_tenant("acme"), "");
  EXPECT_EQ(cuts.ended_attachments.size(), 1);
  proto::ApplyRequest prune = parse_valid_manifest(kSampleRegion);
  prune.set_prune(true);
  ASSERT_EQ(apply_request(prune), "");
  proto::ApplyRequest escape = parse_valid_manifest(
      "vms: [{name: vm-0, gateway: blog, host: host-0, address: 10.0.0.6, interface: vnet0}]");
  escape.mutable_scope()->set_host("host-0");

  EXPECT_TRUE(is_suspended(resources, get_vm("vm-0")));
  EXPECT_FALSE(is_suspended(resources, get_vm("vm-1")));
  EXPECT_THAT(apply_request(escape), HasSubstr("is suspended"));
  EXPECT_THAT(apply_manifest(make_shop("max_flows_per_vm: 9"), "acme"), HasSubstr("is suspended"));

  ASSERT_EQ(suspend_tenant("acme", /*is_suspended=*/false), "");
  EXPECT_EQ(apply_request(escape), "");
  ASSERT_EQ(apply_request(prune), "");
  EXPECT_TRUE(resources.get_tenants().empty());
}

TEST_F(OperatorPolicyTest, OnlyStricterRulesCountAsCuts) {
  const auto count_cut_gateways = [&](const std::string& manifest) {
    EXPECT_EQ(apply_manifest(manifest), "");
    return cuts.rule_gateways.size();
  };
  EXPECT_EQ(count_cut_gateways("settings: {denied_destinations: [{ports: 25}, {ports: 26}]}"), 2);
  EXPECT_EQ(count_cut_gateways("settings: {denied_destinations: [{ports: 25}]}"), 0);
  EXPECT_EQ(count_cut_gateways(make_shop("exempt_destinations: [{ports: 25}]")), 0);
  EXPECT_EQ(count_cut_gateways(make_shop("denied_destinations: [{ports: 25}]")), 1);
  EXPECT_EQ(count_cut_gateways(make_shop("tenant_rules: {allowed_destinations: [{ports: 1}]}")), 1);
  EXPECT_EQ(
      count_cut_gateways(make_shop("tenant_rules: {allowed_destinations: " + make_rules(2) + "}")),
      0);
  EXPECT_EQ(count_cut_gateways(make_shop("tenant_rules: {allowed_destinations: [{ports: 2}]}")), 1);
  EXPECT_EQ(count_cut_gateways(make_shop("tenant_rules: {}")), 0);
}

TEST_F(OperatorPolicyTest, ManifestAndSnapshotKeepEveryKey) {
  const proto::ApplyRequest request = parse_valid_manifest(
      make_shop("exempt_destinations: [{ports: 25}], tenant_rules: {allowed_destinations: [{ports: "
                "443}], denied_destinations: [{protocol: udp}]}") +
      R"(
settings: {denied_destinations: [{protocol: tcp, ports: 25}]}
tenants: [{name: acme, max_connection_rate_per_vm: 1, max_bandwidth_per_vm: 2Mbit, max_vms: 3}]
vm_limits: [{name: vm-0, max_ports: 4, max_flows: 5}])");
  ASSERT_EQ(apply_request(request), "");

  EXPECT_EQ(
      parse_valid_manifest(boost::json::serialize(config::encode_manifest(request))).DebugString(),
      request.DebugString());
  EXPECT_TRUE(plan_apply(ResourceSet(resources.export_snapshot()), request)->changes().empty());
}

}  // namespace
}  // namespace blocknat
