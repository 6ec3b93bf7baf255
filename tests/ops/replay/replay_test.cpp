#include <gtest/gtest.h>

#include "common/core/random.hpp"
#include "common/input/grid_files.hpp"
#include "coordinator/tables/ranking.hpp"
#include "ops/replay/relay_replay.hpp"
#include "sim/plant/plant.hpp"
#include "support/input_error.hpp"

namespace zomara {
namespace {

constexpr double event_s = 0.507;
constexpr int sample_count = 80;

const RelayReplay& get_replay() {
  static const RelayReplay replay(load_grid());
  return replay;
}

/// The trip as the feeder of rank 1 measures it.
Recording record_largest_trip() {
  const Grid grid = load_grid();
  const GridTime start_time{1000s};
  Plant plant(grid, {.output_mw = grid.dispatches[0].output_mw}, start_time);
  plant.schedule_event(start_time + from_seconds(event_s), UnitTrip{UnitId{0}});
  Recording recording;
  for (int index = 0; index < sample_count; ++index) {
    const Sample& sample = plant.get_samples()[compute_order(grid, {}, {}).feeders(0)];
    recording.push_back({0.02 * index, sample.frequency_hz, sample.voltage_pu});
    plant.advance_sample();
  }
  return recording;
}

/// A fault as a PMU records it: smeared edges, a phase jump that is undone, and noise.
Recording make_sag_recording(Random& random) {
  const double depth_pu = std::pow(10, random.draw_uniform(-2.3, -0.15));
  const double jump_cycles = random.draw_uniform(-25, 10) / 360;
  const double duration_s = random.draw_uniform(0.04, 0.6);
  const double time_constant_s = random.draw_uniform(0.005, 0.06);
  const auto get_share = [&](double time_s) {
    const auto get_edge = [&](double age_s) {
      return -std::expm1(-std::max(age_s, 0.0) / time_constant_s);
    };
    return get_edge(time_s - event_s) - get_edge(time_s - event_s - duration_s);
  };
  Recording recording;
  for (int index = 0; index < sample_count; ++index) {
    const double time_s = 0.02 * index;
    const double spike_hz = jump_cycles * (get_share(time_s) - get_share(time_s - 0.04)) / 0.04;
    recording.push_back({time_s, 50 + spike_hz + 0.001 * random.draw_normal(),
                         1 - depth_pu * get_share(time_s) + 5e-5 * random.draw_normal()});
  }
  return recording;
}

TEST(RelayReplay, OpensOnUnitTripOnceAConnectedFleetWouldHaveShed) {
  const double opening_s = get_replay().find_opening_time_s(record_largest_trip()).value_or(0);
  EXPECT_GT(opening_s, event_s);
  EXPECT_LE(opening_s, event_s + 0.4);
}

TEST(RelayReplay, OpensOnRampWithoutVoltageStepBeforeFixedStage) {
  Recording recording;
  for (int index = 0; index < sample_count; ++index) {
    recording.push_back({0.02 * index, 50 - 1.6 * std::max(0.02 * index - event_s, 0.0), 1});
  }
  EXPECT_NEAR(get_replay().find_opening_time_s(recording).value_or(0), event_s + 0.3, 0.1);
}

TEST(RelayReplay, RunsNamedFeederAtItsOwnRank) {
  const Grid grid = load_grid();
  const Feeder& expensive = *std::ranges::max_element(grid.feeders, {}, [](const Feeder& feeder) {
    return feeder.is_sheddable ? feeder.continuity_price : 0;
  });
  Recording recording = record_largest_trip();
  recording.resize(50);  // Ends above every fixed stage.
  EXPECT_NE(get_replay().find_opening_time_s(recording), std::nullopt);
  EXPECT_EQ(RelayReplay(grid, {.feeder_name = expensive.name}).find_opening_time_s(recording),
            std::nullopt);
  EXPECT_INPUT_ERROR(RelayReplay(grid, {.feeder_name = "F999"}), "feeder is named \"F999\"");
}

TEST(RelayReplay, StaysClosedOnAStepOfFrequencyAcrossAShortGap) {
  const RelayReplay replay(load_grid(ZOMARA_SOURCE_DIRECTORY "/examples/small-island"));
  // Frequency steps down to 50 Hz, and voltage by `step_pu`. Both then stay constant.
  const auto has_opened = [&](double gap_s, double step_hz, double step_pu) {
    Random random(1);
    Recording recording;
    for (int index = 0; index < 500; ++index) {
      const bool is_after = index >= 250;
      const double frequency_hz = 50 + (is_after ? 0 : step_hz) + 0.001 * random.draw_normal();
      const double voltage_pu = 1 - (is_after ? step_pu : 0) + 0.0005 * random.draw_normal();
      recording.push_back({0.02 * index + (is_after ? gap_s : 0), frequency_hz, voltage_pu});
    }
    return replay.find_opening_time_s(recording).has_value();
  };
  EXPECT_FALSE(has_opened(0, 0.045, 0.01));
  for (const double gap_s : {0.02, 0.04, 0.06, 0.1, 0.14, 0.2, 0.4, 4.0}) {
    for (const double step_hz : {0.035, 0.045, 0.1, 0.18}) {
      for (const double step_pu : {0.0, 0.01, 0.03}) {
        EXPECT_FALSE(has_opened(gap_s, step_hz, step_pu))
            << "gap_s " << gap_s << ", step_hz " << step_hz << ", step_pu " << step_pu;
      }
    }
  }
}

TEST(RelayReplay, StaysClosedOnSags) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    Random random(seed);
    EXPECT_EQ(get_replay().find_opening_time_s(make_sag_recording(random)), std::nullopt)
        << "seed " << seed;
  }
}

}  // namespace
}  // namespace zomara
