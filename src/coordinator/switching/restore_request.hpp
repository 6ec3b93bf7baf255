#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "coordinator/switching/program.hpp"
#include "coordinator/switching/result.hpp"

// An operator's request, apart from the restore that runs it. A request is accepted once a breaker
// has closed for it. It is refused only once no order for it can have closed one, and the openings
// that only it needed have left the scope.

namespace zomara {

/// A restore must close its first breaker within 15 s. A request that has closed none after this
/// time fails, and its last order expires within the remaining second.
inline constexpr Duration restore_start_timeout = 14s;

struct RequestAnswer {
  std::uint64_t request_id = 0;
  std::uint64_t program_id = 0;
  SwitchingResult result;
};

/// True if a restore with this end was ended by a later command.
inline bool is_countermand(wire::ProgramStatus status, std::string_view stop_reason) {
  return status == wire::PROGRAM_ABORTED || stop_reason == "manual_shed";
}

/// Adds a waiting request to the running restore, and returns its pending result.
SwitchingResult add_request(GridTime issue_time, GridTime now, wire::SwitchingState& state);

/// Does nothing if request `id` has been answered.
void fulfil_request(std::uint64_t id, wire::SwitchingState& state);

/// Fails the requests that have waited for `restore_start_timeout`, and stops a restore that no
/// other request needs.
void expire_requests(const SwitchingContext& context, wire::SwitchingState& state);

/// Ends the restore, if it is running, and with it the wait of its requests.
void end_restore(ProgramEvent event, std::string_view stop_reason, const SwitchingContext& context,
                 wire::SwitchingState& state);

/// Removes the requests whose answer is final, and returns those answers.
std::vector<RequestAnswer> answer_requests(const SwitchingContext& context,
                                           wire::SwitchingState& state);

}  // namespace zomara
