#pragma once

#include <cstdint>
#include <vector>

#include "coordinator/switching/exclusion.hpp"

// Which openings a restore may undo.

namespace zomara {

/// True if the breaker has not operated since the opening `target`.
bool is_still_open(const wire::SwitchTarget& target, const SwitchingContext& context);

/// Returns the requests for which the restore orders closings, oldest first.
std::vector<std::uint64_t> list_waiting_requests(const wire::SwitchingState& state);

/// Returns the issue time of the newest accepted or waiting request of `program`. Every request
/// of a named restore names the same feeders.
GridTime get_naming_time(const wire::SwitchingProgram& program, const wire::SwitchingState& state);

/// The feeders that a restore has yet to close, each list in the order of restoration.
struct OutstandingFeeders {
  std::vector<FeederId> all;
  std::vector<FeederId> available;  ///< Expected to obey an order.
  /// Worth an order once none is available: a stuck breaker may have been freed, and a relay that
  /// is not heard may still receive. Some relay reads each of these breakers.
  std::vector<FeederId> retryable;
};

OutstandingFeeders list_outstanding_feeders(const wire::SwitchingProgram& program,
                                            const SwitchingContext& context,
                                            const wire::SwitchingState& state);

}  // namespace zomara
