#pragma once

#include "common/core/random.hpp"
#include "model/ac/operating_point.hpp"
#include "model/signatures/response_model.hpp"
#include "model/training/model_builder.hpp"

namespace zomara {

/// One perturbation of the nameplate data, in which the source of `hypothesis` produces `size_mw`.
AcCase draw_case(const Grid& grid, const SystemOptions& options, const ModelInputs& inputs,
                 const wire::Hypothesis& hypothesis, double size_mw, Random& random);

}  // namespace zomara
