// A tenant's address can pass to another tenant, whose VM must not get its delayed replies.

#include <gmock/gmock.h>

#include "state/resources/apply_planner.h"
#include "tests/support/manifests.h"

namespace blocknat {
namespace {

class TenantTimeoutsTest : public testing::Test {
 protected:
  TenantTimeoutsTest() {
    resources_.apply_changes(plan_apply(resources_, parse_valid_manifest(kSampleRegion)).value());
  }

  /// Declares the gateway `shop` with `fields`. Returns the message if that is forbidden.
  std::string update_gateway(const std::string& fields, bool is_tenant = true) {
    proto::ApplyRequest request = parse_valid_manifest(
        "gateways: [{name: shop, tenant: acme, addresses: [203.0.113.1], " + fields + "}]");
    if (is_tenant) {
      request.mutable_scope()->set_tenant("acme");
    }
    const auto plan = plan_apply(resources_, request);
    if (!plan) {
      EXPECT_EQ(plan.error().code(), proto::ApplyError::FORBIDDEN);
      return plan.error().message();
    }
    resources_.apply_changes(*plan);
    return "";
  }

  ResourceSet resources_;
};

TEST_F(TenantTimeoutsTest, ReuseDelayMustExceedTheDelaysInsideTheNat) {
  ASSERT_EQ(update_gateway("reuse_delay: 0s", /*is_tenant=*/false), "");
  ASSERT_EQ(update_gateway("reuse_delay: 60s"), "");
  EXPECT_THAT(update_gateway("reuse_delay: 0s"), testing::HasSubstr("reuse_delay"));
  EXPECT_THAT(update_gateway("reuse_delay: 4s"), testing::HasSubstr("reuse_delay"));
  EXPECT_EQ(update_gateway("reuse_delay: 5s, udp_timeout: 100ms, icmp_timeout: 100ms"), "");
}

TEST_F(TenantTimeoutsTest, ShorterValuesOfAnOperatorStayButCannotBeLowered) {
  ASSERT_EQ(update_gateway("reuse_delay: 1s", /*is_tenant=*/false), "");
  EXPECT_EQ(update_gateway("reuse_delay: 1s, max_ports_per_vm: 640"), "");
  EXPECT_NE(update_gateway("reuse_delay: 1s, udp_timeout: 100ms"), "");
  EXPECT_NE(update_gateway("reuse_delay: 1s, icmp_timeout: 100ms"), "");
  EXPECT_EQ(update_gateway("reuse_delay: 2s"), "");
}

}  // namespace
}  // namespace blocknat
