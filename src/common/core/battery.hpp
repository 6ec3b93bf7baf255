#pragma once

#include <algorithm>

#include "common/core/grid.hpp"
#include "common/core/time.hpp"

namespace zomara {

/// A battery offers only the power that it can sustain for this long, which outlasts an incident of
/// several losses and the exchange for feeders after it.
inline constexpr Duration min_relief_duration = 60s;

/// Its relief is exchanged for feeders once it has energy for only this long. That is four times
/// `exchange_duration`, over which its output falls to 0.
inline constexpr Duration battery_reserve_duration = 20s;
inline constexpr Duration exchange_duration = 5s;

/// The output that `energy_mwh` sustains for `duration`. A state of charge is known to about 2% of
/// the capacity, so that much is not counted.
inline double compute_sustained_mw(const Unit& battery, double energy_mwh, Duration duration) {
  constexpr double uncertain_share = 0.02;
  return std::max(0.0, energy_mwh - uncertain_share * battery.energy_mwh) * 3600 /
         to_seconds(duration);
}

/// How much a battery at `output_mw` can add. An `energy_mwh` of NaN counts as empty.
inline double compute_battery_headroom_mw(const Unit& battery, double output_mw,
                                          double energy_mwh) {
  return std::max(0.0, std::min(battery.max_mw,
                                compute_sustained_mw(battery, energy_mwh, min_relief_duration)) -
                           output_mw);
}

}  // namespace zomara
