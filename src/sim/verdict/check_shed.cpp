#include <algorithm>

#include "sim/verdict/battery_history.hpp"
#include "sim/verdict/checks.hpp"
#include "sim/verdict/net_deficit.hpp"

namespace zomara {
namespace {

// The limits with the whole fleet on fixed stages.
constexpr double fallback_minimum_hz = 48.0;
constexpr double fallback_maximum_hz = 51.5;

constexpr double sensor_margin_hz = 0.02;
constexpr double measurement_window_s = 0.04;

/// False if only line faults, small switching and load that has returned precede `time_s`.
bool may_have_deficit(const RecordIndex& run, BusId bus, double time_s) {
  double switched_mw = 0;
  for (const ScenarioEvent& event : run.scenario.events) {
    if (event.at_s > time_s) {
      break;
    }
    switched_mw += event.type == EventType::load_step ? event.mw : 0;
    if (switched_mw > max_switching_mw || event.type == EventType::load_ramp) {
      return true;
    }
  }
  return (!run.incidents.empty() && run.incidents.front().start_s <= time_s) ||
         run.get_closed_mw(0, time_s, bus) > 0;
}

bool is_justified(const RecordIndex& run, const BreakerRow& opening) {
  const double time_s = opening.time_s;
  const BusId bus = run.get_bus(opening.feeder);
  const auto is_recent = [&](const LossRow& loss) {
    return time_s >= loss.time_s && time_s - loss.time_s <= loss_recovery_s;
  };
  const bool follows_loss =
      std::ranges::any_of(run.incidents, [&](const RecordedIncident& incident) {
        return contains_bus(incident.island, bus) &&
               std::ranges::any_of(incident.losses, is_recent);
      });
  const bool is_under_frequency =
      run.get_frequency_range(time_s - 1, time_s, bus).min_hz <
      run.scenario.options.steady_minimum_hz + run.scale_hz(sensor_margin_hz);
  return run.islands.is_energized(bus, opening.command_time_s) &&
         (follows_loss || is_battery_giving_up(run, bus, time_s) ||
          (is_under_frequency && may_have_deficit(run, bus, time_s)));
}

/// True if an operator had asked to open dead feeders, and that of `opening` had no voltage.
bool is_requested_dead_opening(const RecordIndex& run, const BreakerRow& opening) {
  constexpr double last_sample_age_s = 0.1;
  const auto is_request = [&](const ScenarioEvent& event) {
    return event.type == EventType::open_dead && event.at_s < opening.time_s;
  };
  return std::ranges::any_of(run.scenario.events, is_request) &&
         run.get_frequency_range(opening.command_time_s - last_sample_age_s, opening.command_time_s,
                                 run.get_bus(opening.feeder))
                 .min_hz == 0;
}

void check_causes(const RecordIndex& run, ViolationList& violations) {
  const std::vector<ScenarioEvent>& events = run.scenario.events;
  const auto first_shed = std::ranges::find(events, EventType::manual_shed, &ScenarioEvent::type);
  for (const BreakerRow* opening : run.openings) {
    const std::string& name = run.get_name(opening->feeder);
    const bool is_automatic = opening->mode != TripMode::operator_command;
    const bool follows_manual_shed =
        first_shed != events.end() && first_shed->at_s < opening->time_s;
    if (!is_automatic && !follows_manual_shed && !run.is_local_switching(*opening) &&
        !is_requested_dead_opening(run, *opening)) {
      violations.add_violation("unrequested_opening",
                               "{} opened in operator mode with no earlier manual_shed", name);
    }
    if (is_automatic && !is_justified(run, *opening)) {
      violations.add_violation(false_opening_kind,
                               "{} opened at {:.3f} s with no loss and no under-frequency", name,
                               opening->time_s);
    }
    if (!run.grid[opening->feeder].is_sheddable) {
      violations.add_violation("not_sheddable", "{} opened but is not sheddable", name);
    }
  }
}

void check_limits(const RecordIndex& run, const RecordedIncident& incident, bool is_fallback,
                  ViolationList& violations) {
  const SystemOptions& options = run.scenario.options;
  const double low_hz = is_fallback ? run.scale_hz(fallback_minimum_hz) : options.minimum_hz;
  const double high_hz = is_fallback ? run.scale_hz(fallback_maximum_hz) : options.maximum_hz;
  const FrequencyRange range =
      run.get_frequency_range(incident.start_s, incident.end_s, incident.get_bus());
  for (const auto& [kind, excess_hz] : {std::pair("under_frequency", low_hz - range.min_hz),
                                        std::pair("over_frequency", range.max_hz - high_hz)}) {
    if (excess_hz >= 0) {
      violations.add_sized_violation(
          kind, excess_hz,
          fmt::format("incident at {:.2f} s: frequency spanned {:.3f} to {:.3f} Hz",
                      incident.start_s, range.min_hz, range.max_hz));
    }
  }
}

void check_recovery(const RecordIndex& run, const RecordedIncident& incident,
                    ViolationList& violations) {
  const double start_s = incident.get_last_loss_s() + loss_recovery_s - measurement_window_s;
  const double limit_hz = run.scenario.options.steady_minimum_hz;
  const double min_hz =
      run.get_frequency(start_s, incident.end_s, incident.get_bus()).empty()
          ? 0
          : run.get_frequency_range(start_s, incident.end_s, incident.get_bus()).min_hz;
  if (min_hz < limit_hz) {
    violations.add_sized_violation(
        "no_recovery", limit_hz - min_hz,
        fmt::format("incident at {:.2f} s: frequency did not hold {:g} Hz from {:.2f} s",
                    incident.start_s, limit_hz, start_s));
  }
}

/// An incident's losses until one of them.
struct PartialDeficit {
  double last_loss_s = 0;
  double mw = 0;
  double repeated_mw = 0;  ///< Not part of `mw`.
  double optional_mw = 0;  ///< The losses that are too small to need a shed.
};

struct AmountError {
  double shed_mw = 0;
  double excess_mw = 0;  ///< Beyond the tolerance.
};

/// Returns the total shed before `until_s` if it ever exceeded `deficit`. Added load excuses only
/// the openings that follow it.
std::optional<AmountError> find_over_shed(const RecordIndex& run, const RecordedIncident& incident,
                                          const PartialDeficit& deficit, double until_s) {
  const bool has_surplus = incident.starts_with_import && deficit.mw <= 0;
  const double limit_mw = deficit.mw + (has_surplus ? 0 : get_shed_tolerance_mw(deficit.mw));
  double shed_mw = 0;
  double excess_mw = 0;
  for (const BreakerRow* opening : incident.openings) {
    shed_mw += opening->mw;
    if (opening->time_s < until_s && shed_mw > limit_mw) {
      const double added_mw =
          deficit.repeated_mw +
          get_switched_load_mw(run.scenario, incident, deficit.last_loss_s, opening->time_s);
      excess_mw = std::max(excess_mw, shed_mw - limit_mw - std::max(0.0, added_mw));
    }
  }
  if (excess_mw > 0) {
    return AmountError{incident.get_shed_mw(until_s), excess_mw};
  }
  // Batteries can take their relief back, so theirs counts only once it has settled.
  if (const double time_s = get_settled_time_s(incident); time_s <= until_s) {
    const double battery_mw = get_battery_relief_mw(run, incident, time_s);
    shed_mw = incident.get_shed_mw(time_s) + battery_mw;
    excess_mw = shed_mw - limit_mw - deficit.repeated_mw -
                std::max(0.0, get_switched_load_mw(run.scenario, incident, deficit.last_loss_s));
    if (battery_mw > 0 && !incident.is_interrupted && excess_mw > 0) {
      return AmountError{shed_mw, excess_mw};
    }
  }
  return std::nullopt;
}

/// Counting repeated losses once may raise the least right amount, and never lowers it.
double get_min_shed_mw(const RecordIndex& run, const RecordedIncident& incident,
                       const PartialDeficit& deficit) {
  if (incident.starts_with_import && deficit.mw < optional_loss_mw) {
    return std::numeric_limits<double>::lowest();
  }
  const double switched_mw = get_switched_load_mw(run.scenario, incident, deficit.last_loss_s);
  const auto get_limit_mw = [&](double mw, double change_mw) {
    return mw - get_shed_tolerance_mw(mw) - deficit.optional_mw + std::min(0.0, change_mw);
  };
  return std::max(get_limit_mw(deficit.mw + deficit.repeated_mw, switched_mw),
                  get_limit_mw(deficit.mw, switched_mw + deficit.repeated_mw));
}

/// True if the island of `incident` has no voltage just after `loss`, which no shed then answers.
bool is_island_dead_after(const RecordIndex& run, const RecordedIncident& incident,
                          const LossRow& loss) {
  const double end_s = std::min(loss.time_s + loss_tolerance_s, incident.end_s);
  const auto rows = run.get_frequency(loss.time_s, end_s, incident.get_bus());
  return incident.island != nullptr && !rows.empty() && rows.back().max_hz == 0;
}

/// An over-shed counts after each loss, and an under-shed only after the last that leaves a
/// machine running.
void check_amount(const RecordIndex& run, const RecordedIncident& incident, bool is_relief_required,
                  ViolationList& violations) {
  PartialDeficit deficit;
  PartialDeficit live_deficit;
  const auto report_amount = [&](std::string_view kind, const AmountError& error) {
    violations.add_sized_violation(
        kind, error.excess_mw,
        fmt::format("incident at {:.2f} s: shed {:.1f} MW for a deficit of {:.1f} MW",
                    incident.start_s, error.shed_mw, deficit.mw));
  };
  for (std::size_t index = 0; index < incident.losses.size(); ++index) {
    const LossRow& loss = incident.losses[index];
    deficit.last_loss_s = loss.time_s;
    deficit.mw += loss.mw - incident.repeated_mw[index];
    deficit.repeated_mw += incident.repeated_mw[index];
    deficit.optional_mw += loss.mw < optional_loss_mw ? std::max(loss.mw, 0.0) : 0;
    const bool is_last = index + 1 == incident.losses.size();
    const double until_s = is_last ? incident.end_s : incident.losses[index + 1].time_s;
    if (const auto error = find_over_shed(run, incident, deficit, until_s)) {
      report_amount("over_shed", *error);
    }
    if (!is_island_dead_after(run, incident, loss)) {
      live_deficit = deficit;
    }
  }
  deficit = live_deficit;
  // Feeders that replace a battery later must not count beside it.
  const double settled_s = get_settled_time_s(incident);
  const double battery_mw = get_battery_relief_mw(run, incident, settled_s);
  const double shed_mw =
      incident.get_shed_mw(battery_mw == 0 ? incident.end_s : settled_s) + battery_mw;
  const double missing_mw = get_min_shed_mw(run, incident, deficit) -
                            get_reserve_credit_mw(run.scenario, incident) - shed_mw;
  if (is_relief_required && missing_mw > 0) {
    report_amount("under_shed", {shed_mw, missing_mw});
  }
}

/// A scheduled loss in a dead island belongs to no incident, so the count alone can miss a trip.
bool has_unscheduled_loss(const RecordIndex& run) {
  std::ptrdiff_t count = 0;
  for (const RecordedIncident& incident : run.incidents) {
    if (incident.has_unscheduled_trip(run.scenario)) {
      return true;
    }
    count += std::ssize(incident.losses) - (incident.starts_with_import ? 1 : 0) -
             std::ssize(incident.commanded_trips);
  }
  return count > std::ranges::count_if(run.scenario.events, &ScenarioEvent::is_loss);
}

/// Without the wide area, a small loss may go unanswered. That excuses no over-shed.
bool is_relief_promised(const RecordIndex& run, const RecordedIncident& incident) {
  const double loss_mw = incident.deficit_mw + incident.sum_repeated_mw();
  return loss_mw >= standalone_loss_mw || (incident.starts_with_import && loss_mw <= 0) ||
         !run.is_wide_area_down(incident.start_s, incident.start_s + 1);
}

}  // namespace

void check_shed(const RecordIndex& run, ViolationList& violations) {
  const double duration_s = run.scenario.duration_s;
  const std::size_t row_count = run.get_frequency(0, duration_s).size();
  if (static_cast<double>(row_count) < 0.99 * duration_s / to_seconds(sample_period)) {
    violations.add_violation("incomplete_frequency", "{} frequency rows do not cover {} s",
                             row_count, duration_s);
  }
  check_causes(run, violations);
  check_unit_commands(run, violations);
  if (has_unscheduled_loss(run)) {
    violations.add_violation(collapse_kind, "a unit tripped on its own protection");
  }
  for (std::size_t index = 0; index < run.incidents.size(); ++index) {
    const RecordedIncident& incident = run.incidents[index];
    violations.set_incident_index(index);
    const bool is_fallback = run.is_fleet_in_fallback(incident);
    check_limits(run, incident, is_fallback, violations);
    if (!is_fallback) {
      const bool is_relief_required = !incident.is_interrupted && is_relief_promised(run, incident);
      if (is_relief_required) {
        check_recovery(run, incident, violations);
      }
      check_amount(run, incident, is_relief_required, violations);
    }
  }
}

}  // namespace zomara
