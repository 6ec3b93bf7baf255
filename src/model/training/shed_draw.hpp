#pragma once

#include "common/core/random.hpp"
#include "model/training/model_builder.hpp"

namespace zomara {

/// Selects `mw` of feeders in the order of their price, and returns their load by bus.
std::vector<double> draw_shed(const Grid& grid, const ModelInputs& inputs, double mw,
                              Random& random);

}  // namespace zomara
