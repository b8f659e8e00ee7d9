#include "store/border_state_request.h"

#include <gtest/gtest.h>

namespace blocknat::store {
namespace {

constexpr MonotonicTime kStartTime{1h};

/// The border's boot ID is its `sequence`.
BorderWitness build_witness(std::uint64_t sequence) {
  BorderWitness witness;
  witness.applied_revision = {.epoch = 7, .sequence = sequence};
  witness.boot_id = sequence;
  witness.has_full_state = true;
  witness.snapshot =
      std::make_shared<RestoredLog>(SeedContents{.head = witness.applied_revision}, "");
  return witness;
}

TEST(BorderStateRequestTest, WaitsForANewerBorderToConnect) {
  BorderStateRequest request(kStartTime);
  std::vector witnesses{build_witness(5)};
  EXPECT_EQ(request.poll_state(witnesses, kStartTime + 1s).value(), nullptr);
  witnesses.push_back(build_witness(9));

  EXPECT_EQ(request.poll_state(witnesses, kStartTime + 3s).value(), witnesses[1].snapshot);
  StoreStatus status;
  request.add_snapshot_request(status);
  EXPECT_EQ(status.snapshot_boot_id, 9);
}

TEST(BorderStateRequestTest, FailsInsteadOfUsingAnOlderState) {
  BorderStateRequest request(kStartTime);
  std::vector witnesses{build_witness(5), build_witness(9)};
  ASSERT_TRUE(request.poll_state(witnesses, kStartTime));
  witnesses.pop_back();

  EXPECT_EQ(request.poll_state(witnesses, kStartTime + 5s).value(), nullptr);
  EXPECT_FALSE(request.poll_state(witnesses, kStartTime + 30s));
}

TEST(BorderStateRequestTest, FailsSoonWithoutACompleteState) {
  std::vector witnesses{build_witness(0), build_witness(9)};
  witnesses[1].has_full_state = false;
  EXPECT_FALSE(BorderStateRequest(kStartTime).poll_state(witnesses, kStartTime + 3s));
}

}  // namespace
}  // namespace blocknat::store
