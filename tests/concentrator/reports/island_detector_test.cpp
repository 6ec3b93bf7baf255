#include "concentrator/reports/island_detector.hpp"

#include <gtest/gtest.h>
#include <boost/range/join.hpp>

#include "common/input/grid_files.hpp"

namespace zomara {
namespace {

class IslandDetectorTest : public testing::Test {
 protected:
  IslandDetectorTest() { run_for(3s, {}, 0); }

  /// The sensors of `falling_feeders` fall at `fall_hz_per_s`, and the others stay.
  void run_for(Duration duration, const std::vector<FeederId>& falling_feeders,
               double fall_hz_per_s) {
    for (; duration > 0s; duration -= sample_period) {
      now += sample_period;
      for (const FeederId feeder : falling_feeders) {
        frequencies_hz[to_index(feeder)] -=
            static_cast<float>(fall_hz_per_s * to_seconds(sample_period));
      }
      for (std::size_t index = 0; index < grid.feeders.size(); ++index) {
        shard.add_report(now, {.sample_time = now,
                               .feeder = to_id<FeederId>(index),
                               .frequency_hz = frequencies_hz[index],
                               .voltage_pu = 1,
                               .protection = {.is_sample_valid = true}});
      }
      detector.read_reports(now, shard);
    }
  }

  void add_phase_jump(const std::vector<FeederId>& feeders) {
    run_for(20ms, feeders, 10);
    run_for(20ms, feeders, -10);
  }

  wire::IncidentSummary annotate_summary(int excluded_count = 0) const {
    auto message = std::make_shared<wire::Message>();
    message->mutable_incident_summary()->mutable_excluded_feeders()->Resize(excluded_count, 1);
    Outbox outbox = {{to_node(FeederId{0}), message}, {to_node(FeederId{1}), message}};
    detector.annotate_summaries(outbox);
    EXPECT_EQ(outbox[0].message, outbox[1].message);
    EXPECT_LE(outbox[0].message->ByteSizeLong(), max_message_size);
    return outbox[0].message->incident_summary();
  }

  /// Returns 0 if a summary of a normal frequency does not list the substation of `feeders`.
  float get_listed_deviation_hz(const std::vector<FeederId>& feeders) const {
    const wire::IncidentSummary summary = annotate_summary();
    for (int index = 0; index < summary.separated_substations_size(); ++index) {
      if (summary.separated_substations(index) == to_index(feeders.front())) {
        return summary.separated_deviations_hz(index);
      }
    }
    return 0;
  }

  const Grid grid = load_grid();
  const std::vector<FeederId> first = grid.substations[0].feeders;
  const std::vector<FeederId> second = grid.substations[20].feeders;
  const std::vector<FeederId> both =
      boost::copy_range<std::vector<FeederId>>(boost::join(first, second));
  Shard shard{grid, 0, 2};
  IslandDetector detector{grid, {}};
  GridTime now{1000s};
  std::vector<float> frequencies_hz = std::vector<float>(grid.feeders.size(), 50);
};

TEST_F(IslandDetectorTest, SubstationThatSplitsOffIsListedWithItsOwnFrequency) {
  add_phase_jump(first);
  run_for(10s, first, 0.1);
  EXPECT_NEAR(get_listed_deviation_hz(first), -1, 0.01);
  EXPECT_EQ(get_listed_deviation_hz(second), 0);
}

TEST_F(IslandDetectorTest, SubstationsThatFallTogetherNeedNoStep) {
  run_for(2s, both, 0.5);
  EXPECT_NEAR(get_listed_deviation_hz(first), -1, 0.01);
  EXPECT_NEAR(get_listed_deviation_hz(second), -1, 0.01);
}

TEST_F(IslandDetectorTest, ListThatDoesNotFitLowersTheFrequencyOfTheWholeSummary) {
  add_phase_jump(first);
  run_for(1s, first, 1);
  EXPECT_NEAR(annotate_summary(max_message_size - 12).deviation_hz(), -1, 0.01);
}

TEST_F(IslandDetectorTest, SplitLastsFromHalfACycleOfSlipUntilTheFrequenciesAgree) {
  add_phase_jump(both);
  run_for(900ms, both, -1);
  EXPECT_FALSE(annotate_summary().is_split());
  run_for(200ms, both, -1);
  EXPECT_TRUE(annotate_summary().is_split());
  run_for(1100ms, both, 1);
  EXPECT_TRUE(annotate_summary().is_split());
  run_for(1100ms, {}, 0);
  EXPECT_FALSE(annotate_summary().is_split());
}

TEST_F(IslandDetectorTest, SustainedSwingIsNoSplit) {
  add_phase_jump(both);
  run_for(300ms, both, 2);
  for (int cycle = 0; cycle < 10; ++cycle) {
    for (const double fall_hz_per_s : {-2, 2}) {
      run_for(600ms, both, fall_hz_per_s);
      ASSERT_FALSE(annotate_summary().is_split());
    }
  }
}

TEST_F(IslandDetectorTest, OneSensorStaysBlockedAfterAStep) {
  add_phase_jump(first);
  run_for(2s, {first[0]}, 1);
  EXPECT_EQ(get_listed_deviation_hz(first), 0);
}

TEST_F(IslandDetectorTest, SubstationThatDriftsStaysBlockedThroughALaterStep) {
  run_for(500ms, first, 0.5);
  add_phase_jump(first);
  run_for(2s, first, 0.5);
  EXPECT_EQ(get_listed_deviation_hz(first), 0);
}

TEST_F(IslandDetectorTest, SplitMayHaveHappenedWhileTheConcentratorWasPaused) {
  now += 1s;
  run_for(2s, first, 0.5);
  EXPECT_NEAR(get_listed_deviation_hz(first), -1, 0.01);
}

}  // namespace
}  // namespace zomara
