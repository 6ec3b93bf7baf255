// Tests which feeders a round counts, from the relays' reports to the selected rank.

#include <gmock/gmock.h>

#include "common/core/random.hpp"
#include "common/input/grid_files.hpp"
#include "common/protocol/routing.hpp"
#include "concentrator/decision/rank_selection.hpp"
#include "concentrator/facts/report_merger.hpp"
#include "support/synthetic_model.hpp"
#include "support/table_rows.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;

struct Relay {
  float load_mw = 2;
  Readiness readiness = Readiness::ready;
  bool is_reporting = true;
  bool is_open = false;
};

constexpr Relay opening_relay{.readiness = Readiness::opening};
constexpr Relay open_relay{.readiness = Readiness::unable, .is_open = true};

/// Three concentrators' mergers, which feed one ledger. Feeder i has rank i + 1.
struct TestFleet {
  explicit TestFleet(bool has_backup_trip = false) : options{.backup_trip = has_backup_trip} {}

  void send_table(std::uint32_t feeder_count = 460, std::uint32_t row_count = 460) {
    const auto slice = std::make_shared<wire::TableSlice>();
    *slice->mutable_header() = make_synthetic_header(now);
    slice->mutable_header()->set_feeder_count(feeder_count);
    for (std::uint32_t feeder = 0; feeder < row_count; ++feeder) {
      (*slice->add_rows() = make_armed_row(feeder, feeder + 1, 0))
          .set_load_mw(relays[feeder].load_mw);
    }
    ledger.add_rows(slice);
  }

  void run_for(Duration duration) {
    for (; duration > 0s; duration -= sample_period) {
      now += sample_period;
      for (const Substation& substation : grid.substations) {
        send_reports(substation);
      }
      for (std::uint32_t index = 0; index < mergers.size(); ++index) {
        for (const wire::SubstationReading& reading : mergers[index].take_changed_readings()) {
          if (index != absent_concentrator) {
            ledger.add_reading(now, reading);
          }
        }
      }
    }
  }

  /// With no backup trip, a report has neither mask, as in the basic format.
  void send_reports(const Substation& substation) {
    Report report;
    ProtectionStatus& status = report.protection;
    for (const FeederId feeder : substation.feeders) {
      const Relay& relay = relays[to_index(feeder)];
      const std::uint64_t bit = std::uint64_t{1} << grid[feeder].breaker_index;
      status.open_breakers |= relay.is_open ? bit : 0;
      if (options.backup_trip) {
        status.operable_breakers |= relay.readiness == Readiness::ready ? bit : 0;
        status.commanded_breakers |= relay.readiness == Readiness::opening ? bit : 0;
      }
    }
    const ConcentratorPair pair = get_concentrators(substation, mergers.size());
    for (const FeederId feeder : substation.feeders) {
      report.feeder = feeder;
      status.readiness = relays[to_index(feeder)].readiness;
      status.is_connected = status.readiness == Readiness::connected;
      const NodeId destination = get_report_destination(pair, grid[feeder].breaker_index, now);
      const bool is_delayed = destination.index == 0 && to_index(substation.feeders.front()) < 100;
      report.sample_time = now - (is_delayed ? first_link_delay : report_delay);
      if (relays[to_index(feeder)].is_reporting) {
        mergers[destination.index].add_report(report, false, NAN);
      }
    }
  }

  double sum_open_mw(SampleIndex first_index = 0) const {
    double mw = 0;
    for (const LedgerEntry& entry : ledger.list_entries(now, 1, first_index)) {
      mw += entry.state == FeederState::open ? entry.load_mw : 0;
    }
    return mw;
  }

  /// Its rank is 0 if no feeder should open.
  CutSelection select_cut(const CutRequest& request) const {
    return select_rank(ledger.list_entries(now, 1, 0), request).value_or(CutSelection());
  }

  CutSelection issue_round(const CutRequest& request) {
    CutSelection selection = select_cut(request);
    wire::IncidentSummary summary;
    summary.mutable_round()->set_order_id(1);
    summary.mutable_round()->set_rank(selection.rank);
    summary.mutable_round()->set_issued_ns(to_nanoseconds(now));
    summary.mutable_round()->set_expiry_ns(to_nanoseconds(now + 60ms));
    for (std::uint32_t previous = 0; const FeederId feeder : selection.excluded) {
      summary.add_excluded_feeders(to_index(feeder) - std::exchange(previous, to_index(feeder)));
    }
    ledger.add_round(now, summary);
    return selection;
  }

  void set_first_relays(std::size_t count, const Relay& relay) {
    std::fill_n(relays.begin(), count, relay);
  }

  static constexpr CutRequest request{.target_mw = 40, .limit_mw = 43};

  SystemOptions options;
  Grid grid = load_grid();
  std::vector<Relay> relays{grid.feeders.size()};
  std::vector<ReportMerger> mergers{3, ReportMerger(grid, options)};
  ShedLedger ledger{grid, options};
  std::optional<std::uint32_t> absent_concentrator;
  Duration first_link_delay{};  ///< From the first substations to concentrator 0.
  Duration report_delay{};      ///< On every other link.
  GridTime now{1'800'000'000s};
};

// NOLINTNEXTLINE(readability-identifier-naming): as the matchers of GoogleMock.
MATCHER_P(IsFeeder, index, "") { return std::cmp_equal(to_index(arg), index); }

class FleetCounting : public testing::Test, protected TestFleet {
 protected:
  FleetCounting() {
    send_table();
    run_for(1s);
  }
};

TEST_F(FleetCounting, CountsEachFeederOnceWithOrWithoutAnAbsentConcentrator) {
  for (const std::uint32_t index : {0, 1, 2, 3}) {
    absent_concentrator = index;
    run_for(1500ms);
    EXPECT_EQ(select_cut(request).rank, 20);
    EXPECT_NEAR(select_cut(request).expected_mw, 40, 0.2);
  }
}

TEST_F(FleetCounting, RoundsToTheNearestFeederWithinTheLimit) {
  EXPECT_EQ(select_cut({.target_mw = 40.8, .limit_mw = 50}).rank, 20);
  EXPECT_EQ(select_cut({.target_mw = 41.2, .limit_mw = 50}).rank, 21);
  EXPECT_EQ(select_cut({.target_mw = 41.2, .limit_mw = 41.5}).rank, 20);
  EXPECT_EQ(select_cut({.target_mw = 0, .limit_mw = 50}).rank, 0);
}

TEST_F(FleetCounting, ReplacesSilentRelaysOnlyOnceTheyCannotOpen) {
  relays[1].is_reporting = relays[5].is_reporting = relays[6].is_reporting = false;
  run_for(1100ms);
  EXPECT_EQ(select_cut({.target_mw = 40, .limit_mw = 43, .reach_mw = 40}).rank, 21);
  EXPECT_EQ(select_cut(request).rank, 23);
  EXPECT_THAT(select_cut(request).excluded, ElementsAre(IsFeeder(1), IsFeeder(5), IsFeeder(6)));
}

TEST_F(FleetCounting, CountsARoundUntilItsBreakersOpenAndThenReplacesAStuckOne) {
  issue_round(request);
  EXPECT_EQ(select_cut(request).rank, 0);
  set_first_relays(20, opening_relay);
  run_for(60ms);
  EXPECT_EQ(select_cut(request).rank, 0);
  set_first_relays(20, open_relay);
  relays[7].is_open = false;
  run_for(200ms);
  EXPECT_DOUBLE_EQ(sum_open_mw(), 38);
  EXPECT_EQ(select_cut(request).rank, 21);
}

TEST_F(FleetCounting, NeighboursReportASilentRelaysOpeningApartFromAnOperators) {
  relays[0] = {.is_reporting = false, .is_open = true};
  relays[1] = relays[2] = {.readiness = Readiness::switched, .is_open = true};
  run_for(100ms);
  EXPECT_DOUBLE_EQ(sum_open_mw(), 2);
}

TEST_F(FleetCounting, CountsASecondOpeningOfAReclosedFeederFromItsOwnSample) {
  for (const bool is_open : {true, false}) {
    relays[0].is_open = is_open;
    run_for(2s);
  }
  EXPECT_DOUBLE_EQ(sum_open_mw(), 2);
  const SampleIndex index = to_sample_index(now) + 1;
  relays[0].is_open = true;
  run_for(1s);
  EXPECT_DOUBLE_EQ(sum_open_mw(), 4);
  EXPECT_DOUBLE_EQ(sum_open_mw(index), 2);
  EXPECT_DOUBLE_EQ(sum_open_mw(index + 1), 0);
}

TEST_F(FleetCounting, CountsSubstationsOnceIfOneConcentratorDoesNotHearThemInTime) {
  first_link_delay = 600ms;
  run_for(1s);
  EXPECT_EQ(select_cut(request).rank, 20);
  set_first_relays(80, open_relay);
  run_for(100ms);
  EXPECT_DOUBLE_EQ(sum_open_mw(), 160);
}

TEST_F(FleetCounting, CountsEveryRelayAndAwaitsItsOpeningIfAllReportsAreLate) {
  for (const Duration delay : {160ms, 260ms, 400ms}) {
    SCOPED_TRACE(to_seconds(delay));
    TestFleet fleet;
    fleet.send_table();
    fleet.first_link_delay = fleet.report_delay = delay;
    fleet.run_for(1s);
    EXPECT_EQ(fleet.issue_round(request).rank, 20);
    fleet.run_for(delay);
    EXPECT_EQ(fleet.select_cut(request).rank, 0);
    fleet.set_first_relays(20, opening_relay);
    fleet.run_for(100ms);
    EXPECT_EQ(fleet.select_cut(request).rank, 0);
  }
}

TEST_F(FleetCounting, CountsOpeningsFromReportsThatAreTooLateForAReading) {
  report_delay = 500ms;
  run_for(1s);
  EXPECT_THAT(issue_round(request).excluded, testing::IsEmpty());
  set_first_relays(20, open_relay);
  run_for(300ms);
  EXPECT_DOUBLE_EQ(sum_open_mw(), 40);
}

TEST_F(FleetCounting, IncludesARelayWithDelayedReportsInOneRoundAndThenReplacesIt) {
  relays[18].is_reporting = false;
  run_for(200ms);
  const CutSelection first = issue_round({.target_mw = 40, .limit_mw = 41});
  ASSERT_EQ(first.rank, 20);
  EXPECT_THAT(first.excluded, testing::IsEmpty());
  set_first_relays(20, open_relay);
  relays[18] = {.is_reporting = false};
  run_for(200ms);
  const CutSelection second = select_cut({.target_mw = 40, .limit_mw = 41});
  EXPECT_EQ(second.rank, 21);
  EXPECT_THAT(second.excluded, ElementsAre(IsFeeder(18)));
}

TEST_F(FleetCounting, ReplacesARelayWithDelayedReportsAtOnceOnRequest) {
  relays[18].is_reporting = false;
  run_for(200ms);
  const CutSelection cut = select_cut({.target_mw = 40, .limit_mw = 41, .max_late_mw = 0});
  EXPECT_EQ(cut.rank, 21);
  EXPECT_THAT(cut.excluded, ElementsAre(IsFeeder(18)));
}

TEST_F(FleetCounting, SummariesIdentifyDisconnectedRelaysOfEveryRankUntilTheyConnect) {
  ledger.set_summary_start(now);
  std::fill(relays.begin() + 20, relays.end(), Relay{.readiness = Readiness::connected});
  for (const Duration duration : {300ms, 6000ms}) {
    run_for(duration);
    EXPECT_EQ(select_cut({.target_mw = 4, .limit_mw = 5}).rank, 22);
  }
  set_first_relays(20, {.readiness = Readiness::connected});
  run_for(300ms);
  EXPECT_EQ(select_cut({.target_mw = 4, .limit_mw = 5}).rank, 2);
}

class BackupFleetCounting : public testing::Test, protected TestFleet {
 protected:
  BackupFleetCounting() : TestFleet(true) {
    send_table();
    set_first_relays(8, {.is_reporting = false});
    run_for(2s);
  }
};

TEST_F(BackupFleetCounting, CountsAFeederThatAnyReportLists) {
  EXPECT_EQ(select_cut(request).rank, 20);
  EXPECT_NEAR(select_cut(request).expected_mw, 40, 0.2);
  EXPECT_THAT(select_cut(request).excluded, testing::IsEmpty());
}

TEST_F(BackupFleetCounting, ExcludesASubstationWithNoReport) {
  const std::size_t count = grid.substations.front().feeders.size();
  set_first_relays(count, {.is_reporting = false});
  run_for(2s);
  EXPECT_EQ(select_cut(request).excluded.size(), count);
}

TEST_F(BackupFleetCounting, ReplacesAFailedRelaysStuckBreakerAtOnceAlthoughARelayListsItAgain) {
  issue_round({.target_mw = 8, .limit_mw = 9});
  set_first_relays(4, {.readiness = Readiness::opening, .is_reporting = false});
  run_for(120ms);
  set_first_relays(4, {.is_reporting = false});
  run_for(100ms);
  EXPECT_EQ(select_cut(request).rank, 24);
  EXPECT_THAT(select_cut(request).excluded,
              ElementsAre(IsFeeder(0), IsFeeder(1), IsFeeder(2), IsFeeder(3)));
}

TEST(FleetLoad, LoadThatMayOpenNeverExceedsTheLimit) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    Random random(seed);
    TestFleet fleet;
    for (Relay& relay : fleet.relays) {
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
    const auto reach_mw = random.draw_bernoulli(0.5) ? std::optional(limit_mw) : std::nullopt;
    const CutSelection cut =
        fleet.select_cut({.target_mw = limit_mw, .limit_mw = limit_mw, .reach_mw = reach_mw});
    double possible_mw = 0;
    for (std::uint32_t feeder = 0; feeder < cut.rank; ++feeder) {
      const bool is_excluded = std::ranges::count(cut.excluded, FeederId{feeder}) > 0;
      possible_mw += reach_mw || !is_excluded ? fleet.relays[feeder].load_mw : 0;
    }
    EXPECT_LE(possible_mw, limit_mw + 1e-3) << "seed " << seed;
    EXPECT_GE(possible_mw, 0.9 * limit_mw - 6) << "seed " << seed;
  }
}

TEST(FleetLoad, LargeFeederCountsWhollyAgainstTheLimit) {
  TestFleet fleet;
  fleet.relays[40].load_mw = 20;
  fleet.send_table();
  fleet.run_for(100ms);
  EXPECT_EQ(fleet.select_cut({.target_mw = 92, .limit_mw = 95}).rank, 40);
}

TEST(FeederAddition, LedgerNeedsNoRowForAFeederThatTheLeaderLacks) {
  TestFleet fleet;
  EXPECT_FALSE(fleet.ledger.has_all_rows());
  fleet.send_table(459, 458);
  EXPECT_FALSE(fleet.ledger.has_all_rows());
  fleet.send_table(459, 459);
  EXPECT_TRUE(fleet.ledger.has_all_rows());
  fleet.send_table(460, 460);
  EXPECT_TRUE(fleet.ledger.has_all_rows());
}

}  // namespace
}  // namespace zomara
