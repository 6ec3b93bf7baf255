#include "concentrator/islands/surplus_forecast.hpp"

#include <algorithm>
#include <cmath>

namespace zomara {
namespace {

/// A third of the fastest servo.
constexpr double step_s = 0.1;

/// Secondary control has begun to lower the setpoints by then.
constexpr double horizon_s = 15;

/// Governors keep this share of their range as their part of a surplus. Frequency then settles
/// above nominal, and its swing back stays in the steady band.
constexpr double governor_share = 0.3;

/// Once frequency has passed the limit, a trip must prevent a further rise by this share of it.
constexpr double min_rise_share = 0.2;

/// A runback eases off this near to its target, which it would otherwise approach for seconds.
constexpr double easing_share = 0.95;

bool is_machine(const SurplusUnit& item) {
  return !item.is_tripping && item.unit->is_synchronous();
}

double get_step_share(double time_constant_s, double duration_s) {
  return -std::expm1(-duration_s / time_constant_s);
}

double get_runback_rate_mw_per_s(const SurplusUnit& item) {
  return item.may_run_back && !item.is_tripping
             ? std::max(item.output_mw, 0.0) / (item.unit->servo_time_s + item.unit->turbine_time_s)
             : 0;
}

}  // namespace

double Runback::get_command_mw(const Unit& unit, double output_mw) const {
  const double pending_mw = (servo_mw - target_mw) * unit.servo_time_s / unit.turbine_time_s;
  return target_mw > 0 && delivered_mw + pending_mw < easing_share * target_mw ? output_mw
                                                                               : target_mw;
}

void Runback::advance_lags(const Unit& unit, double output_mw, double duration_s) {
  servo_mw +=
      get_step_share(unit.servo_time_s, duration_s) * (get_command_mw(unit, output_mw) - servo_mw);
  delivered_mw += get_step_share(unit.turbine_time_s, duration_s) * (servo_mw - delivered_mw);
}

double SurplusIsland::sum_surplus_mw() const {
  double mw = -demand_mw;
  for (const SurplusUnit& item : units) {
    mw += item.is_tripping ? 0 : item.output_mw;
  }
  return mw;
}

void share_runback(SurplusIsland& island) {
  double total_mw_per_s = 1e-9;
  double surplus_mw = island.sum_surplus_mw();
  for (const SurplusUnit& item : island.units) {
    total_mw_per_s += get_runback_rate_mw_per_s(item);
    surplus_mw -= item.is_tripping ? 0 : governor_share * item.unit->primary_response_mw;
  }
  const double time_s = std::max(surplus_mw, 0.0) / total_mw_per_s;
  for (SurplusUnit& item : island.units) {
    item.runback.target_mw =
        std::min(time_s * get_runback_rate_mw_per_s(item), std::max(item.output_mw, 0.0));
  }
}

bool will_exceed_limit(SurplusIsland island, double max_deviation_hz,
                       const SystemOptions& options) {
  // The command travels, and the breaker opens.
  const double trip_time_s = options.network_delay_s + options.max_breaker_time_s;
  double deviation_hz = island.deviation_hz;
  for (int step = 0; step * step_s < horizon_s && deviation_hz <= max_deviation_hz; ++step) {
    double surplus_mw = -island.demand_mw * (1 + deviation_hz / options.nominal_hz);
    double energy_mw_s = 1e-3;
    for (SurplusUnit& item : island.units) {
      if (item.is_tripping && (step + 0.5) * step_s > trip_time_s) {
        continue;
      }
      const Unit& unit = *item.unit;
      const double demand_mw =
          std::clamp(-deviation_hz * unit.max_mw / (unit.droop_pu * options.nominal_hz),
                     -unit.primary_response_mw, 0.0);
      item.governor_mw += get_step_share(unit.servo_time_s + unit.turbine_time_s, step_s) *
                          (demand_mw - item.governor_mw);
      item.runback.advance_lags(unit, item.output_mw, step_s);
      surplus_mw += item.output_mw + item.governor_mw - item.runback.delivered_mw;
      energy_mw_s += unit.get_kinetic_energy_mw_s();
    }
    deviation_hz += step_s * surplus_mw * options.nominal_hz / (2 * energy_mw_s);
    // The first swing is the highest, and a deficit is shed.
    if (surplus_mw < 0 && step * step_s > trip_time_s) {
      break;
    }
  }
  return deviation_hz > max_deviation_hz;
}

void select_trips(SurplusIsland& island, double max_deviation_hz, const SystemOptions& options) {
  if (island.deviation_hz > max_deviation_hz) {
    max_deviation_hz = island.deviation_hz + min_rise_share * max_deviation_hz;
  }
  const auto is_insufficient = [&](std::size_t index) {
    SurplusIsland trial = island;
    trial.units[index].is_tripping = true;
    share_runback(trial);
    return trial.sum_surplus_mw() > 0 &&
           will_exceed_limit(std::move(trial), max_deviation_hz, options);
  };
  share_runback(island);
  while (island.sum_surplus_mw() > 0 && will_exceed_limit(island, max_deviation_hz, options)) {
    const bool has_spare_machine = std::ranges::count_if(island.units, is_machine) > 1;
    std::vector<std::size_t> candidates;
    for (std::size_t index = 0; index < island.units.size(); ++index) {
      const SurplusUnit& item = island.units[index];
      if (item.may_trip && !item.is_tripping && item.output_mw > 0 &&
          (has_spare_machine || !is_machine(item))) {
        candidates.push_back(index);
      }
    }
    if (candidates.empty()) {
      return;
    }
    std::ranges::stable_sort(candidates, {},
                             [&](std::size_t index) { return island.units[index].output_mw; });
    // The smallest unit that suffices or removes the whole surplus, or else the largest.
    const std::size_t choice =
        is_insufficient(candidates.back())
            ? candidates.back()
            : *std::partition_point(candidates.begin(), candidates.end() - 1, is_insufficient);
    island.units[choice].is_tripping = true;
    share_runback(island);
  }
}

}  // namespace zomara
