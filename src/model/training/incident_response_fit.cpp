#include "model/training/incident_response_fit.hpp"

#include <numbers>
#include <numeric>

#include "common/core/parallel.hpp"
#include "model/ac/system.hpp"
#include "model/signatures/shed_schedule.hpp"
#include "model/training/loss_simulation.hpp"
#include "model/training/response_regression.hpp"

namespace zomara {
namespace {

// A relay's filter takes time in proportion to these.
constexpr std::size_t region_count = 16;
constexpr std::size_t max_line_count = 24;

/// A short circuit that lowers frequency as a loss does draws about this many times its MVA.
constexpr double fault_size_ratio = 1.5;

/// Outputs move by a tenth before the models are rebuilt. This is the range that is simulated.
constexpr double output_range_share = 0.15;

/// Line losses hide 1% of the load, so unmetered generation of up to this share is credible.
constexpr double min_unmetered_share = 0.05;

/// Lists the opening of each of the most loaded lines. Throws `PowerFlowError`.
std::vector<LossSource> list_line_sources(const Grid& grid, const SystemOptions& options,
                                          const ModelInputs& inputs, double min_mw) {
  const AcSystem system(make_typical_ac_parameters(grid, options.nominal_hz),
                        make_point(grid, inputs, {}, 0));
  std::vector<LossSource> lines;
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
  std::ranges::stable_sort(lines, std::greater(),
                           [](const LossSource& line) { return line.hypothesis.mean_mw(); });
  lines.resize(std::min<std::size_t>(lines.size(), max_line_count));
  return lines;
}

/// Adds a short circuit in each region of `sources`, and the line openings of `equivalent`.
void add_other_sources(const GridEquivalent& equivalent, const SystemOptions& options,
                       double min_mw, std::vector<LossSource>& sources) {
  std::vector<LossSource> lines;
  try {
    lines = list_line_sources(equivalent.grid, options, equivalent.inputs, min_mw);
  } catch (const PowerFlowError&) {
    return;
  }
  for (LossSource source : std::vector(sources)) {
    if (wire::Hypothesis& fault = source.hypothesis; !fault.has_unit()) {
      fault.set_is_short_circuit(true);
      fault.set_mean_mw(fault_size_ratio * fault.mean_mw());
      fault.set_sigma_mw(fault_size_ratio * fault.sigma_mw());
      sources.push_back(std::move(source));
    }
  }
  sources.insert(sources.end(), lines.begin(), lines.end());
}

/// Narrows the sizes of a loss to those that are simulated.
void set_loss_sizes(const ModelInputs& inputs, double min_mw, wire::Hypothesis& source) {
  if (source.has_unit()) {
    source.set_mean_mw(std::max(*inputs.output_mw[source.unit()], min_mw / 4));
    source.set_sigma_mw(output_range_share * source.mean_mw() / std::numbers::sqrt3);
    return;
  }
  const double load_mw = std::reduce(inputs.bus_load_mw.begin(), inputs.bus_load_mw.end());
  const double unmetered_mw = compute_unmetered_mw(load_mw, sum_outputs_mw(inputs.output_mw));
  const double floor_mw = std::max(min_mw, min_unmetered_share * load_mw);
  // Large losses in weak areas are not linear, so sizes stay near the unmetered generation.
  const double scale =
      std::min(1.0, (std::max(unmetered_mw, floor_mw) + floor_mw / 2) /
                        (source.mean_mw() + std::numbers::sqrt3 * source.sigma_mw()));
  source.set_mean_mw(scale * source.mean_mw());
  source.set_sigma_mw(scale * source.sigma_mw());
}

/// Each trial measures one bus of `group`, so the factors of a response cover their differences.
std::vector<TrialWeights> compute_trial_weights(const GridEquivalent& equivalent,
                                                std::vector<std::uint32_t> group) {
  Random(4).shuffle(group);
  Eigen::MatrixXf weights(loss_trial_count, equivalent.weights.cols());
  for (Eigen::Index trial = 0; trial < weights.rows(); ++trial) {
    weights.row(trial) = equivalent.weights.row(group[trial % group.size()]).cast<float>();
  }
  std::vector<TrialWeights> buses;
  for (Eigen::Index bus = 0; bus < weights.cols(); ++bus) {
    if (!weights.col(bus).isZero(0)) {
      buses.push_back({bus, weights.col(bus)});
    }
  }
  return buses;
}

}  // namespace

TrainedModels train_incidents(const Grid& grid, const SystemOptions& options,
                              const ModelInputs& inputs, std::size_t thread_count) {
  const double load_mw = std::reduce(inputs.bus_load_mw.begin(), inputs.bus_load_mw.end());
  const double min_mw = ShedSchedule(options).get_standalone_mw(load_mw);
  std::vector<LossSource> sources = list_sources(grid, inputs, min_mw / 2, region_count);
  std::vector<std::uint32_t> units;
  for (const LossSource& source : sources) {
    if (source.hypothesis.has_unit()) {
      units.push_back(source.hypothesis.unit());
    }
  }
  const GridEquivalent equivalent = reduce_grid(grid, inputs, units);
  for (LossSource& source : sources) {
    for (std::uint32_t& bus : source.buses) {
      bus = equivalent.find_nearest_bus(bus);
    }
  }
  add_other_sources(equivalent, options, min_mw / 2, sources);

  const EventSimulator simulator(grid, options, inputs, equivalent);
  TrainedModels models{equivalent.groups, std::vector<TrainedIncident>(sources.size())};
  std::vector<std::vector<TrialWeights>> group_weights;
  group_weights.reserve(models.groups.size());
  for (const std::vector<std::uint32_t>& group : models.groups) {
    group_weights.push_back(compute_trial_weights(equivalent, group));
  }
  // The errors of a reduction are far above those of either rounding.
  const RowPrecision precision =
      equivalent.grid.buses.size() < grid.buses.size() ? RowPrecision::coarse : RowPrecision::fine;
  run_in_parallel(sources.size(), thread_count, [&](std::size_t index) {
    wire::Hypothesis& source = sources[index].hypothesis;
    if (is_loss(source)) {
      set_loss_sizes(inputs, min_mw, source);
    }
    TrainedIncident& incident = models.incidents[index];
    incident.source = source;
    if (source.has_unit()) {
      source.set_unit(equivalent.unit_indexes.at(source.unit()));
    }
    const EventTrials trials = simulator.simulate_trials(sources[index]);
    if (trials.weights.sum() >= min_trial_count) {
      for (const std::vector<TrialWeights>& buses : group_weights) {
        incident.responses.push_back(fit_response(trials, buses, source.mean_mw(), precision));
      }
    }
  });
  std::erase_if(models.incidents, [](const auto& incident) { return incident.responses.empty(); });
  return models;
}

}  // namespace zomara
