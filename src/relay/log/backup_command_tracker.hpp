#pragma once

#include <map>
#include <vector>

#include "common/core/trip_voter.hpp"
#include "relay/decision/backup_trip.hpp"
#include "relay/log/command_tracker.hpp"

namespace zomara {

/// A `CommandTracker` for each neighbour's breaker that the relay has just commanded.
class BackupCommandTracker {
 public:
  explicit BackupCommandTracker(FeederId relay) : relay_(relay) {}

  /// Returns the command to send.
  BackupCommand add_command(Now now, const BackupDecision& decision);

  /// As `CommandTracker::describe_opening`. Without a command, the record has no cause.
  wire::LogRecord describe_opening(std::uint32_t breaker_index, std::uint32_t previous_count,
                                   bool is_explained) const;

  /// Appends the commands that are to be repeated to `repeats`.
  void observe_breakers(Now now, const Sample& sample, std::vector<BackupCommand>& repeats);

 private:
  struct Breaker {
    BackupCommand command;
    CommandTracker tracker;
  };

  FeederId relay_;
  std::map<std::uint32_t, Breaker> breakers_;  ///< By breaker index.
};

}  // namespace zomara
