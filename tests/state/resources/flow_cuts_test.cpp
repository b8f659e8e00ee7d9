#include "state/resources/flow_cuts.h"

#include <gtest/gtest.h>

#include "base/address.h"
#include "state/resources/apply_planner.h"
#include "tests/support/manifests.h"

namespace blocknat {
namespace {

proto::ApplyRequest make_border_deletion(const std::string& name) {
  proto::ApplyRequest request;
  proto::ResourceReference& deletion = *request.add_deletions();
  deletion.set_kind(proto::RESOURCE_KIND_BORDER);
  deletion.set_name(name);
  return request;
}

class FlowCutsTest : public testing::Test {
 protected:
  void SetUp() override {
    commit_on_leader(kSampleRegion);
    follower = leader;
  }

  void commit_on_leader(const std::string& manifest) {
    commit_on_leader(parse_valid_manifest(manifest));
  }

  void commit_on_leader(const proto::ApplyRequest& request) {
    const auto change_set = plan_apply(leader, request).value();
    for (const proto::ResourceChange& change : change_set.changes()) {
      leader.apply_change(change);
    }
  }

  bool is_preview_stale(const std::string& manifest) const {
    return is_preview_stale(parse_valid_manifest(manifest));
  }

  /// Previews `request` on the follower, and returns whether the leader finds the preview stale.
  bool is_preview_stale(proto::ApplyRequest request) const {
    const auto preview = plan_apply(follower, request).value_or(proto::ResourceChangeSet());
    request.set_expected_cuts_digest(find_flow_cuts(follower, preview).compute_digest());
    const auto plan = plan_apply(leader, request);
    EXPECT_TRUE(plan || plan.error().code() == proto::ApplyError::STALE_PREVIEW);
    return !plan;
  }

  ResourceSet leader;
  ResourceSet follower;
};

TEST_F(FlowCutsTest, LeaderRejectsAMoveThatTheFollowerCouldNotPlan) {
  commit_on_leader("hosts: [{name: host-9, underlay: 10.9.9.9}]");
  const std::string manifest =
      "vms: [{name: vm-0, gateway: shop, host: host-9, address: 10.0.0.5}]";
  EXPECT_TRUE(is_preview_stale(manifest));
  follower = leader;
  EXPECT_FALSE(is_preview_stale(manifest));
}

TEST_F(FlowCutsTest, LeaderRejectsTheRemovalOfAnAddressThatTheFollowerHasNotSeen) {
  commit_on_leader("gateways: [{name: mail, tenant: acme, addresses: [203.0.113.99]}]");
  const std::string manifest = "gateways: [{name: mail, tenant: acme, addresses: [203.0.113.98]}]";
  EXPECT_TRUE(is_preview_stale(manifest));
  follower = leader;
  EXPECT_FALSE(is_preview_stale(manifest));
}

TEST_F(FlowCutsTest, LeaderRejectsTheDeletionOfABorderThatHasBecomeTheLast) {
  commit_on_leader(make_border_deletion("border-0"));

  EXPECT_TRUE(is_preview_stale(make_border_deletion("border-1")));
  follower = leader;
  EXPECT_FALSE(is_preview_stale(make_border_deletion("border-1")));
}

proto::ApplyRequest make_guest_request(proto::Vm vm, const std::string& guest_id) {
  proto::ApplyRequest request;
  vm.set_guest_id(guest_id);
  *request.add_vms() = std::move(vm);
  return request;
}

TEST_F(FlowCutsTest, EveryChangeOfAGuestIdButTheFirstGivesANewAttachment) {
  const auto get_vm = [&] { return *leader.get_vms().find_by_name("vm-0"); };
  std::set<std::uint64_t> attachment_ids{get_vm().attachment_id()};
  const std::pair<std::string, bool> steps[] = {{"a", false}, {"a", false}, {"b", true},
                                                {"a", true},  {"", true},   {"c", false}};
  for (const auto& [guest_id, is_new_guest] : steps) {
    const proto::ApplyRequest request = make_guest_request(get_vm(), guest_id);
    EXPECT_NE(find_flow_cuts(leader, plan_apply(leader, request).value()).empty(), is_new_guest);
    commit_on_leader(request);
    EXPECT_EQ(attachment_ids.insert(get_vm().attachment_id()).second, is_new_guest) << guest_id;
    // Only the first ID keeps the attachment, whose leases an unidentified guest may have used.
    EXPECT_EQ(get_vm().has_late_guest_id(), !is_new_guest) << guest_id;
  }
}

TEST_F(FlowCutsTest, VmsOfAHostMayShareAnInterfaceNameButNoGuestId) {
  const auto make_request = [](const char* name, const char* interface, const char* guest_id) {
    return parse_valid_manifest(
        fmt::format("{{kind: vm, name: {}, gateway: shop, host: host-0, address: 10.9.0.1, "
                    "interface: '{}', guest_id: {}}}",
                    name, interface, guest_id));
  };
  commit_on_leader(make_request("first", "vnet9", "a"));
  commit_on_leader(make_request("second", "tap:nat9", "b"));

  EXPECT_TRUE(plan_apply(leader, make_request("third", "vnet9", "c")));
  EXPECT_EQ(plan_apply(leader, make_request("third", "vnet8", "a")).error().code(),
            proto::ApplyError::CONFLICT);
  EXPECT_EQ(plan_apply(leader, make_request("third", "tap:nat9", "c")).error().code(),
            proto::ApplyError::CONFLICT);
}

TEST_F(FlowCutsTest, OnlyARemovedPrefixCutsFlowsAndTheAttachmentStays) {
  const proto::Vm original = *leader.get_vms().find_by_name("vm-0");
  const auto cuts_flows = [&](const char* prefixes) {
    const auto request = parse_valid_manifest(fmt::format(
        "{{kind: vm, name: vm-0, gateway: shop, host: host-0, address: {}, interface: {}, "
        "additional_prefixes: [{}]}}",
        to_string(Ipv4Address(original.address())), original.interface(), prefixes));
    const FlowCuts cuts = find_flow_cuts(leader, plan_apply(leader, request).value());
    commit_on_leader(request);
    return !cuts.empty();
  };
  EXPECT_FALSE(cuts_flows("10.8.0.0/24, 10.0.0.9"));
  EXPECT_FALSE(cuts_flows("10.0.0.9, 10.8.0.0/24"));
  EXPECT_EQ(leader.get_vms().find_by_name("vm-0")->generation(), original.generation() + 1);
  EXPECT_FALSE(cuts_flows("10.0.0.9, 10.8.0.0/16"));
  EXPECT_TRUE(cuts_flows("10.0.0.9, 10.8.0.0/17"));
  EXPECT_EQ(leader.get_vms().find_by_name("vm-0")->attachment_id(), original.attachment_id());
}

TEST_F(FlowCutsTest, ChangeThatCutsNothingNeedsNoCurrentPreview) {
  commit_on_leader("hosts: [{name: host-9, underlay: 10.9.9.9}]");
  EXPECT_FALSE(
      is_preview_stale("vms: [{name: vm-9, gateway: shop, host: host-9, address: 10.0.0.5}]"));
}

}  // namespace
}  // namespace blocknat
