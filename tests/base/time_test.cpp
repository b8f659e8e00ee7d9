#include "base/time.h"

#include <gtest/gtest.h>

namespace blocknat {
namespace {

TEST(DurationTest, ParsesUnitsAndFractions) {
  EXPECT_EQ(parse_duration("1.5s").value(), 1500ms);
  EXPECT_EQ(parse_duration("250ms").value(), 250ms);
  EXPECT_EQ(parse_duration("2m").value(), 120s);
  EXPECT_EQ(parse_duration("1 H").value(), 3600s);
}

TEST(DurationTest, AddsTermsInDescendingOrderOfTheirUnits) {
  EXPECT_EQ(parse_duration("1m30s").value(), 90s);
  EXPECT_EQ(parse_duration("1d 2h 3m 4.5s 6ms").value(), 26h + 3min + 4506ms);
  for (const char* text : {"30s1m", "1m1m", "1m30", "1m-30s", "1ms30s", "36500d1s"}) {
    EXPECT_FALSE(parse_duration(text)) << text;
  }
}

TEST(DurationTest, RejectsMissingUnitNegativeValueAndOverflow) {
  for (const char* text : {"", "30", "s", "-1s", "nans", "infs", "1e3s", "99999999999h", "1s2"}) {
    EXPECT_FALSE(parse_duration(text)) << text;
  }
}

TEST(DurationTest, FormatsInLargestExactUnit) {
  EXPECT_EQ(format_duration(2min), "120s");
  EXPECT_EQ(format_duration(1500ms), "1500ms");
  EXPECT_EQ(format_duration(1500us), "1500us");
}

TEST(BoundedDurationTest, AcceptsTheMaximumAndNamesTheFieldInErrors) {
  EXPECT_EQ(parse_bounded_duration("--interval", "10ms", 10ms).value(), 10ms);
  EXPECT_EQ(parse_bounded_duration("--interval", "11ms", 10ms).error().message,
            "--interval: 11ms exceeds the limit of 10ms");
  EXPECT_TRUE(parse_bounded_duration("--interval", "10", 10ms)
                  .error()
                  .message.starts_with("--interval: invalid duration"));
}

}  // namespace
}  // namespace blocknat
