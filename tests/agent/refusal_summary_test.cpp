#include "agent/control/refusal_summary.h"

#include <gmock/gmock.h>

namespace blocknat::agent {
namespace {

using nat::RefusalReason;
using testing::ElementsAre;
using testing::IsEmpty;

class RefusalSummaryTest : public testing::Test {
 protected:
  void record_refusal(RefusalReason reason, Duration time) {
    summary.record_refusals(GatewayId(7), {{reason, MonotonicTime(time)}});
  }
  proto::HostUsage summarize_at(Duration time) {
    proto::HostUsage usage;
    summary.add_summary(MonotonicTime(time), usage);
    return usage;
  }

  RefusalSummary summary;
};

TEST_F(RefusalSummaryTest, NamesAnExhaustedGatewayForFiveMinutes) {
  record_refusal(RefusalReason::PoolExhausted, 10s);
  record_refusal(RefusalReason::PoolExhausted, 1s);
  EXPECT_THAT(summarize_at(309s).exhausted_gateway_uids(), ElementsAre(7));
  EXPECT_THAT(summarize_at(310s).exhausted_gateway_uids(), IsEmpty());
}

TEST_F(RefusalSummaryTest, NamesAHostsReasonOnlyWhileItHasLastedTwoMinutes) {
  for (const Duration time : {0s, 50s, 100s}) {
    record_refusal(RefusalReason::FlowTableFull, time);
    record_refusal(RefusalReason::DeniedDestination, time);
  }
  EXPECT_THAT(summarize_at(119s).lasting_refusal_reasons(), IsEmpty());
  EXPECT_THAT(summarize_at(120s).lasting_refusal_reasons(), ElementsAre("flow_table_full"));
  EXPECT_THAT(summarize_at(160s).lasting_refusal_reasons(), IsEmpty());
  record_refusal(RefusalReason::FlowTableFull, 170s);
  EXPECT_THAT(summarize_at(171s).lasting_refusal_reasons(), IsEmpty());
}

}  // namespace
}  // namespace blocknat::agent
