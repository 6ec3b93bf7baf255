#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "switching/context.hpp"
#include "switching/switching.pb.h"

namespace zomara {

inline constexpr Duration steady_hold_time = 30s;

/// One condition of a restore.
struct Interlock {
  std::string_view name;
  std::string_view refusal_reason;  ///< The reason that a restore gets while it is not satisfied.
  bool is_satisfied = false;
  std::string message;
  std::vector<FeederId> feeders;  ///< Those that keep it from being satisfied.
};

/// Frequency has stayed in the steady band, with no automatic opening, for `steady_hold_time`.
Interlock check_frequency_steady(const SwitchingContext& context);

/// Every breaker was read since the last incident, and each counted opening is committed.
Interlock check_log_complete(const SwitchingContext& context, const wire::SwitchingState& state);

/// Returns for how long the frequency condition has held.
Duration get_steady_duration(const SwitchingContext& context);

/// Returns the online capacity above generation and the spinning reserve; 0 without telemetry.
double get_headroom_mw(const SwitchingContext& context);

}  // namespace zomara
