#include "agent/control/witness.h"

#include <gtest/gtest.h>

#include "tests/agent/agent_harness.h"

namespace blocknat::agent {
namespace {

constexpr MonotonicTime kStartTime{100s};
constexpr Duration kNoContact = tunnel::WitnessReply::kMaxContactAge;

TEST(WitnessTest, KeepsTheNewestMarkerAcrossAHandover) {
  Witness witness;
  witness.record_registration({1, 5});
  EXPECT_FALSE(witness.raise_marker({1, 4}));
  EXPECT_TRUE(witness.raise_marker({2, 3}));
  proto::HandoverHost state;
  witness.export_state(state);

  Witness successor;
  successor.import_state(state);

  EXPECT_EQ(successor.answer_query({}, kStartTime).marker, (tunnel::LogPosition{2, 3}));
}

TEST(WitnessTest, AttestsItsRevisionAfterAHandoverWithoutAMarker) {
  proto::HandoverHost state;
  state.mutable_view()->mutable_revision()->set_epoch(7);
  Witness witness;
  witness.import_state(state);

  EXPECT_EQ(witness.answer_query({}, kStartTime).marker, (tunnel::LogPosition{7, 0}));
}

TEST(WitnessTest, ContactDatesFromTheReplyThatAForwardingBorderReturns) {
  Witness witness;
  const std::uint32_t clock = witness.answer_query({}, kStartTime).witness_clock;

  EXPECT_EQ(witness.answer_query({.witness_clock = clock}, kStartTime + 1s).contact_age,
            kNoContact);
  const tunnel::WitnessQuery foreign{.witness_clock = clock - 1, .is_forwarding = true};
  EXPECT_EQ(witness.answer_query(foreign, kStartTime + 1s).contact_age, kNoContact);
  const tunnel::WitnessQuery delayed{.witness_clock = clock, .is_forwarding = true};
  EXPECT_EQ(witness.answer_query(delayed, kStartTime + 9s).contact_age, 9s);
}

TEST(WitnessTest, ContactAgesWhileTheHostIsSuspended) {
  AgentHarness harness;
  harness.start_with_lease();
  const std::uint32_t clock = harness.query_witness({.host_id = kHostId}).witness_clock;
  harness.query_witness({.host_id = kHostId, .witness_clock = clock, .is_forwarding = true});

  harness.suspended_duration = 40s;

  EXPECT_EQ(harness.query_witness({.host_id = kHostId}).contact_age / 1s, 40);
}

TEST(WitnessTest, CheckpointKeepsTheContact) {
  AgentHarness harness;
  harness.start_with_lease();
  const std::uint32_t clock = harness.query_witness({.host_id = kHostId}).witness_clock;
  harness.query_witness({.host_id = kHostId, .witness_clock = clock, .is_forwarding = true});

  Witness successor;
  successor.import_state(harness.checkpoint);

  EXPECT_EQ(successor.answer_query({}, harness.current_time + 3s).contact_age / 1s, 3);
  EXPECT_EQ(successor.answer_query({}, harness.current_time - 3s).contact_age, kNoContact);
}

}  // namespace
}  // namespace blocknat::agent
