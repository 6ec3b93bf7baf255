#include "concentrator/incident/fleet_load.hpp"

#include <gmock/gmock.h>

#include "common/core/random.hpp"
#include "common/input/grid_files.hpp"
#include "common/protocol/outbox.hpp"
#include "common/protocol/routing.hpp"
#include "concentrator/incident/membership.hpp"
#include "concentrator/incident/movement_ledger.hpp"
#include "concentrator/incident/shard_roster.hpp"
#include "support/synthetic_model.hpp"
#include "support/table_rows.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;

/// Every concentrator's roster, and the reports that feed them. Feeder i has rank i + 1.
struct TestFleet {
  struct Relay {
    float load_mw = 2;
    Readiness readiness = Readiness::ready;
    bool is_reporting = true;
    bool is_open = false;
  };

  explicit TestFleet(std::size_t relay_count = 0, std::uint32_t concentrator_count = 3,
                     const SystemOptions& options = {.backup_trip = false})
      : grid(load_grid({}, relay_count)), relays(grid.feeders.size()) {
    for (std::uint32_t index = 0; index < concentrator_count; ++index) {
      rosters.emplace_back(grid, options, index, concentrator_count);
    }
  }

  void send_table() {
    const auto slice = std::make_shared<wire::TableSlice>();
    *slice->mutable_header() = make_synthetic_header(now);
    for (std::uint32_t feeder = 0; feeder < relays.size(); ++feeder) {
      (*slice->add_rows() = make_armed_row(feeder, feeder + 1, 0))
          .set_load_mw(relays[feeder].load_mw);
    }
    for (ShardRoster& roster : rosters) {
      roster.add_rows(slice);
    }
  }

  void run_for(Duration duration) {
    for (; duration > 0s; duration -= sample_period) {
      now += sample_period;
      for (const Substation& substation : grid.substations) {
        send_reports(substation);
      }
    }
  }

  void send_reports(const Substation& substation) {
    Report report{.sample_time = now};
    for (const FeederId feeder : substation.feeders) {
      report.protection.open_breakers |= std::uint64_t{relays[to_index(feeder)].is_open}
                                         << grid[feeder].breaker_index;
    }
    // Only a roster with backup trip reads these two masks.
    for (const FeederId feeder : substation.feeders) {
      const Readiness readiness = relays[to_index(feeder)].readiness;
      const std::uint64_t bit = std::uint64_t{1} << grid[feeder].breaker_index;
      report.protection.operable_breakers |= readiness == Readiness::ready ? bit : 0;
      report.protection.commanded_breakers |= readiness == Readiness::opening ? bit : 0;
    }
    const ConcentratorPair pair = get_concentrators(substation, rosters.size());
    for (const FeederId feeder : substation.feeders) {
      report.feeder = feeder;
      report.protection.readiness = relays[to_index(feeder)].readiness;
      const NodeId destination = get_report_destination(pair, grid[feeder].breaker_index, now);
      const bool is_delayed = destination.index == 0 && to_index(substation.feeders.front()) < 100;
      report.sample_time = now - (is_delayed ? first_link_delay : report_delay);
      if (relays[to_index(feeder)].is_reporting) {
        rosters[destination.index].add_report(now, report);
      }
    }
  }

  wire::ShardLoad write_load(std::uint32_t index, const std::set<std::uint32_t>& absent) const {
    wire::ShardLoad load;
    load.set_order_id(1);
    load.mutable_absent_concentrators()->Add(absent.begin(), absent.end());
    rosters[index].write_load(now, load);
    EXPECT_TRUE(is_valid_load(load, now));
    return load;
  }

  FleetLoad merge_loads(const std::set<std::uint32_t>& absent = {}) const {
    MovementLedger ledger;
    for (std::uint32_t index = 0; index < rosters.size(); ++index) {
      if (!absent.contains(index)) {
        ledger.add_movements(now, rosters[index].list_movements(now));
      }
    }
    FleetLoad fleet(relays.size(), ledger.get_openings());
    for (std::uint32_t index = 0; index < rosters.size(); ++index) {
      if (!absent.contains(index)) {
        fleet.add_shard(write_load(index, absent));
      }
    }
    return fleet;
  }

  /// Returns 0 if no feeder should open.
  std::uint32_t select_rank(const ShedRequest& request) const {
    const auto selection = merge_loads().select_rank(request);
    return selection ? selection->rank : 0;
  }

  wire::ShedRound make_round(std::uint32_t rank) const {
    wire::ShedRound round;
    round.set_order_id(1);
    round.set_rank(rank);
    round.set_onset_ns(to_nanoseconds(now));
    round.set_issued_ns(to_nanoseconds(now));
    round.set_expiry_ns(to_nanoseconds(now + 60ms));
    round.set_amount_mw(1);
    round.set_reserved_mw(0.001F);
    round.set_unit(max_unit_count - 1);
    round.set_is_top_up(true);
    return round;
  }

  /// Returns the feeders that both of their concentrators exclude.
  std::set<std::uint32_t> issue_round(std::uint32_t rank) {
    std::set<std::uint32_t> excluded_once;
    std::set<std::uint32_t> excluded_twice;
    for (ShardRoster& roster : rosters) {
      wire::Message message;
      wire::IncidentSummary& summary = *message.mutable_incident_summary();
      summary.set_sent_ns(to_nanoseconds(now));
      summary.set_deviation_hz(-1);
      *summary.mutable_round() = make_round(rank);
      roster.apply_round({}, summary);
      EXPECT_LE(message.ByteSizeLong(), max_message_size);
      std::uint32_t feeder = 0;
      for (const std::uint32_t difference : summary.excluded_feeders()) {
        feeder += difference;
        (excluded_once.contains(feeder) ? excluded_twice : excluded_once).insert(feeder);
      }
    }
    return excluded_twice;
  }

  Grid grid;
  std::vector<Relay> relays;
  std::vector<ShardRoster> rosters;
  Duration first_link_delay{};  ///< From the first substations to concentrator 0.
  Duration report_delay{};      ///< On every other link.
  GridTime now{1'800'000'000s};
};

class FleetLoadTest : public testing::Test, protected TestFleet {
 protected:
  static constexpr ShedRequest request{.target_mw = 40, .limit_mw = 43};

  FleetLoadTest() {
    send_table();
    run_for(1s);
  }
};

TEST_F(FleetLoadTest, CountsEachFeederOnceWithOrWithoutAnAbsentConcentrator) {
  for (const std::set<std::uint32_t>& absent : {std::set<std::uint32_t>{}, {0}, {1}, {2}}) {
    const FleetLoad load = merge_loads(absent);
    EXPECT_DOUBLE_EQ(load.get_coverage(), 1);
    EXPECT_EQ(load.select_rank(request).value().rank, 20);
    EXPECT_NEAR(load.select_rank(request).value().expected_mw, 40, 0.2);
  }
  EXPECT_LT(merge_loads({0, 1}).get_coverage(), 0.9);
}

class BackupFleetTest : public testing::Test, protected TestFleet {
 protected:
  static constexpr ShedRequest request{.target_mw = 40, .limit_mw = 43};

  BackupFleetTest() : TestFleet(0, 3, {.backup_trip = true}) {
    send_table();
    std::fill_n(relays.begin(), 8, Relay{.is_reporting = false});
    run_for(2s);
  }
};

TEST_F(BackupFleetTest, CountsAFeederThatAnyReportLists) {
  EXPECT_EQ(select_rank(request), 20);
  EXPECT_NEAR(merge_loads().select_rank(request).value().expected_mw, 40, 0.2);
  EXPECT_THAT(issue_round(20), testing::IsEmpty());
}

TEST_F(BackupFleetTest, ExcludesASubstationWithNoReport) {
  const std::size_t count = grid.substations.front().feeders.size();
  std::fill_n(relays.begin(), count, Relay{.is_reporting = false});
  run_for(2s);
  EXPECT_EQ(issue_round(20).size(), count);
}

TEST_F(BackupFleetTest, ReplacesAFailedRelaysStuckBreakerAtOnceAlthoughARelayListsItAgain) {
  issue_round(4);
  std::fill_n(relays.begin(), 4, Relay{.readiness = Readiness::opening, .is_reporting = false});
  run_for(120ms);
  std::fill_n(relays.begin(), 4, Relay{.is_reporting = false});
  run_for(100ms);
  EXPECT_EQ(select_rank(request), 24);
  EXPECT_THAT(issue_round(24), ElementsAre(0, 1, 2, 3));
}

TEST_F(FleetLoadTest, RoundsToTheNearestFeederWithinTheLimit) {
  EXPECT_EQ(select_rank({.target_mw = 40.8, .limit_mw = 50}), 20);
  EXPECT_EQ(select_rank({.target_mw = 41.2, .limit_mw = 50}), 21);
  EXPECT_EQ(select_rank({.target_mw = 41.2, .limit_mw = 41.5}), 20);
  EXPECT_EQ(select_rank({.target_mw = 0, .limit_mw = 50}), 0);
}

TEST_F(FleetLoadTest, ReplacesSilentRelaysOnlyOnceTheyCannotOpen) {
  relays[1].is_reporting = relays[5].is_reporting = relays[6].is_reporting = false;
  run_for(1s);
  EXPECT_EQ(select_rank({.target_mw = 40, .limit_mw = 43, .may_silent_relays_open = true}), 21);
  EXPECT_EQ(select_rank(request), 23);
  EXPECT_THAT(issue_round(23), ElementsAre(1, 5, 6));
}

TEST_F(FleetLoadTest, AllowsForTheErrorOfUnreportedLoadsBeforeAndAfterTheyOpen) {
  for (std::size_t feeder = 0; feeder < 36; ++feeder) {
    relays[feeder].is_reporting = feeder % 3 == 0;
  }
  run_for(10s);
  EXPECT_EQ(
      select_rank(
          {.target_mw = 100, .limit_mw = 101, .max_error_mw = 9, .may_silent_relays_open = true}),
      48);
  for (Relay& relay : relays) {
    relay.is_open = !relay.is_reporting;
  }
  run_for(200ms);
  EXPECT_EQ(select_rank({.target_mw = 52, .limit_mw = 53, .max_error_mw = 9}), 48);
  EXPECT_EQ(select_rank({.target_mw = 52, .limit_mw = 53}), 50);
}

TEST_F(FleetLoadTest, CountsARoundUntilItsBreakersOpenAndThenReplacesAStuckOne) {
  issue_round(20);
  EXPECT_EQ(select_rank(request), 0);
  std::fill_n(relays.begin(), 20, Relay{.readiness = Readiness::opening});
  run_for(60ms);
  EXPECT_EQ(select_rank(request), 0);
  std::fill_n(relays.begin(), 20, Relay{.readiness = Readiness::unable, .is_open = true});
  relays[7].is_open = false;
  run_for(200ms);
  const OpeningHistory openings = merge_loads().get_openings();
  ASSERT_EQ(openings.size(), 1);
  EXPECT_DOUBLE_EQ(openings.begin()->second.automatic_mw, 38);
  EXPECT_EQ(select_rank({.target_mw = 2, .limit_mw = 5}), 21);
}

TEST_F(FleetLoadTest, NeighboursReportASilentRelaysOpeningApartFromAnOperators) {
  relays[0] = {.is_reporting = false, .is_open = true};
  relays[1] = relays[2] = {.readiness = Readiness::switched, .is_open = true};
  run_for(100ms);
  const OpeningHistory openings = merge_loads().get_openings();
  ASSERT_EQ(openings.size(), 1);
  EXPECT_DOUBLE_EQ(openings.begin()->second.automatic_mw, 2);
  EXPECT_DOUBLE_EQ(openings.begin()->second.manual_mw, 4);
}

TEST_F(FleetLoadTest, RejectsImpossibleLoads) {
  const std::vector<void (*)(wire::ShardLoad&)> mutations = {
      [](auto& load) { load.set_pending_mw(NAN); },
      [](auto& load) { load.mutable_available()->set_quantum_mw(INFINITY); },
      [](auto& load) { load.set_movement_version(INT64_MAX); }};
  for (std::size_t index = 0; index < mutations.size(); ++index) {
    wire::ShardLoad load = write_load(0, {});
    mutations[index](load);
    EXPECT_FALSE(is_valid_load(load, now)) << index;
  }
}

TEST(ShardRoster, IsCurrentOnlyWithEveryRowAndRecentReports) {
  TestFleet fleet;
  fleet.run_for(1s);
  EXPECT_FALSE(fleet.rosters[0].is_current(fleet.now));
  fleet.send_table();
  EXPECT_TRUE(fleet.rosters[0].is_current(fleet.now));
  EXPECT_FALSE(fleet.rosters[0].is_current(fleet.now + 1s));
}

TEST(FleetLoad, RemainingLoadOfABinIsAboveTheCoveredRank) {
  // Each bin has three ranks, and a round has opened ranks 1 and 2.
  constexpr std::size_t rank_count = 3 * RankHistogram::fine_bin_count;
  RankHistogram available(rank_count, RankHistogram::fine_bin_count);
  for (std::uint32_t rank = 3; rank <= rank_count; ++rank) {
    available.add_load(rank, 3);
  }
  wire::ShardLoad shard;
  available.write_message(*shard.mutable_available());
  FleetLoad load(rank_count);
  load.add_shard(shard);
  EXPECT_FALSE(load.select_rank({.target_mw = 1, .limit_mw = 5, .covered_rank = 2}));
  EXPECT_EQ(load.select_rank({.target_mw = 2, .limit_mw = 5, .covered_rank = 2}).value().rank, 3);
}

/// The fleet's load as a concentrator reads it from a message, with `loads_mw` from rank 1.
FleetLoad make_fleet_load(const std::vector<double>& loads_mw) {
  RankHistogram available(loads_mw.size(), RankHistogram::fine_bin_count);
  for (std::uint32_t rank = 1; rank <= loads_mw.size(); ++rank) {
    available.add_load(rank, loads_mw[rank - 1]);
  }
  wire::ShardLoad shard;
  available.write_message(*shard.mutable_available());
  FleetLoad load(loads_mw.size());
  load.add_shard(shard);
  return load;
}

TEST(FleetLoad, LargeFeederThatSharesABinCountsWhollyAgainstTheLimit) {
  std::vector<double> loads_mw(RankHistogram::fine_bin_count + 1, 2);
  loads_mw[40] = 20;
  EXPECT_EQ(make_fleet_load(loads_mw).select_rank({.target_mw = 88, .limit_mw = 95}).value().rank,
            40);
}

TEST(FleetLoad, LargeFeederBeyondTheCutDoesNotChangeTheSumOfTheOthers) {
  std::vector<double> loads_mw(460, 1.4);
  loads_mw.back() = 148;
  EXPECT_NEAR(make_fleet_load(loads_mw).sum_closed_mw(100), 140, 0.3);
}

TEST(FleetLoad, LoadThatMayOpenNeverExceedsTheLimit) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    Random random(seed);
    TestFleet fleet;
    for (TestFleet::Relay& relay : fleet.relays) {
      relay.load_mw = random.draw_uniform(0.3, 3);
    }
    fleet.send_table();
    fleet.run_for(300ms);
    // A tenth of the relays stop and resume reporting at random times.
    for (int step = 0; step < 25; ++step) {
      for (std::size_t feeder = seed % 10; feeder < fleet.relays.size(); feeder += 10) {
        fleet.relays[feeder].is_reporting ^= random.draw_bernoulli(0.08);
      }
      fleet.run_for(sample_period);
    }
    const double limit_mw = random.draw_uniform(10, 180);
    const bool may_silent_relays_open = random.draw_bernoulli(0.5);
    const std::uint32_t rank =
        fleet.select_rank({.target_mw = limit_mw,
                           .limit_mw = limit_mw,
                           .may_silent_relays_open = may_silent_relays_open});
    const std::set<std::uint32_t> excluded = fleet.issue_round(rank);
    double possible_mw = 0;
    for (std::uint32_t feeder = 0; feeder < rank; ++feeder) {
      possible_mw +=
          may_silent_relays_open || !excluded.contains(feeder) ? fleet.relays[feeder].load_mw : 0;
    }
    // A histogram rounds each bin to 8 bits.
    EXPECT_LE(possible_mw, limit_mw + 0.1) << "seed " << seed;
    EXPECT_GE(possible_mw, 0.9 * limit_mw - 6) << "seed " << seed;
  }
}

TEST(ShardRoster, MessagesOfTheLargestFleetFitADatagram) {
  TestFleet fleet(50'000, 32);
  fleet.send_table();
  fleet.run_for(100ms);
  Random random(1);
  // Each sample opens breakers and silences relays and a substation, which fills every field.
  for (int step = 0; step <= listed_opening_count; ++step) {
    for (const Substation& substation : fleet.grid.substations) {
      const bool is_cut_off = random.draw_bernoulli(0.01);
      for (const FeederId feeder : substation.feeders) {
        TestFleet::Relay& relay = fleet.relays[to_index(feeder)];
        relay.is_open |= random.draw_bernoulli(0.01);
        relay.is_reporting &= !is_cut_off && !random.draw_bernoulli(0.02);
      }
    }
    fleet.run_for(sample_period);
  }
  for (std::uint32_t index = 0; index < 24; ++index) {
    wire::Message message;
    wire::ShardUpdate& update = *message.mutable_shard_update();
    update.set_sent_ns(to_nanoseconds(fleet.now));
    update.set_is_disturbed(true);
    *update.mutable_load() = fleet.write_load(index, {24, 25, 26, 27, 28, 29, 30, 31});
    update.mutable_load()->set_history_s(1);
    update.mutable_load()->set_movement_version(1);
    update.mutable_load()->set_opening_mw(1);
    update.mutable_load()->set_pending_mw(1);
    update.mutable_load()->set_commanded_rank(50'000);
    update.mutable_load()->set_table_ns(1);
    update.mutable_load()->set_silent_error_mw(1);
    update.mutable_load()->set_opened_error_mw(1);
    *update.mutable_load()->mutable_excluded_concentrators() = update.load().absent_concentrators();
    *update.mutable_round() = fleet.make_round(50'000);
    EXPECT_LE(message.ByteSizeLong(), max_message_size);
  }
  // `issue_round` checks each summary's size. At first the silent relays may only be late.
  fleet.issue_round(50'000);
  for (int step = 0; step < 10; ++step) {
    fleet.run_for(100ms);
    EXPECT_FALSE(fleet.issue_round(50'000).empty());
  }
}

TEST(FeederAddition, RosterNeedsNoRowForAFeederThatTheLeaderLacks) {
  TestFleet fleet;
  fleet.run_for(200ms);
  const auto count_current_rosters = [&](std::uint32_t feeder_count, std::uint32_t row_count) {
    const auto slice = std::make_shared<wire::TableSlice>();
    *slice->mutable_header() = make_synthetic_header(fleet.now);
    slice->mutable_header()->set_feeder_count(feeder_count);
    for (std::uint32_t feeder = 0; feeder < row_count; ++feeder) {
      *slice->add_rows() = make_armed_row(feeder, feeder + 1, 0);
    }
    return std::ranges::count_if(fleet.rosters, [&](ShardRoster& roster) {
      roster.add_rows(slice);
      return roster.is_current(fleet.now);
    });
  };
  EXPECT_EQ(count_current_rosters(459, 458), 1);
  EXPECT_EQ(count_current_rosters(459, 459), 3);
  EXPECT_EQ(count_current_rosters(460, 460), 3);
}

TEST(FeederAddition, HistogramsOfDifferentBinWidthsKeepLoadAtItsRank) {
  const auto convert_histogram = [](const RankHistogram& source, std::size_t rank_count) {
    wire::RankHistogram message;
    source.write_message(message);
    RankHistogram result(rank_count, RankHistogram::fine_bin_count);
    result.add_message(message);
    return result;
  };
  RankHistogram narrow(512, RankHistogram::fine_bin_count);
  narrow.add_load(100, 4);
  const RankHistogram wide = convert_histogram(narrow, 513);
  for (const RankHistogram& histogram : {wide, convert_histogram(wide, 512)}) {
    EXPECT_NEAR(histogram.get_load_mw(99) + histogram.get_load_mw(100), 4, 1e-4);
  }
}

TEST_F(FleetLoadTest, CountsSubstationsOnceIfOneConcentratorDoesNotHearThemInTime) {
  const auto exchange_gaps = [this] {
    for (const wire::SubstationGap& gap : rosters[0].list_gaps(now)) {
      rosters[1].add_partner_gap(now, 0, gap);
      rosters[2].add_partner_gap(now, 0, gap);
    }
  };
  first_link_delay = 600ms;
  run_for(1s);
  exchange_gaps();
  EXPECT_EQ(select_rank(request), 20);
  std::fill_n(relays.begin(), 80, Relay{.readiness = Readiness::unable, .is_open = true});
  run_for(100ms);
  exchange_gaps();
  const OpeningHistory openings = merge_loads().get_openings();
  ASSERT_EQ(openings.size(), 1);
  EXPECT_DOUBLE_EQ(openings.begin()->second.automatic_mw, 160);
}

TEST_F(FleetLoadTest, CountsEveryRelayAndAwaitsItsOpeningIfAllReportsAreLate) {
  report_delay = 260ms;
  run_for(1s);
  EXPECT_TRUE(rosters[0].is_current(now));
  EXPECT_EQ(select_rank(request), 20);
  issue_round(20);
  run_for(report_delay);
  std::fill_n(relays.begin(), 20, Relay{.readiness = Readiness::opening});
  run_for(100ms);
  EXPECT_EQ(select_rank(request), 0);
}

TEST_F(FleetLoadTest, AwaitsTheOpeningOfARelayWhoseSamplesAreLate) {
  report_delay = 160ms;
  run_for(1s);
  issue_round(20);
  std::fill_n(relays.begin(), 20, Relay{.readiness = Readiness::opening});
  run_for(report_delay + 60ms);
  EXPECT_EQ(select_rank(request), 0);
}

TEST_F(FleetLoadTest, CountsOpeningsFromReportsThatAreTooLateForAReading) {
  report_delay = 500ms;
  run_for(1s);
  EXPECT_TRUE(issue_round(20).empty());
  std::fill_n(relays.begin(), 20, Relay{.readiness = Readiness::unable, .is_open = true});
  run_for(300ms);
  EXPECT_DOUBLE_EQ(merge_loads().get_openings().begin()->second.automatic_mw, 40);
}

TEST_F(FleetLoadTest, AcceptsLaterReportsOnlyWhileMostAreLate) {
  first_link_delay = 400ms;
  report_delay = 400ms;
  run_for(1s);
  EXPECT_TRUE(rosters[0].is_current(now));
  EXPECT_EQ(select_rank(request), 20);
  report_delay = 0ms;
  run_for(1s);
  EXPECT_EQ(rosters[0].get_max_report_delay(), usual_report_delay_limit);
}

TEST_F(FleetLoadTest, RoundIncludesAHealthyRelayWhoseReportsAreDelayed) {
  relays[18].is_reporting = false;
  run_for(200ms);
  const std::uint32_t rank = select_rank(request);
  ASSERT_GT(rank, 19);
  const std::set<std::uint32_t> excluded_feeders = issue_round(rank);
  EXPECT_FALSE(excluded_feeders.contains(18));
}

TEST_F(FleetLoadTest, DeepFallReplacesARelayWithDelayedReportsAtOnce) {
  relays[18].is_reporting = false;
  for (int sample_index = 0; sample_index < 10; ++sample_index) {
    run_for(sample_period);
    std::ranges::for_each(rosters, [this](ShardRoster& roster) { roster.record_deep_fall(now); });
  }
  EXPECT_EQ(select_rank({.target_mw = 40, .limit_mw = 41}), 21);
  EXPECT_THAT(issue_round(21), ElementsAre(18));
}

TEST_F(FleetLoadTest, ReplacesARelayWithDelayedReportsThatMissesItsRound) {
  relays[18].is_reporting = false;
  run_for(200ms);
  issue_round(20);
  std::fill_n(relays.begin(), 20, Relay{.readiness = Readiness::unable, .is_open = true});
  relays[18] = {.is_reporting = false};
  run_for(200ms);
  EXPECT_EQ(select_rank({.target_mw = 2, .limit_mw = 3}), 21);
  EXPECT_THAT(issue_round(21), ElementsAre(18));
}

TEST_F(FleetLoadTest, OneRoundIdentifiesDisconnectedRelaysOfEveryRankUntilTheyConnect) {
  issue_round(5);
  std::fill(relays.begin() + 20, relays.end(), Relay{.readiness = Readiness::connected});
  run_for(300ms);
  EXPECT_EQ(select_rank({.target_mw = 4, .limit_mw = 5}), 22);
  EXPECT_DOUBLE_EQ(merge_loads().get_disconnected_mw(), 40);
  run_for(6s);
  EXPECT_EQ(select_rank({.target_mw = 4, .limit_mw = 5}), 22);
  std::fill_n(relays.begin(), 20, Relay{.readiness = Readiness::connected});
  run_for(300ms);
  EXPECT_EQ(select_rank({.target_mw = 4, .limit_mw = 5}), 2);
}

TEST(Membership, EqualHistoriesStayEqualIfOneWasReportedEarlier) {
  const GridTime gap_time{1'800'000'000s + 330ms};
  for (GridTime now = gap_time + 15ms; now < gap_time + 17s; now += 5ms) {
    const GridTime load_time = now - 15ms;
    ASSERT_EQ(extend_history_s(extend_history_s(0, gap_time, load_time), load_time, now),
              extend_history_s(0, gap_time, now));
  }
  EXPECT_EQ(extend_history_s(0, gap_time, gap_time + 3s), 3);
  EXPECT_EQ(extend_history_s(0, distant_past, gap_time), 15);
}

TEST(Membership, ExcludesOneEndOfAFailedLinkOrAnOldTable) {
  wire::ShardLoad first;
  wire::ShardLoad other;
  const std::array<const wire::ShardLoad*, 3> loads{&first, &other, &other};
  first.set_table_ns(Duration(100s).count());
  other.set_table_ns(Duration(101s).count());
  EXPECT_TRUE(list_excluded_concentrators(loads).empty());
  first.add_absent_concentrators(1);
  EXPECT_THAT(list_excluded_concentrators(loads), ElementsAre(1));
  first.clear_absent_concentrators();
  other.set_table_ns(Duration(102s).count());
  EXPECT_THAT(list_excluded_concentrators(loads), ElementsAre(0));
}

}  // namespace
}  // namespace zomara
