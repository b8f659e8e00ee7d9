#include "state/resources/apply_planner.h"

#include <gmock/gmock.h>

#include "base/address.h"
#include "tests/support/manifests.h"

namespace blocknat {
namespace {

using proto::ApplyError;

constexpr std::uint32_t kShopAddress = Ipv4Address(203, 0, 113, 1).get_value();

class ApplyPlannerTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(apply_manifest(kSampleRegion), 8); }

  /// Returns the number of changes.
  int apply_request(const proto::ApplyRequest& request) {
    const auto plan = plan_apply(resources, request);
    if (!plan) {
      ADD_FAILURE() << plan.error().message();
      return -1;
    }
    resources.apply_changes(*plan);
    return plan->changes_size();
  }
  int apply_manifest(const std::string& text) { return apply_request(parse_valid_manifest(text)); }

  void expect_rejection(const std::string& text, ApplyError::Code code,
                        const std::string& message) {
    const auto plan = plan_apply(resources, parse_valid_manifest(text));
    ASSERT_FALSE(plan) << text;
    EXPECT_EQ(plan.error().code(), code);
    EXPECT_THAT(plan.error().message(), testing::HasSubstr(message));
  }

  proto::Vm get_vm(std::string_view name) const { return *resources.get_vms().find_by_name(name); }

  ResourceSet resources;
};

TEST_F(ApplyPlannerTest, RepeatedRequestsChangeNothing) {
  EXPECT_EQ(apply_manifest(kSampleRegion), 0);
  EXPECT_EQ(apply_manifest("delete: [{kind: vm, name: vm-0}]"), 1);
  EXPECT_EQ(apply_manifest("delete: [{kind: vm, name: vm-0}]"), 0);
}

TEST_F(ApplyPlannerTest, LeaderRejectsAHostThatDeclaresAnotherHostsVm) {
  proto::ApplyRequest request =
      parse_valid_manifest("vms: [{name: web, gateway: shop, host: host-1, address: 10.0.0.9}]");
  request.mutable_scope()->set_host("host-1");
  ASSERT_TRUE(plan_apply(resources, request));
  apply_manifest("vms: [{name: web, gateway: shop, host: host-0, address: 10.0.0.9}]");

  EXPECT_EQ(plan_apply(resources, request).error().code(), ApplyError::CONFLICT);
}

TEST_F(ApplyPlannerTest, MovedVmKeepsItsUidAndGetsANewAttachment) {
  const proto::Vm original = get_vm("vm-0");
  apply_manifest(
      "vms: [{name: vm-0, gateway: shop, host: host-1, address: 10.0.0.5, interface: vnet0}]");
  const proto::Vm moved = get_vm("vm-0");
  EXPECT_EQ(moved.uid(), original.uid());
  EXPECT_EQ(moved.generation(), 2);
  EXPECT_GT(moved.attachment_id(), get_vm("vm-1").attachment_id());
  EXPECT_THAT(resources.get_host_vm_uids(moved.host_uid()), testing::ElementsAre(moved.uid()));
  EXPECT_FALSE(resources.get_host_vm_uids(original.host_uid()).contains(moved.uid()));
}

TEST_F(ApplyPlannerTest, UidsAreNotReusedAfterASnapshot) {
  const std::uint64_t deleted_uid = get_vm("vm-1").uid();
  apply_manifest("delete: [{kind: vm, name: vm-1}]");
  resources = ResourceSet(resources.export_snapshot());
  EXPECT_EQ(apply_manifest(kSampleRegion), 1);
  EXPECT_GT(get_vm("vm-1").uid(), deleted_uid);
}

TEST_F(ApplyPlannerTest, ChecksPreconditions) {
  const auto code = ApplyError::PRECONDITION_FAILED;
  expect_rejection("hosts: [{name: host-0, underlay: 10.2.0.9, generation: 2}]", code,
                   "generation: expected 2, found 1");
  expect_rejection("hosts: [{name: host-9, underlay: 10.2.0.9, uid: 1}]", code, "does not exist");
  expect_rejection("delete: [{kind: vm, name: vm-0, uid: 2}]", code, "uid: expected 2, found 1");
  EXPECT_EQ(apply_manifest("hosts: [{name: host-0, underlay: 10.2.0.9, uid: 1, generation: 1}]"),
            1);
}

TEST_F(ApplyPlannerTest, KeepsReferencesValid) {
  expect_rejection("vms: [{name: a, gateway: shop, host: host-9, address: 10.0.0.6}]",
                   ApplyError::INVALID, "host: \"host-9\" is not declared");
  expect_rejection("delete: [{kind: host, name: host-0}, {kind: vm, name: vm-0}]",
                   ApplyError::CONFLICT, "vm \"vm-1\" refers to it");
  EXPECT_EQ(apply_manifest("delete: [{kind: gateway, name: shop}, {kind: vm, name: vm-0}]"), 2);
  EXPECT_EQ(resources.find_address_gateway(kShopAddress), nullptr);
}

TEST_F(ApplyPlannerTest, RejectsSharedAddressesInterfacesAndUnderlays) {
  const auto code = ApplyError::CONFLICT;
  expect_rejection("gateways: [{name: a, addresses: [203.0.113.1]}]", code,
                   "also belongs to gateway \"shop\"");
  expect_rejection(
      "gateways: [{name: a, addresses: [192.0.2.1]}, {name: b, addresses: [192.0.2.1]}]", code,
      "also belongs to gateway \"a\"");
  expect_rejection(
      "vms: [{name: a, gateway: blog, host: host-0, address: 10.0.0.6, interface: 'tap:vnet0'}]",
      code, "also used by vm \"vm-0\"");
  expect_rejection("hosts: [{name: a, underlay: 10.1.0.1}]", code,
                   "also used by border \"border-0\"");
}

TEST_F(ApplyPlannerTest, SwapsAddressesInOneRequest) {
  apply_manifest(R"(gateways:
  - {name: shop, tenant: acme, addresses: [203.0.113.3]}
  - {name: blog, tenant: globex, addresses: [203.0.113.1]})");
  EXPECT_EQ(resources.find_address_gateway(kShopAddress)->name(), "blog");
  EXPECT_EQ(resources.find_address_gateway(kShopAddress + 1), nullptr);
  EXPECT_EQ(resources.find_address_gateway(kShopAddress + 2)->name(), "shop");
}

TEST_F(ApplyPlannerTest, TenantAndBlockSizeAreImmutable) {
  expect_rejection("gateways: [{name: shop, tenant: other, addresses: []}]", ApplyError::CONFLICT,
                   "tenant: cannot change");
  expect_rejection("gateways: [{name: shop, tenant: acme, addresses: [], block_size: 32}]",
                   ApplyError::CONFLICT, "block_size: cannot change");
}

TEST_F(ApplyPlannerTest, DeletesUndeclaredResourcesOnlyWithPrune) {
  auto request = parse_valid_manifest(kSampleRegion);
  request.mutable_vms()->RemoveLast();
  EXPECT_EQ(apply_request(request), 0);
  request.set_prune(true);
  EXPECT_EQ(apply_request(request), 1);
  EXPECT_EQ(resources.get_vms().find_by_name("vm-1"), nullptr);
}

TEST_F(ApplyPlannerTest, DrainsSurviveReapplyingTheManifest) {
  proto::ApplyRequest request;
  request.add_border_drains()->set_name("border-0");
  request.mutable_border_drains(0)->set_drained(true);
  request.add_address_drains()->set_address(kShopAddress);
  request.mutable_address_drains(0)->set_deadline_unix_ms(1000);
  EXPECT_EQ(apply_request(request), 2);
  EXPECT_EQ(apply_manifest(kSampleRegion), 0);
  EXPECT_TRUE(resources.get_borders().find_by_name("border-0")->drained());

  request.mutable_border_drains(0)->set_name("border-1");
  const auto plan = plan_apply(resources, request);
  ASSERT_FALSE(plan);
  EXPECT_THAT(plan.error().message(), testing::HasSubstr("last undrained border"));
}

}  // namespace
}  // namespace blocknat
