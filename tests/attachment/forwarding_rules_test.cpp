#include "attachment/forwarding_rules.h"

#include <gtest/gtest.h>

namespace blocknat::attachment {
namespace {

using namespace std::string_literals;

IpRule make_rule(std::vector<InterfaceMatch> matches, bool may_restrict,
                 std::string chain_name = "forward", std::string next_chain_name = "") {
  return {.table_name = "filter",
          .chain_name = std::move(chain_name),
          .interface_matches = std::move(matches),
          .may_restrict = may_restrict,
          .next_chain_name = std::move(next_chain_name)};
}

InterfaceMatch match_input(std::string name) {
  return {.name = std::move(name)};
}

InterfaceMatch match_output(std::string name) {
  return {.is_output = true, .name = std::move(name)};
}

bool may_concern_vm(const std::vector<IpRule>& rules, bool has_drop_policy = false) {
  return ForwardingRules(
             {{.table_name = "filter", .name = "forward", .has_drop_policy = has_drop_policy}},
             rules)
      .may_concern({7, "vnet1"}, {0, "bngw7"});
}

TEST(ForwardingRulesTest, DropPolicyConcernsEveryVm) {
  EXPECT_FALSE(may_concern_vm({}));
  EXPECT_TRUE(may_concern_vm({}, /*has_drop_policy=*/true));
}

TEST(ForwardingRulesTest, RuleWithoutAnInterfaceConcernsEveryVmIfItMayRestrict) {
  EXPECT_TRUE(may_concern_vm({make_rule({}, true)}));
  EXPECT_FALSE(may_concern_vm({make_rule({}, false)}));
}

TEST(ForwardingRulesTest, RuleThatNamesTheInterfaceConcernsItEvenIfItOnlyCounts) {
  for (const InterfaceMatch& match : {match_input("vnet1\0"s), match_output("vnet1\0"s),
                                      match_input("vnet"), InterfaceMatch{.index = 7}}) {
    EXPECT_TRUE(may_concern_vm({make_rule({match}, false)})) << match.name;
  }
}

TEST(ForwardingRulesTest, RuleForAnotherInterfaceConcernsNoVm) {
  for (const InterfaceMatch& match : {match_input("vnet10\0"s), match_output("vnet\0"s),
                                      match_input("vnet10"), InterfaceMatch{.index = 8}}) {
    EXPECT_FALSE(may_concern_vm({make_rule({match}, true)})) << match.name;
  }
  EXPECT_FALSE(
      may_concern_vm({make_rule({match_input("vnet1\0"s), match_output("eth0\0"s)}, true)}));
}

TEST(ForwardingRulesTest, RuleForTheGatewayPortConcernsTheVmIfItMayRestrict) {
  EXPECT_TRUE(may_concern_vm({make_rule({match_output("bngw")}, true)}));
  EXPECT_FALSE(may_concern_vm({make_rule({match_output("bngw")}, false)}));
}

TEST(ForwardingRulesTest, FollowsOnlyTheJumpsThatTheVmsPacketsCanTake) {
  const IpRule drop = make_rule({}, true, "inner");
  const IpRule inner_jump = make_rule({}, false, "outer", "inner");

  EXPECT_FALSE(may_concern_vm({drop, inner_jump}));
  EXPECT_TRUE(may_concern_vm({drop, inner_jump, make_rule({}, false, "forward", "outer")}));
  EXPECT_FALSE(may_concern_vm(
      {drop, inner_jump, make_rule({match_input("docker0\0"s)}, false, "forward", "outer")}));
}

}  // namespace
}  // namespace blocknat::attachment
