#pragma once

#include <string>
#include <vector>

#include "coordinator/node/command.hpp"
#include "coordinator/node/coverage.hpp"
#include "coordinator/state/committed_state.hpp"

namespace zomara {

/// The effect that a `SettingsChange` would have at the newest table's loads.
struct SettingsPreview {
  /// Empty, or "invalid_settings", "no_table" or "largest_unit_uncovered".
  std::string refusal_reason;
  std::string message;
  stored::Settings settings;
  Ranking ranking;
  std::size_t moved_feeder_count = 0;  ///< Feeders whose rank changes.
  std::vector<UnitCoverage> coverage;
};

SettingsPreview preview_settings(const Grid& grid, const SystemOptions& options,
                                 const CommittedState& state, const SettingsChange& change,
                                 GridTime now);

}  // namespace zomara
