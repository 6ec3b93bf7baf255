#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/node/command.hpp"
#include "coordinator/node/coverage.hpp"
#include "coordinator/state/committed_state.hpp"
#include "coordinator/tables/fleet_state.hpp"

namespace zomara {

/// Longer than the activation delay, so that each inhibit and rotation takes effect.
inline constexpr double min_period_s = 60;

/// Whether an operator's protection or inhibit of a feeder is in force.
enum class BlockState : std::uint8_t {
  none,
  pending,      ///< Requested, and the feeder can be shed until the next order activates.
  unconfirmed,  ///< In force, but the feeder's relay is not reporting a table that says so.
  active,
  ending,  ///< Removed, and in force until the next order activates.
};

/// Indexed by `BlockState`.
inline constexpr std::array<std::string_view, 5> block_state_names = {
    "none", "pending", "unconfirmed", "active", "ending"};

BlockState get_block_state(const CommittedState& state, FeederId feeder, const FeederStatus& relay,
                           GridTime now);

/// The effect that a `SettingsChange` would have at the newest table's loads.
struct SettingsPreview {
  /// Empty, or "invalid_settings", "no_table" or "largest_unit_uncovered".
  std::string refusal_reason;
  std::string message;
  stored::Settings settings;
  Ranking ranking;
  std::size_t moved_feeder_count = 0;  ///< Feeders whose rank changes.
  double credit_mw = 0;                ///< See `CoverageInputs`.
};

SettingsPreview preview_settings(const Grid& grid, const SystemOptions& options,
                                 const CommittedState& state, const SettingsChange& change,
                                 GridTime now);

bool is_blocked_by_active_order(const TableArchive& tables, FeederId feeder, GridTime now);

}  // namespace zomara
