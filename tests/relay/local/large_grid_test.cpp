#include <deque>

#include <gtest/gtest.h>

#include "relay/local/local_decision.hpp"
#include "sim/plant/plant.hpp"
#include "support/lattice_grid.hpp"
#include "support/modelled_grid.hpp"

namespace zomara {
namespace {

/// Every 25th substation of a grid of 4,000 MW decides with no network, and opens nothing.
class CutOffLargeGrid : public testing::Test {
 protected:
  /// Returns each decision's position at `duration` after `event`.
  std::vector<double> run_event(const PlantEvent& event, Duration duration) const {
    constexpr std::size_t stride = 25;
    constexpr GridTime event_time{102'007ms};
    Plant plant(grid, {.seed = 706000002, .output_mw = output_mw}, GridTime(100s));
    plant.schedule_event(event_time, event);
    std::deque<LocalDecision> decisions;
    for (std::size_t bus = 0; bus < grid.buses.size(); bus += stride) {
      decisions.emplace_back(SystemOptions()).set_model(parse_response_model(contents[bus]));
      decisions.back().set_header(
          std::make_shared<wire::TableHeader>(make_steady_header(grid, output_mw, event_time)));
    }
    std::vector<double> positions_mw(decisions.size());
    while (plant.get_time() < event_time + duration) {
      plant.advance_sample();
      for (std::size_t index = 0; index < decisions.size(); ++index) {
        const Sample& sample =
            plant.get_samples()[to_index(grid.substations[stride * index].feeders[0])];
        if (sample.voltage_pu >= SystemOptions().undervoltage_pu) {
          decisions[index].add_sample(to_sample_index(plant.get_time()), sample.frequency_hz - 50,
                                      sample.voltage_pu);
          positions_mw[index] += decisions[index].decide_step({}).value_or(LocalStep()).mw;
        }
      }
    }
    return positions_mw;
  }

  Grid grid = make_lattice_grid(30);
  std::vector<double> output_mw = grid.dispatches[0].output_mw;
  std::vector<std::string> contents = build_response_models(grid, {}, make_model_inputs(grid), 2);
};

TEST_F(CutOffLargeGrid, SizesTheLargestTripAndRidesThroughAShortCircuit) {
  std::vector<double> positions_mw = run_event(UnitTrip{UnitId{0}}, 440ms);
  std::ranges::sort(positions_mw);
  EXPECT_GT(positions_mw[positions_mw.size() / 4], 0.9 * output_mw[0]);
  EXPECT_LT(positions_mw.back(), 1.1 * output_mw[0]);
  const ShortCircuit fault{{grid.units[0].bus, FaultPhases::three_phase, 0.02}, 0.1};
  EXPECT_EQ(std::ranges::max(run_event(fault, 3s)), 0);
}

}  // namespace
}  // namespace zomara
