#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/protocol/field.pb.h"
#include "coordinator/switching/interlocks.hpp"

// Runs the steps of every program, one at a time. A program selects feeders. The executor applies
// the interlocks, whatever the program, when a step starts and each time that an order is signed.

namespace zomara {

struct ClosingStep {
  std::uint64_t program_id = 0;
  std::vector<FeederId> feeders;
  std::vector<std::uint64_t> request_ids;
  /// When an operator named these feeders, which permits closing an opening of unknown cause.
  GridTime named_time;
};

/// Requires `!has_step(state)`. Returns the interlock that refuses the step in any of its islands.
std::optional<Interlock> start_closing_step(const ClosingStep& step,
                                            const SwitchingContext& context,
                                            wire::SwitchingState& state);

/// Requires `!has_step(state)`.
void start_opening_step(std::uint64_t program_id, const std::vector<FeederId>& feeders,
                        const SwitchingContext& context, wire::SwitchingState& state);

/// Requires `!has_step(state)`. Each opening is ordered, and obeyed, only while its bus is dead.
void start_dead_bus_step(std::uint64_t program_id, const std::vector<FeederId>& feeders,
                         const SwitchingContext& context, wire::SwitchingState& state);

/// Makes at most one transition of each order, and records failures in its program. Returns the
/// orders that have now been obeyed, each exactly once.
std::vector<wire::BreakerOrder> advance_orders(const SwitchingContext& context,
                                               wire::SwitchingState& state);

/// Returns the orders to sign and send now. Call it about every 100 ms with the committed state. An
/// order ceases as soon as an interlock fails, without waiting for its withdrawal to be committed.
std::vector<wire::SwitchOrder> get_switch_orders(const wire::SwitchingState& state,
                                                 const SwitchingContext& context);

}  // namespace zomara
