#include "api/status/diagnosis.h"

#include <gmock/gmock.h>

namespace blocknat::api {
namespace {

using testing::Field;
using testing::HasSubstr;

DiagnosisInput make_refused_vm(const controller::PoolStatus& pool,
                               const std::string& reason = "pool_exhausted") {
  DiagnosisInput input{.pool = pool};
  (*input.usage.mutable_refusals())[reason] = 1;
  proto::DiagnosticsResponse& response = input.agent_response.emplace();
  response.add_vms();
  response.set_reachable_borders(1);
  response.add_destinations()->set_port_count(1);
  return input;
}

TEST(DiagnosisTest, RecommendsAnAddressForALeasedPool) {
  EXPECT_THAT(diagnose_vm(make_refused_vm({.total_blocks = 1008, .leased_blocks = 1008})),
              testing::Contains(Field(&Finding::remedy, HasSubstr("Add an address"))));
}

TEST(DiagnosisTest, RecommendsOnlyWaitingForARevokedPool) {
  const auto findings =
      diagnose_vm(make_refused_vm({.total_blocks = 1008, .revoked_blocks = 1008}));
  ASSERT_FALSE(findings.empty());
  EXPECT_THAT(findings, testing::Each(Field(&Finding::remedy, HasSubstr("1008 revoked blocks"))));
}

TEST(DiagnosisTest, RecommendsAnAddressForProbationOnlyIfItsBlocksWouldNeedNone) {
  DiagnosisInput input =
      make_refused_vm({.total_blocks = 1008, .free_blocks = 1008}, "block_probation");
  const auto recommends_address = Field(&Finding::remedy, HasSubstr("add an address"));
  EXPECT_THAT(diagnose_vm(input), testing::ElementsAre(recommends_address));

  input.do_new_addresses_need_probation = true;
  EXPECT_THAT(diagnose_vm(input), testing::ElementsAre(testing::Not(recommends_address)));
}

TEST(DiagnosisTest, NamesADroppedAddressOfItsOwnGatewayUnlessAnotherFindingExplainsIt) {
  const auto is_named = testing::Contains(Field(&Finding::code, "address_unreachable"));
  const Ipv4Address address(203, 0, 113, 1);
  DiagnosisInput input = make_refused_vm({.total_blocks = 1008, .free_blocks = 1008});
  input.agent_response->add_dropped_addresses(address.get_value());
  EXPECT_THAT(diagnose_vm(input), testing::Not(is_named));

  input.gateway.add_addresses(address.get_value());
  EXPECT_THAT(diagnose_vm(input), is_named);

  input.unannounced_addresses = {to_string(address)};
  EXPECT_THAT(diagnose_vm(input), testing::Not(is_named));
}

TEST(DiagnosisTest, GuestThatHasSwitchedHostsIsNotReportedAsDetached) {
  DiagnosisInput input = make_refused_vm({.total_blocks = 1008, .free_blocks = 1008});
  input.usage.clear_refusals();
  input.usage.set_created_flows(1);
  input.usage.set_attachment_error("no such device");
  EXPECT_THAT(diagnose_vm(input),
              testing::ElementsAre(Field(&Finding::code, "interface_not_attached")));

  input.switched_move = "vm web runs on host host-1";
  EXPECT_THAT(diagnose_vm(input), testing::ElementsAre(Field(&Finding::code, "switched")));
}

TEST(DiagnosisTest, WrongSourceAddressIsAnErrorForAMinute) {
  DiagnosisInput input = make_refused_vm({.total_blocks = 1008, .free_blocks = 1008});
  input.usage.clear_refusals();
  input.usage.set_created_flows(1);
  input.usage.set_last_spoofed_age_ms(59'000);
  EXPECT_THAT(diagnose_vm(input), testing::ElementsAre(Field(&Finding::is_active, true)));
  input.usage.set_last_spoofed_age_ms(61'000);
  EXPECT_THAT(diagnose_vm(input), testing::ElementsAre(Field(&Finding::is_active, false)));
}

TEST(DiagnosisTest, DoesNotPresentTheCurrentLimitAsTheOneThatWasReached) {
  DiagnosisInput input = make_refused_vm({}, "vm_port_limit");
  input.usage.set_last_refusal_reason("vm_port_limit");
  input.gateway.set_max_ports_per_vm(1000);
  EXPECT_EQ(describe_refusal(input, "vm_port_limit"),
            "the VM reached max_ports_per_vm (now 1000 ports to one destination)");

  input.gateway.set_max_ports_per_vm(0);
  EXPECT_EQ(describe_refusal(input, "vm_port_limit"),
            "the VM reached max_ports_per_vm (now unlimited)");
}

}  // namespace
}  // namespace blocknat::api
