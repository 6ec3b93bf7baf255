#pragma once

#include "common/core/random.hpp"
#include "model/training/model_builder.hpp"

namespace zomara {

/// One order in which the feeders may open: by price, and at random within a price.
class ShedDraw {
 public:
  ShedDraw(const Grid& grid, const ModelInputs& inputs, Random& random);

  /// Returns, by bus, the load of the first `mw` of feeders.
  std::vector<double> select_loads_mw(double mw) const;

 private:
  std::size_t bus_count_;
  std::vector<std::pair<std::uint32_t, double>> loads_mw_;  ///< Each feeder's bus and load.
};

}  // namespace zomara
