#pragma once

#include "coordinator/node/command.hpp"
#include "coordinator/node/driver.hpp"
#include "coordinator/state/store_mirror.hpp"
#include "coordinator/tables/fleet_state.hpp"

// The event log and the audit trail lose entries only by an operator's command, so each has a
// capacity. Nothing that was confirmed is dropped when it is reached.

namespace zomara {

/// For openings and for closings each. Further ones wait on the relays' disks.
inline constexpr std::size_t max_log_entry_count = 200'000;

/// Further commands are refused, except a trim, an abort, a new tag and a manual shed.
inline constexpr std::size_t max_audit_size_bytes = 16'000'000;

inline constexpr double capacity_alarm_share = 0.75;

/// Returns how many entries of the log of `operation` count toward `max_log_entry_count`. A closing
/// that has outlived its opening does not, because the client that trimmed it cannot save closings.
std::size_t count_limited_entries(const CommittedState& state, BreakerOperation operation);

/// Returns the larger of the two shares of capacity in use.
double get_used_capacity_share(const CommittedState& state);

/// Returns the first record of the log of closings, if a release that had no such log has trimmed
/// openings. Their closings are then never logged.
std::optional<StreamRecord> make_closings_start(const CommittedState& state, GridTime now);

struct TrimPlan {
  std::string refusal_reason;
  std::string message;
  WriteBatch log_records;
  std::size_t audit_entry_count = 0;  ///< To delete with the command's own audit entry.
};

TrimPlan plan_trim(const TrimCommand& command, const CoordinatorConfig& config,
                   const StoreMirror& mirror, const FleetState& fleet, GridTime now);

}  // namespace zomara
