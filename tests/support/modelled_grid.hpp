#pragma once

#include <numeric>

#include "common/input/grid_files.hpp"
#include "model/signatures/response_model.hpp"
#include "model/training/model_builder.hpp"
#include "ops/replay/steady_table.hpp"

namespace zomara {

/// The first dispatch of `grid`, with feeder loads scaled to its generation.
inline ModelInputs make_model_inputs(const Grid& grid) {
  const std::vector<double>& output_mw = grid.dispatches[0].output_mw;
  ModelInputs inputs{to_unit_outputs(output_mw, {}), std::vector<double>(grid.buses.size())};
  const double scale = std::reduce(output_mw.begin(), output_mw.end()) /
                       std::transform_reduce(grid.feeders.begin(), grid.feeders.end(), 0.0,
                                             std::plus(), std::mem_fn(&Feeder::peak_mw));
  for (const Feeder& feeder : grid.feeders) {
    inputs.bus_load_mw[to_index(feeder.bus)] += scale * feeder.peak_mw;
  }
  return inputs;
}

/// The built-in grid at peak, and its response models. They take seconds to build, so a test that
/// uses them covers many cases.
struct ModelledGrid {
  std::shared_ptr<const ResponseModel> parse_model(BusId bus) const {
    return parse_response_model(contents[to_index(bus)]);
  }

  std::shared_ptr<const wire::TableHeader> make_header(GridTime time) const {
    return std::make_shared<wire::TableHeader>(make_steady_header(grid, output_mw, time));
  }

  Grid grid = load_grid();
  std::vector<double> output_mw = grid.dispatches[0].output_mw;
  std::vector<std::string> contents = build_response_models(grid, {}, make_model_inputs(grid));
};

}  // namespace zomara
