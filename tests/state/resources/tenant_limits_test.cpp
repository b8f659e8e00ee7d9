// A tenant may only tighten what an operator has set.

#include <gmock/gmock.h>

#include "base/address.h"
#include "config/gateway_options.h"
#include "state/resources/apply_planner.h"
#include "tests/support/manifests.h"

namespace blocknat {
namespace {

using testing::HasSubstr;

constexpr std::uint32_t kAddress = Ipv4Address(203, 0, 113, 1).get_value();
constexpr bool kTenant = true;
constexpr bool kOperator = false;

/// Each function returns the message if its request is forbidden, and otherwise applies it.
class TenantLimitsTest : public testing::Test {
 protected:
  TenantLimitsTest() {
    submit_request(parse_valid_manifest(kSampleRegion), kOperator);
    update_spare("", kOperator);
  }

  std::string submit_request(proto::ApplyRequest request, bool is_tenant) {
    if (is_tenant) {
      request.mutable_scope()->set_tenant("acme");
    }
    const auto plan = plan_apply(resources, request);
    if (!plan) {
      EXPECT_EQ(plan.error().code(), proto::ApplyError::FORBIDDEN) << plan.error().message();
      return plan.error().message();
    }
    resources.apply_changes(*plan);
    return "";
  }

  std::string update_shop(const std::string& fields, bool is_tenant) {
    return submit_request(
        parse_valid_manifest("gateways: [{name: shop, tenant: acme, addresses: [203.0.113.1], " +
                             fields + "}]"),
        is_tenant);
  }

  std::string update_spare(const std::string& fields, bool is_tenant) {
    return submit_request(
        parse_valid_manifest("gateways: [{name: spare, tenant: acme, addresses: [], " + fields +
                             "}]"),
        is_tenant);
  }

  std::string move_vm() {
    return submit_request(parse_valid_manifest("vms: [{name: vm-0, gateway: spare, host: host-0, "
                                               "address: 10.0.0.5, interface: vnet0}]"),
                          kTenant);
  }

  std::string move_address() {
    return submit_request(
        parse_valid_manifest("gateways: [{name: shop, tenant: acme, addresses: []},"
                             " {name: spare, tenant: acme, addresses: [203.0.113.1]}]"),
        kTenant);
  }

  std::string drain_address(std::int64_t deadline_unix_ms, bool is_tenant) {
    proto::ApplyRequest request;
    request.add_address_drains()->set_address(kAddress);
    request.mutable_address_drains(0)->set_deadline_unix_ms(deadline_unix_ms);
    return submit_request(request, is_tenant);
  }

  ResourceSet resources;
};

struct LimitCase {
  std::string key;
  std::string tighter_value;
  /// Tighter than the default.
  std::string operator_value;
  std::string looser_value;
};

const LimitCase kLimitCases[] = {{"max_bandwidth_per_vm", "500kbit", "1Mbit", "0"},
                                 {"max_ports_per_vm", "128", "256", "257"},
                                 {"max_flows_per_vm", "49", "50", "51"},
                                 {"max_connection_rate_per_vm", "1", "50", "0"},
                                 {"min_ports_per_vm", "0", "32", "33"},
                                 {"reuse_delay", "100s", "90s", "89s"},
                                 {"stream_reuse_delay", "27h", "26h", "25h"},
                                 {"tcp_established_timeout", "1m", "1h", "61m"},
                                 {"tcp_transitory_timeout", "10s", "20s", "21s"},
                                 {"udp_timeout", "10s", "20s", "21s"},
                                 {"icmp_timeout", "10s", "20s", "21s"}};

TEST_F(TenantLimitsTest, HasACaseForEveryGatewayOption) {
  for (const config::GatewayOption& option : config::kGatewayOptions) {
    EXPECT_TRUE(option.key == "block_size" ||
                std::ranges::count(kLimitCases, option.key, &LimitCase::key) == 1)
        << option.key;
  }
}

TEST_F(TenantLimitsTest, TenantStaysWithinEachValueOfTheOperator) {
  for (const LimitCase& limit : kLimitCases) {
    SCOPED_TRACE(limit.key);
    const std::string prefix = limit.key + ": ";
    ASSERT_EQ(update_shop(prefix + limit.operator_value, kOperator), "");
    for (const std::string& value : {limit.tighter_value, limit.operator_value}) {
      EXPECT_THAT(update_shop(prefix + limit.looser_value, kTenant), HasSubstr(limit.key));
      EXPECT_THAT(update_shop("", kTenant), HasSubstr(limit.key));
      EXPECT_EQ(update_shop(prefix + value, kTenant), "");
    }
    EXPECT_FALSE(resources.get_gateways().find_by_name("shop")->has_operator_limits());
  }
}

TEST_F(TenantLimitsTest, TenantRemovesItsOwnLimitUnlessAnOperatorHasRepeatedIt) {
  ASSERT_EQ(update_shop("max_flows_per_vm: 50", kTenant), "");
  ASSERT_EQ(update_shop("max_flows_per_vm: 40", kTenant), "");
  EXPECT_EQ(update_shop("", kTenant), "");
  ASSERT_EQ(update_shop("max_flows_per_vm: 50", kTenant), "");
  ASSERT_EQ(update_shop("max_flows_per_vm: 50", kOperator), "");
  EXPECT_NE(update_shop("", kTenant), "");
}

TEST_F(TenantLimitsTest, TenantCannotDeclareTheOperatorsValues) {
  ASSERT_EQ(update_shop("max_flows_per_vm: 50", kOperator), "");
  proto::ApplyRequest request;
  proto::Gateway& gateway = *request.add_gateways() =
      *resources.get_gateways().find_by_name("shop");
  *gateway.mutable_operator_limits() = *resources.get_gateways().find_by_name("spare");
  ASSERT_EQ(submit_request(request, kTenant), "");
  EXPECT_NE(update_shop("", kTenant), "");
}

TEST_F(TenantLimitsTest, VmMovesOnlyWhereAnOperatorHasSetItsLimits) {
  ASSERT_EQ(update_shop("max_flows_per_vm: 50", kOperator), "");
  EXPECT_THAT(move_vm(), HasSubstr("max_flows_per_vm"));
  ASSERT_EQ(update_spare("max_flows_per_vm: 50", kTenant), "");
  EXPECT_THAT(move_vm(), HasSubstr("max_flows_per_vm"));
  ASSERT_EQ(update_shop("max_flows_per_vm: 10", kTenant), "");
  ASSERT_EQ(update_spare("max_flows_per_vm: 50, min_ports_per_vm: 128", kOperator), "");
  EXPECT_EQ(move_vm(), "");
}

TEST_F(TenantLimitsTest, OperatorsDrainCanOnlyEndEarlier) {
  ASSERT_EQ(drain_address(2000, kOperator), "");
  EXPECT_NE(drain_address(2001, kTenant), "");
  EXPECT_EQ(drain_address(1000, kTenant), "");
  EXPECT_NE(drain_address(0, kTenant), "");
  EXPECT_NE(move_address(), "");
}

TEST_F(TenantLimitsTest, TenantRevertsItsOwnDrain) {
  ASSERT_EQ(drain_address(1000, kTenant), "");
  EXPECT_EQ(drain_address(2000, kTenant), "");
  EXPECT_EQ(drain_address(0, kTenant), "");
  ASSERT_EQ(drain_address(1000, kTenant), "");
  EXPECT_EQ(move_address(), "");
}

}  // namespace
}  // namespace blocknat
