#pragma once

#include <optional>
#include <unordered_map>
#include <vector>

#include "common/core/process_bus.hpp"

namespace zomara {

/// Why a relay trips a neighbour's breaker, which decides what else the breaker needs.
enum class BackupEvidence : std::uint32_t {
  checked_round,    ///< A round that the relay's own samples do not contradict. It suffices.
  unchecked_round,  ///< A round while its samples are blocked. A second relay must agree.
  /// Its own samples alone. A second relay must agree, and the breaker's own must have failed:
  /// the largest of a substation's estimates is too large, and only that relay knows its load.
  own_estimate
};

/// A relay's trip of a neighbour's breaker. It is always an adaptive opening.
struct BackupCommand {
  FeederId feeder{};
  FeederId relay{};
  BackupEvidence evidence = BackupEvidence::checked_round;
  std::uint32_t operation_count = 0;
  TableVersion table_version{};
  GridTime expiry;
};

/// The voting logic in front of the breakers' trip coils. It needs no message between relays, so it
/// works with no network.
class TripVoter {
 public:
  /// A relay's amount never falls in an incident, so its command counts for that long. Only the
  /// second relay's command must be unexpired.
  static constexpr Duration vote_lifetime = 10s;

  /// Every relay of a substation follows the same round. One of their commands in this interval
  /// suffices, and the repeats at the next samples still pass.
  static constexpr Duration repeat_interval = sample_period / 2;

  /// A relay on a busy host handles its samples four at a time.
  static constexpr Duration watchdog_timeout = 5 * sample_period;

  /// Returns the command for the breaker, if `command` completes the evidence and is no duplicate.
  /// `watchdog_time` is when the breaker's own relay last had a fresh table and a valid sample.
  std::optional<BreakerCommand> add_command(GridTime now, const BackupCommand& command,
                                            GridTime watchdog_time);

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
