#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "common/core/time.hpp"
#include "coordinator/node/command.hpp"

namespace zomara {

CommandResult make_not_leader_result(const std::string& request_id);

/// Commands that await their write. Each gets exactly one result. Those that concern switching keep
/// their order, and alternate with the others, whose backlog can exceed `command_timeout`.
class CommandQueue {
 public:
  static constexpr std::size_t max_command_count = 64;

  /// Returns false, and adds a result to `results`, if the queue is full.
  bool add_command(MonotonicTime now, OperatorCommand command, std::vector<CommandResult>& results);

  /// Returns the next command to execute, or null.
  const OperatorCommand* get_oldest() const {
    return commands_.empty() ? nullptr : &commands_.front().command;
  }
  /// Records that the write in flight decides the oldest command, or leaves it pending.
  void set_outcome(stored::AuditEntry outcome, bool is_pending);
  /// `audit` is the committed audit trail.
  void handle_commit(const std::deque<stored::AuditEntry>& audit,
                     std::vector<CommandResult>& results);

  /// Ends the commands that arrived at or before `time`.
  void cancel_commands(MonotonicTime time, std::vector<CommandResult>& results);

 private:
  struct QueuedCommand {
    OperatorCommand command;
    MonotonicTime arrival_time;
    std::optional<stored::AuditEntry> outcome;
    bool is_pending = false;
  };

  std::deque<QueuedCommand> commands_;
  std::deque<QueuedCommand> pending_commands_;  ///< Committed, and not yet audited.
};

}  // namespace zomara
