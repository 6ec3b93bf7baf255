#include "coordinator/node/command_order.hpp"

#include <algorithm>
#include <set>

namespace zomara {
namespace {

/// Clients estimate the sample clock, so commands issued closer together apply in order of arrival.
constexpr Duration issue_time_tolerance = 100ms;

/// A client can wait this long after a failover for the previous leader's answer.
constexpr Duration max_retry_delay = 10s;

/// False for a command whose refusal as superseded could leave a crew or the grid unprotected, and
/// for one that undoes nothing.
bool can_undo_later_event(const OperatorCommand& command) {
  const auto* action = std::get_if<SwitchingCommand>(&command.action);
  if (action == nullptr) {
    return std::holds_alternative<SettingsChange>(command.action) ||
           std::holds_alternative<ShadowCommand>(command.action) ||
           std::holds_alternative<LineCommand>(command.action);
  }
  if (const auto* tag = std::get_if<TagCommand>(action)) {
    return !tag->is_tagged;
  }
  if (const auto* outage = std::get_if<OutageActionCommand>(action)) {
    return outage->action == OutageAction::resume || outage->action == OutageAction::end;
  }
  return std::holds_alternative<RestoreCommand>(*action) ||
         std::holds_alternative<OutagePlanCommand>(*action);
}

/// A change of settings that names no feeder or line concerns the fleet's settings.
bool is_system_wide(const stored::AuditEntry& entry) {
  return entry.has_system_setting() || (entry.feeders().empty() && entry.lines().empty());
}

template <typename Indices>
bool has_common_index(const Indices& first, const Indices& second) {
  const std::set<std::uint32_t> indices(first.begin(), first.end());
  return std::ranges::any_of(second, [&](std::uint32_t index) { return indices.contains(index); });
}

bool has_common_subject(const stored::AuditEntry& first, const stored::AuditEntry& second) {
  return (is_system_wide(first) && is_system_wide(second)) ||
         has_common_index(first.feeders(), second.feeders()) ||
         has_common_index(first.lines(), second.lines());
}

bool has_conflict(const stored::AuditEntry& earlier, const stored::AuditEntry& later) {
  switch (earlier.kind()) {
    case stored::COMMAND_RESTORE:
      return later.kind() == stored::COMMAND_ABORT || later.kind() == stored::COMMAND_MANUAL_SHED;
    case stored::COMMAND_MANUAL_SHED:
      return later.kind() == stored::COMMAND_ABORT || later.kind() == stored::COMMAND_RESTORE;
    case stored::COMMAND_ABORT:
      return later.kind() == stored::COMMAND_RESTORE || later.kind() == stored::COMMAND_MANUAL_SHED;
    case stored::COMMAND_DEAD_AREA_OPENING:
      return later.kind() == stored::COMMAND_ABORT;
    case stored::COMMAND_ROTATING_OUTAGE:
      return later.kind() == stored::COMMAND_ABORT || later.kind() == earlier.kind();
    case stored::COMMAND_SETTINGS:
      return later.kind() == earlier.kind() && has_common_subject(earlier, later);
    case stored::COMMAND_TAG_REMOVAL_WITHOUT_ID:
      return later.kind() == stored::COMMAND_TAG && has_common_subject(earlier, later);
    default:
      return false;
  }
}

template <typename Entries>
const stored::AuditEntry* find_superseding_entry(const Entries& entries,
                                                 const stored::AuditEntry& command) {
  const auto match = std::ranges::find_if(entries, [&](const stored::AuditEntry& other) {
    // The trim may have deleted the command's own entry, or that of a command which supersedes it.
    if (other.trimmed_before_ns() > std::max<std::int64_t>(command.issued_ns(), 0)) {
      return true;
    }
    return other.is_accepted() && is_after_issue(command, to_grid_time(other.issued_ns())) &&
           has_conflict(command, other);
  });
  return match == entries.end() ? nullptr : &*match;
}

}  // namespace

Failover find_failover(const CommittedState& state, GridTime now) {
  std::int64_t start_ns =
      state.tables.records.empty() ? 0 : state.tables.records.back().committed_ns();
  start_ns = std::max(start_ns, state.audit.empty() ? 0 : state.audit.back().time_ns());
  return {to_grid_time(start_ns), now};
}

GridTime infer_issue_time(const OperatorCommand& command, const Failover& failover, GridTime now) {
  const bool may_be_retry = failover.start != GridTime() && now - failover.end < max_retry_delay;
  return may_be_retry && can_undo_later_event(command) ? std::min(failover.start, now) : now;
}

bool is_after_issue(const stored::AuditEntry& command, GridTime time) {
  return time <= to_grid_time(command.time_ns()) &&
         time - to_grid_time(command.issued_ns()) > issue_time_tolerance;
}

const stored::AuditEntry* find_superseding_command(const CommittedState& state,
                                                   const stored::AuditEntry& command) {
  const auto* pending = find_superseding_entry(state.pending_requests.entries(), command);
  return pending != nullptr ? pending : find_superseding_audit_entry(state, command);
}

const stored::AuditEntry* find_superseding_audit_entry(const CommittedState& state,
                                                       const stored::AuditEntry& command) {
  return find_superseding_entry(state.audit, command);
}

}  // namespace zomara
