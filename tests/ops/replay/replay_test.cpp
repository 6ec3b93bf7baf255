#include <gtest/gtest.h>

#include "common/core/random.hpp"
#include "common/input/files.hpp"
#include "ops/replay/relay_replay.hpp"
#include "ops/replay/trace_estimate.hpp"
#include "relay/estimation/estimator_fixture.hpp"
#include "support/input_error.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

constexpr double event_s = 0.507;
constexpr int sample_count = 80;

const RelayReplay& get_replay() {
  static const RelayReplay replay(get_builtin_grid());
  return replay;
}

Recording record_largest_trip() {
  EstimatorFixture fixture;
  fixture.schedule_event(event_s, UnitTrip{UnitId{0}});
  Recording recording;
  for (int index = 0; index < sample_count; ++index) {
    const Sample& sample = fixture.plant.get_samples().front();
    recording.push_back({0.02 * index, sample.frequency_hz, sample.voltage_pu});
    fixture.plant.advance_sample();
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

TEST(RelayReplay, OpensOnUnitTrip) {
  EXPECT_NEAR(get_replay().find_opening_time_s(record_largest_trip()).value_or(0), event_s + 0.1,
              0.06);
}

TEST(RelayReplay, OpensOnRampWithoutVoltageStepBeforeFixedStage) {
  Recording recording;
  for (int index = 0; index < sample_count; ++index) {
    recording.push_back({0.02 * index, 50 - 1.6 * std::max(0.02 * index - event_s, 0.0), 1});
  }
  EXPECT_NEAR(get_replay().find_opening_time_s(recording).value_or(0), event_s + 0.3, 0.1);
}

TEST(RelayReplay, RunsNamedFeederAtItsOwnRank) {
  const Grid& grid = get_builtin_grid();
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

TEST(RelayReplay, StaysClosedOnSags) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    Random random(seed);
    EXPECT_EQ(get_replay().find_opening_time_s(make_sag_recording(random)), std::nullopt)
        << "seed " << seed;
  }
}

TEST(TraceEstimate, BracketsLossFromOutputsAndInertiaAlone) {
  const Grid& grid = get_builtin_grid();
  const auto estimates =
      estimate_trace(record_largest_trip(), {grid.units, grid.dispatches.front().output_mw}, {});
  ASSERT_FALSE(estimates.empty());
  EXPECT_GT(estimates.front().cut_mw, 80);
  for (const TraceEstimate& estimate : estimates) {
    EXPECT_LT(estimate.lower_mw, 170);
    EXPECT_GT(estimate.upper_mw, 170);
    EXPECT_LT(estimate.cut_mw, 1.1 * 170);
  }
}

TEST(TraceEstimate, RejectsUnitWithoutInertia) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "units.csv";
  write_file(path, "unit,output_mw,kinetic_energy_mw_s\nG1,100,0\n");
  EXPECT_INPUT_ERROR(load_unit_list(path), "line 2: kinetic_energy_mw_s");
}

}  // namespace
}  // namespace zomara
