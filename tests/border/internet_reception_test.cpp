// The borders tell each other when they last received a packet from the internet (S10).

#include <gtest/gtest.h>

#include "tests/border/border_tier.h"

namespace blocknat::border {
namespace {

TEST(InternetReceptionTest, EveryPeerLearnsTheTimeOfAReception) {
  BorderTier tier(3);
  EXPECT_EQ(tier.get_core(1).get_peer_reception_time(), MonotonicTime::min());

  const MonotonicTime reception_time = tier.time;
  tier.get_core(0).set_internet_reception_time(reception_time);
  tier.run_for(1s);

  EXPECT_EQ(tier.get_core(0).get_peer_reception_time(), MonotonicTime::min());
  EXPECT_EQ(tier.get_core(1).get_peer_reception_time(), reception_time);
  EXPECT_EQ(tier.get_core(2).get_peer_reception_time(), reception_time);
}

TEST(InternetReceptionTest, DelayedRepetitionIsNoFurtherReception) {
  BorderTier tier(2);
  const MonotonicTime reception_time = tier.time;
  tier.get_core(0).set_internet_reception_time(reception_time);
  tier.run_for(1s);

  tier.get_core(0).handle_timeout(tier.time += 200ms);
  const proto::GossipMessage message = tier.borders[0].gossip_queue.at(0).second;
  ASSERT_TRUE(tier.get_core(1).handle_gossip("border-0", message, tier.time + 10s));

  EXPECT_EQ(tier.get_core(1).get_peer_reception_time(), reception_time);
}

}  // namespace
}  // namespace blocknat::border
