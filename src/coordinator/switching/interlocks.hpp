#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/switching/context.hpp"
#include "coordinator/switching/switching.pb.h"

namespace zomara {

inline constexpr Duration steady_hold_time = 30s;

/// Frequency falls for up to this long after a restore step.
inline constexpr Duration max_pickup_fall_time = 3s;

/// A reclosed feeder is assumed to draw this multiple of the load that it had when it opened.
inline constexpr double cold_load_factor = 1.3;

constexpr double get_pickup_mw(double load_mw) {
  return load_mw > 0 ? cold_load_factor * load_mw : 0;
}

/// One condition of closing breakers.
struct Interlock {
  std::string_view name;
  std::string_view refusal_reason;  ///< The reason that a restore gets while it is not satisfied.
  bool is_satisfied = false;
  std::string message;
  std::vector<FeederId> feeders;          ///< Those that keep it from being satisfied.
  bool is_transient = false;              ///< It lacks only messages that are in transit.
  std::vector<SubstationId> substations;  ///< Those that need a field check.
};

/// Frequency has stayed in the steady band, with no automatic opening, for `steady_hold_time`.
Interlock check_frequency_steady(const SwitchingContext& context);

/// Returns, by substation, the time of its last field check or of the last complete log.
std::vector<GridTime> list_confirmation_times(const Grid& grid, const wire::SwitchingState& state);

/// Every breaker was read since the last incident, and each counted opening is committed.
Interlock check_log_complete(const SwitchingContext& context, const wire::SwitchingState& state);

/// Records in `state` that the log is complete, if it is. A later leader that has restarted then
/// needs no reading from a substation that has since become unreachable.
void record_log_confirmation(const SwitchingContext& context, wire::SwitchingState& state);

/// No do-not-close tag can have been lost with the store.
Interlock check_tags_intact(const SwitchingContext& context);

/// Unit outputs are recent enough to compute the headroom.
Interlock check_telemetry_fresh(const SwitchingContext& context);

/// Generation can pick up a feeder that carried `load_mw` in one step, and still keep the spinning
/// reserve.
Interlock check_headroom(const SwitchingContext& context, const wire::SwitchingState& state,
                         double load_mw);

/// True if only the governor of a unit on its start ramp could carry `step`, and frequency would
/// leave the steady band before it does.
bool needs_starting_unit(const std::vector<FeederId>& step, const SwitchingContext& context,
                         const wire::SwitchingState& state);

/// Returns every condition for closing a feeder that carried `next_load_mw`.
std::vector<Interlock> check_closing_interlocks(const SwitchingContext& context,
                                                const wire::SwitchingState& state,
                                                double next_load_mw);

/// Returns the first condition that keeps a step from closing the first of `feeders`, or any feeder
/// if there are none.
std::optional<Interlock> find_failed_interlock(const SwitchingContext& context,
                                               const wire::SwitchingState& state,
                                               const std::vector<FeederId>& feeders = {});

/// Returns for how long the frequency condition has held.
Duration get_steady_duration(const SwitchingContext& context);

double get_spinning_reserve_mw(const SwitchingContext& context);

/// True once the filtered unit outputs include `pickup`.
bool is_in_telemetry(const wire::RecentPickup& pickup, const SwitchingContext& context);

bool is_in_island(const wire::RecentPickup& pickup, const SwitchingContext& context);

/// Returns the online capacity above generation, recent restore steps and the spinning reserve.
double get_headroom_mw(const SwitchingContext& context, const wire::SwitchingState& state);

}  // namespace zomara
