#include "concentrator/estimation/trip_score.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

const ShedSchedule schedule{SystemOptions()};

/// The score of one trip of 100 MW at bus 3, which leaves `remainder_mw` in `zone`.
TripScore score_trip(double remainder_mw, std::vector<std::size_t> zone = {}) {
  return score_evidence({.size = {remainder_mw, 3}, .supply_mw = 60},
                        {.age = 6,
                         .resolution_mw = 7.5,
                         .flows = {.step_zone = std::move(zone)},
                         .trip_buses = {3},
                         .output_mw = 100},
                        schedule);
}

TEST(TripScore, RemainderIsExplainedOnlyByASourceAtAnotherBus) {
  EXPECT_TRUE(score_trip(2).is_explained);
  EXPECT_TRUE(score_trip(40, {7}).is_explained);
  EXPECT_FALSE(score_trip(40, {3}).is_explained);
  EXPECT_FALSE(score_trip(40).is_explained);
  EXPECT_FALSE(score_trip(90, {7}).is_explained);
  EXPECT_LT(score_trip(40, {3}).log_odds, score_trip(40, {7}).log_odds);
}

TEST(TripScore, SurplusExcludesATripUnlessLoadHasDroppedElsewhere) {
  EXPECT_LT(score_trip(-40).log_odds, -1000);
  EXPECT_TRUE(score_trip(-40, {7}).is_explained);
}

TEST(TripScore, PassiveBusMakesATripCertainAtOnce) {
  const PowerStep step{.has_pickup = true};
  TripScore best{.zone_log_odds = 5, .size_log_odds = 5.3, .is_explained = true};
  EXPECT_TRUE(is_trip_certain(step, {.age = 3}, best, {}, schedule));
  EXPECT_FALSE(is_trip_certain(step, {.age = 3}, best, {.zone_log_odds = 2}, schedule));
  best.may_hold_onset = true;
  EXPECT_FALSE(is_trip_certain(step, {.age = 3}, best, {}, schedule));
}

TEST(TripScore, APoorerSizeNeedsBetterOddsFromTheZoneUntilPrimaryProtection) {
  const auto is_certain = [](TripCircumstances trip, double zone_log_odds, double size_log_odds) {
    return is_trip_certain(
        {.has_pickup = true}, trip,
        {.zone_log_odds = zone_log_odds, .size_log_odds = size_log_odds, .is_explained = true}, {},
        schedule);
  };
  EXPECT_TRUE(is_certain({.age = 2}, 3.1, 6));
  EXPECT_FALSE(is_certain({.age = 2}, 2.9, 20));
  EXPECT_FALSE(is_certain({.age = 2, .load_share = 0.3}, 4.4, 20));
  EXPECT_FALSE(is_certain({.age = 7}, 7.9, 0));
  EXPECT_TRUE(is_certain({.age = 7}, 8.1, 0));
  EXPECT_TRUE(is_certain({.age = 8}, 4.1, 0));
}

TEST(TripScore, SizeAloneWaitsForPrimaryProtection) {
  const PowerStep step{.has_pickup = true};
  const TripScore best{.size_log_odds = 6, .is_explained = true};
  EXPECT_FALSE(is_trip_certain(step, {.age = 7}, best, {}, schedule));
  EXPECT_TRUE(is_trip_certain(step, {.age = 8}, best, {}, schedule));
  EXPECT_TRUE(is_trip_certain(step, {.age = 3, .is_station_silent = true}, best, {}, schedule));
  EXPECT_FALSE(is_trip_certain(step, {.age = 8, .may_have_cleared = true}, best, {}, schedule));
  EXPECT_FALSE(is_trip_certain(step, {.age = 8}, best, {.zone_log_odds = 1}, schedule));
}

TEST(TripScore, MvarDecideHowLongATripAtASilentStationWaits) {
  const auto is_certain = [](SampleIndex age, double mvar_sigmas, double size_log_odds = 6) {
    return is_trip_certain(
        {.has_pickup = true}, {.age = age, .is_station_silent = true},
        {.size_log_odds = size_log_odds, .is_explained = true, .mvar_sigmas = mvar_sigmas}, {},
        schedule);
  };
  EXPECT_TRUE(is_certain(1, -2));
  EXPECT_FALSE(is_certain(2, -2, 3.5));
  EXPECT_FALSE(is_certain(2, 3));
  EXPECT_TRUE(is_certain(3, 3));
  EXPECT_FALSE(is_certain(7, -4));
  EXPECT_TRUE(is_certain(8, -4));
}

TEST(TripScore, LargeTripAtASilentStationNeedsItsZoneToo) {
  const PowerStep step{.has_pickup = true};
  const TripCircumstances trip{
      .age = 3, .is_station_silent = true, .is_hidden = true, .load_share = 0.3};
  TripScore best{.size_log_odds = 6, .is_explained = true, .mvar_sigmas = 0};
  EXPECT_FALSE(is_trip_certain(step, trip, best, {}, schedule));
  best.zone_log_odds = 1;
  EXPECT_TRUE(is_trip_certain(step, trip, best, {}, schedule));
}

TEST(TripScore, LargeTripThatItsZoneIsSlowToShowOutlastsAnyFault) {
  const PowerStep step{.has_pickup = true};
  const TripScore best{.zone_log_odds = 5, .size_log_odds = 6, .is_explained = true};
  EXPECT_TRUE(is_trip_certain(step, {.age = 3, .load_share = 0.3}, best, {}, schedule));
  EXPECT_FALSE(is_trip_certain(step, {.age = 8, .load_share = 0.3}, best, {}, schedule));
  EXPECT_TRUE(is_trip_certain(step, {.age = 26, .load_share = 0.3}, best, {}, schedule));
  EXPECT_TRUE(
      is_trip_certain(step, {.age = 8, .is_hidden = true, .load_share = 0.3}, best, {}, schedule));
}

TEST(TripScore, NoSizeOutweighsAZoneThatShowsARunningMachine) {
  const TripScore best{.log_odds = 10, .zone_log_odds = -8, .size_log_odds = 18};
  EXPECT_LT(compute_trip_log_odds({}, best, {}), 0);
  EXPECT_EQ(compute_trip_log_odds({.follows_fault = true}, best, {}), 10);
}

TEST(TripScore, TheStartOfAClearingDoesNotRaiseTheOddsOfATrip) {
  TripScore best{.log_odds = 6, .zone_log_odds = 2};
  EXPECT_EQ(compute_trip_log_odds({.trip_log_odds = 1}, best, {}), 6);
  best.may_hold_onset = true;
  EXPECT_EQ(compute_trip_log_odds({.trip_log_odds = 1}, best, {}), 1);
  best.trip_count = 2;
  EXPECT_EQ(compute_trip_log_odds({.trip_log_odds = 1}, best, {}), 6);
}

TEST(TripScore, TripInADeepDipOutlastsAnyFault) {
  const PowerStep step{.has_pickup = true, .has_fault_dip = true};
  const TripScore best{.zone_log_odds = 20, .size_log_odds = 6, .is_explained = true};
  EXPECT_FALSE(is_trip_certain(step, {.age = 25}, best, {}, schedule));
  EXPECT_TRUE(is_trip_certain(step, {.age = 26}, best, {}, schedule));
}

TEST(TripScore, OnlyItsZoneTellsATripFromReturningLoad) {
  const PowerStep step{.has_pickup = true, .may_be_return = true};
  TripScore best{.zone_log_odds = 1, .size_log_odds = 6, .is_explained = true};
  EXPECT_FALSE(is_trip_certain(step, {.age = 26}, best, {}, schedule));
  best.zone_log_odds = 5;
  EXPECT_TRUE(is_trip_certain(step, {.age = 6}, best, {}, schedule));
}

TEST(TripScore, TripThatStoppedInvertersExplainNeedsGrowingOdds) {
  const PowerStep step{.follows_fault = true, .supply_mw = 110};
  const TripScore best{.log_odds = 20, .zone_log_odds = 12, .output_mw = 70, .is_explained = true};
  EXPECT_TRUE(is_trip_certain(step, {.age = 10}, best, {}, schedule));
  EXPECT_FALSE(is_trip_certain(step, {.age = 20}, best, {}, schedule));
}

TEST(TripScore, TripAfterAFaultNeedsItsZoneAndItsSize) {
  const PowerStep step{.follows_fault = true};
  const TripScore best{.log_odds = 10, .zone_log_odds = 4, .is_explained = true};
  EXPECT_TRUE(is_trip_certain(step, {.age = 6}, best, {}, schedule));
  EXPECT_FALSE(is_trip_certain(step, {.age = 5}, best, {}, schedule));
  EXPECT_FALSE(is_trip_certain(step, {.age = 60}, best, {.log_odds = 5}, schedule));
  EXPECT_FALSE(is_trip_certain(step, {.age = 60}, best, {.zone_log_odds = 2}, schedule));
}

}  // namespace
}  // namespace zomara
