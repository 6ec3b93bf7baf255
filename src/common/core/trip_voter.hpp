#pragma once

#include <optional>
#include <unordered_map>
#include <vector>

#include "common/core/process_bus.hpp"

namespace zomara {

/// A relay's trip of a neighbour's breaker. It is always an adaptive opening.
struct BackupCommand {
  FeederId feeder{};
  FeederId relay{};
  /// The breaker opens only once this many relays have commanded it at this operation count.
  std::uint32_t quorum = 1;
  std::uint32_t operation_count = 0;
  TableVersion table_version{};
  GridTime expiry;
};

/// The voting logic in front of the breakers' trip coils. It needs no message between relays, so it
/// works with no network.
class TripVoter {
 public:
  /// A relay's amount never falls in an incident, so its command counts for that long. Only the
  /// command that completes the quorum must be unexpired.
  static constexpr Duration vote_lifetime = 10s;

  /// Every relay of a substation follows the same round. One of their commands in this interval
  /// suffices, and the repeats at the next samples still pass.
  static constexpr Duration repeat_interval = sample_period / 2;

  /// Returns the command for the breaker, if `command` completes its quorum and is no duplicate.
  std::optional<BreakerCommand> add_command(GridTime now, const BackupCommand& command);

 private:
  struct Vote {
    FeederId relay{};
    GridTime time;
  };

  struct Ballot {
    std::uint32_t operation_count = 0;
    GridTime trip_time;
    std::vector<Vote> votes;
  };

  std::unordered_map<FeederId, Ballot> ballots_;
};

}  // namespace zomara
