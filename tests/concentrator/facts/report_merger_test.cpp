#include "concentrator/facts/report_merger.hpp"

#include <gmock/gmock.h>

#include "common/input/grid_files.hpp"
#include "concentrator/facts/frame_builder.hpp"

namespace zomara {
namespace {

class ReportMergerTest : public testing::Test {
 protected:
  /// Reports of the first relays of the first substation, one for each frequency.
  wire::SubstationReading merge_reports(const std::vector<float>& frequencies_hz) {
    for (std::size_t breaker = 0; breaker < frequencies_hz.size(); ++breaker) {
      const FeederId feeder = grid.substations[0].feeders[breaker];
      const auto peak_mw = static_cast<float>(grid[feeder].peak_mw);
      merger.add_report({.sample_time = now,
                         .feeder = feeder,
                         .frequency_hz = frequencies_hz[breaker],
                         .voltage_pu = 1,
                         .load_mw = peak_mw,
                         .sampled_load_mw = (breaker == 0 ? 100 : 0.9F) * peak_mw,
                         .protection = {.is_sample_valid = true}},
                        false, NAN);
    }
    return merger.take_changed_readings().front();
  }

  Grid grid = load_grid();
  ReportMerger merger{grid, {}};
  GridTime now{100s};
};

TEST_F(ReportMergerTest, OneBadSensorMovesNeitherFrequencyNorLoad) {
  FrameBuilder builder(grid);
  builder.add_reading(now, 0, merge_reports({47, 49.9F, 49.9F}));
  const GridFrame frame = builder.take_frame(now + sample_period, ShedLedger(grid, {})).value();
  EXPECT_NEAR(frame.buses.deviations_hz[0], -0.1, 1e-4);
  EXPECT_NEAR(frame.load_ratios[0], 0.9, 1e-4);
  EXPECT_TRUE(std::isnan(frame.buses.deviations_hz[1]));
  EXPECT_THAT(merger.take_changed_readings(), testing::IsEmpty());
}

TEST_F(ReportMergerTest, RejectsAReadingThatDoesNotFitTheGridOrTheClock) {
  const wire::SubstationReading valid = merge_reports({50, 50, 50});
  EXPECT_TRUE(is_valid_reading(valid, grid, now));
  EXPECT_FALSE(is_valid_reading(valid, grid, now - 1s));
  wire::SubstationReading reading = valid;
  reading.set_substation(grid.substations.size());
  EXPECT_FALSE(is_valid_reading(reading, grid, now));
  reading = valid;
  reading.mutable_loads_mw()->RemoveLast();
  EXPECT_FALSE(is_valid_reading(reading, grid, now));
  reading = valid;
  reading.set_voltage_pu(INFINITY);
  EXPECT_FALSE(is_valid_reading(reading, grid, now));
}

}  // namespace
}  // namespace zomara
