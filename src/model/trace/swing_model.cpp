#include "model/trace/swing_model.hpp"

#include <algorithm>
#include <numeric>

namespace zomara {
namespace {

/// Governors are integrated in steps of this many samples, a third of the fastest servo.
constexpr int step_count = 5;
constexpr double step_s = to_seconds(step_count * sample_period);

/// A shed has raised frequency to its crest by then.
constexpr int overshoot_count = count_samples(3s);

/// A shed raises the trough and the crest about alike, so with this weight the crest decides. The
/// rest of the range up to `maximum_hz` allows for the error of the forecast.
constexpr double peak_weight = 3;
constexpr double max_peak_share = 0.8;

/// Grid codes allow a governor deadband of 10 to 20 mHz.
constexpr double deadband_hz = 0.015;

double compute_tail_mean(const std::vector<float>& values, SampleIndex count) {
  count = std::min(count, std::ssize(values));
  return std::reduce(values.end() - count, values.end(), 0.0) / count;
}

}  // namespace

SwingModel::SwingModel(const wire::GridModel& model, const UnitStates& units,
                       const SystemOptions& options, double load_mw)
    : options_(options), load_mw_(load_mw) {
  for (std::size_t index = 0; index < units.get_states().size(); ++index) {
    const UnitStates::State& state = units.get_states()[index];
    const wire::ModelUnit& unit = model.units(static_cast<int>(index));
    largest_rating_mw_ = std::max<double>(largest_rating_mw_, unit.max_mw());

    const double floor_mw = unit.is_battery() ? -unit.max_mw() : 0;
    const double response_mw = unit.primary_response_mw();
    governors_.push_back({.output_mw = state.output_mw,
                          .inertia = 2 * unit.kinetic_energy_mw_s() / options.nominal_hz,
                          .gain_mw_per_hz = unit.max_mw() / (unit.droop_pu() * options.nominal_hz),
                          .min_mw = -std::clamp(state.output_mw - floor_mw, 0.0, response_mw),
                          .max_mw = std::clamp(unit.max_mw() - state.output_mw, 0.0, response_mw),
                          .servo_share = -std::expm1(-step_s / unit.servo_time_s()),
                          .turbine_share = -std::expm1(-step_s / unit.turbine_time_s()),
                          .trip_index = state.is_online ? Governor().trip_index
                                                        : std::numeric_limits<SampleIndex>::min()});
  }
}

void SwingModel::set_trip(std::size_t unit, std::optional<SampleIndex> index) {
  governors_[unit].trip_index = index.value_or(Governor().trip_index);
}

double SwingModel::get_inertia(SampleIndex index) const {
  double inertia = 1e-3;
  for (const Governor& governor : governors_) {
    inertia += index < governor.trip_index ? governor.inertia : 0;
  }
  return inertia;
}

double SwingModel::advance_governors(std::vector<Governor>& governors, SampleIndex index,
                                     double deviation_hz) {
  const double error_hz = std::clamp(deviation_hz, -deadband_hz, deadband_hz) - deviation_hz;
  double response_mw = 0;
  for (Governor& unit : governors) {
    const double demand_mw = std::clamp(error_hz * unit.gain_mw_per_hz, unit.min_mw, unit.max_mw);
    unit.turbine_mw += unit.turbine_share / 2 * (unit.servo_mw - unit.turbine_mw);
    response_mw += index < unit.trip_index ? unit.turbine_mw : 0;
    unit.servo_mw += unit.servo_share * (demand_mw - unit.servo_mw);
    unit.turbine_mw += unit.turbine_share / 2 * (unit.servo_mw - unit.turbine_mw);
  }
  return response_mw;
}

std::vector<float> SwingModel::replay_trace(std::vector<Governor>& governors, const Trace& trace) {
  std::vector<float> response_mw;
  double deviation_hz = 0;
  for (SampleIndex index = trace.get_oldest_index(); index <= trace.get_newest_index();
       index += step_count) {
    deviation_hz = trace.find_median(&TracePoint::deviation_hz, index, index + step_count - 1)
                       .value_or(deviation_hz);
    response_mw.insert(response_mw.end(), step_count,
                       advance_governors(governors, index, deviation_hz));
  }
  response_mw.resize(trace.get_newest_index() - trace.get_oldest_index() + 1);
  return response_mw;
}

std::vector<float> SwingModel::replay_governors(const Trace& trace) const {
  std::vector<Governor> governors = governors_;
  return replay_trace(governors, trace);
}

double SwingModel::predict_minimum_hz(std::vector<Governor> governors, SampleIndex now,
                                      double deviation_hz, double imbalance_mw,
                                      const RecoveryGoal& goal, double later_mw,
                                      SampleIndex later_index) const {
  const double inertia = get_inertia(now);
  double minimum_hz = std::numeric_limits<double>::max();
  double peak_hz = 0;
  const SampleIndex end = std::max(goal.deadline + step_count, goal.horizon);
  for (SampleIndex index = now; index < std::max(end, goal.deadline + overshoot_count);
       index += step_count) {
    deviation_hz += step_s / inertia *
                    (advance_governors(governors, index, deviation_hz) - imbalance_mw +
                     (index < later_index ? 0 : later_mw) - get_damping_mw_per_hz() * deviation_hz);
    minimum_hz =
        index < goal.deadline || index >= end ? minimum_hz : std::min(minimum_hz, deviation_hz);
    peak_hz = std::max(peak_hz, deviation_hz);
  }
  // On a small island, one feeder can take the swing back past the maximum.
  return minimum_hz - peak_weight * std::max(0.0, peak_hz - max_peak_share * (options_.maximum_hz -
                                                                              options_.nominal_hz));
}

double SwingModel::compute_recovery_mw(const Trace& trace, SampleIndex first,
                                       const RecoveryGoal& goal) const {
  const SampleIndex now = trace.get_newest_index();
  const std::optional<double> fall_hz_per_s = trace.find_fall_hz_per_s(first, now);
  if (!fall_hz_per_s) {
    return 0;
  }
  std::vector<Governor> governors = governors_;
  const double middle_hz = *trace.find_median(&TracePoint::deviation_hz, first, now);
  const double imbalance_mw = get_inertia(now) * *fall_hz_per_s -
                              get_damping_mw_per_hz() * middle_hz +
                              compute_tail_mean(replay_trace(governors, trace), now - first + 1);
  const double deviation_hz =
      middle_hz - *fall_hz_per_s * to_seconds((now - first) * sample_period) / 2;
  // The rest of the band allows for the error of the forecast.
  const double goal_hz = 0.85 * (options_.steady_minimum_hz - options_.nominal_hz) + goal.margin_hz;
  const double max_mw = std::max(0.0, goal.max_mw.value_or(imbalance_mw));
  // `shed_mw` opens now, and the rest of `max_mw` at `later_index`.
  const auto predict_hz = [&](double shed_mw, SampleIndex later_index) {
    return predict_minimum_hz(governors, now, deviation_hz, imbalance_mw - shed_mw, goal,
                              max_mw - shed_mw, later_index);
  };
  constexpr SampleIndex never = std::numeric_limits<SampleIndex>::max();
  if (max_mw == 0 || predict_hz(0, never) > goal_hz) {
    return 0;
  }
  SampleIndex later_index = never;
  double best_hz = predict_hz(max_mw, never);
  for (SampleIndex index = goal.last_shed_index; index >= now + 2 * step_count;
       index -= 4 * step_count) {
    if (const double minimum_hz = predict_hz(0, index); minimum_hz > best_hz) {
      best_hz = minimum_hz;
      later_index = index;
    }
  }
  constexpr int level_count = 16;
  double best_mw = 0;
  best_hz = predict_hz(0, later_index);
  for (int level = 1; level <= level_count && best_hz <= goal_hz; ++level) {
    const double shed_mw = max_mw * level / level_count;
    if (const double minimum_hz = predict_hz(shed_mw, later_index); minimum_hz > best_hz) {
      best_hz = minimum_hz;
      best_mw = shed_mw;
    }
  }
  // If the swing leaves the band in any case, frequency must at least return in time.
  if (best_hz <= goal_hz && goal.horizon > goal.deadline) {
    RecoveryGoal first_goal = goal;
    first_goal.horizon = goal.deadline;
    return std::max(best_mw, compute_recovery_mw(trace, first, first_goal));
  }
  return best_mw;
}

RecoveryGoal make_incident_goal(SampleIndex onset, SampleIndex now, double max_mw) {
  const SampleIndex end = onset + ShedSchedule::incident_count;
  return {end, now + count_samples(end - now < count_samples(1s) ? 6s : 4s),
          now + count_samples(200ms) < end ? max_mw : 0};
}

}  // namespace zomara
