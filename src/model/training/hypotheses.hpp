#pragma once

#include "model/signatures/response_model.pb.h"
#include "model/training/model_builder.hpp"

namespace zomara {

/// Lists the credible losses: each tabled unit, online or not, and a source of no inertia at each
/// of up to 48 buses. Sizes are uniform within each hypothesis.
std::vector<wire::Hypothesis> list_hypotheses(const Grid& grid, const ModelInputs& inputs);

/// Losses that share one step response.
struct LossSource {
  wire::Hypothesis hypothesis;
  std::vector<std::uint32_t> buses;  ///< Of a region, or the bus of a unit.
};

/// Lists the largest online units and up to `region_count` regions, with the sizes that exceed
/// `min_mw`.
std::vector<LossSource> list_sources(const Grid& grid, const ModelInputs& inputs, double min_mw,
                                     std::size_t region_count);

}  // namespace zomara
