#include "common/core/trip_voter.hpp"

namespace zomara {

std::optional<BreakerCommand> TripVoter::add_command(GridTime now, const BackupCommand& command,
                                                     GridTime watchdog_time) {
  if (now > command.expiry) {
    return std::nullopt;
  }
  Ballot& ballot = ballots_[command.feeder];
  if (ballot.operation_count != command.operation_count) {
    ballot = {.operation_count = command.operation_count};
  }
  std::erase_if(ballot.votes, [&](const Vote& vote) {
    return vote.relay == command.relay || now - vote.time > vote_lifetime;
  });
  ballot.votes.push_back({command.relay, now});
  const bool has_evidence =
      command.evidence == BackupEvidence::checked_round ||
      (ballot.votes.size() >= 2 && (command.evidence == BackupEvidence::unchecked_round ||
                                    now - watchdog_time > watchdog_timeout));
  if (!has_evidence || now - ballot.trip_time < repeat_interval) {
    return std::nullopt;
  }
  ballot.trip_time = now;
  return BreakerCommand{.feeder = command.feeder,
                        .operation = BreakerOperation::open,
                        .mode = TripMode::adaptive,
                        .table_version = command.table_version,
                        .operation_count = command.operation_count,
                        .expiry = command.expiry};
}

}  // namespace zomara
