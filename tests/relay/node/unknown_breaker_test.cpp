#include "relay/node/relay_fixture.hpp"

namespace zomara {
namespace {

using UnknownBreakerTest = RelayFixture;

TEST_F(UnknownBreakerTest, IsNotReportedAndKeepsTheCauseOfItsOpening) {
  run_until_trip();
  unknown_breakers = 1 << own_index;
  run_for(5s);
  EXPECT_FALSE(reports.back().report.breaker);
  EXPECT_FALSE(reports.back().report.movement_count);
  EXPECT_EQ(reports.back().report.alarms & wire::RELAY_ALARM_BREAKER_STUCK, 0);
  unknown_breakers = 0;
  open_breaker(own_index);
  run_for(100ms);
  const wire::LogRecord record = list_sent_records().at(0);
  EXPECT_EQ(record.cause(), wire::CAUSE_FALLBACK);
  EXPECT_FALSE(record.has_opened_ns());
}

TEST_F(UnknownBreakerTest, TakesItsRelayOutOfRounds) {
  deliver_message(sign_slice(make_slice(1)));
  run_for(sample_period);
  EXPECT_EQ(reports.back().report.protection.readiness, Readiness::ready);
  frequency_hz = std::nan("");
  unknown_breakers = 1 << own_index;
  run_for(sample_period);
  EXPECT_EQ(reports.back().report.protection.readiness, Readiness::unable);
}

}  // namespace
}  // namespace zomara
