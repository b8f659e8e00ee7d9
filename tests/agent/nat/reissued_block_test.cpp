// A VM gets its revoked block back while the records of the old lease are held (N214).

#include "tests/agent/nat/translator_fixture.h"

namespace blocknat::nat {
namespace {

class ReissuedBlockTest : public TranslatorTest {
 protected:
  ReissuedBlockTest() {
    deny_grants();
    old_endpoints = open_udp_flows(vm, 60);
    translator->withdraw_lease(lease.id, current_time);
    advance_time(1s);
  }

  void reissue_block() {
    lease.id = LeaseId(1000);
    lease.is_reissued = true;
    add_lease(lease);
    advance_time(kSweepDelay);
  }

  void replace_guest() {
    translator->remove_vm(vm_ids.at(vm), current_time);
    update_vm(make_vm_config(vm));
    advance_time(kSweepDelay);
  }

  void expect_old_tuples_are_held() {
    EXPECT_EQ(open_udp_flows(vm, 64).size(), 4U);
    for (const Endpoint endpoint : old_endpoints) {
      EXPECT_FALSE(send_inbound(make_udp_packet(kServer, endpoint)));
    }
  }

  void expect_stream_keeps_its_tuple() {
    for (Duration elapsed{}; elapsed < 600s; elapsed += 10s) {
      EXPECT_FALSE(send_inbound(make_udp_packet(kServer, old_endpoints.front())));
      advance_time(10s);
    }

    EXPECT_EQ(open_udp_flows(vm, 64).size(), 63U);
    EXPECT_FALSE(send_inbound(make_udp_packet(kServer, old_endpoints.front())));
  }

  LeaseConfig lease = grant_blocks(1);
  std::vector<Endpoint> old_endpoints;
};

TEST_F(ReissuedBlockTest, SameGuestUsesEveryPort) {
  reissue_block();

  const std::vector<Endpoint> endpoints = open_udp_flows(vm, 64);

  EXPECT_EQ(endpoints.size(), 64U);
  for (const Endpoint endpoint : endpoints) {
    EXPECT_TRUE(send_inbound(make_udp_packet(kServer, endpoint)));
  }
}

TEST_F(ReissuedBlockTest, GuestFromBeforeTheReissueGetsNoHeldTuple) {
  replace_guest();
  reissue_block();
  expect_old_tuples_are_held();
}

TEST_F(ReissuedBlockTest, GuestFromAfterTheReissueGetsNoHeldTuple) {
  reissue_block();
  replace_guest();
  expect_old_tuples_are_held();
}

TEST_F(ReissuedBlockTest, StreamOfAnIntermediateHolderStaysForeign) {
  lease.needs_probation = true;
  reissue_block();
  expect_stream_keeps_its_tuple();
}

TEST_F(ReissuedBlockTest, StreamOfAPreviousGuestRenewsItsHold) {
  replace_guest();
  reissue_block();
  expect_stream_keeps_its_tuple();
}

TEST_F(ReissuedBlockTest, HoldsSurviveARestartBeforeTheyMoveToTheNewLease) {
  replace_guest();
  const LeaseId old_lease_id = std::exchange(lease.id, LeaseId(1000));
  lease.is_reissued = true;
  leases_by_first_endpoint[{lease.address, lease.first_port}] = lease.id;
  translator = std::make_unique<Translator>(options, *store, sink, current_time);
  translator->set_gateway(gateway, current_time);
  VmConfig config = make_vm_config(vm);
  config.has_declared_guest = true;
  ASSERT_EQ(translator->add_vm(config, current_time), vm);
  translator->add_lease(lease, current_time);
  translator->finish_recovery(current_time);
  deny_grants();
  advance_time(kSweepDelay);

  EXPECT_FALSE(send_inbound(make_udp_packet(kServer, old_endpoints.front()), old_lease_id));
  expect_old_tuples_are_held();
}

TEST_F(ReissuedBlockTest, UnknownGuestAfterARebootWaitsForAProbation) {
  reset_translator();
  deny_grants();
  lease.vm_ids = {vm_ids.at(vm)};
  lease.min_probation = 180s;
  reissue_block();
  EXPECT_TRUE(open_udp_flows(vm, 1).empty());
  advance_time(180s);
  EXPECT_EQ(open_udp_flows(vm, 64).size(), 64U);
}

TEST_F(ReissuedBlockTest, DeclaredGuestAfterARebootUsesEveryPortAtOnce) {
  reset_translator();
  VmConfig config = make_vm_config(vm);
  config.has_declared_guest = true;
  update_vm(config);
  lease.vm_ids = {config.id};
  reissue_block();
  EXPECT_EQ(open_udp_flows(vm, 64).size(), 64U);
}

TEST_F(ReissuedBlockTest, NewLeaseIsReleasedOnlyAfterTheOldHolds) {
  reissue_block();
  translator->take_released_leases();
  remove_vm(vm);
  advance_time(gateway.udp_timeout + gateway.reuse_delay - 10s);
  EXPECT_TRUE(translator->take_released_leases().empty());
  advance_time(10s + kSweepDelay);
  EXPECT_EQ(translator->take_released_leases(), std::vector{ReleasedLease{lease.id}});
}

}  // namespace
}  // namespace blocknat::nat
