#include "concentrator/decision/rank_selection.hpp"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

namespace zomara {
namespace {

/// Feeder i has rank i + 1 and 10 MW.
std::vector<LedgerEntry> make_entries(const std::vector<FeederState>& states) {
  std::vector<LedgerEntry> entries;
  entries.reserve(states.size());
  for (const FeederState state : states) {
    const auto index = static_cast<std::uint32_t>(entries.size());
    entries.push_back(
        {.feeder = FeederId{index}, .rank = index + 1, .state = state, .load_mw = 10});
  }
  return entries;
}

using enum FeederState;

TEST(SelectRank, RoundsToTheNearestFeederAndCountsWhatIsOpen) {
  const auto entries = make_entries({open, opening, available, available, available});
  EXPECT_EQ(select_rank(entries, {.target_mw = 34, .limit_mw = 99}).value().rank, 3);
  EXPECT_EQ(select_rank(entries, {.target_mw = 36, .limit_mw = 99}).value().rank, 4);
  EXPECT_FALSE(select_rank(entries, {.target_mw = 24, .limit_mw = 99}));
}

TEST(SelectRank, ReservesSilentLoadWithinTheReachUntilItsTimeHasPassed) {
  const auto entries = make_entries({silent, available, silent, available, available, available});
  const CutSelection reserving =
      select_rank(entries, {.target_mw = 40, .limit_mw = 44, .reach_mw = 20}).value();
  EXPECT_EQ(reserving.rank, 5);
  EXPECT_THAT(reserving.excluded, testing::ElementsAre(FeederId{0}, FeederId{2}));
  EXPECT_EQ(select_rank(entries, {.target_mw = 40, .limit_mw = 44}).value().rank, 6);
}

TEST(SelectRank, ReplacesAStoppedRelayAndForbidsItTheReserve) {
  auto entries = make_entries({silent, available, available, available});
  entries[0].is_stopped = true;
  const CutRequest request{.target_mw = 30, .limit_mw = 33, .reach_mw = 25};
  const CutSelection selection = select_rank(entries, request).value();
  EXPECT_EQ(selection.rank, 4);
  EXPECT_THAT(selection.stuck, testing::ElementsAre(FeederId{0}));
  entries[0].was_in_round = true;
  EXPECT_EQ(select_rank(entries, request).value().rank, 3);
}

TEST(SelectRank, DoesNotOpenAResumedRelayForTheOrder) {
  auto entries = make_entries({available, available, open});
  entries[0].is_stopped = entries[2].is_recent_opening = true;
  const CutSelection selection = select_rank(entries, {.order_limit_mw = 99}).value();
  EXPECT_EQ(selection.rank, 2);
  EXPECT_THAT(selection.stuck, testing::ElementsAre(FeederId{0}));
}

TEST(SelectRank, CoversAMissingSubstationAndReplacesItWithinTheLimit) {
  auto entries = make_entries({available, available, available, available});
  entries[0].is_missing = true;
  const CutSelection selection = select_rank(entries, {.target_mw = 20, .limit_mw = 30}).value();
  EXPECT_EQ(selection.rank, 3);
  EXPECT_EQ(selection.expected_mw, 20);
  EXPECT_THAT(selection.excluded, testing::IsEmpty());
  EXPECT_EQ(select_rank(entries, {.target_mw = 20, .limit_mw = 29}).value().rank, 2);
}

TEST(SelectRank, OnlyUnheardLoadPassesTheLimitAndOnlyUntilRelief) {
  auto entries = make_entries({silent, available, available, available, available, available});
  CutRequest request{
      .target_mw = 50, .limit_mw = 35, .relief_mw = 25, .relief_limit_mw = 99, .reach_mw = 20};
  EXPECT_EQ(select_rank(entries, request).value().rank, 4);
  request.relief_mw = 50;
  EXPECT_EQ(select_rank(entries, request).value().rank, 4);
  request.relief_limit_mw = 39;
  EXPECT_EQ(select_rank(entries, request).value().rank, 3);
}

TEST(SelectRank, ExcludesUnheardFeedersOnlyBeyondTheReach) {
  auto entries = make_entries({late, available, late, available, available, available});
  entries[3].is_missing = true;
  CutRequest request{.target_mw = 30, .limit_mw = 40, .reach_mw = 20};
  EXPECT_EQ(select_rank(entries, request).value().expected_mw, 10);
  request.excluding_rank = 0;
  const CutSelection selection = select_rank(entries, request).value();
  EXPECT_EQ(selection.expected_mw, 30);
  EXPECT_THAT(selection.excluded, testing::ElementsAre(FeederId{2}, FeederId{3}));
}

TEST(SelectRank, AddsAnExcludedFeederThatIsHeardAgainToTheRankOfTheLiveRound) {
  const auto entries = make_entries({pending, opening, available, late, opening, available});
  CutRequest request{.limit_mw = 30, .relief_limit_mw = 30, .reach_mw = 20, .excluding_rank = 5};
  const CutSelection selection = select_rank(entries, request).value();
  EXPECT_EQ(selection.rank, 5);
  EXPECT_THAT(selection.excluded, testing::ElementsAre(FeederId{3}));
  request.relief_limit_mw = 29;
  EXPECT_FALSE(select_rank(entries, request));
}

TEST(IsReliefBlocked, OnlyByUnheardLoadThatEvenAnExactEstimateCannotTolerate) {
  const auto is_blocked = [](std::size_t late_count, double limit_mw, int first_index = 0) {
    std::vector<FeederState> states(400, available);
    std::fill_n(states.begin() + first_index, late_count, late);
    return is_relief_blocked(
        make_entries(states),
        {.target_mw = 1000, .limit_mw = limit_mw, .relief_mw = 950, .reach_mw = 850}, {1000, 5});
  };
  EXPECT_FALSE(is_blocked(10, 900));
  EXPECT_FALSE(is_blocked(16, 1080));
  EXPECT_TRUE(is_blocked(18, 1080));
  EXPECT_FALSE(is_blocked(30, 1080)) << "no exclusion brings relief";
  EXPECT_TRUE(is_blocked(18, 1080, 80));
  EXPECT_FALSE(is_blocked(18, 1080, 85)) << "the excluded feeders would not fit if they were heard";
}

TEST(IsReliefBlocked, NotIfTheConcentratorMissesFarMoreThanTheFaultBudget) {
  std::vector<FeederState> states(400, available);
  std::fill_n(states.begin(), 18, late);
  std::fill_n(states.rbegin(), 50, late);
  EXPECT_FALSE(is_relief_blocked(
      make_entries(states),
      {.target_mw = 1000, .limit_mw = 1080, .relief_mw = 950, .reach_mw = 850}, {1000, 5}));
}

TEST(SelectRank, ReplacesAStuckBreakerAtOnce) {
  const auto entries = make_entries({open, stuck, available, available});
  EXPECT_EQ(select_rank(entries, {.target_mw = 20, .limit_mw = 22, .reach_mw = 20}).value().rank,
            3);
}

TEST(SelectRank, ListsStuckBreakersApartFromSilentOnes) {
  const auto entries = make_entries({silent, stuck, available, available});
  const wire::IncidentSummary summary =
      make_summary(select_rank(entries, {.target_mw = 20, .limit_mw = 22}).value());
  EXPECT_THAT(summary.excluded_feeders(), testing::ElementsAre(0, 1));
  EXPECT_THAT(summary.stuck_feeders(), testing::ElementsAre(1));
}

TEST(SelectRank, ListsEveryFeederThatItReplaces) {
  std::vector<FeederState> states(10'000, silent);
  states.insert(states.end(), 1000, stuck);
  states.push_back(available);
  const wire::IncidentSummary summary =
      make_summary(select_rank(make_entries(states), {.target_mw = 10, .limit_mw = 11}).value());
  EXPECT_EQ(summary.excluded_feeders_size(), 11'000);
  EXPECT_EQ(summary.stuck_feeders_size(), 1000);
}

TEST(SelectRank, FillsTheRanksBelowARelaysOwnOpeningOnlyWithinTheOrderLimit) {
  auto entries = make_entries({available, available, open, available});
  entries[2].is_recent_opening = true;
  EXPECT_EQ(select_rank(entries, {.order_limit_mw = 99}).value().rank, 2);
  EXPECT_FALSE(select_rank(entries, {.order_limit_mw = 15}));
}

TEST(SelectRank, OpensAnExportingFeederOnlyOnTheWayToALoad) {
  auto entries = make_entries({available, available, available, available});
  entries[0].load_mw = entries[2].load_mw = -2;
  EXPECT_FALSE(select_rank(entries, {}));
  EXPECT_EQ(select_rank(entries, {.target_mw = 9, .limit_mw = 11}).value().rank, 2);
}

TEST(SelectRank, ExcludesAndReplacesLateRelaysIfFrequencyCannotWait) {
  const auto entries = make_entries({late, available, available});
  CutRequest request{.target_mw = 20, .limit_mw = 22};
  EXPECT_EQ(select_rank(entries, request).value().rank, 2);
  request.max_late_mw = 10;
  EXPECT_THAT(select_rank(entries, request).value().excluded, testing::IsEmpty());
  request.max_late_mw = 9;
  const CutSelection selection = select_rank(entries, request).value();
  EXPECT_EQ(selection.rank, 3);
  EXPECT_THAT(selection.excluded, testing::ElementsAre(FeederId{0}));
}

RC_GTEST_PROP(SelectRank, WhatMayOpenStaysWithinTheLimitAndNoFollowerIsSkipped, ()) {
  auto entries = make_entries(*rc::gen::container<std::vector<FeederState>>(
      rc::gen::element(open, opening, available, available, late, pending, silent, stuck)));
  for (LedgerEntry& entry : entries) {
    entry.load_mw = static_cast<float>(*rc::gen::inRange(1, 60)) / 4;
  }
  const double deficit_mw = *rc::gen::inRange(0, 400);
  const CutRequest request{
      .target_mw = deficit_mw, .limit_mw = add_tolerance(deficit_mw), .reach_mw = 0.8 * deficit_mw};
  const std::optional<CutSelection> selection = select_rank(entries, request);
  RC_PRE(selection.has_value());
  double position_mw = 0;
  double worst_mw = 0;
  for (const LedgerEntry& entry : entries) {
    const bool is_excluded = std::ranges::count(selection.value().excluded, entry.feeder) > 0;
    const bool follows_round = entry.rank <= selection.value().rank && !is_excluded;
    const bool opens_alone =
        entry.state == silent && position_mw + entry.load_mw / 2 < 0.8 * deficit_mw;
    if (follows_round || opens_alone || entry.state == open || entry.state == opening ||
        entry.state == pending) {
      worst_mw += entry.load_mw;
    }
    RC_ASSERT(!is_excluded || entry.state == silent || entry.state == stuck);
    position_mw += entry.load_mw;
  }
  RC_ASSERT(worst_mw <= request.limit_mw);
}

}  // namespace
}  // namespace zomara
