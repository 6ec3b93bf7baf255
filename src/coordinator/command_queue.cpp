#include "coordinator/command_queue.hpp"

namespace zomara {
namespace {

CommandResult make_result(const std::string& request_id, CommandStatus status,
                          const std::string& reason, const std::string& message) {
  CommandResult result{request_id, status};
  result.outcome.set_reason(reason);
  result.outcome.set_message(message);
  return result;
}

}  // namespace

CommandResult make_not_leader_result(const std::string& request_id) {
  return make_result(request_id, CommandStatus::not_leader, "not_leader",
                     "This coordinator is not the leader.");
}

bool CommandQueue::add_command(MonotonicTime now, OperatorCommand command,
                               std::vector<CommandResult>& results) {
  if (commands_.size() >= max_command_count) {
    // An earlier attempt with this request id may be in the queue, so this is not a refusal.
    results.push_back(make_result(command.request_id, CommandStatus::unknown, "too_many_commands",
                                  "The command queue is full. Repeat the request."));
    return false;
  }
  commands_.push_back({std::move(command), now});
  return true;
}

void CommandQueue::handle_commit(std::vector<CommandResult>& results) {
  if (commands_.empty() || !commands_.front().outcome) {
    return;
  }
  const QueuedCommand& oldest = commands_.front();
  const bool is_accepted = oldest.outcome->is_accepted();
  results.push_back({oldest.command.request_id,
                     is_accepted ? CommandStatus::accepted : CommandStatus::refused,
                     *oldest.outcome});
  commands_.pop_front();
}

void CommandQueue::cancel_commands(MonotonicTime time, std::vector<CommandResult>& results) {
  for (; !commands_.empty() && commands_.front().arrival_time <= time; commands_.pop_front()) {
    const QueuedCommand& oldest = commands_.front();
    results.push_back(oldest.outcome
                          ? make_result(oldest.command.request_id, CommandStatus::unknown,
                                        "outcome_unknown",
                                        "The store did not confirm the command. Repeat it with the "
                                        "same request_id.")
                          : make_not_leader_result(oldest.command.request_id));
  }
}

}  // namespace zomara
