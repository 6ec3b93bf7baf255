#pragma once

#include "model/signatures/response_model.pb.h"
#include "model/training/model_builder.hpp"

namespace zomara {

/// Lists the credible losses: each tabled unit, online or not, and a source of no inertia at each
/// of up to 48 buses. Sizes are uniform within each hypothesis.
std::vector<wire::Hypothesis> list_hypotheses(const Grid& grid, const ModelInputs& inputs);

}  // namespace zomara
