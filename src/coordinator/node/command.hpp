#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/core/ids.hpp"
#include "common/core/time.hpp"
#include "coordinator/state/stored.pb.h"
#include "coordinator/switching/command.hpp"

namespace zomara {

inline constexpr Duration command_timeout = 2s;
inline constexpr std::size_t max_request_id_size = 128;
inline constexpr std::size_t max_operator_name_size = 128;

/// An empty field keeps its setting. The change applies as a whole or not at all.
struct SettingsChange {
  /// The feeders to which the next three fields apply.
  std::vector<FeederId> feeders;
  std::optional<double> continuity_price;
  std::optional<bool> is_protected;
  std::optional<double> inhibit_duration_s;  ///< 0 removes the inhibit.

  bool should_rotate = false;               ///< Rotates the feeders of each price once.
  std::optional<double> rotation_period_s;  ///< 0 ends periodic rotation.
  std::optional<double> reserve_credit;     ///< From 0 to 1.

  bool should_reset_price = false;  ///< Returns `feeders` to their prices in feeders.csv.

  std::vector<std::uint32_t> units;  ///< Ascending. Each has `armed_for` in units.csv.
  std::optional<bool> is_armed;      ///< Applies to `units`.
};

struct AlarmAcknowledgement {
  std::string alarm_id;
};

/// Deletes the log and audit entries that were committed before a time.
struct TrimCommand {
  GridTime before;
  /// A client that predates the log of closings has not saved them.
  bool should_trim_closings = false;
};

/// Puts feeders in shadow mode, or arms them.
struct ShadowCommand {
  std::vector<FeederId> feeders;
  bool is_shadowed = true;
};

/// Marks lines out of service, or removes the mark.
struct LineCommand {
  std::vector<std::uint32_t> lines;  ///< Indexes of `Grid::lines`, ascending.
  bool is_out_of_service = true;
};

/// Approves a proposed change, or discards it.
struct ApprovalCommand {
  std::uint64_t proposal_id = 0;
  bool is_approved = false;
};

struct OperatorCommand {
  /// Chosen by the client. Repeating a request id returns the first outcome and changes nothing.
  std::string request_id;
  std::string operator_name;
  std::variant<SettingsChange, AlarmAcknowledgement, SwitchingCommand, TrimCommand, ShadowCommand,
               LineCommand, ApprovalCommand>
      action;
  /// When the client first sent it. Without one, the leader applies `infer_issue_time`.
  std::optional<GridTime> issue_time;
  std::string note;              ///< The reason for a change.
  bool needs_approval = false;   ///< The change is stored as a proposal.
  std::string operator_subject;  ///< As in `Account`.
};

enum class CommandStatus : std::uint8_t {
  accepted,
  refused,
  not_leader,  ///< Not executed here. Send it to another coordinator.
  unknown,     ///< It may yet take effect. Repeat it with the same request id.
};

/// Each `handle_command` call produces exactly one, within `command_timeout`.
struct CommandResult {
  std::string request_id;
  CommandStatus status = CommandStatus::unknown;
  /// The reason, message and feeders. For `accepted` it is the committed audit entry.
  stored::AuditEntry outcome;
};

/// Returns the audit entry with `request_id`, or null.
template <typename Entries>
const stored::AuditEntry* find_request(const Entries& entries, const std::string& request_id) {
  const auto match = std::ranges::find(entries.rbegin(), entries.rend(), request_id,
                                       &stored::AuditEntry::request_id);
  return match == entries.rend() ? nullptr : &*match;
}

}  // namespace zomara
