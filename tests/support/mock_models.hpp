#pragma once

#include <fmt/core.h>

#include "coordinator/node/model_library.hpp"

namespace zomara {

/// Replaces `run_model_job` where no relay parses the result. Each content names its bus and the
/// online units.
inline std::shared_ptr<const ModelSet> make_mock_models(const Grid& grid, const ModelJob& job) {
  std::string online_units;
  for (const std::optional<double>& output_mw : job.output_mw) {
    online_units += output_mw ? '1' : '0';
  }
  auto set = std::make_shared<ModelSet>();
  for (const Bus& bus : grid.buses) {
    set->models.emplace_back(fmt::format("{} with units {}", bus.name, online_units));
  }
  return set;
}

}  // namespace zomara
