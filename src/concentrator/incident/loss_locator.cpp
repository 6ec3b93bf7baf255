#include "concentrator/incident/loss_locator.hpp"

#include <Eigen/Core>
#include <algorithm>

namespace zomara {
namespace {

// Standard errors. A flow's is that of its logarithm, from the lines' reactances.
constexpr double flow_log_sigma = 0.2;
/// What still varies at a bus that is explained, as shares of its step and of its machines' swing.
constexpr double step_variation_share = 0.012;
constexpr double machine_variation_share = 0.2;
/// The same for the level of its Mvar.
constexpr double step_mvar_share = 0.1;
constexpr double machine_mvar_share = 0.35;

/// In a zone of several buses another source can pass for a trip, which widens its output by this.
constexpr double zone_error_share = 0.08;

// The Mvar that a unit gave, as shares of its rating.
constexpr double typical_reactive_share = 0.2;
constexpr double reactive_share_sigma = 0.17;
constexpr double max_reactive_share = 0.5;

// A cost is twice the negative logarithm of a probability. These are for a source that is no unit,
// a unit that has no telemetry yet, and one whose telemetry is wrong.
constexpr double other_source_cost = 5;
constexpr double new_unit_cost = 1;
constexpr double wrong_telemetry_cost = 11;

/// The variation of a step's flow counts as a rival of this many standard deviations.
constexpr double swing_sigmas = 2.5;

// Switching in a substation moves its measured phase and voltage by up to this much.
constexpr float max_switching_rad = 0.008F;
constexpr float max_switching_pu = 0.015F;

using Series = Eigen::ArrayXd;

struct RunningUnit {
  std::uint32_t unit = 0;
  std::optional<PowerEstimate> output;
  std::size_t zone = 0;
  Series extra_mw;
  double extra_mvar = 0;
  double rating_mva = 0;
};

/// The change of the power that neither lines nor loads account for, by zone. Each power is divided
/// by the square of its voltage, which makes it linear in the angles.
struct Residuals {
  Eigen::ArrayXXd mw;              ///< A row for each sample.
  Series absorbed_mvar;            ///< From the lines alone, at the newest sample.
  std::vector<std::size_t> zones;  ///< By bus.
  std::vector<RunningUnit> units;
};

struct Trip {
  RunningUnit unit;
  double margin = 0;  ///< Its cost is this much less than that of a source that is no unit.
};

double compute_variance(const Series& values) { return (values - values.mean()).square().mean(); }

Residuals compute_residuals(const Grid& grid, const FleetTrace& trace, const GridPlayback& playback,
                            const LocatorInputs& inputs, std::vector<BusExports> exports) {
  const std::vector<std::size_t> zones = trace.list_zones(inputs.before_index + 1);
  Residuals residuals{Eigen::ArrayXXd::Zero(std::ssize(exports), std::ssize(zones)),
                      Series::Zero(std::ssize(zones)), zones};
  for (const auto& [unit, output] : inputs.outputs) {
    residuals.units.push_back({unit, output, zones[to_index(grid.units[unit].bus)],
                               Series(std::ssize(exports)), 0, grid.units[unit].rating_mva});
  }
  const FleetFrame& first_frame = *trace.find_frame(inputs.before_index);
  const PlaybackPoint& first_point = *playback.find_point(inputs.before_index);
  // Typical load is a quarter motors, and otherwise draws a constant current.
  const auto get_load_mw = [&](const FleetFrame& frame, const PlaybackPoint& point,
                               std::size_t bus) {
    const double voltage_pu = frame.voltages_pu[bus];
    return inputs.load_mw * trace.get_weights().load[bus] *
           std::lerp(voltage_pu, 1.0 + point.motor_changes[bus], 0.25) / (voltage_pu * voltage_pu);
  };
  const auto get_output_mva = [&](const FleetFrame& frame, const PlaybackPoint& point,
                                  std::uint32_t unit) {
    return Complex(first_point.units[unit].setpoint_mw + point.units[unit].get_extra_mw(),
                   point.units[unit].mvar) /
           std::pow(frame.voltages_pu[to_index(grid.units[unit].bus)], 2);
  };
  for (Eigen::Index row = 0; row < residuals.mw.rows(); ++row) {
    const FleetFrame& frame = *trace.find_frame(inputs.settled_index + row);
    const PlaybackPoint& point = *playback.find_point(frame.index);
    std::vector<float>& surplus_mw = exports[row].mw;
    for (std::size_t bus = 0; bus < zones.size(); ++bus) {
      surplus_mw[bus] +=
          get_load_mw(frame, point, bus) - get_load_mw(first_frame, first_point, bus);
    }
    for (RunningUnit& unit : residuals.units) {
      const Complex extra_mva = get_output_mva(frame, point, unit.unit) -
                                get_output_mva(first_frame, first_point, unit.unit);
      unit.extra_mw[row] = extra_mva.real();
      unit.extra_mvar = extra_mva.imag();
      surplus_mw[to_index(grid.units[unit.unit].bus)] -= extra_mva.real();
    }
    trace.get_graph().remove_open_lines(exports[row].angles_rad, exports[row].voltages_pu,
                                        max_switching_rad, surplus_mw, exports[row].mvar);
    trace.get_graph().remove_reading_steps(surplus_mw, max_switching_rad);
    for (std::size_t bus = 0; bus < zones.size(); ++bus) {
      residuals.mw(row, zones[bus]) -= surplus_mw[bus];
    }
  }
  trace.get_graph().remove_reading_steps(exports.back().mvar, max_switching_pu);
  for (std::size_t bus = 0; bus < zones.size(); ++bus) {
    residuals.absorbed_mvar[zones[bus]] -= exports.back().mvar[bus];
  }
  return residuals;
}

/// How badly the course of MW and the level of Mvar in `zone` fit the trip of `tripped`.
double compute_course_cost(const Residuals& residuals, std::size_t zone, const RunningUnit* tripped,
                           double noise_mw, bool has_restarted) {
  Series swing_mw = Series::Zero(residuals.mw.rows());
  double support_mvar = 0;
  for (const RunningUnit& unit : residuals.units) {
    if (unit.zone == zone && &unit != tripped) {
      swing_mw += unit.extra_mw;
      // A restarted exciter has settled, and the real one has not.
      support_mvar += has_restarted ? unit.extra_mvar / 2 : unit.extra_mvar;
    }
  }
  Series errors_mw = residuals.mw.col(zone);
  const double size_mw = errors_mw.mean();
  double loading_mva = 0;
  if (tripped != nullptr) {
    errors_mw -= tripped->extra_mw;
    loading_mva = std::min(tripped->rating_mva, tripped->rating_mva / 8 + 1.5 * size_mw);
  }
  const double variance =
      std::pow(noise_mw, 2) + std::pow(step_variation_share * size_mw, 2) +
      std::pow(has_restarted ? 1 : machine_variation_share, 2) * compute_variance(swing_mw);
  const double mvar_variance = std::pow(3 * noise_mw, 2) + std::pow(step_mvar_share * size_mw, 2) +
                               std::pow(machine_mvar_share * support_mvar, 2) +
                               std::pow(reactive_share_sigma * loading_mva, 2);
  const double error_mvar =
      residuals.absorbed_mvar[zone] + support_mvar - typical_reactive_share * loading_mva;
  // Student's distributions, of the slope and curvature of MW and of the level of Mvar.
  return 2 * std::log(variance) + 10 * std::log1p(compute_variance(errors_mw) / variance / 2) +
         std::log(mvar_variance) + 6 * std::log1p(error_mvar * error_mvar / mvar_variance / 6);
}

double compute_size_cost(const Residuals& residuals, const RunningUnit& unit, double noise_mw) {
  if (!unit.output) {
    return new_unit_cost;
  }
  const double offset_mw = 2 * noise_mw / flow_log_sigma;
  const double output_mw = std::max(unit.output->mean_mw, 0.0) + offset_mw;
  const double flow_mw =
      std::max((residuals.mw.col(unit.zone) - unit.extra_mw).mean(), 0.0) + offset_mw;
  return std::pow(
      std::log(flow_mw / output_mw) / std::hypot(flow_log_sigma, unit.output->sigma_mw / output_mw),
      2);
}

/// A trip is a smaller loss than any other source of its zone, so it is assumed while it is
/// plausible. Its output is widened by the other plausible units.
std::optional<Trip> find_trip(const Residuals& residuals, std::size_t zone, double noise_mw,
                              bool has_restarted) {
  const double other_cost =
      compute_course_cost(residuals, zone, nullptr, noise_mw, has_restarted) + other_source_cost;
  std::vector<Trip> trips;
  for (const RunningUnit& unit : residuals.units) {
    if (unit.zone == zone) {
      const double size_cost = compute_size_cost(residuals, unit, noise_mw);
      trips.push_back(
          {unit, other_cost - std::min(size_cost, wrong_telemetry_cost) -
                     compute_course_cost(residuals, zone, &unit, noise_mw, has_restarted)});
      // The balance checks the telemetry again, without the reactances.
      trips.back().unit.output =
          size_cost > 1.5 * wrong_telemetry_cost ? std::nullopt : unit.output;
    }
  }
  const auto best = std::ranges::max_element(trips, {}, &Trip::margin);
  if (best == trips.end() || !(best->margin > -plausible_cost)) {
    return std::nullopt;
  }
  std::optional<PowerEstimate>& output = best->unit.output;
  if (output && best->margin < 2 * plausible_cost &&
      std::ranges::count(residuals.zones, zone) > 1) {
    output->sigma_mw = std::max(output->sigma_mw, zone_error_share * output->mean_mw);
  }
  for (const auto& [other, margin] : trips) {
    if (output && other.output && margin > best->margin - plausible_cost) {
      output->sigma_mw =
          std::max(output->sigma_mw, std::abs(output->mean_mw - other.output->mean_mw));
    }
  }
  return *best;
}

void add_trip(const RunningUnit& unit, Residuals& residuals, Location& location) {
  location.flow_mw += (residuals.mw.col(unit.zone) - unit.extra_mw).mean();
  location.output =
      location.units.empty()
          ? unit.output
          : PowerEstimate{location.output->mean_mw + unit.output->mean_mw,
                          std::hypot(location.output->sigma_mw, unit.output->sigma_mw)};
  location.units.push_back(unit.unit);
  residuals.mw.col(unit.zone) = 0;
  residuals.absorbed_mvar[unit.zone] -= max_reactive_share * unit.rating_mva;
}

/// A trip and the loss of another source can share one jump. Each is then the other's rival, but
/// together they explain every flow. `location` holds one of them, and `zone` is that of its rival.
std::optional<Location> add_other_step(Location location, std::size_t zone,
                                       const std::optional<Trip>& trip, Residuals residuals) {
  double other_mw = location.flow_mw;
  double variation_mw = location.rival_mw;
  // A likely trip in `zone` is a smaller loss than another source there.
  const bool may_be_trip = trip && trip->unit.output && trip->margin > 0;
  if (location.output && location.trip_margin > plausible_cost && !may_be_trip) {
    other_mw = residuals.mw.col(zone).mean();
    variation_mw = swing_sigmas * std::sqrt(compute_variance(residuals.mw.col(zone)));
    location.flow_mw += other_mw;
    residuals.mw.col(zone) = 0;
  } else if (location.units.empty() && trip && trip->unit.output && trip->margin > plausible_cost) {
    add_trip(trip->unit, residuals, location);
    location.trip_margin = trip->margin;
  } else {
    return std::nullopt;
  }
  location.other_mw = other_mw;
  location.add_other_to_output();
  location.rival_mw = std::max(variation_mw, residuals.mw.colwise().mean().abs().maxCoeff());
  location.line_error_mw = 0;
  location.absorbed_mvar = residuals.absorbed_mvar.maxCoeff();
  return location.rival_mw < location.flow_mw / 6 && location.absorbed_mvar < location.flow_mw / 6
             ? std::optional(std::move(location))
             : std::nullopt;
}

}  // namespace

std::optional<Location> locate_step(const Grid& grid, const FleetTrace& trace,
                                    const GridPlayback& playback, const LocatorInputs& inputs) {
  std::vector<BusExports> exports =
      trace.compute_export_changes(inputs.before_index, inputs.settled_index);
  if (exports.empty()) {
    return std::nullopt;
  }
  Residuals residuals = compute_residuals(grid, trace, playback, inputs, std::move(exports));
  const auto find_zone_trip = [&](std::size_t zone) {
    return find_trip(residuals, zone, trace.estimate_export_noise_mw(zone), inputs.has_restarted);
  };
  // Load that opens beside a loss must not hide it, so a surplus must be clearly the larger.
  const Series means_mw = residuals.mw.colwise().mean();
  const double sign = -means_mw.minCoeff() > 1.5 * means_mw.maxCoeff() ? -1 : 1;
  Location location;
  location.residual_mw = sign * (sign * means_mw).maxCoeff(&location.bus);
  for (std::size_t bus = 0; bus < residuals.zones.size(); ++bus) {
    if (residuals.zones[bus] == residuals.zones[location.bus]) {
      location.zone.push_back(bus);
    }
  }
  if (const auto trip = location.residual_mw > inputs.resolution_mw / 2
                            ? find_zone_trip(location.bus)
                            : std::nullopt) {
    add_trip(trip->unit, residuals, location);
    location.trip_margin = trip->margin;
  } else {
    location.flow_mw = location.residual_mw;
    // Flows that keep moving are a swing, and no step.
    location.rival_mw =
        inputs.has_restarted
            ? 0
            : swing_sigmas * std::sqrt(compute_variance(residuals.mw.col(location.bus)));
    residuals.mw.col(location.bus) = 0;
  }
  while (true) {
    std::size_t zone = 0;
    const double largest_mw = (sign * residuals.mw.colwise().mean()).maxCoeff(&zone);
    const bool may_be_trip = location.output && location.flow_mw > location.output->mean_mw / 3 &&
                             residuals.mw.rows() >= min_swing_count &&
                             largest_mw > std::max(location.flow_mw / 5, inputs.resolution_mw);
    const std::optional<Trip> trip = may_be_trip ? find_zone_trip(zone) : std::nullopt;
    // Beside two trips, a third is likelier than the loss of another source.
    if (!trip || !trip->unit.output ||
        (trip->margin < plausible_cost && location.units.size() < 2)) {
      for (const RunningUnit& unit : residuals.units) {
        location.line_error_mw +=
            unit.zone == zone ? 1.5 * flow_log_sigma * std::max(0.0, sign * unit.extra_mw.mean())
                              : 0;
      }
      if (sign > 0 && !inputs.has_restarted && residuals.mw.rows() >= min_swing_count &&
          largest_mw - 2 * location.line_error_mw >
              std::max(location.flow_mw / 3, 2 * inputs.resolution_mw)) {
        if (auto both = add_other_step(location, zone, find_zone_trip(zone), residuals)) {
          return both;
        }
      }
      location.rival_mw =
          std::max(location.rival_mw, largest_mw - trace.estimate_export_noise_mw(zone));
      break;
    }
    add_trip(trip->unit, residuals, location);
  }
  // In a zone with a machine, a surplus is more likely an error of its model.
  std::size_t drop_zone = 0;
  if (const double dropped_mw = -residuals.mw.row(0).minCoeff(&drop_zone);
      location.output && std::ranges::count(residuals.units, drop_zone, &RunningUnit::zone) == 0 &&
      dropped_mw > std::max(location.flow_mw / 4, 2 * location.rival_mw) + inputs.resolution_mw) {
    location.dropped_mw = dropped_mw;
  }
  location.absorbed_mvar = residuals.absorbed_mvar.maxCoeff();
  return location;
}

}  // namespace zomara
