#include "concentrator/estimation/grid_playback.hpp"

#include <gtest/gtest.h>

#include "common/input/grid_files.hpp"

namespace zomara {
namespace {

TEST(GridPlayback, ReplayOfTheMeasuredFramesReproducesTheMachinesFromEveryCheckpoint) {
  constexpr std::size_t checkpoint_count = 2 * ShedSchedule::max_fault_count;
  const Grid grid = load_grid();
  const std::vector<bool> is_online(grid.units.size(), true);
  wire::GridModel model;
  std::ranges::for_each(grid.units, [&](const Unit& /*unit*/) { model.add_units(); });
  FleetTrace trace(grid, {});
  trace.set_weights(model, is_online);
  GridPlayback playback(grid, {});
  playback.set_model(model, is_online);
  std::vector<BusFrame> frames;
  for (SampleIndex index = 50'000; index < 50'130; ++index) {
    const auto wave = static_cast<float>(0.01 * std::sin(0.2 * static_cast<double>(index)));
    ASSERT_TRUE(trace.add_frame(
        {index, std::vector(grid.buses.size(), wave), std::vector(grid.buses.size(), 1 + wave)}));
    playback.add_frame(trace);
    frames.push_back(trace.find_frame(index)->phasors);
  }
  const auto get_inertial_mw = [&] {
    return playback.find_point(frames.back().index)->units.front().inertial_mw;
  };
  const float expected_mw = get_inertial_mw();
  for (std::size_t count = 2; count <= checkpoint_count; ++count) {
    const std::span<const BusFrame> measured = std::span(frames).last(count);
    std::vector<BusFrame> changed(measured.begin(), measured.end());
    std::ranges::fill(changed[1].deviations_hz, 0.1F);
    ASSERT_TRUE(playback.replay_machines(changed));
    EXPECT_NE(get_inertial_mw(), expected_mw);
    ASSERT_TRUE(playback.replay_machines(measured));
    EXPECT_EQ(get_inertial_mw(), expected_mw) << count;
  }
  EXPECT_FALSE(playback.replay_machines(std::span(frames).last(checkpoint_count + 1)));
}

}  // namespace
}  // namespace zomara
