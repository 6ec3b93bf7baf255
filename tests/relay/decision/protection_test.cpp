#include "relay/decision/protection.hpp"

#include <deque>

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "common/core/random.hpp"
#include "support/synthetic_model.hpp"
#include "support/table_rows.hpp"

namespace zomara {
namespace {

constexpr std::uint32_t own_feeder = 12;
constexpr std::uint32_t own_rank = 31;
constexpr float preceding_mw = 60;

/// One relay with a table and no signatures, on a synthetic trace. Its breaker never opens.
struct TestRelay {
  explicit TestRelay(bool is_sheddable = true)
      : protection({.feeder = FeederId{own_feeder},
                    .is_sheddable = is_sheddable,
                    .fixed_stage = FixedStage{48.3, 0.06}}) {
    auto model = std::make_shared<ResponseModel>(ResponseModel{make_synthetic_model().grid});
    model->grid.clear_incident_sources();
    model->grid.mutable_units(0)->set_max_mw(170);  // A fall of 1.4 Hz/s is then a credible loss.
    protection.set_model(model);
    set_table(make_armed_row(own_feeder, own_rank, preceding_mw));
    run_for(3s);
  }

  void set_table(const wire::TableRow& row) {
    auto header = std::make_shared<wire::TableHeader>(make_synthetic_header(now.grid));
    header->mutable_orders(0)->set_version(++version);
    protection.set_table(header, row, now.monotonic + 28s);
  }

  void advance_clock(Duration duration) { now = {now.monotonic + duration, now.grid + duration}; }

  void run_for(Duration duration, double fall_hz_per_s = 0) {
    for (; duration > 0s; duration -= sample_period) {
      advance_clock(sample_period);
      frequency_hz -= fall_hz_per_s * to_seconds(sample_period);
      ProtectionOutput output;
      protection.handle_sample(now,
                               {now.grid, frequency_hz + 0.001 * random.draw_normal(),
                                voltage_pu + 0.0005 * random.draw_normal(), 2, breakers},
                               output);
      record_trip(output);
    }
  }

  /// The first samples of a loss of 100 MW.
  void start_loss() {
    onset = now.grid + sample_period;
    run_for(100ms, 0.85);
  }

  /// A summary with a round for 100 MW, or with none if `rank` is 0.
  wire::IncidentSummary make_summary(std::uint32_t rank = 50) const {
    wire::IncidentSummary summary;
    summary.set_sent_ns(to_nanoseconds(now.grid));
    summary.set_deviation_hz(frequency_hz - 50);
    if (rank > 0) {
      wire::ShedRound& round = *summary.mutable_round();
      round.set_order_id(1);
      round.set_rank(rank);
      round.set_amount_mw(100);
      round.set_onset_ns(to_nanoseconds(onset.value_or(now.grid - 100ms)));
      round.set_issued_ns(to_nanoseconds(now.grid));
      round.set_expiry_ns(to_nanoseconds(now.grid + 60ms));
    }
    return summary;
  }

  /// Returns whether `summary` causes a trip command.
  bool deliver_summary(const wire::IncidentSummary& summary, std::uint32_t concentrator = 0) {
    ProtectionOutput output;
    protection.handle_summary(now, concentrator, summary, output);
    record_trip(output);
    return output.trip.has_value();
  }

  void record_trip(const ProtectionOutput& output) {
    if (output.trip) {
      trips.push_back(*output.trip);
    }
  }

  Readiness get_readiness() const { return protection.get_status(now).readiness; }

  Protection protection;
  Now now{MonotonicTime(500s), GridTime(1000s)};
  std::optional<GridTime> onset;
  std::uint64_t version = 40;
  double frequency_hz = 50;
  double voltage_pu = 1;
  std::vector<BreakerState> breakers = {BreakerState{.operation_count = 3}};
  Random random{1};
  std::vector<TripDecision> trips;
};

class ProtectionTest : public testing::Test, protected TestRelay {};

TEST_F(ProtectionTest, FollowsARoundThroughItsRankAndRecordsTheReason) {
  start_loss();
  EXPECT_FALSE(deliver_summary(make_summary(own_rank - 1)));
  wire::IncidentSummary summary = make_summary(own_rank);
  summary.mutable_round()->set_unit(4);
  ASSERT_TRUE(deliver_summary(summary));
  const TripDecision& trip = trips.at(0);
  EXPECT_EQ(trip.command.mode, TripMode::adaptive);
  EXPECT_EQ(trip.command.table_version, TableVersion{version});
  EXPECT_EQ(trip.command.operation_count, 3);
  EXPECT_GT(trip.command.expiry, now.grid);
  EXPECT_LE(trip.command.expiry, now.grid + 100ms);
  EXPECT_EQ(trip.onset, onset);
  EXPECT_EQ(trip.reason.rule(), wire::RULE_FLEET_BOUND);
  EXPECT_EQ(trip.reason.unit(), 4);
  EXPECT_EQ(trip.reason.bound_mw(), 100);
  EXPECT_EQ(trip.reason.rank(), own_rank);
  EXPECT_EQ(trip.reason.preceding_mw(), preceding_mw);
}

TEST_F(ProtectionTest, RecordsTheUnavailableLoadThatATopUpReplaces) {
  start_loss();
  wire::IncidentSummary summary = make_summary();
  summary.mutable_round()->set_is_top_up(true);
  summary.mutable_round()->set_amount_mw(50);
  ASSERT_TRUE(deliver_summary(summary));
  EXPECT_EQ(trips[0].reason.rule(), wire::RULE_TOP_UP);
  EXPECT_FALSE(trips[0].reason.has_unit());
  EXPECT_NEAR(trips[0].reason.unavailable_mw(), preceding_mw - 50, 2);
}

TEST_F(ProtectionTest, RefusesAnExpiredRoundAndOneOfAnotherOrder) {
  start_loss();
  wire::IncidentSummary summary = make_summary();
  run_for(60ms, 0.85);
  EXPECT_FALSE(deliver_summary(summary));
  summary = make_summary();
  summary.mutable_round()->set_order_id(2);
  EXPECT_FALSE(deliver_summary(summary));
  EXPECT_TRUE(deliver_summary(make_summary()));
}

TEST_F(ProtectionTest, RefusesARoundWhileItsOwnTraceIsQuiet) {
  EXPECT_FALSE(deliver_summary(make_summary()));
}

TEST_F(ProtectionTest, RefusesARoundWithAFutureOnsetWhileItsOwnTraceIsQuiet) {
  onset = now.grid + 1s;
  EXPECT_FALSE(deliver_summary(make_summary()));
}

TEST_F(ProtectionTest, RefusesARankFarBeyondTheAmountWhileItsOwnTraceIsQuiet) {
  set_table(make_armed_row(own_feeder, 300, 600));
  run_for(1s);
  wire::IncidentSummary summary = make_summary(400);
  summary.mutable_round()->set_amount_mw(1);
  EXPECT_FALSE(deliver_summary(summary));
}

TEST_F(ProtectionTest, RefusesARoundWhileItsFrequencyRisesWithNoFallBefore) {
  onset = now.grid + 400ms;
  run_for(1s, -0.08);
  EXPECT_FALSE(deliver_summary(make_summary()));
}

TEST_F(ProtectionTest, RefusesARoundFarBeyondItsOwnFall) {
  onset = now.grid + sample_period;
  run_for(400ms, 0.2);
  wire::IncidentSummary summary = make_summary();
  summary.mutable_round()->set_amount_mw(300);
  EXPECT_FALSE(deliver_summary(summary));
  summary.mutable_round()->set_amount_mw(40);
  EXPECT_TRUE(deliver_summary(summary));
}

TEST_F(ProtectionTest, RefusesASecondLossThatItsTraceLacksDuringAnIncident) {
  start_loss();
  EXPECT_FALSE(deliver_summary(make_summary(own_rank - 1)));
  run_for(1s, -0.085);
  run_for(3s);
  onset.reset();
  wire::IncidentSummary summary = make_summary();
  summary.mutable_round()->set_amount_mw(270);
  EXPECT_FALSE(deliver_summary(summary));
}

TEST_F(ProtectionTest, FollowsARoundWhileAFaultBlocksItsSamples) {
  voltage_pu = 0.3;
  run_for(100ms);
  EXPECT_FALSE(protection.get_status(now).is_sample_valid);
  EXPECT_TRUE(deliver_summary(make_summary()));
}

TEST_F(ProtectionTest, ExcludedRelayFollowsOnlyWithinTheReservedAmount) {
  start_loss();
  wire::IncidentSummary summary = make_summary();
  summary.add_excluded_feeders(5);
  summary.add_excluded_feeders(own_feeder - 5);
  summary.mutable_round()->set_reserved_mw(preceding_mw);
  EXPECT_FALSE(deliver_summary(summary));
  summary.mutable_round()->set_reserved_mw(preceding_mw + 2);
  EXPECT_TRUE(deliver_summary(summary));
}

TEST_F(ProtectionTest, CommandsNoStuckBreakerWithinTheReservedAmount) {
  start_loss();
  wire::IncidentSummary summary = make_summary();
  summary.add_excluded_feeders(own_feeder);
  summary.add_stuck_feeders(own_feeder);
  summary.mutable_round()->set_reserved_mw(preceding_mw + 2);
  EXPECT_FALSE(deliver_summary(summary));
  summary.mutable_round()->set_issued_ns(summary.round().issued_ns() + 1);
  run_for(500ms);
  summary.set_sent_ns(to_nanoseconds(now.grid));
  EXPECT_FALSE(deliver_summary(summary));
  EXPECT_FALSE(deliver_summary(summary, 1));
  summary.clear_stuck_feeders();
  EXPECT_TRUE(deliver_summary(summary, 1));
}

TEST_F(ProtectionTest, ReconnectedRelayFollowsAnExpiredRoundOnlyWhileItsLoadIsReserved) {
  start_loss();
  wire::IncidentSummary summary = make_summary();
  run_for(500ms);
  summary.set_sent_ns(to_nanoseconds(now.grid));
  summary.mutable_round()->set_reserved_mw(preceding_mw);
  EXPECT_FALSE(deliver_summary(summary));
  EXPECT_FALSE(deliver_summary(summary, 1));
  summary.mutable_round()->set_reserved_mw(preceding_mw + 2);
  summary.mutable_round()->set_onset_ns(to_nanoseconds(now.grid - 2s));
  EXPECT_FALSE(deliver_summary(summary, 1));
  summary.mutable_round()->set_onset_ns(to_nanoseconds(*onset));
  EXPECT_TRUE(deliver_summary(summary, 1));
}

TEST(Protection, FollowsTheReservationOfOneConcentratorOnlyIfNoOtherReportsALaterRound) {
  for (const bool has_later_round : {false, true}) {
    TestRelay relay;
    relay.start_loss();
    wire::IncidentSummary reserving = relay.make_summary();
    reserving.mutable_round()->set_reserved_mw(preceding_mw + 2);
    relay.run_for(300ms);
    wire::IncidentSummary replacing = relay.make_summary();
    relay.run_for(200ms);
    for (int period = 0; period < 5; ++period) {
      reserving.set_sent_ns(to_nanoseconds(relay.now.grid));
      replacing.set_sent_ns(to_nanoseconds(relay.now.grid));
      relay.deliver_summary(reserving);
      if (has_later_round) {
        relay.deliver_summary(replacing, 1);
      }
      relay.run_for(40ms);
    }
    EXPECT_EQ(relay.trips.size(), has_later_round ? 0 : 1);
  }
}

TEST_F(ProtectionTest, FollowsARoundWhileItsMeterIsFrozenAtNominalFrequency) {
  for (int index = 0; index < 100; ++index) {
    advance_clock(sample_period);
    ProtectionOutput output;
    protection.handle_sample(now, {now.grid, 50, 1, 2, breakers}, output);
  }
  EXPECT_TRUE(deliver_summary(make_summary()));
}

TEST(Protection, DecidesAloneOnlyIfSummariesReportAnEmergencyWithNoRound) {
  const auto count_trips = [](std::uint32_t round_rank, float reported_share) {
    TestRelay relay;
    while (relay.frequency_hz > 49) {
      wire::IncidentSummary summary = relay.make_summary(round_rank);
      summary.mutable_round()->set_amount_mw(0);
      summary.set_deviation_hz(reported_share * summary.deviation_hz());
      relay.deliver_summary(summary);
      relay.run_for(40ms, 1.4);
    }
    return relay.trips.size();
  };
  EXPECT_EQ(count_trips(0, 1), 1);
  EXPECT_EQ(count_trips(own_rank - 1, 1), 0);
  EXPECT_EQ(count_trips(0, 0), 0);
}

TEST_F(ProtectionTest, DisarmedRelayIgnoresItsLatchedTable) {
  start_loss();
  wire::TableRow row = make_armed_row(own_feeder, own_rank, preceding_mw);
  row.set_state(wire::FEEDER_DISARMED);
  set_table(row);
  EXPECT_FALSE(deliver_summary(make_summary()));
  EXPECT_EQ(get_readiness(), Readiness::unable);
}

TEST_F(ProtectionTest, CommandsAStuckBreakerOnceAndThenReportsItUnable) {
  EXPECT_EQ(get_readiness(), Readiness::ready);
  start_loss();
  deliver_summary(make_summary(0));
  EXPECT_EQ(get_readiness(), Readiness::connected);
  deliver_summary(make_summary());
  EXPECT_EQ(get_readiness(), Readiness::opening);
  for (int index = 0; index < 50; ++index) {
    run_for(sample_period);
    deliver_summary(make_summary());
  }
  EXPECT_EQ(trips.size(), 1);
  EXPECT_EQ(get_readiness(), Readiness::unable);
}

TEST_F(ProtectionTest, ListsItsBreakerAsOperableThenCommandedThenNeither) {
  const auto get_masks = [&] {
    const ProtectionStatus status = protection.get_status(now);
    return std::vector{status.operable_breakers, status.commanded_breakers};
  };
  start_loss();
  EXPECT_EQ(get_masks(), (std::vector<std::uint64_t>{1, 0}));
  deliver_summary(make_summary());
  EXPECT_EQ(get_masks(), (std::vector<std::uint64_t>{0, 1}));
  run_for(200ms);
  EXPECT_EQ(get_masks(), (std::vector<std::uint64_t>{0, 0}));
}

TEST_F(ProtectionTest, RetriesAStuckBreakerOnlyAfterTheIncident) {
  start_loss();
  ASSERT_TRUE(deliver_summary(make_summary()));
  run_for(9s);
  EXPECT_EQ(get_readiness(), Readiness::unable);
  EXPECT_FALSE(deliver_summary(make_summary()));
  run_for(900ms);
  EXPECT_EQ(get_readiness(), Readiness::ready);
}

TEST_F(ProtectionTest, DoesNotTakeAReclosedBreakerForStuck) {
  start_loss();
  ASSERT_TRUE(deliver_summary(make_summary()));
  for (const bool is_open : {true, false}) {
    breakers[0].is_open = is_open;
    run_for(200ms);
  }
  EXPECT_FALSE(deliver_summary(make_summary()));
  run_for(400ms);
  EXPECT_EQ(get_readiness(), Readiness::ready);
}

TEST_F(ProtectionTest, OpensAboveTheMinimumWithNoSignatureAndNoMessage) {
  run_for(800ms, 1.4);
  ASSERT_EQ(trips.size(), 1);
  EXPECT_EQ(trips[0].command.mode, TripMode::adaptive);
  EXPECT_LE(trips[0].reason.bound_mw(), 1.4 * 120);
}

TEST(Protection, DecidesNothingAloneWhileASummaryIsWaiting) {
  for (const bool is_waiting : {false, true}) {
    TestRelay relay;
    relay.protection.set_summary_waiting(is_waiting);
    relay.run_for(800ms, 1.4);
    EXPECT_EQ(relay.trips.empty(), is_waiting);
    relay.protection.set_summary_waiting(false);
    relay.run_for(2 * sample_period, 1.4);
    EXPECT_FALSE(relay.trips.empty());
  }
}

TEST(Protection, DecidesAloneIfEverySummaryArrivesTooLateToFollow) {
  for (const int delay_count : {4, 6, 25}) {
    TestRelay relay;
    std::deque<wire::IncidentSummary> in_flight;
    for (int index = -delay_count; index < 40; ++index) {
      relay.run_for(sample_period, index < 0 ? 0 : 1.4);
      in_flight.push_back(relay.make_summary(index < 3 ? 0 : 50));
      if (index >= 0) {
        relay.deliver_summary(in_flight.front());
        in_flight.pop_front();
      }
    }
    EXPECT_EQ(relay.trips.size(), 1) << delay_count << " samples";
  }
}

TEST_F(ProtectionTest, UsesOnlyItsFixedStageOnceItsTableHasExpired) {
  run_for(25s);
  EXPECT_EQ(get_readiness(), Readiness::unable);
  start_loss();
  EXPECT_FALSE(deliver_summary(make_summary()));
  run_for(1200ms, 1);
  EXPECT_TRUE(trips.empty());
  run_for(140ms, 1);
  ASSERT_EQ(trips.size(), 1);
  EXPECT_EQ(trips[0].command.mode, TripMode::fallback);
  EXPECT_EQ(trips[0].reason.rule(), wire::RULE_FIXED_STAGE);
}

TEST(Protection, BlocksItsFixedStageOnlyWhileTwoConcentratorsReportANormalFrequency) {
  const auto count_trips = [](const std::vector<float>& reported_deviations_hz) {
    TestRelay relay;
    while (relay.frequency_hz > 48.3) {
      wire::IncidentSummary summary = relay.make_summary(0);
      for (std::uint32_t index = 0; index < reported_deviations_hz.size(); ++index) {
        summary.set_deviation_hz(reported_deviations_hz[index]);
        relay.deliver_summary(summary, index);
      }
      relay.run_for(40ms, 1);
    }
    return relay.trips.size();
  };
  EXPECT_EQ(count_trips({0, 0}), 0);
  EXPECT_EQ(count_trips({0}), 1);
  EXPECT_EQ(count_trips({-1.3F, 0}), 1);
  EXPECT_EQ(count_trips({0, -1.3F}), 1);
}

TEST_F(ProtectionTest, FixedStageOperatesThroughIntermittentInvalidSamples) {
  run_for(25s);
  for (int index = 0; frequency_hz > 48.3; ++index) {
    voltage_pu = index % 4 == 0 ? NAN : 1;
    run_for(sample_period, 1);
  }
  EXPECT_EQ(trips.size(), 1);
}

TEST_F(ProtectionTest, UndervoltageBlocksEveryLocalElement) {
  voltage_pu = 0.6;
  run_for(3s, 1);
  EXPECT_TRUE(trips.empty());
  EXPECT_TRUE(protection.has_sensor_alarm());
}

TEST(Protection, SupplyInterruptionOpensNothingAtAnyRateOfDecay) {
  for (const double decay_hz_per_s : {1.0, 3.0, 8.0, 20.0}) {
    for (const double time_constant_s : {0.2, 0.5}) {
      TestRelay relay;
      for (int index = 1; index <= 50; ++index) {
        relay.voltage_pu = std::exp(-0.02 * index / time_constant_s);
        relay.run_for(sample_period, decay_hz_per_s);
      }
      relay.frequency_hz = 50;
      relay.voltage_pu = 1;
      relay.run_for(5s);
      EXPECT_TRUE(relay.trips.empty()) << decay_hz_per_s << " Hz/s, " << time_constant_s << " s";
    }
  }
}

// A real loss at that onset might not have reached the relay's samples yet.
TEST(KnownIssueProtection, FollowsAWrongRoundWithAnOnsetInTheLastSample) {
  TestRelay relay;
  relay.onset = relay.now.grid;
  const bool has_tripped = relay.deliver_summary(relay.make_summary());
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_tripped), "");
}

// Its samples are those of a slow loss of generation.
TEST(KnownIssueProtection, CutOffRelayOpensOnADriftingSensor) {
  TestRelay relay;
  relay.set_table(make_armed_row(own_feeder, 1, 0));
  relay.run_for(10s, 0.1);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(relay.trips.empty()), "");
}

TEST(Protection, UnsheddableFeederNeverOpens) {
  TestRelay relay(false);
  relay.start_loss();
  relay.deliver_summary(relay.make_summary());
  relay.run_for(2s, 1);
  EXPECT_TRUE(relay.trips.empty());
}

}  // namespace
}  // namespace zomara
