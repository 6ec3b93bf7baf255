#include "model/training/incident_response_fit.hpp"

#include <Eigen/QR>
#include <numbers>
#include <numeric>

#include "common/core/parallel.hpp"
#include "model/ac/phasor_filter.hpp"
#include "model/ac/system.hpp"
#include "model/trace/trace.hpp"
#include "model/training/hypotheses.hpp"
#include "model/training/loss_simulation.hpp"
#include "model/training/shed_draw.hpp"

namespace zomara {
namespace {

/// Fewer simulations than this cannot determine a response.
constexpr std::size_t min_simulation_count = factor_count + 4;

constexpr double period_s = to_seconds(sample_period);
constexpr int row_count = 2 * incident_response_length;

// The draws of the plant for each loss, and for each other event. With fewer, chance decides
// between two neighbouring units.
constexpr int loss_simulation_count = 64;
constexpr int other_simulation_count = 32;

/// The iterations that find the factors. Each multiplies their error by a ratio of eigenvalues.
constexpr int factor_iteration_count = 2;

// A relay's filter takes time in proportion to these.
constexpr std::size_t region_count = 16;
constexpr std::size_t max_line_count = 24;

/// A short circuit that lowers frequency as a loss does draws about this many times its MVA.
constexpr double fault_size_ratio = 1.5;

/// The noise of a frequency in Hz and of a voltage in per unit. No factor is spent on less.
constexpr std::array<float, 2> noise_sigmas{0.004F, 0.001F};

/// The samples before the first opening of the simulated shed, as with a fleet that works. Its
/// response nearly cancels that of the loss, so the sum must be exact at this delay.
constexpr int shed_delay_count = 4;

// The surplus is averaged over these samples: one swing, once the exciters have settled.
constexpr int first_surplus_count = incident_response_length + shed_delay_count;
constexpr int last_surplus_count = first_surplus_count + count_samples(1500ms);

/// Outputs move by a tenth before the models are rebuilt. This is the range that is simulated.
constexpr double output_range_share = 0.15;

/// In a trace that is this many times as far from the others as their median, machines have lost
/// synchronism or voltage has collapsed.
constexpr double max_distance_ratio = 5;

/// One event, alone and with its second step. Each matrix has a column for each bus.
struct Trial {
  std::uint32_t bus = 0;
  double size_mw = 0;
  double lead_s = 0;            ///< How far the loss is after a sample.
  std::vector<double> shed_mw;  ///< By bus.
  double fault_angle_rad = 0;   ///< Of a short circuit's impedance.
  Eigen::MatrixXf loss;
  Eigen::MatrixXf shed;
  double surplus_share = 0;
  double size_score = 0;  ///< The size in standard deviations from the mean.
};

/// A simulation of one trial in each lane, and the relays' measurement of it.
template <typename Real>
struct MeasuredSystem {
  using Phasors = std::vector<std::complex<Real>>;

  void advance_time(double step_s) {
    system.advance_time(step_s);
    system.copy_voltages(filter.append_voltages(step_s));
  }

  /// Takes the sample that ends `lead_s` ago. Unless `row` is negative, adds `gain` times its
  /// values for each MW to that row and the next of `member`.
  void add_sample(Real lead_s, Phasors& previous_pu, std::span<Trial> trials,
                  Eigen::MatrixXf Trial::*member, int row, float gain) {
    const Phasors& phasors_pu = filter.compute_phasors(lead_s);
    for (std::size_t bus = 0; bus < phasors_pu.size() && row >= 0 && row < row_count; ++bus) {
      const auto deviations_hz =
          simd::to_array(compute_deviation_hz(previous_pu[bus], phasors_pu[bus]));
      const auto squares_pu = simd::to_array(simd::norm(phasors_pu[bus]));
      for (std::size_t lane = 0; lane < trials.size(); ++lane) {
        const float scale = system.is_energized(lane) ? gain / trials[lane].size_mw : std::nanf("");
        (trials[lane].*member)(row, bus) += scale * deviations_hz[lane];
        (trials[lane].*member)(row + 1, bus) += scale / 2 * std::log(squares_pu[lane]);
      }
    }
    previous_pu = phasors_pu;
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

/// Continues `system` to `last_surplus_count`, and sets the surplus as a relay's balance shows it.
template <typename Real>
void measure_surplus(BasicAcSystem<Real>& system, Real initial_mw, const AcCase& first_case,
                     double inertia, std::span<Trial> trials) {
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
  for (std::size_t lane = 0; lane < trials.size(); ++lane) {
    trials[lane].surplus_share = simd::get_lane(sum_mw, lane) / step_count / trials[lane].size_mw;
  }
}

/// Applies `share` of each trial's first step, which is 1 or 0. Only a short circuit is undone.
template <typename Real>
void set_first_step(BasicAcSystem<Real>& system, const wire::Hypothesis& source,
                    const AcOperatingPoint& point, std::span<Trial> trials, double share) {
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
void simulate_batch(std::span<const AcCase> cases, const wire::Hypothesis& source,
                    const SystemOptions& options, double inertia, std::span<Trial> trials) {
  const std::size_t bus_count = trials.front().shed_mw.size();
  const typename MeasuredSystem<Real>::Phasors initial_pu(bus_count, Real{1});
  MeasuredSystem<Real> held{
      BasicAcSystem<Real>(cases),
      {bus_count, options.measurement_window_cycles / options.nominal_hz, period_s},
      initial_pu};
  for (Trial& trial : trials) {
    trial.loss = trial.shed = Eigen::MatrixXf::Zero(row_count, bus_count);
  }
  set_first_step(held.system, source, cases.front().point, trials, 1);
  held.advance_time(0);
  Real initial_mw = sum_generation_mw(held.system, cases.front().parameters.units.size());
  Real lead_s = simd::gather_lanes<Real>(trials, &Trial::lead_s);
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
    const int shed_row = 2 * (sample - shed_delay_count);
    held.add_sample(lead_s, led_pu, trials, &Trial::loss, 2 * sample, 1);
    if (shed || sample + 1 == shed_delay_count) {
      held.add_sample(0, held.aligned_pu, trials, &Trial::shed, shed_row, -1);
    }
    if (shed) {
      shed->add_sample(0, shed->aligned_pu, trials, &Trial::shed, shed_row, 1);
    }
  }
  if (is_loss(source)) {
    measure_surplus(shed->system, initial_mw, cases.front(), inertia, trials);
  }
}

void remove_failed_trials(std::vector<Trial>& trials) {
  std::erase_if(trials, [](const Trial& trial) {
    return trial.shed.size() == 0 ||
           !std::isfinite(trial.loss.sum() + trial.shed.sum() + trial.surplus_share);
  });
  if (trials.empty()) {
    return;
  }
  // The mean of the trials is no reference, because one failed trial moves it.
  std::vector<double> distances;
  for (const Trial& trial : trials) {
    std::vector<double> norms;
    norms.reserve(trials.size());
    for (const Trial& other : trials) {
      norms.push_back((trial.loss - other.loss).bottomRows(row_count / 4).norm());
    }
    distances.push_back(select_middle(norms));
  }
  std::vector<double> sorted = distances;
  const double max_distance = max_distance_ratio * select_middle(sorted);
  for (std::size_t index = trials.size(); index-- > 0;) {
    if (distances[index] > max_distance) {
      trials.erase(trials.begin() + index);
    }
  }
}

/// Moves all unmetered generation to `bus`. One plant loads the lines unlike many small ones.
void concentrate_injections(AcOperatingPoint& point, std::size_t bus) {
  const double total_mw = std::reduce(point.injection_mw.begin(), point.injection_mw.end());
  std::ranges::fill(point.injection_mw, 0);
  point.injection_mw[bus] = total_mw;
}

std::vector<Trial> simulate_trials(const Grid& grid, const SystemOptions& options,
                                   const ModelInputs& inputs, LossSource source) {
  // Sources share their draws, so that chance does not favour one of two similar ones.
  Random random(0);
  Random bus_random(3);
  Random(1).shuffle(source.buses);
  const int simulation_count =
      is_loss(source.hypothesis) ? loss_simulation_count : other_simulation_count;
  std::vector<int> lead_indexes(simulation_count);
  std::iota(lead_indexes.begin(), lead_indexes.end(), 0);
  Random(2).shuffle(lead_indexes);
  std::vector<AcCase> cases;
  std::vector<Trial> trials;
  wire::Hypothesis& hypothesis = source.hypothesis;
  for (int index = 0; index < simulation_count; ++index) {
    const double size_mw = hypothesis.mean_mw() + hypothesis.sigma_mw() * std::numbers::sqrt3 *
                                                      ((2.0 * index + 1) / simulation_count - 1);
    hypothesis.set_bus(source.buses[index % source.buses.size()]);
    cases.push_back(
        draw_case(grid, options, inputs, hypothesis, is_loss(hypothesis) ? size_mw : 0, random));
    if (hypothesis.has_unit() && index % 2 == 0) {
      concentrate_injections(cases.back().point, bus_random.draw_index(grid.buses.size()));
    }
    trials.push_back({hypothesis.bus(), size_mw,
                      period_s * (lead_indexes[index] + 0.5) / simulation_count,
                      is_loss(hypothesis) ? draw_shed(grid, inputs, size_mw, random)
                                          : std::vector<double>(grid.buses.size())});
    if (hypothesis.is_short_circuit()) {
      trials.back().fault_angle_rad = random.draw_uniform(0, std::numbers::pi / 2);
    }
    trials.back().size_score = (size_mw - hypothesis.mean_mw()) / hypothesis.sigma_mw();
    // A line carries what it does, so its size only scales the response.
    trials.back().size_mw = hypothesis.has_opened_line() ? hypothesis.mean_mw() : size_mw;
  }
  double inertia = 0;
  for (std::uint32_t unit = 0; unit < grid.units.size(); ++unit) {
    if (inputs.output_mw[unit] && !(hypothesis.has_unit() && hypothesis.unit() == unit)) {
      inertia += 2 * grid.units[unit].get_kinetic_energy_mw_s() * inputs.inertia_factor /
                 options.nominal_hz;
    }
  }
  simd::for_each_batch(cases.size(), [&]<typename Real>(std::size_t first, std::size_t count) {
    try {
      simd::run_vectorized<Real>([&] {
        simulate_batch<Real>(std::span(cases).subspan(first, count), hypothesis, options, inertia,
                             std::span(trials).subspan(first, count));
      });
    } catch (const PowerFlowError&) {
      return;  // No case of this batch has a power flow.
    }
  });
  remove_failed_trials(trials);
  return trials;
}

SignatureRow encode_row(float mean, const Eigen::Matrix<float, 1, factor_count>& loadings,
                        float residual) {
  SignatureRow row{mean, ShortFloat::round_up(residual),
                   ShortFloat::round_up(std::max(loadings.cwiseAbs().maxCoeff(), 1e-12F) / 127)};
  for (int factor = 0; factor < factor_count; ++factor) {
    row.loadings[factor] =
        static_cast<std::int8_t>(std::lrint(loadings[factor] / row.scale.get_value()));
  }
  return row;
}

/// Returns an orthonormal basis of the leading principal components of `values`, which has a column
/// for each trial. Factors are independent and alike, so any basis serves.
Eigen::MatrixXf find_factor_scores(const Eigen::MatrixXf& values) {
  Eigen::MatrixXf products = Eigen::MatrixXf::Zero(values.cols(), values.cols());
  products.selfadjointView<Eigen::Lower>().rankUpdate(values.transpose());
  products.triangularView<Eigen::StrictlyUpper>() = products.transpose();
  const auto identity = Eigen::MatrixXf::Identity(values.cols(), factor_count - 1);
  Eigen::MatrixXf scores = identity;
  for (int iteration = 0; iteration <= factor_iteration_count; ++iteration) {
    scores = (products * scores).householderQr().householderQ() * identity;
  }
  return scores;
}

/// Regresses the trials' values at `bus` on the size, and on the principal components of the rest.
IncidentResponse fit_response(const wire::Hypothesis& source, const std::vector<Trial>& trials,
                              std::size_t bus) {
  const auto count = std::ssize(trials);
  // The rows of the loss, of the shed and of the surplus.
  Eigen::MatrixXf values(2 * row_count + 1, count);
  Eigen::VectorXf sizes(count);
  for (Eigen::Index index = 0; index < count; ++index) {
    const Trial& trial = trials[index];
    values.col(index) << trial.loss.col(bus), trial.shed.col(bus), trial.surplus_share;
    sizes[index] = trial.size_score;
  }
  const float mean_size = sizes.mean();
  sizes.array() -= mean_size;
  Eigen::VectorXf means = values.rowwise().mean();
  values.colwise() -= means;
  Eigen::Matrix<float, Eigen::Dynamic, factor_count> loadings(values.rows(), factor_count);
  loadings.col(0) = values * sizes / sizes.squaredNorm();
  values -= loadings.col(0) * sizes.transpose();
  means -= mean_size * loadings.col(0);

  // A relay measures the shed only as a sum with the loss.
  Eigen::MatrixXf sums = values;
  for (int row = 0; row < row_count; ++row) {
    sums.row(row_count + row) +=
        values.row(std::min(row + 2 * shed_delay_count, row_count - 2 + row % 2));
  }
  Eigen::MatrixXf weighted = sums.topRows(2 * row_count);
  for (int row = 0; row < 2 * row_count; ++row) {
    const float noise = noise_sigmas[row % 2] / source.mean_mw();
    weighted.row(row) /= std::sqrt(weighted.row(row).squaredNorm() / count + noise * noise);
  }
  const Eigen::MatrixXf scores = find_factor_scores(weighted);
  loadings.rightCols<factor_count - 1>() = values * scores / std::sqrt(count - 2.0F);
  // Factors fit the traces that chose them better than they fit a new one.
  const Eigen::VectorXf residuals = (sums - sums * scores * scores.transpose()).rowwise().norm() *
                                    std::sqrt(count + factor_count + 1.0F) /
                                    (count - factor_count - 1.0F);
  const auto encode = [&](int row) {
    return encode_row(means[row], loadings.row(row), residuals[row]);
  };
  IncidentResponse response{.surplus = encode(2 * row_count)};
  for (int row = 0; row < row_count; ++row) {
    response.loss[row] = encode(row);
    response.shed[row] = encode(row_count + row);
  }
  return response;
}

/// Lists a short circuit in each region, and the opening of each of the most loaded lines.
std::vector<LossSource> list_other_sources(const Grid& grid, const SystemOptions& options,
                                           const ModelInputs& inputs, double min_mw) {
  std::vector<LossSource> sources = list_sources(grid, inputs, min_mw, region_count);
  std::erase_if(sources, [](const LossSource& source) { return source.hypothesis.has_unit(); });
  for (LossSource& source : sources) {
    source.hypothesis.set_is_short_circuit(true);
    source.hypothesis.set_mean_mw(fault_size_ratio * source.hypothesis.mean_mw());
    source.hypothesis.set_sigma_mw(fault_size_ratio * source.hypothesis.sigma_mw());
  }
  Random random(0);
  const AcOperatingPoint point = draw_case(grid, options, inputs, {}, 0, random).point;
  std::vector<LossSource> lines;
  try {
    const AcSystem system(make_typical_ac_parameters(grid, options.nominal_hz), point);
    for (std::uint32_t line = 0; line < grid.lines.size(); ++line) {
      const double flow_mw = std::abs(system.compute_line_flow(line).from_mw);
      if (flow_mw > min_mw / 2) {
        wire::Hypothesis& hypothesis = lines.emplace_back(LossSource{{}, {0}}).hypothesis;
        hypothesis.set_opened_line(line);
        hypothesis.set_mean_mw(flow_mw);
        hypothesis.set_sigma_mw(output_range_share * flow_mw);
        hypothesis.set_probability(1.0 / grid.lines.size());
      }
    }
  } catch (const PowerFlowError&) {
    return {};
  }
  std::ranges::stable_sort(lines, std::greater(),
                           [](const LossSource& line) { return line.hypothesis.mean_mw(); });
  lines.resize(std::min<std::size_t>(lines.size(), max_line_count));
  sources.insert(sources.end(), lines.begin(), lines.end());
  return sources;
}

}  // namespace

std::vector<TrainedIncident> train_incidents(const Grid& grid, const SystemOptions& options,
                                             const ModelInputs& inputs, std::size_t thread_count) {
  const double load_mw = std::reduce(inputs.bus_load_mw.begin(), inputs.bus_load_mw.end());
  const double min_mw = ShedSchedule(options).get_standalone_mw(load_mw);
  std::vector<LossSource> sources = list_sources(grid, inputs, min_mw / 2, region_count);
  std::ranges::move(list_other_sources(grid, options, inputs, min_mw / 2),
                    std::back_inserter(sources));
  const double unmetered_mw = compute_unmetered_mw(load_mw, sum_outputs_mw(inputs.output_mw));
  std::vector<TrainedIncident> results(sources.size());
  run_in_parallel(sources.size(), thread_count, [&](std::size_t index) {
    wire::Hypothesis& source = sources[index].hypothesis;
    if (source.has_unit()) {
      source.set_mean_mw(std::max(*inputs.output_mw[source.unit()], min_mw / 4));
      source.set_sigma_mw(output_range_share * source.mean_mw() / std::numbers::sqrt3);
    } else if (is_loss(source)) {
      // Large losses in weak areas are not linear, so sizes stay near the unmetered generation.
      const double scale =
          std::min(1.0, (std::max(unmetered_mw, min_mw) + min_mw / 2) /
                            (source.mean_mw() + std::numbers::sqrt3 * source.sigma_mw()));
      source.set_mean_mw(scale * source.mean_mw());
      source.set_sigma_mw(scale * source.sigma_mw());
    }
    results[index].source = source;
    const std::vector<Trial> trials = simulate_trials(grid, options, inputs, sources[index]);
    for (std::size_t bus = 0; bus < grid.buses.size() && trials.size() >= min_simulation_count;
         ++bus) {
      results[index].responses.push_back(fit_response(source, trials, bus));
    }
  });
  std::erase_if(results, [](const TrainedIncident& result) { return result.responses.empty(); });
  return results;
}

}  // namespace zomara
