#include "relay/decision/trip_control.hpp"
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

TEST_F(UnknownBreakerTest, TripOfAnUnreachableBreakerExplainsNoLaterOpening) {
  unknown_breakers = 1 << own_index;
  run_for(sample_period);
  deliver_message(make_order(false, 0));
  EXPECT_TRUE(commands.empty());
  run_until_trip();
  frequency_hz = 50;
  run_for(20s);
  unexplained_openings = 1 << own_index;
  unknown_breakers = 0;
  open_breaker(own_index);
  run_for(100ms);
  EXPECT_EQ(list_sent_records().at(0).cause(), wire::CAUSE_UNKNOWN);
}

TEST_F(UnknownBreakerTest, PausedRelayDoesNotClaimAnUnexplainedOpening) {
  deliver_message(make_order(false, 0));
  unknown_breakers = 1 << own_index;
  run_for(5s);
  advance_clock(1500ms);
  unknown_breakers = 0;
  unexplained_openings = 1 << own_index;
  open_breaker(own_index);
  run_for(1s);
  EXPECT_EQ(list_sent_records().at(0).cause(), wire::CAUSE_UNKNOWN);
}

TEST_F(UnknownBreakerTest, LateExternalOpeningHasItsEarlierLoadAndNoTime) {
  const float expected_mw = reports.back().report.load_mw;
  for (int count = 0; count < 20; ++count) {
    advance_clock(sample_period);
    RelayOutput output;
    relay->handle_sample(now, {now.grid, 50, 1, 0, breakers}, output);
  }
  untimed_openings = 1 << own_index;
  open_breaker(own_index);
  run_for(100ms);
  EXPECT_EQ(list_sent_records().at(0).load_mw(), expected_mw);
  EXPECT_FALSE(list_sent_records().at(0).has_opened_ns());
}

TEST_F(UnknownBreakerTest, RelayWithoutMeasurementsLogsNoLoadAndObeysARestore) {
  frequency_hz = std::nan("");
  restart_relay();
  run_for(2s);
  deliver_message(make_order(false, 0));
  open_breaker(own_index);
  run_for(2s);
  EXPECT_FALSE(list_sent_records().at(0).has_load_mw());
  deliver_message(make_order(true, 1));
  EXPECT_EQ(commands.back().operation, BreakerOperation::close);
}

TEST_F(UnknownBreakerTest, InterruptedBreakerIsOpenForTheShedAndNotForTheLog) {
  RelayOutput output;
  advance_clock(sample_period);
  relay->handle_sample(now,
                       {.time = now.grid,
                        .frequency_hz = 50,
                        .voltage_pu = 1,
                        .breakers = breakers,
                        .unknown_breakers = 4,
                        .interrupted_breakers = 4},
                       output);
  EXPECT_EQ(output.report.value().report.protection.open_breakers, 4);
  run_for(2s);
  EXPECT_TRUE(list_sent_records().empty());
}

TEST_F(UnknownBreakerTest, OpeningHasTheTimeAtWhichItsTripStoppedTheLoad) {
  run_until_trip();
  unknown_breakers = interrupted_breakers = 1 << own_index;
  run_for(sample_period);
  const GridTime interruption_time = now.grid;
  run_for(2s);
  unknown_breakers = 0;
  open_breaker(own_index);
  run_for(100ms);
  EXPECT_EQ(list_sent_records().at(0).opened_ns(), to_nanoseconds(interruption_time));
}

TEST_F(UnknownBreakerTest, InterruptionAfterAGapInTheSamplesGivesNoTime) {
  run_until_trip();
  advance_clock(200ms);
  unknown_breakers = interrupted_breakers = 1 << own_index;
  run_for(60ms);
  unknown_breakers = 0;
  open_breaker(own_index);
  run_for(100ms);
  EXPECT_FALSE(list_sent_records().at(0).has_opened_ns());
}

TEST_F(UnknownBreakerTest, OpeningThatASlowDeviceReadsInTimeHasItsTime) {
  run_until_trip();
  unknown_breakers = 1 << own_index;
  run_for(120ms);
  unknown_breakers = 0;
  open_breaker(own_index);
  run_for(sample_period);
  EXPECT_EQ(list_sent_records().at(0).opened_ns(), to_nanoseconds(now.grid));
}

TEST_F(UnknownBreakerTest, StaysOpeningUntilItIsRead) {
  run_until_trip();
  unknown_breakers = 1 << own_index;
  run_for(200ms);
  EXPECT_EQ(reports.back().report.protection.readiness, Readiness::opening);
  unknown_breakers = 0;
  run_for(sample_period);
  EXPECT_NE(reports.back().report.protection.readiness, Readiness::opening);
}

TEST_F(UnknownBreakerTest, DetailsFollowACorrectedCount) {
  unknown_breakers = unsaved_counters = 1 << own_index;
  run_until_trip();
  open_breaker(own_index);
  run_for(100ms);
  unknown_breakers = unsaved_counters = 0;
  breakers[own_index] = {3, true};
  run_for(100ms);
  ASSERT_GE(list_sent_records().size(), 3);
  for (const wire::LogRecord& record : list_sent_records()) {
    EXPECT_EQ(record.cause() == wire::CAUSE_FALLBACK, record.operation_count() == 3);
  }
}

TEST_F(UnknownBreakerTest, NeighboursTimeFollowsACorrectedCount) {
  unknown_breakers = unsaved_counters = 1;
  run_for(2s);
  interrupted_breakers = 1;
  run_for(sample_period);
  const GridTime interruption_time = now.grid;
  open_breaker(0);
  run_for(2s);
  unknown_breakers = unsaved_counters = 0;
  breakers[0] = {3, true};
  run_for(2s);
  ASSERT_GE(list_sent_records().size(), 3);
  for (const wire::LogRecord& record : list_sent_records()) {
    EXPECT_EQ(record.opened_ns(),
              record.operation_count() == 3 ? to_nanoseconds(interruption_time) : 0);
  }
}

TEST_F(UnknownBreakerTest, DetailsOfAReclosedOpeningFollowACorrectedCount) {
  unknown_breakers = unsaved_counters = 1 << own_index;
  run_until_trip();
  open_breaker(own_index);
  run_for(2s);
  breakers[own_index].is_open = false;
  run_for(100ms);
  unknown_breakers = unsaved_counters = 0;
  breakers[own_index] = {3, false};
  run_for(100ms);
  ASSERT_GE(list_sent_records().size(), 3);
  for (const wire::LogRecord& record : list_sent_records()) {
    EXPECT_EQ(record.cause() == wire::CAUSE_FALLBACK, record.operation_count() == 3);
  }
  for (const wire::LogRecord& record : list_sent_records(BreakerOperation::close)) {
    EXPECT_EQ(record.closing().cause() == wire::CAUSE_EXTERNAL, record.operation_count() == 3);
  }
}

TEST_F(UnknownBreakerTest, OpeningThatIsBrieflyUnknownAndUnsavedKeepsItsDetails) {
  run_until_trip();
  unknown_breakers = unsaved_counters = 1 << own_index;
  open_breaker(own_index);
  run_for(40ms);
  unknown_breakers = unsaved_counters = 0;
  run_for(sample_period);
  EXPECT_EQ(list_sent_records().at(0).cause(), wire::CAUSE_FALLBACK);
  EXPECT_TRUE(list_sent_records().at(0).has_opened_ns());
}

TEST_F(UnknownBreakerTest, ShedFeederIsRestoredAfterItsGatewayLosesItsDisk) {
  run_until_trip();
  open_breaker(own_index);
  frequency_hz = 50;
  run_for(20s);
  unknown_breakers = unsaved_counters = unexplained_openings = 1 << own_index;
  breakers[own_index] = {0, false};
  run_for(100ms);
  unknown_breakers = unsaved_counters = 0;
  breakers[own_index] = {1, true};
  run_for(2s);
  commands.clear();
  deliver_message(make_order(true, 1));
  ASSERT_EQ(commands.size(), 1);
  EXPECT_EQ(commands[0].operation, BreakerOperation::close);
}

TEST_F(UnknownBreakerTest, LogsTheLoadFromBeforeItsCommand) {
  run_for(2s);
  const float expected_mw = reports.back().report.load_mw;
  deliver_message(make_order(false, 0));
  for (int count = 0; count < 10; ++count) {
    advance_clock(sample_period);
    RelayOutput output;
    relay->handle_sample(now, {now.grid, 50, 1, 0, breakers}, output);
  }
  open_breaker(own_index);
  run_for(100ms);
  EXPECT_EQ(list_sent_records().at(0).load_mw(), expected_mw);
}

TEST(TripControl, RetriesOnceATripThatWasCommandedInAGapOfSamples) {
  TripControl control({});
  const std::array<BreakerState, 1> breakers{};
  Sample sample{.time = GridTime(1000s), .breakers = breakers};
  const auto deliver_samples = [&](Duration duration) {
    for (const GridTime end = sample.time + duration; sample.time < end;) {
      sample.time += sample_period;
      control.handle_sample(sample);
    }
  };
  deliver_samples(1s);
  for (const Duration gap : {200ms, 0ms}) {
    control.command_trip(sample.time + 10ms, TripMode::adaptive, {});
    sample.time += gap;
    sample.unknown_breakers = 1;
    deliver_samples(300ms);
    EXPECT_FALSE(control.may_trip_adaptively());
    sample.unknown_breakers = 0;
    deliver_samples(sample_period);
    EXPECT_EQ(control.may_trip_adaptively(), gap > 0s);
  }
}

}  // namespace
}  // namespace zomara
