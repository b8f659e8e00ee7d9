// Source rules in manifests and in the planner.

#include <gmock/gmock.h>

#include "state/resources/apply_planner.h"
#include "tests/support/manifests.h"

namespace blocknat {
namespace {

using testing::HasSubstr;

constexpr const char* kRule = "{addresses: [203.0.113.17], destinations: [{ports: 443}]}";

std::string repeat_item(const std::string& item, int count) {
  std::string items;
  for (int index = 0; index < count; ++index) {
    items += item + ",";
  }
  return items;
}

class SourceRulesTest : public testing::Test {
 protected:
  /// Each returns the error message, or an empty string.
  std::string apply_request(proto::ApplyRequest request) {
    if (is_tenant) {
      request.mutable_scope()->set_tenant("acme");
    }
    const auto plan = plan_apply(resources, request);
    if (plan) {
      resources.apply_changes(*plan);
    }
    return plan ? "" : plan.error().message();
  }
  std::string apply_rules(const std::string& rules, const std::string& fields = {}) {
    const Result<proto::ApplyRequest> request = parse_manifest(
        fmt::format("gateways: [{{name: shop, tenant: acme, addresses: [203.0.113.16/30], "
                    "source_rules: [{}], {}}}]",
                    rules, fields));
    return request ? apply_request(*request) : request.error().message;
  }
  std::string drain_address(std::uint8_t last_octet) {
    proto::ApplyRequest request;
    request.add_address_drains()->set_address(Ipv4Address(203, 0, 113, last_octet).get_value());
    request.mutable_address_drains(0)->set_deadline_unix_ms(1);
    return apply_request(request);
  }

  ResourceSet resources;
  bool is_tenant = false;
};

TEST_F(SourceRulesTest, RejectsBadRulesWithTheCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"{addresses: [203.0.113.1], destinations: [{ports: 1}]}", "203.0.113.1 is not among"},
      {"{addresses: [203.0.113.16/30], destinations: [{ports: 1}]}", "no address is left"},
      {"{addresses: [], destinations: [{ports: 1}]}", "needs addresses and destinations"},
      {"{addresses: [203.0.113.17]}", "needs addresses and destinations"},
      {"{addresses: [0.0.0.0/0], destinations: [{ports: 1}]}", "exceed the limit of 256"},
      {"{addresses: [203.0.113.17], destinations: [{ports: 0}]}", "expected a port"},
      {"{addresses: [203.0.113.17], destination: []}", "destination"},
      {repeat_item(kRule, 2), "203.0.113.17 is reserved twice"},
      {repeat_item(kRule, 9), "9 rules exceed the limit of 8"},
      {"{addresses: [203.0.113.17], destinations: [" + repeat_item("{ports: 1}", 33) + "]}",
       "33 destinations exceed the limit of 32"}};
  for (const auto& [rules, cause] : cases) {
    EXPECT_THAT(apply_rules(rules), HasSubstr(cause)) << rules;
  }
  EXPECT_THAT(apply_rules(kRule, "address_pool: public"),
              HasSubstr("cannot be combined with address_pool"));
  EXPECT_THAT(apply_rules(kRule, "denied_destinations: [" + repeat_item("{ports: 1}", 64) + "]"),
              HasSubstr("1 destinations of source_rules"));
  EXPECT_TRUE(resources.get_gateways().empty());
}

TEST_F(SourceRulesTest, RejectsOnlyRulesThatShareADestination) {
  const auto apply_pair = [&](const char* first, const char* second) {
    return apply_rules(
        fmt::format("{{addresses: [203.0.113.17], destinations: [{{{}}}]}}, "
                    "{{addresses: [203.0.113.18], destinations: [{{{}}}]}}",
                    first, second));
  };
  EXPECT_THAT(apply_pair("address: 192.0.2.0/24", "address: 192.0.2.7"),
              HasSubstr("192.0.2.7/32 of rule [1] overlaps one of rule [0]"));
  EXPECT_THAT(apply_pair("address: 192.0.2.7", "protocol: icmp"), HasSubstr("overlaps"));
  EXPECT_THAT(apply_pair("ports: 1-10", "protocol: tcp, ports: 10-20"), HasSubstr("overlaps"));
  EXPECT_EQ(apply_pair("address: 192.0.2.0/25", "address: 192.0.2.128/25"), "");
  EXPECT_EQ(apply_pair("ports: 1-10", "ports: 11-20"), "");
  EXPECT_EQ(apply_pair("protocol: tcp", "protocol: udp"), "");
  EXPECT_EQ(apply_pair("ports: 443", "protocol: icmp"), "");
}

TEST_F(SourceRulesTest, DrainsLeaveEachPoolAnAddress) {
  ASSERT_EQ(apply_rules("{addresses: [203.0.113.18/31], destinations: [{ports: 443}]}"), "");
  ASSERT_EQ(drain_address(17), "");
  ASSERT_EQ(drain_address(18), "");

  EXPECT_THAT(drain_address(16), HasSubstr("every unreserved address would be draining"));
  EXPECT_THAT(drain_address(19), HasSubstr("every address of the rule with 203.0.113.18"));
  EXPECT_THAT(apply_rules(kRule), HasSubstr("every address of the rule with 203.0.113.17"));
}

TEST_F(SourceRulesTest, TenantCanNeitherChangeARuleNorDrainItsAddresses) {
  const std::string rule = "{addresses: [203.0.113.18/31], destinations: [{ports: 443}]}";
  ASSERT_EQ(apply_rules(rule), "");
  is_tenant = true;

  EXPECT_EQ(apply_rules(rule, "max_flows_per_vm: 5"), "");
  EXPECT_THAT(apply_rules(""), HasSubstr("a tenant may change only"));
  EXPECT_THAT(apply_rules(kRule), HasSubstr("a tenant may change only"));
  EXPECT_THAT(drain_address(18), HasSubstr("only an operator may drain it"));
  EXPECT_EQ(drain_address(17), "");
}

}  // namespace
}  // namespace blocknat
