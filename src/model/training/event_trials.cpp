#include "model/training/event_trials.hpp"

#include <numbers>
#include <numeric>

#include "model/ac/phasor_filter.hpp"
#include "model/ac/system.hpp"
#include "model/trace/trace.hpp"
#include "model/training/loss_simulation.hpp"

namespace zomara {
namespace {

constexpr double period_s = to_seconds(sample_period);

// The surplus is averaged over these samples: one swing, once the exciters have settled.
constexpr int first_surplus_count = incident_response_length + shed_delay_count;
constexpr int last_surplus_count = first_surplus_count + count_samples(1500ms);

/// In a trace that is this many times as far from the others as their median, machines have lost
/// synchronism or voltage has collapsed.
constexpr double max_distance_ratio = 5;

/// The inputs of one simulation.
struct Trial {
  std::uint32_t bus = 0;
  double size_mw = 0;
  double lead_s = 0;           ///< How far the loss is after a sample.
  Eigen::VectorXd shed_mw;     ///< By bus.
  double fault_angle_rad = 0;  ///< Of a short circuit's impedance.
};

/// The rows of `EventTrials` that one vector fills.
struct Batch {
  std::span<const AcCase> cases;
  std::span<const Trial> trials;
  EventTrials& results;
  Eigen::Index first_row = 0;
};

/// A simulation of one trial in each lane, and the relays' measurement of it.
template <typename Real>
struct MeasuredSystem {
  using Phasors = std::vector<std::complex<Real>>;

  void advance_time(double step_s) {
    system.advance_time(step_s);
    system.copy_voltages(filter.append_voltages(step_s));
  }

  /// Takes the sample that ends `lead_s` ago. Unless `column` is absent, adds `gain` times its
  /// values to that column of each bus's traces, and to the next.
  void add_sample(Real lead_s, Phasors& previous_pu, const Batch& batch, std::optional<int> column,
                  Real gain) {
    const Phasors& phasors_pu = filter.compute_phasors(lead_s);
    for (Eigen::Index bus = 0; column && bus < std::ssize(phasors_pu); ++bus) {
      const auto add_value = [&](int channel, Real value) {
        float* lanes = &batch.results.traces(batch.first_row,
                                             bus * 2 * response_row_count + *column + channel);
        simd::store_lanes(simd::load_lanes<Real>(lanes) + gain * value, lanes);
      };
      add_value(0, compute_deviation_hz(previous_pu[bus], phasors_pu[bus]));
      // The two roots extend the range of the approximation down to 0.25 pu.
      add_value(1,
                4 * approximate_log_voltage(simd::sqrt(simd::sqrt(simd::norm(phasors_pu[bus])))));
    }
    previous_pu = phasors_pu;
  }

  /// Adds the relief of each bus at `age`, times `gain`, to the mean of its block.
  void add_relief(int age, const Batch& batch, Real gain) const {
    const auto* end = std::ranges::upper_bound(relief_block_ages, age);
    if (end == relief_block_ages.begin() || end == relief_block_ages.end()) {
      return;
    }
    const auto block = end - relief_block_ages.begin() - 1;
    for (std::uint32_t bus = 0; bus < aligned_pu.size(); ++bus) {
      float* lanes =
          &batch.results.reliefs(batch.first_row, Eigen::Index{bus} * relief_block_count + block);
      const Real relief = (1 - system.compute_load_factor(BusId{bus})) * (1.0 / (*end - end[-1]));
      simd::store_lanes(simd::load_lanes<Real>(lanes) + gain * relief, lanes);
    }
  }

  /// Marks each lane whose voltage has diverged as failed.
  void remove_dead_lanes(const Batch& batch) const {
    for (std::size_t lane = 0; lane < simd::lane_count<Real>; ++lane) {
      batch.results.weights[batch.first_row + static_cast<Eigen::Index>(lane)] *=
          system.is_energized(lane) ? 1 : 0;
    }
  }

  BasicAcSystem<Real> system;
  PhasorFilter<Real> filter;
  Phasors aligned_pu;  ///< The newest sample that has no lead.
};

template <typename Real>
Real sum_generation_mw(const BasicAcSystem<Real>& system, std::size_t unit_count) {
  Real sum_mw = 0;
  for (std::size_t unit = 0; unit < unit_count; ++unit) {
    sum_mw += system.get_unit_mw(to_id<UnitId>(unit));
  }
  return sum_mw;
}

/// Continues `system` to `last_surplus_count`, and returns the surplus as a relay's balance shows
/// it.
template <typename Real>
Real measure_surplus_mw(BasicAcSystem<Real>& system, Real initial_mw, const AcCase& first_case,
                        double inertia) {
  const double nominal_hz = first_case.parameters.nominal_hz;
  const double damping =
      std::reduce(first_case.point.load_mw.begin(), first_case.point.load_mw.end()) / nominal_hz;
  constexpr int step_count = 2 * (last_surplus_count - first_surplus_count);
  Real sum_mw = 0;
  for (int step = 0; step < step_count; ++step) {
    Real previous_hz = system.get_coi_frequency_hz();
    system.advance_time(period_s / 2);
    Real frequency_hz = system.get_coi_frequency_hz();
    sum_mw += (frequency_hz - previous_hz) * (inertia / (period_s / 2)) +
              (frequency_hz - nominal_hz) * damping + initial_mw -
              sum_generation_mw(system, first_case.parameters.units.size());
  }
  return sum_mw * (1.0 / step_count);
}

/// Applies `share` of each trial's first step, which is 1 or 0. Only a short circuit is undone.
template <typename Real>
void set_first_step(BasicAcSystem<Real>& system, const wire::Hypothesis& source,
                    const AcOperatingPoint& point, std::span<const Trial> trials, double share) {
  if (source.has_unit()) {
    return system.trip_unit(UnitId{source.unit()});
  }
  if (source.has_opened_line()) {
    std::vector<std::size_t> open_lines = point.open_lines;
    open_lines.push_back(source.opened_line());
    return system.set_open_lines(open_lines);
  }
  for (std::uint32_t bus = 0; bus < point.load_mw.size(); ++bus) {
    const auto gather_mw = [&](double offset_rad) {
      return simd::gather_lanes<Real>(trials, [&](const Trial& trial) {
        return trial.bus == bus
                   ? share * trial.size_mw * std::cos(trial.fault_angle_rad + offset_rad)
                   : 0;
      });
    };
    if (source.is_short_circuit()) {
      system.set_fault_admittance(BusId{bus},
                                  {gather_mw(0) * (1 / network_base_mva),
                                   gather_mw(std::numbers::pi / 2) * (1 / network_base_mva)});
    } else {
      system.set_injection_mw(BusId{bus}, system.get_injection_mw(BusId{bus}) - gather_mw(0));
    }
  }
}

/// Throws `PowerFlowError`.
template <typename Real>
void simulate_batch(const Batch& batch, const wire::Hypothesis& source,
                    const SystemOptions& options, double inertia) {
  const std::span<const AcCase> cases = batch.cases;
  const std::span<const Trial> trials = batch.trials;
  const std::size_t bus_count = cases.front().point.load_mw.size();
  const typename MeasuredSystem<Real>::Phasors initial_pu(bus_count, Real{1});
  MeasuredSystem<Real> held{
      BasicAcSystem<Real>(cases),
      {bus_count, options.measurement_window_cycles / options.nominal_hz, period_s},
      initial_pu};
  set_first_step(held.system, source, cases.front().point, trials, 1);
  held.advance_time(0);
  Real initial_mw = sum_generation_mw(held.system, cases.front().parameters.units.size());
  Real lead_s = simd::gather_lanes<Real>(trials, &Trial::lead_s);
  Real gain = 1 / simd::gather_lanes<Real>(trials, &Trial::size_mw);
  auto led_pu = initial_pu;
  std::optional<MeasuredSystem<Real>> shed;
  // The breakers open in this many equal groups, one at each step.
  const int group_count =
      1 + std::lround((options.max_breaker_time_s - options.min_breaker_time_s) / period_s);
  for (int sample = 0, group = 0; sample < first_surplus_count; ++sample) {
    if (sample == shed_delay_count && !source.has_opened_line()) {
      shed = held;
      if (!is_loss(source)) {
        set_first_step(shed->system, source, cases.front().point, trials, 0);
        shed->advance_time(0);
        group = group_count;
      }
    }
    // Subtransient currents and motor slip settle within the first sample.
    const int step_count = sample == 0 ? 4 : 2;
    for (int step = 0; step < step_count; ++step) {
      held.advance_time(period_s / step_count);
      if (!shed) {
        continue;
      }
      for (std::uint32_t bus = 0; bus < bus_count && group < group_count; ++bus) {
        const auto get_mw = [&](const Trial& trial) { return trial.shed_mw[bus] / group_count; };
        shed->system.set_load_mw(BusId{bus}, shed->system.get_load_mw(BusId{bus}) -
                                                 simd::gather_lanes<Real>(trials, get_mw));
      }
      ++group;
      shed->advance_time(period_s / step_count);
    }
    if (sample < incident_response_length) {
      held.add_sample(lead_s, led_pu, batch, 2 * sample, gain);
    }
    held.add_relief(sample, batch, gain);
    const int shed_column = response_row_count + 2 * (sample - shed_delay_count);
    if (shed) {
      held.add_sample(0, held.aligned_pu, batch, shed_column, -gain);
      shed->add_sample(0, shed->aligned_pu, batch, shed_column, gain);
    } else if (sample + 1 == shed_delay_count) {
      held.add_sample(0, held.aligned_pu, batch, std::nullopt, 0);
    }
  }
  batch.results.weights.segment<simd::lane_count<Real>>(batch.first_row).setOnes();
  held.remove_dead_lanes(batch);
  if (shed) {
    shed->remove_dead_lanes(batch);
  }
  if (is_loss(source)) {
    simd::store_lanes(gain * measure_surplus_mw(shed->system, initial_mw, cases.front(), inertia),
                      &batch.results.surplus_shares[batch.first_row]);
  }
}

/// The squared distances between the trials, in the last quarter of the loss at every bus.
Eigen::MatrixXf compute_squared_distances(const Eigen::MatrixXf& traces) {
  Eigen::MatrixXf distances = Eigen::MatrixXf::Zero(traces.rows(), traces.rows());
  simd::for_each_batch(traces.rows(), [&]<typename Real>(Eigen::Index first, std::size_t) {
    simd::run_vectorized<Real>([&] {
      // The sums of a block stay in registers. The rest of the matrix is their mirror image.
      constexpr Eigen::Index block_size = 8;
      static_assert(loss_trial_count % block_size == 0 && other_trial_count % block_size == 0);
      for (Eigen::Index start = first - first % block_size; start < traces.rows();
           start += block_size) {
        std::array<Real, block_size> sums;
        sums.fill(0);
        for (Eigen::Index end = response_row_count; end < traces.cols();
             end += 2 * response_row_count) {
          for (Eigen::Index column = end - response_row_count / 4; column < end; ++column) {
            Real values = simd::load_lanes<Real>(&traces(first, column));
#pragma GCC unroll 8
            for (Eigen::Index other = 0; other < block_size; ++other) {
              Real difference = values - traces(start + other, column);
              sums[other] += difference * difference;
            }
          }
        }
        for (Eigen::Index other = 0; other < block_size; ++other) {
          simd::store_lanes(sums[other], &distances(first, start + other));
        }
      }
    });
  });
  return distances.selfadjointView<Eigen::Upper>();
}

void remove_failed_trials(EventTrials& trials) {
  const Eigen::VectorXf sums = trials.traces * Eigen::VectorXf::Ones(trials.traces.cols()) +
                               trials.reliefs.rowwise().sum() + trials.surplus_shares;
  std::vector<Eigen::Index> rows;
  for (Eigen::Index row = 0; row < sums.size(); ++row) {
    if (trials.weights[row] > 0 && std::isfinite(sums[row])) {
      rows.push_back(row);
    }
  }
  // The mean of the trials is no reference, because one failed trial moves it.
  const Eigen::MatrixXf distances =
      compute_squared_distances(trials.traces)(rows, rows).cwiseSqrt();
  std::vector<double> medians;
  for (const auto& column : distances.colwise()) {
    std::vector<double> norms(column.begin(), column.end());
    medians.push_back(select_middle(norms));
  }
  std::vector<double> sorted = medians;
  const double max_distance = rows.empty() ? 0 : max_distance_ratio * select_middle(sorted);
  trials.weights.setZero();
  for (std::size_t index = 0; index < rows.size(); ++index) {
    trials.weights[rows[index]] = medians[index] > max_distance ? 0 : 1;
  }
  for (Eigen::Index row = 0; row < sums.size(); ++row) {
    if (trials.weights[row] == 0) {
      trials.traces.row(row).setZero();
      trials.reliefs.row(row).setZero();
      trials.surplus_shares[row] = trials.size_scores[row] = 0;
    }
  }
}

/// Moves all unmetered generation to `bus`. One plant loads the lines unlike many small ones.
void concentrate_injections(AcOperatingPoint& point, std::size_t bus) {
  const double total_mw = std::reduce(point.injection_mw.begin(), point.injection_mw.end());
  std::ranges::fill(point.injection_mw, 0);
  point.injection_mw[bus] = total_mw;
}

/// In MW for each Hz/s, after the event of `hypothesis`.
double compute_inertia(const Grid& grid, const SystemOptions& options, const ModelInputs& inputs,
                       const wire::Hypothesis& hypothesis) {
  double inertia = 0;
  for (std::uint32_t unit = 0; unit < grid.units.size(); ++unit) {
    if (inputs.output_mw[unit] && !(hypothesis.has_unit() && hypothesis.unit() == unit)) {
      inertia += 2 * grid.units[unit].get_kinetic_energy_mw_s() * inputs.inertia_factor /
                 options.nominal_hz;
    }
  }
  return inertia;
}

}  // namespace

EventSimulator::EventSimulator(const Grid& grid, const SystemOptions& options,
                               const ModelInputs& inputs, const GridEquivalent& equivalent)
    : equivalent_(&equivalent), options_(options) {
  const auto draw_plant = [&](Random& random) {
    return PlantDraw{draw_parameters(equivalent.grid, options, equivalent.inputs, random)};
  };
  for (Random random(0); loss_draws_.size() < loss_trial_count;) {
    loss_draws_.emplace_back(draw_plant(random)).shed.emplace(grid, inputs, random);
  }
  for (Random random(0); fault_draws_.size() < other_trial_count;) {
    PlantDraw& draw = fault_draws_.emplace_back(draw_plant(random));
    draw.fault_angle_rad = random.draw_uniform(0, std::numbers::pi / 2);
  }
  for (Random random(0); line_draws_.size() < other_trial_count;) {
    line_draws_.push_back(draw_plant(random));
  }
}

EventTrials EventSimulator::simulate_trials(LossSource source) const {
  const Grid& grid = equivalent_->grid;
  const ModelInputs& inputs = equivalent_->inputs;
  wire::Hypothesis& hypothesis = source.hypothesis;
  const std::vector<PlantDraw>& draws =
      is_loss(hypothesis) ? loss_draws_
                          : (hypothesis.is_short_circuit() ? fault_draws_ : line_draws_);
  const auto count = static_cast<int>(draws.size());
  Random bus_random(3);
  Random(1).shuffle(source.buses);
  std::vector<int> lead_indexes(count);
  std::iota(lead_indexes.begin(), lead_indexes.end(), 0);
  Random(2).shuffle(lead_indexes);
  const Eigen::VectorXf zeros = Eigen::VectorXf::Zero(count);
  EventTrials results{Eigen::MatrixXf::Zero(count, std::ssize(grid.buses) * 2 * response_row_count),
                      Eigen::MatrixXf::Zero(count, std::ssize(grid.buses) * relief_block_count),
                      zeros, zeros, zeros};
  std::vector<AcCase> cases;
  std::vector<Trial> trials;
  for (int index = 0; const PlantDraw& draw : draws) {
    const double size_score = std::numbers::sqrt3 * ((2.0 * index + 1) / count - 1);
    const double size_mw = hypothesis.mean_mw() + hypothesis.sigma_mw() * size_score;
    hypothesis.set_bus(source.buses[index % source.buses.size()]);
    cases.push_back(
        {draw.parameters, make_point(grid, inputs, hypothesis, is_loss(hypothesis) ? size_mw : 0)});
    if (hypothesis.has_unit() && index % 2 == 0) {
      concentrate_injections(cases.back().point, bus_random.draw_index(grid.buses.size()));
    }
    // A line carries what it does, so its size only scales the response.
    trials.push_back(
        {hypothesis.bus(), hypothesis.has_opened_line() ? hypothesis.mean_mw() : size_mw,
         period_s * (lead_indexes[index] + 0.5) / count,
         draw.shed ? equivalent_->distribute_values(draw.shed->select_loads_mw(size_mw))
                   : Eigen::VectorXd::Zero(std::ssize(grid.buses)),
         draw.fault_angle_rad});
    results.size_scores[index++] = static_cast<float>(size_score);
  }
  const double inertia = compute_inertia(grid, options_, inputs, hypothesis);
  simd::for_each_batch(cases.size(), [&]<typename Real>(std::size_t first, std::size_t lane_count) {
    const Batch batch{std::span(cases).subspan(first, lane_count),
                      std::span(trials).subspan(first, lane_count), results,
                      static_cast<Eigen::Index>(first)};
    try {
      simd::run_vectorized<Real>(
          [&] { simulate_batch<Real>(batch, hypothesis, options_, inertia); });
    } catch (const PowerFlowError&) {
      return;  // No case of this batch has a power flow.
    }
  });
  remove_failed_trials(results);
  return results;
}

}  // namespace zomara
