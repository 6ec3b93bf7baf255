#include "relay/log/backup_command_tracker.hpp"

namespace zomara {

BackupCommand BackupCommandTracker::add_command(Now now, const BackupDecision& decision) {
  const BreakerCommand& command = decision.trip.command;
  Breaker& breaker = breakers_[decision.breaker_index];
  breaker = {{.feeder = command.feeder,
              .relay = relay_,
              .evidence = decision.evidence,
              .operation_count = command.operation_count,
              .table_version = command.table_version,
              .expiry = command.expiry}};
  breaker.tracker.observe_breaker(now.grid, {command.operation_count}, /*is_known=*/true);
  breaker.tracker.add_command(now.grid, decision.trip);
  return breaker.command;
}

wire::LogRecord BackupCommandTracker::describe_opening(std::uint32_t breaker_index,
                                                       std::uint32_t previous_count,
                                                       bool is_explained) const {
  const auto item = breakers_.find(breaker_index);
  return item != breakers_.end() && item->second.command.operation_count == previous_count
             ? item->second.tracker.describe_opening(previous_count, is_explained)
             : wire::LogRecord();
}

void BackupCommandTracker::observe_breakers(Now now, const Sample& sample,
                                            std::vector<BackupCommand>& repeats) {
  for (auto& [index, breaker] : breakers_) {
    breaker.tracker.observe_breaker(sample.time, sample.breakers[index],
                                    (sample.unknown_breakers >> index & 1) == 0);
    if (breaker.tracker.get_unexpired_trip(now.grid)) {
      repeats.push_back(breaker.command);
    }
  }
  std::erase_if(breakers_,
                [](const auto& item) { return !item.second.tracker.has_outstanding_trip(); });
}

}  // namespace zomara
