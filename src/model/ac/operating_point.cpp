#include "model/ac/operating_point.hpp"

#include <numeric>

namespace zomara {

double sum_outputs_mw(const UnitOutputs& output_mw) {
  return std::transform_reduce(output_mw.begin(), output_mw.end(), 0.0, std::plus(),
                               [](std::optional<double> mw) { return mw.value_or(0); });
}

AcOperatingPoint make_operating_point(const Grid& grid, const Dispatch& dispatch) {
  const std::vector<double> zeros(grid.buses.size());
  AcOperatingPoint point{zeros, zeros, to_unit_outputs(dispatch.output_mw, dispatch.idle_units)};
  for (const Feeder& feeder : grid.feeders) {
    point.load_mw[to_index(feeder.bus)] += feeder.peak_mw;
  }
  return point;
}

}  // namespace zomara
