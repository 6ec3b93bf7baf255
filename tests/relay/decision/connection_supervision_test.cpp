#include "relay/decision/connection_supervision.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

class ConnectionSupervisionTest : public testing::Test {
 protected:
  /// Each summary repeats the round of `issue_round`, if there is one.
  void receive_summaries(Duration duration, double deviation_hz) {
    for (const GridTime end = now + duration; now < end;) {
      now += ShedSchedule::summary_period;
      summary.set_sent_ns(to_nanoseconds(now));
      if (connection.classify_summary(now, summary).is_timely) {
        connection.record_summary(now, deviation_hz);
      }
    }
  }

  void issue_round(Duration age) {
    summary.mutable_round()->set_issued_ns(to_nanoseconds(now - age));
    summary.mutable_round()->set_expiry_ns(to_nanoseconds(now - age + 60ms));
  }

  ConnectionSupervision connection{SystemOptions()};
  wire::IncidentSummary summary;
  GridTime now{1000s};
};

TEST_F(ConnectionSupervisionTest, DecidesAloneAfterThreeMissingSummaries) {
  EXPECT_TRUE(connection.may_decide_alone(now));
  receive_summaries(40ms, 0);
  EXPECT_FALSE(connection.may_decide_alone(now + 120ms));
  EXPECT_TRUE(connection.may_decide_alone(now + 140ms));
}

TEST_F(ConnectionSupervisionTest, RelayThatStartsInAnEmergencyCountsTheRoundThatItMissed) {
  issue_round(3s);
  receive_summaries(1s, -0.9);
  EXPECT_FALSE(connection.may_decide_alone(now));
}

TEST_F(ConnectionSupervisionTest, RelayThatStartsInAnEmergencyWithNoRecentRoundDecidesAlone) {
  issue_round(11s);
  receive_summaries(280ms, -0.9);
  EXPECT_TRUE(connection.may_decide_alone(now));
}

TEST_F(ConnectionSupervisionTest, RoundOfAnEarlierLossDoesNotAnswerANewEmergency) {
  issue_round(0s);
  receive_summaries(3s, -0.1);
  receive_summaries(280ms, -0.9);
  EXPECT_TRUE(connection.may_decide_alone(now));
  issue_round(0s);
  receive_summaries(40ms, -0.9);
  EXPECT_FALSE(connection.may_decide_alone(now));
}

}  // namespace
}  // namespace zomara
