#pragma once

#include "model/signatures/response_model.pb.h"
#include "model/training/model_builder.hpp"

namespace zomara {

/// Losses that share one response.
struct LossSource {
  wire::Hypothesis hypothesis;
  std::vector<std::uint32_t> buses;  ///< Of a region, or the bus of a unit.
};

/// Lists the largest online units and up to `region_count` regions, with the sizes that exceed
/// `min_mw`.
std::vector<LossSource> list_sources(const Grid& grid, const ModelInputs& inputs, double min_mw,
                                     std::size_t region_count);

}  // namespace zomara
