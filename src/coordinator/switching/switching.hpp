#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/protocol/field.pb.h"
#include "coordinator/switching/command.hpp"
#include "coordinator/switching/context.hpp"
#include "coordinator/switching/switching.pb.h"

namespace zomara {

struct SwitchingResult {
  bool is_accepted = false;
  std::string reason;             ///< For a refusal, a code such as "frequency_not_steady".
  std::string message;            ///< One sentence for the operator and the audit trail.
  std::vector<FeederId> feeders;  ///< Those that caused a refusal.
  /// Counted openings whose records a field check replaces. They belong in the event log.
  std::vector<wire::LogRecord> log_records;
  /// A restore has passed its interlocks. Its answer comes from `find_restore_outcome`.
  bool is_pending = false;
};

/// Why a running restore or manual shed is not starting its next step.
struct ProgramWait {
  std::string_view reason;  ///< A code such as "frequency".
  std::string message;
  std::vector<FeederId> feeders;  ///< Those that cause the wait.
};

/// Validates `command` and applies it to `state`. A refusal leaves `state` unchanged.
SwitchingResult apply_switching_command(const SwitchingCommand& command,
                                        const CommandOrigin& origin,
                                        const SwitchingContext& context,
                                        wire::SwitchingState& state);

/// Returns the answer to a restore request that has been pending since `request_time`: accepted
/// once a breaker has closed, or refused once the restore has ended without that.
std::optional<SwitchingResult> find_restore_outcome(GridTime request_time,
                                                    const SwitchingContext& context,
                                                    const wire::SwitchingState& state);

/// While this is false, `advance_switching` and `get_switch_orders` have nothing to do.
bool is_switching_active(const wire::SwitchingState& state);

/// Confirms, starts and stops steps. Call it about every 100 ms on a copy of the committed state.
/// Returns true if `state` changed and must be committed.
bool advance_switching(const SwitchingContext& context, wire::SwitchingState& state);

/// Returns the orders to sign and send now. Call it about every 100 ms with the committed state.
std::vector<wire::SwitchOrder> get_switch_orders(const wire::SwitchingState& state,
                                                 const SwitchingContext& context);

std::string serialize_switching_state(wire::SwitchingState state);

/// Throws `InputError` for corrupt bytes, an unknown format version or an id outside `grid`.
wire::SwitchingState parse_switching_state(std::string_view bytes, const Grid& grid);

}  // namespace zomara
