#include "coordinator/node/command_queue.hpp"

#include <algorithm>

namespace zomara {
namespace {

CommandResult make_result(const std::string& request_id, CommandStatus status,
                          const std::string& reason, const std::string& message) {
  CommandResult result{request_id, status};
  result.outcome.set_reason(reason);
  result.outcome.set_message(message);
  return result;
}

CommandResult make_decided_result(const std::string& request_id,
                                  const stored::AuditEntry& outcome) {
  return {request_id, outcome.is_accepted() ? CommandStatus::accepted : CommandStatus::refused,
          outcome};
}

/// True for a command that switches feeders, or decides which may be switched.
bool has_priority(const OperatorCommand& command) {
  if (const auto* change = std::get_if<SettingsChange>(&command.action)) {
    return change->is_protected.has_value() || change->inhibit_duration_s.has_value();
  }
  return std::holds_alternative<SwitchingCommand>(command.action) ||
         std::holds_alternative<ShadowCommand>(command.action);
}

}  // namespace

CommandResult make_not_leader_result(const std::string& request_id) {
  return make_result(request_id, CommandStatus::not_leader, "not_leader",
                     "This coordinator is not the leader.");
}

bool CommandQueue::add_command(MonotonicTime now, OperatorCommand command,
                               std::vector<CommandResult>& results) {
  if (commands_.size() + pending_commands_.size() >= max_command_count) {
    // An earlier attempt with this request id may be in the queue, so this is not a refusal.
    results.push_back(make_result(command.request_id, CommandStatus::unknown, "too_many_commands",
                                  "The command queue is full. Repeat the request."));
    return false;
  }
  auto position = commands_.end();
  if (has_priority(command)) {
    // One other command precedes it, so neither class starves, and the write in flight stays first.
    position = std::find_if(commands_.rbegin(), commands_.rend(), [](const QueuedCommand& queued) {
                 return has_priority(queued.command);
               }).base();
    position += position == commands_.end() ? 0 : 1;
  }
  commands_.insert(position, {std::move(command), now});
  return true;
}

void CommandQueue::set_outcome(stored::AuditEntry outcome, bool is_pending) {
  commands_.front().outcome = std::move(outcome);
  commands_.front().is_pending = is_pending;
}

void CommandQueue::handle_commit(const std::deque<stored::AuditEntry>& audit,
                                 std::vector<CommandResult>& results) {
  std::erase_if(pending_commands_, [&](const QueuedCommand& pending) {
    const stored::AuditEntry* outcome = find_request(audit, pending.command.request_id);
    if (outcome != nullptr) {
      results.push_back(make_decided_result(pending.command.request_id, *outcome));
    }
    return outcome != nullptr;
  });
  if (commands_.empty() || !commands_.front().outcome) {
    return;
  }
  if (QueuedCommand& oldest = commands_.front(); oldest.is_pending) {
    pending_commands_.push_back(std::move(oldest));
  } else {
    results.push_back(make_decided_result(oldest.command.request_id, *oldest.outcome));
  }
  commands_.pop_front();
}

void CommandQueue::cancel_commands(MonotonicTime time, std::vector<CommandResult>& results) {
  for (std::deque<QueuedCommand>* queue : {&pending_commands_, &commands_}) {
    std::erase_if(*queue, [&](const QueuedCommand& queued) {
      if (queued.arrival_time > time) {
        return false;
      }
      results.push_back(
          queued.outcome
              ? make_result(queued.command.request_id, CommandStatus::unknown, "outcome_unknown",
                            "The command has no outcome yet. Repeat it with the same request_id.")
              : make_not_leader_result(queued.command.request_id));
      return true;
    });
  }
}

}  // namespace zomara
