#pragma once

#include "model/signatures/response_model.hpp"
#include "model/training/model_builder.hpp"

namespace zomara {

struct TrainedSource {
  wire::Hypothesis hypothesis;
  std::vector<StepResponse> responses;  ///< By bus.
};

/// Simulates the loss of each source, with and without a shed. It omits a source if too few of its
/// simulations have a power flow and keep synchronism.
std::vector<TrainedSource> train_sources(const Grid& grid, const SystemOptions& options,
                                         const ModelInputs& inputs, std::size_t thread_count);

}  // namespace zomara
