#include "coordinator/node/settings.hpp"

#include "coordinator/node/armed_cluster.hpp"

namespace zomara {
namespace {

struct Settings : ArmedCluster {
  void apply_change(const SettingsChange& change) {
    const CommandResult result = execute_command(change);
    ASSERT_EQ(result.status, CommandStatus::accepted) << result.outcome.message();
  }

  static std::vector<FeederId> list_first_feeders(std::size_t count) {
    std::vector<FeederId> ids;
    while (ids.size() < count) {
      ids.push_back(to_id<FeederId>(ids.size()));
    }
    return ids;
  }
};

TEST_F(Settings, PriceActivatesAfterEveryTableWithoutItHasExpired) {
  const GridTime last_measured_time = to_grid_time(header.measured_ns());
  apply_change({.feeders = {FeederId{0}}, .continuity_price = 9});
  run_until_table();
  ASSERT_EQ(header.orders_size(), 2);
  EXPECT_GT(to_grid_time(header.orders(1).activation_ns()), last_measured_time + 30s);
  EXPECT_LE(rows[0].positions(0).rank(), 3);
  EXPECT_EQ(rows[0].positions(1).rank(), 12);

  const TableArchive& tables = get_leader().get_state().tables;
  const auto get_highest_price = [&](int order_index) {
    const TableVersion version{header.orders(order_index).version()};
    return tables.find_ranking(version).value().back().continuity_price;
  };
  EXPECT_EQ(get_highest_price(0), 3);
  EXPECT_EQ(get_highest_price(1), 9);
}

TEST_F(Settings, EachOfManyPricesIsActiveWithinThirtyFiveSeconds) {
  std::map<GridTime, double> deadlines;
  for (int price = 10; price < 150; ++price) {
    deadlines[now.grid + 34500ms] = price;
    apply_change({.feeders = {FeederId{0}}, .continuity_price = price});
    run_for(460ms);
    EXPECT_LE(header.orders_size(), 13);
    if (const auto next = deadlines.upper_bound(now.grid); next != deadlines.begin()) {
      EXPECT_GE(get_leader().get_current_ranking(now).back().continuity_price,
                std::prev(next)->second);
    }
  }
}

TEST_F(Settings, ChangeSurvivesALeaderThatFailsBeforeItsOrder) {
  apply_change({.feeders = {FeederId{0}}, .continuity_price = 9});
  restart_all_nodes();
  run_for(34s);
  EXPECT_EQ(get_leader().get_current_ranking(now).back().feeder, FeederId{0});
}

TEST_F(Settings, InhibitBlocksFromItsActivationUntilItsExpiry) {
  const GridTime expiry = now.grid + 100s;
  apply_change({.feeders = {FeederId{0}}, .inhibit_duration_s = 100});
  run_for(29s);
  EXPECT_FALSE(rows[0].positions(0).is_blocked());
  EXPECT_TRUE(rows[0].positions(1).is_blocked());
  EXPECT_EQ(rows[0].blocked_until_ns(), 0);
  run_for(6s);
  EXPECT_EQ(header.orders(0).sheddable_mw(), 100);
  EXPECT_EQ(rows[0].blocked_until_ns(), to_nanoseconds(expiry));
  run_for(64s);
  EXPECT_EQ(sum_armed_mw(get_leader().get_current_ranking(now)), 100);
  run_for(3s);
  EXPECT_EQ(sum_armed_mw(get_leader().get_current_ranking(now)), 110);
  EXPECT_EQ(rows[0].blocked_until_ns(), 0);
}

TEST_F(Settings, PeriodicRotationPutsEachCheapestFeederFirst) {
  apply_change({.rotation_period_s = 60});
  step = 100ms;
  std::set<FeederId> first_feeders;
  for (int minute = 0; minute < 6; ++minute) {
    run_for(60s);
    first_feeders.insert(get_leader().get_current_ranking(now).front().feeder);
  }
  EXPECT_THAT(first_feeders, testing::ElementsAre(FeederId{0}, FeederId{4}, FeederId{8}));
}

TEST_F(Settings, ChangeThatUncoversTheLargestUnitIsRefusedWhole) {
  // The four cheapest feeders remain, which is exactly the largest unit.
  apply_change({.feeders = {FeederId{2}, FeederId{3}, FeederId{5}, FeederId{6}, FeederId{7},
                            FeederId{9}, FeederId{10}},
                .is_protected = true});
  const SettingsChange change{.feeders = {FeederId{1}}, .is_protected = true, .reserve_credit = 1};
  const CommandResult result = execute_command(change);
  EXPECT_EQ(result.outcome.reason(), "largest_unit_uncovered");
  EXPECT_EQ(result.outcome.message(), "The change leaves 30.0 MW armed, and G0 can produce 40 MW.");
  EXPECT_EQ(get_leader().get_state().settings.reserve_credit(), 0);
}

TEST_F(Settings, ChangeThatRemovesTheFirstFixedStagesIsRefused) {
  const CommandResult result =
      execute_command(SettingsChange{.feeders = list_first_feeders(5), .is_protected = true});
  EXPECT_EQ(result.outcome.reason(), "largest_unit_uncovered");
  EXPECT_THAT(result.outcome.message(), testing::HasSubstr("10.0 MW of peak load that the fixed"));
}

TEST_F(Settings, InvalidChangesAreRefused) {
  for (const SettingsChange& change :
       std::vector<SettingsChange>{{},
                                   {.continuity_price = 1},
                                   {.feeders = {FeederId{0}}},
                                   {.feeders = {FeederId{12}}, .continuity_price = 1},
                                   {.feeders = {FeederId{0}}, .continuity_price = NAN},
                                   {.feeders = {FeederId{0}}, .continuity_price = -1},
                                   {.feeders = {FeederId{0}}, .inhibit_duration_s = 10},
                                   {.rotation_period_s = INFINITY},
                                   {.reserve_credit = 1.1}}) {
    EXPECT_EQ(execute_command(change).outcome.reason(), "invalid_settings");
  }
  EXPECT_EQ(get_leader().get_state().settings.revision(), 0);
}

TEST_F(Settings, PreviewEqualsTheLaterRanking) {
  const SettingsChange change{.feeders = {FeederId{0}}, .continuity_price = 1.5};
  const SettingsPreview preview =
      preview_settings(grid, options, get_leader().get_state(), change, now.grid);
  EXPECT_GE(preview.moved_feeder_count, 4);
  apply_change(change);
  run_for(35s);
  EXPECT_TRUE(std::ranges::equal(preview.ranking, get_leader().get_current_ranking(now), {},
                                 &RankedFeeder::feeder, &RankedFeeder::feeder));
}

TEST_F(Settings, ReserveCreditReachesTheNextTable) {
  apply_change({.reserve_credit = 0.5});
  run_until_table();
  EXPECT_EQ(header.reserve_credit(), 0.5);
  // Four units have headroom, each gives 35 MW / 2.5 Hz * 0.075 Hz, and one is left out.
  EXPECT_NEAR(header.dependable_reserve_mw(), 3 * 1.05, 1e-4);
  EXPECT_EQ(header.orders_size(), 1);
}

}  // namespace
}  // namespace zomara
