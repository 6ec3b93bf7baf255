#include "coordinator/inertia/trip_ensemble.hpp"

#include <numeric>

#include "coordinator/inertia/trip_simulation.hpp"

namespace zomara {
namespace {

// Two things act like inertia in the first seconds, and differ between types of plant by more than
// `planning_uncertainty`. These are their largest ratios to the typical value, either way.
/// A high-pressure stage is faster than the turbine's lag, and a water column slower. It applies
/// once to the whole grid and once to each unit.
constexpr double max_turbine_time_ratio = 2;
/// A motor with less slip gives up its kinetic energy sooner.
constexpr double max_motor_slip_ratio = 1.7;

/// Telemetry has no Mvar, and an earlier event moves a unit off its schedule.
constexpr double max_reactive_error = 0.3;

/// The samples that show the phase jump, from which the time of the trip is fitted.
constexpr int onset_sample_count = 5;
constexpr double max_trip_time_error_s = 0.003;
/// Of the mean time of the openings that one sample shows.
constexpr double max_opening_time_error_s = 0.007;

AcParameters scale_inertia(AcParameters parameters, double factor) {
  for (Unit& unit : parameters.units) {
    unit.inertia_h_s *= factor;
  }
  return parameters;
}

/// The load that the units and the line losses do not account for has a source with no telemetry.
/// That is at `source_bus`, or else follows the load.
AcOperatingPoint add_unmetered_source(const RecordedTrip& trip,
                                      std::optional<std::size_t> source_bus) {
  AcOperatingPoint point = trip.point;
  const double source_mw =
      compute_unmetered_mw(trip.trace.initial_load_mw, sum_outputs_mw(point.output_mw));
  const double source_share =
      std::max(source_mw, 0.0) / std::reduce(point.load_mw.begin(), point.load_mw.end());
  for (std::size_t bus = 0; bus < point.load_mw.size(); ++bus) {
    point.injection_mw[source_bus.value_or(bus)] += source_share * point.load_mw[bus];
  }
  return point;
}

/// Returns the time at which the typical model's first samples correlate best with the recorded
/// ones.
Duration fit_trip_time(const Grid& grid, const SystemOptions& options, const RecordedTrip& trip,
                       double central_factor) {
  std::vector<TripTiming> timings;
  for (Duration time = 0s; time < (onset_sample_count - 2) * sample_period; time += 1ms) {
    timings.push_back({time, std::vector<Duration>(onset_sample_count, sample_period / 2)});
  }
  const std::vector cases(
      timings.size(),
      AcCase{scale_inertia(make_typical_ac_parameters(grid, options.nominal_hz), central_factor),
             add_unmetered_source(trip, std::nullopt)});
  const auto traces = simulate_trips(cases, timings, options, trip);
  std::pair<double, Duration> best;
  for (std::size_t index = 0; index < traces.size(); ++index) {
    if (const std::optional<TripTrace>& trace = traces[index]) {
      best = std::max(
          best, {trace->frequency_hz.matrix().normalized().dot(trip.trace.frequency_hz.matrix()),
                 timings[index].trip_time});
    } else {
      throw PowerFlowError("the typical model has no power flow at the recorded dispatch");
    }
  }
  return best.second;
}

AcParameters draw_model(const Grid& grid, const SystemOptions& options,
                        const EnsembleRanges& ranges, Random& random) {
  const auto draw_value = [&](UniformRange range) {
    return random.draw_uniform(range.low, range.high);
  };
  const auto draw_ratio = [&](double max_ratio) {
    return std::pow(max_ratio, draw_value({-1, 1}));
  };
  AcParameters parameters =
      draw_ac_parameters(grid, options.nominal_hz, planning_uncertainty, random);
  for (const auto& [parameter, range] : ranges.parameters) {
    set_common_parameter(grid, parameter, draw_value(range), parameters);
  }
  parameters.motor.rotor_resistance_pu *= draw_ratio(max_motor_slip_ratio);
  const double turbine_time_ratio = draw_ratio(max_turbine_time_ratio);
  for (Unit& unit : parameters.units) {
    unit.turbine_time_s *= turbine_time_ratio * draw_ratio(max_turbine_time_ratio);
  }
  return scale_inertia(std::move(parameters), draw_value(ranges.inertia_factor));
}

AcOperatingPoint draw_point(const Grid& grid, const RecordedTrip& trip, Random& random) {
  AcOperatingPoint point = add_unmetered_source(
      trip, random.draw_bernoulli(0.5) ? std::optional(random.draw_index(grid.buses.size()))
                                       : std::nullopt);
  for (const Unit& unit : grid.units) {
    point.reactive_shares.push_back(
        1 + (unit.is_synchronous() ? max_reactive_error * random.draw_uniform(-1, 1) : 0));
  }
  return point;
}

TripTiming draw_timing(const RecordedTrip& trip, Duration trip_time, Random& random) {
  TripTiming timing{trip_time + from_seconds(random.draw_uniform(-1, 1) * max_trip_time_error_s),
                    std::vector<Duration>(trip_sample_count, sample_period / 2)};
  for (const RecordedOpening& opening : trip.openings) {
    timing.opening_leads[opening.sample] =
        sample_period / 2 + from_seconds(random.draw_uniform(-1, 1) * max_opening_time_error_s);
  }
  return timing;
}

SimulatedTrip make_member(const Grid& grid, const RecordedTrip& trip,
                          const AcParameters& parameters, TripTrace trace) {
  SimulatedTrip member{std::move(trace), sum_remaining_energy_mw_s(grid.units, trip) /
                                             sum_remaining_energy_mw_s(parameters.units, trip)};
  for (const CommonParameter parameter : common_parameters) {
    if (const std::optional<double> value = get_common_parameter(grid, parameter, parameters)) {
      member.parameters[parameter] = *value;
    }
  }
  return member;
}

}  // namespace

double sum_remaining_energy_mw_s(const std::vector<Unit>& units, const RecordedTrip& trip) {
  double energy_mw_s = 0;
  for (std::size_t unit = 0; unit < units.size(); ++unit) {
    if (trip.point.output_mw[unit] && unit != to_index(trip.unit)) {
      energy_mw_s += units[unit].get_kinetic_energy_mw_s();
    }
  }
  return energy_mw_s;
}

TripEnsemble simulate_ensemble(const Grid& grid, const SystemOptions& options,
                               const RecordedTrip& trip, const EnsembleRanges& ranges, int count,
                               Random& random) {
  TripEnsemble ensemble{fit_trip_time(
      grid, options, trip, std::midpoint(ranges.inertia_factor.low, ranges.inertia_factor.high))};
  std::vector<AcCase> cases;
  std::vector<TripTiming> timings;
  for (int index = 0; index < count; ++index) {
    cases.push_back({draw_model(grid, options, ranges, random), draw_point(grid, trip, random)});
    timings.push_back(draw_timing(trip, ensemble.trip_time, random));
  }
  auto traces = simulate_trips(cases, timings, options, trip);
  for (int index = 0; index < count; ++index) {
    // The real grid carried this dispatch and this trip, so it resembles no draw that does not.
    if (std::optional<TripTrace>& trace = traces[index];
        trace && (trace->voltage_pu > -0.5).all()) {
      ensemble.members.push_back(
          make_member(grid, trip, cases[index].parameters, std::move(*trace)));
    }
  }
  return ensemble;
}

}  // namespace zomara
