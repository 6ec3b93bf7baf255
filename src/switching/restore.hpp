#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "switching/interlocks.hpp"
#include "switching/switching.hpp"

namespace zomara {

/// The largest step, with cold-load pickup. Relays treat up to 5 MW as load switching.
inline constexpr double max_restore_step_mw = 5.0;

/// Why a restore leaves an open feeder open.
enum class RestoreExclusion : std::uint8_t {
  none,
  tagged,
  opened_externally,
  relay_unreachable,
  cause_unknown,  ///< An operator can still restore the feeder by name.
};

/// Indexed by `RestoreExclusion`.
inline constexpr std::array<std::string_view, 5> restore_exclusion_names = {
    "none", "tagged", "opened_externally", "relay_unreachable", "cause_unknown"};

struct OpenFeeder {
  FeederId feeder{};
  RestoreExclusion exclusion = RestoreExclusion::none;
};

/// Returns the open feeders in the order of restoration: the highest price first.
std::vector<OpenFeeder> list_open_feeders(const SwitchingContext& context,
                                          const wire::SwitchingState& state);

/// Returns every condition for closing a feeder that carried `next_load_mw`.
std::vector<Interlock> check_restore_interlocks(const SwitchingContext& context,
                                                const wire::SwitchingState& state,
                                                double next_load_mw);

/// An accepted restore stops a running manual shed.
SwitchingResult start_restore(const RestoreCommand& command, const std::string& operator_name,
                              const SwitchingContext& context, wire::SwitchingState& state);

/// Starts the running restore's next step, or ends the restore. Returns true if `state` changed.
bool plan_restore_step(const SwitchingContext& context, wire::SwitchingState& state);

}  // namespace zomara
