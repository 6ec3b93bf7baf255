#include "model/training/step_response_fit.hpp"

#include <numbers>
#include <numeric>

#include "common/core/parallel.hpp"
#include "model/ac/phasor_filter.hpp"
#include "model/ac/system.hpp"
#include "model/trace/trace.hpp"
#include "model/training/hypotheses.hpp"
#include "model/training/shed_draw.hpp"
#include "model/training/signature_fit.hpp"

namespace zomara {
namespace {

constexpr double period_s = to_seconds(sample_period);
constexpr int simulations_per_source = 32;
constexpr std::size_t region_count = 8;

/// In a trace that is this many times as far from the others as their median, machines have lost
/// synchronism or voltage has collapsed.
constexpr double max_distance_ratio = 5;

/// Exciters have settled by this point of a response.
constexpr int settled_point = signature_length / 2;

/// One loss, alone and with a shed of the same size.
struct Trial {
  std::uint32_t bus = 0;
  std::vector<double> shed_mw;  ///< By bus.
  SimulatedLoss loss;
  SimulatedLoss shed;
  double settled_hz_per_s = 0;  ///< Of the centre of inertia, after the shed.
  double settled_hz = 0;        ///< Its mean deviation over the same time.
};

/// Sets the values of `member` in each lane's trial, and its settled frequency. A relay removes
/// phase jumps with a median and allows for the filter's delay, so no filter is simulated.
template <typename Real>
void record_response(BasicAcSystem<Real>& system, std::span<Trial> trials,
                     SimulatedLoss Trial::*member, double nominal_hz) {
  const std::size_t bus_count = trials.front().shed_mw.size();
  std::vector<std::complex<Real>> previous_pu(bus_count);
  std::vector<std::complex<Real>> voltages_pu(bus_count);
  for (Trial& trial : trials) {
    (trial.*member).values.resize(bus_count, 2 * signature_length);
  }
  Real start_hz = 0;
  // The first step applies the inputs.
  for (int step = 0, point = 0; point < signature_length; ++step) {
    system.advance_time(step == 0 ? 0 : period_s / 2);
    if (step == 2 * get_step_age(point)) {
      system.copy_voltages(previous_pu);
    }
    if (step < 2 * get_step_age(point) + 2) {
      continue;
    }
    system.copy_voltages(voltages_pu);
    for (std::size_t bus = 0; bus < bus_count; ++bus) {
      Real deviation_hz = compute_deviation_hz(previous_pu[bus], voltages_pu[bus]);
      Real squared_pu = simd::norm(voltages_pu[bus]);
      for (std::size_t lane = 0; lane < trials.size(); ++lane) {
        SimulatedLoss& result = trials[lane].*member;
        const float scale = system.is_energized(lane) ? 1 / result.size_mw : std::nanf("");
        result.values(bus, 2 * point) = scale * simd::get_lane(deviation_hz, lane);
        result.values(bus, 2 * point + 1) = scale / 2 * std::log(simd::get_lane(squared_pu, lane));
      }
    }
    if (point++ == settled_point) {
      start_hz = system.get_coi_frequency_hz();
    }
  }
  Real end_hz = system.get_coi_frequency_hz();
  const double duration_s =
      period_s * (get_step_age(signature_length - 1) - get_step_age(settled_point));
  for (std::size_t lane = 0; lane < trials.size(); ++lane) {
    const double rise_hz = simd::get_lane(end_hz, lane) - simd::get_lane(start_hz, lane);
    trials[lane].settled_hz_per_s = rise_hz / duration_s;
    trials[lane].settled_hz = simd::get_lane(end_hz, lane) - rise_hz / 2 - nominal_hz;
  }
}

/// Throws `PowerFlowError`.
template <typename Real>
void simulate_batch(std::span<const AcCase> cases, const wire::Hypothesis& source,
                    std::span<Trial> trials) {
  BasicAcSystem<Real> initial(cases);
  if (source.has_unit()) {
    initial.trip_unit(UnitId{source.unit()});
  }
  for (const auto member : {&Trial::loss, &Trial::shed}) {
    BasicAcSystem<Real> system = initial;
    for (std::uint32_t bus = 0; bus < trials.front().shed_mw.size(); ++bus) {
      const auto get_loss_mw = [&](const Trial& trial) {
        return !source.has_unit() && trial.bus == bus ? trial.loss.size_mw : 0;
      };
      const auto get_shed_mw = [&](const Trial& trial) {
        return member == &Trial::shed ? trial.shed_mw[bus] : 0;
      };
      const BusId id{bus};
      system.set_injection_mw(
          id, system.get_injection_mw(id) - simd::gather_lanes<Real>(trials, get_loss_mw));
      system.set_load_mw(id,
                         system.get_load_mw(id) - simd::gather_lanes<Real>(trials, get_shed_mw));
    }
    record_response(system, trials, member, cases.front().parameters.nominal_hz);
  }
  for (Trial& trial : trials) {
    trial.shed.values -= trial.loss.values;
  }
}

void remove_failed_trials(std::vector<Trial>& trials) {
  std::erase_if(trials, [](const Trial& trial) {
    return trial.shed.values.size() == 0 || !trial.shed.values.allFinite();
  });
  // The median distance from the other traces.
  std::vector<double> distances;
  for (const Trial& trial : trials) {
    std::vector<double> norms;
    norms.reserve(trials.size());
    for (const Trial& other : trials) {
      norms.push_back((trial.loss.values - other.loss.values).norm() +
                      (trial.shed.values - other.shed.values).norm());
    }
    distances.push_back(select_middle(norms));
  }
  std::vector<double> sorted = distances;
  for (std::size_t index = trials.size(); index-- > 0;) {
    if (distances[index] > max_distance_ratio * select_middle(sorted)) {
      trials.erase(trials.begin() + index);
    }
  }
}

std::vector<Trial> simulate_trials(const Grid& grid, const SystemOptions& options,
                                   const ModelInputs& inputs, LossSource source) {
  // Sources share their draws, so that chance does not favour one of two similar ones.
  Random random(0);
  Random(1).shuffle(source.buses);
  std::vector<AcCase> cases;
  std::vector<Trial> trials;
  wire::Hypothesis& hypothesis = source.hypothesis;
  for (int index = 0; index < simulations_per_source; ++index) {
    const double size_mw =
        hypothesis.mean_mw() + hypothesis.sigma_mw() * std::numbers::sqrt3 *
                                   ((2.0 * index + 1) / simulations_per_source - 1);
    hypothesis.set_bus(source.buses[index % source.buses.size()]);
    cases.push_back(draw_case(grid, options, inputs, hypothesis, size_mw, random));
    // Governors saturate, so their response is not proportional to the loss. A relay replays them.
    for (Unit& unit : cases.back().parameters.units) {
      unit.primary_response_mw = 0;
    }
    trials.push_back(
        {hypothesis.bus(), draw_shed(grid, inputs, size_mw, random), {size_mw}, {size_mw}});
  }
  simd::for_each_batch(cases.size(), [&]<typename Real>(std::size_t first, std::size_t count) {
    try {
      simd::run_vectorized<Real>([&] {
        simulate_batch<Real>(std::span(cases).subspan(first, count), hypothesis,
                             std::span(trials).subspan(first, count));
      });
    } catch (const PowerFlowError&) {
      return;  // No case of this batch has a power flow.
    }
  });
  remove_failed_trials(trials);
  return trials;
}

/// Sets the surplus of `source` as a relay would measure it, with nameplate inertia and damping.
void set_surplus(const Grid& grid, const SystemOptions& options, const ModelInputs& inputs,
                 const std::vector<Trial>& trials, wire::Hypothesis& source) {
  double energy_mw_s = 0;
  for (std::uint32_t unit = 0; unit < grid.units.size(); ++unit) {
    if (inputs.output_mw[unit] && !(source.has_unit() && source.unit() == unit)) {
      energy_mw_s += grid.units[unit].get_kinetic_energy_mw_s() * inputs.inertia_factor;
    }
  }
  const double load_mw = std::reduce(inputs.bus_load_mw.begin(), inputs.bus_load_mw.end());
  Eigen::ArrayXd shares(trials.size());
  std::ranges::transform(trials, shares.begin(), [&](const Trial& trial) {
    return (2 * energy_mw_s * trial.settled_hz_per_s + load_mw * trial.settled_hz) /
           (options.nominal_hz * trial.loss.size_mw);
  });
  source.set_surplus_share(shares.mean());
  source.set_surplus_sigma(std::sqrt((shares - shares.mean()).square().mean()));
}

TrainedSource train_source(const Grid& grid, const SystemOptions& options,
                           const ModelInputs& inputs, const LossSource& source) {
  std::vector<Trial> trials = simulate_trials(grid, options, inputs, source);
  TrainedSource result{source.hypothesis};
  if (trials.size() < min_simulation_count) {
    return result;
  }
  set_surplus(grid, options, inputs, trials, result.hypothesis);
  // A unit's Mvar and inertia leave whatever its output, so for each MW their effect is inverse to
  // the size. That takes the role of the size in a signature.
  wire::Hypothesis regressor;
  regressor.set_mean_mw(1);
  regressor.set_sigma_mw(1);
  std::vector<SimulatedLoss> losses;
  std::vector<SimulatedLoss> sheds;
  for (Trial& trial : trials) {
    const double inverse_size = source.hypothesis.mean_mw() / trial.loss.size_mw;
    losses.push_back({inverse_size, 0, std::move(trial.loss.values)});
    sheds.push_back({inverse_size, 0, std::move(trial.shed.values)});
  }
  for (std::size_t bus = 0; bus < grid.buses.size(); ++bus) {
    result.responses.push_back(
        {fit_signature(regressor, losses, bus), fit_signature(regressor, sheds, bus)});
  }
  return result;
}

}  // namespace

std::vector<TrainedSource> train_sources(const Grid& grid, const SystemOptions& options,
                                         const ModelInputs& inputs, std::size_t thread_count) {
  const double load_mw = std::reduce(inputs.bus_load_mw.begin(), inputs.bus_load_mw.end());
  const std::vector<LossSource> sources = list_sources(
      grid, inputs, ShedSchedule(options).get_standalone_mw(load_mw) / 2, region_count);
  std::vector<TrainedSource> results(sources.size());
  run_in_parallel(sources.size(), thread_count, [&](std::size_t index) {
    results[index] = train_source(grid, options, inputs, sources[index]);
  });
  std::erase_if(results, [](const TrainedSource& source) { return source.responses.empty(); });
  return results;
}

}  // namespace zomara
