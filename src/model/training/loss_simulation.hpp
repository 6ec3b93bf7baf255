#pragma once

#include <Eigen/Core>
#include <optional>

#include "common/core/random.hpp"
#include "model/ac/operating_point.hpp"
#include "model/signatures/response_model.hpp"
#include "model/training/model_builder.hpp"

namespace zomara {

struct SimulatedLoss {
  double size_mw = 0;
  double delay_s = 0;  ///< From the loss to the first sample.
  /// A row for each bus, and a column for each row of a `Signature`.
  Eigen::MatrixXf values;
};

/// Simulates `count` losses of `hypothesis`, each on its own perturbation of the nameplate data.
/// It returns fewer if some have no power flow.
std::vector<SimulatedLoss> simulate_losses(const Grid& grid, const SystemOptions& options,
                                           const ModelInputs& inputs,
                                           const wire::Hypothesis& hypothesis, int count,
                                           Random& random);

/// One perturbation of the nameplate data, in which the source of `hypothesis` produces `size_mw`.
AcCase draw_case(const Grid& grid, const SystemOptions& options, const ModelInputs& inputs,
                 const wire::Hypothesis& hypothesis, double size_mw, Random& random);

}  // namespace zomara
