#pragma once

#include "common/core/random.hpp"
#include "model/ac/operating_point.hpp"
#include "model/signatures/response_model.hpp"
#include "model/training/model_builder.hpp"

namespace zomara {

/// Draws from `planning_uncertainty`, and from the range of a recorded trip where that is narrower.
AcParameters draw_parameters(const Grid& grid, const SystemOptions& options,
                             const ModelInputs& inputs, Random& random);

/// The source of `hypothesis` produces `size_mw`, and the other units keep the load unchanged.
/// Unmetered generation that the source does not account for follows the load.
AcOperatingPoint make_point(const Grid& grid, const ModelInputs& inputs,
                            const wire::Hypothesis& hypothesis, double size_mw);

/// One perturbation of the nameplate data, in which the source of `hypothesis` produces `size_mw`.
AcCase draw_case(const Grid& grid, const SystemOptions& options, const ModelInputs& inputs,
                 const wire::Hypothesis& hypothesis, double size_mw, Random& random);

}  // namespace zomara
