#pragma once

#include "model/signatures/response_model.hpp"
#include "model/training/model_builder.hpp"

namespace zomara {

struct TrainedIncident {
  wire::Hypothesis source;
  std::vector<IncidentResponse> responses;  ///< By group.
};

struct TrainedModels {
  std::vector<std::vector<std::uint32_t>> groups;  ///< As `GridEquivalent::groups`.
  std::vector<TrainedIncident> incidents;
};

/// Simulates the loss of each online unit and of unmetered generation in each region, with and
/// without a prompt shed, and the short circuits and line openings that resemble them. It omits a
/// source if too few of its simulations have a power flow and keep synchronism.
TrainedModels train_incidents(const Grid& grid, const SystemOptions& options,
                              const ModelInputs& inputs, std::size_t thread_count);

}  // namespace zomara
