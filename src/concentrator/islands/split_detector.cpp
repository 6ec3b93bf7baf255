#include "concentrator/islands/split_detector.hpp"

#include <numbers>
#include <numeric>

#include <boost/pending/disjoint_sets.hpp>

#include "concentrator/islands/island_balance.hpp"
#include "model/ac/parameters.hpp"

namespace zomara {
namespace {

/// A slip counts only as far as it holds in each of these samples. A phase jump fills three.
constexpr int slip_count = 5;

/// A line's true susceptance is at least this share of its nameplate's.
constexpr double min_susceptance_share = 0.6;

/// A side that has split off exchanges less than this share of what it did, besides the error.
constexpr double max_exchange_share = 0.3;

constexpr double error_sigmas = 3;

/// A bus has no supply below this voltage, once that has lasted longer than main protection takes.
constexpr float max_dead_pu = 0.1F;
constexpr int min_dead_count = count_samples(200ms);

const BalanceSample& get_reference(const BalanceHistory& history) {
  return *std::ranges::lower_bound(history, history.back().index - SplitDetector::reference_count,
                                   {}, &BalanceSample::index);
}

std::vector<bool> list_machine_buses(const BalanceContext& context) {
  const Grid& grid = context.grid;
  std::vector<bool> has_machine(grid.buses.size());
  for (std::size_t unit = 0; unit < grid.units.size(); ++unit) {
    if (grid.units[unit].is_synchronous() &&
        context.units.is_online(unit, context.history.back().index)) {
      has_machine[to_index(grid.units[unit].bus)] = true;
    }
  }
  return has_machine;
}

/// Joins the buses along the lines with the least slip, until two groups with machines remain.
/// Returns nothing if only one has a machine.
std::vector<std::uint8_t> group_buses(const BalanceContext& context,
                                      const std::vector<std::pair<double, const Line*>>& slips) {
  const Grid& grid = context.grid;
  std::vector<bool> has_machine = list_machine_buses(context);
  auto group_count = std::ranges::count(has_machine, true);
  if (group_count < 2) {
    return {};
  }
  const auto first_machine =
      static_cast<std::size_t>(std::ranges::find(has_machine, true) - has_machine.begin());
  boost::disjoint_sets_with_storage<> groups(grid.buses.size());
  for (const auto& [slip_mw, line] : slips) {
    const std::size_t from = groups.find_set<std::size_t>(to_index(line->from_bus));
    const std::size_t to = groups.find_set<std::size_t>(to_index(line->to_bus));
    const bool joins_machines = has_machine[from] && has_machine[to];
    if (from != to && (!joins_machines || group_count > 2)) {
      group_count -= joins_machines ? 1 : 0;
      has_machine[from] = has_machine[to] = has_machine[from] || has_machine[to];
      groups.link(from, to);
    }
  }
  std::vector<std::uint8_t> sides;
  for (std::size_t bus = 0; bus < grid.buses.size(); ++bus) {
    sides.push_back(groups.find_set(bus) == groups.find_set(first_machine) ? 0 : 1);
  }
  return sides;
}

}  // namespace

/// The least that the flow would have changed if the line were closed, positive from `from_bus`.
double SplitDetector::compute_slip_mw(const Line& line, const BalanceSample& sample) const {
  const std::size_t from = to_index(line.from_bus);
  const std::size_t to = to_index(line.to_bus);
  float lowest_hz = std::numeric_limits<float>::max();
  float highest_hz = -lowest_hz;
  for (auto reading = readings_.end() - slip_count; reading != readings_.end(); ++reading) {
    const float slip_hz = reading->deviations_hz[from] - reading->deviations_hz[to];
    lowest_hz = std::min(lowest_hz, slip_hz);
    highest_hz = std::max(highest_hz, slip_hz);
  }
  const double slip_rad = 2 * std::numbers::pi * slip_count * to_seconds(sample_period) *
                          std::clamp(0.0F, lowest_hz, std::max(lowest_hz, highest_hz));
  return min_susceptance_share * network_base_mva / line.reactance_pu * slip_rad *
         sample.voltages_pu[static_cast<Eigen::Index>(from)] *
         sample.voltages_pu[static_cast<Eigen::Index>(to)];
}

/// The first sample of the slip in its present direction.
SampleIndex SplitDetector::find_onset(const Line& line) const {
  const auto get_slip_hz = [&line](const Reading& reading) {
    return reading.deviations_hz[to_index(line.from_bus)] -
           reading.deviations_hz[to_index(line.to_bus)];
  };
  const float newest_hz = get_slip_hz(readings_.back());
  const auto earlier = std::find_if(readings_.rbegin(), readings_.rend(), [&](const Reading& item) {
    return get_slip_hz(item) / newest_hz < 0.1F;
  });
  return std::prev(earlier)->index;
}

std::optional<GridSplit> SplitDetector::add_frame(const GridFrame& frame,
                                                  const DeficitEstimator& estimator,
                                                  std::span<const std::uint32_t> open_lines) {
  const BalanceContext context = estimator.get_context();
  const BusFrame& buses = frame.buses;
  Reading& reading = readings_.emplace_back(Reading{buses.index, buses.deviations_hz});
  dead_counts_.resize(buses.deviations_hz.size());
  for (std::size_t bus = 0; bus < dead_counts_.size(); ++bus) {
    reading.is_measured.push_back(!std::isnan(buses.deviations_hz[bus]));
    const bool is_dead = frame.is_heard[bus] && !(buses.voltages_pu[bus] > max_dead_pu);
    dead_counts_[bus] = is_dead ? dead_counts_[bus] + 1 : 0;
  }
  context.graph.fill_missing_values(reading.deviations_hz);
  if (std::ssize(readings_) > reference_count) {
    readings_.pop_front();
  }
  if (std::min(std::ssize(readings_), std::ssize(context.history)) <= slip_count ||
      context.history.back().index != buses.index) {
    return std::nullopt;
  }
  const std::optional<GridSplit> split = find_slip(context, open_lines);
  return split ? split : find_dead_buses(estimator);
}

/// A failed voltage input looks the same, so the balance must show that the buses' load has gone.
std::optional<GridSplit> SplitDetector::find_dead_buses(const DeficitEstimator& estimator) const {
  const BalanceContext context = estimator.get_context();
  const int dead_count = std::ranges::max(dead_counts_);
  if (dead_count < min_dead_count || dead_count > reference_count / 2 || estimator.is_in_fault()) {
    return std::nullopt;
  }
  GridSplit split{.onset_index = readings_.back().index - dead_count};
  for (const int count : dead_counts_) {
    split.sides.push_back(2 * count > min_dead_count ? 1 : 0);
  }
  // A meter that fails with its bus's input is a step of the balance too.
  const BalanceSample& reference = get_reference(context.history);
  for (std::size_t unit = 0; unit < reference.units.size(); ++unit) {
    const Unit& data = context.grid.units[unit];
    const bool may_run = context.units.is_online(unit, context.history.back().index) ||
                         reference.units[unit].meter.is_online == true;
    if (may_run && data.is_synchronous() && split.sides[to_index(data.bus)] == 1) {
      return std::nullopt;
    }
  }
  split.deficits =
      IslandBalance(context, split.sides, reference).estimate_deficits(split.onset_index);
  const PowerEstimate change = estimator.sum_recent_steps(split.onset_index);
  const double load_mw = split.deficits[1].mean_mw;
  const bool has_load_gone = std::abs(change.mean_mw + load_mw) + error_sigmas * change.sigma_mw <
                             (1 - max_exchange_share) * std::abs(load_mw);
  return has_load_gone ? std::optional(split) : std::nullopt;
}

std::optional<GridSplit> SplitDetector::find_slip(const BalanceContext& context,
                                                  std::span<const std::uint32_t> open_lines) const {
  const BalanceHistory& history = context.history;
  const Reading& reading = readings_.back();
  const Grid& grid = context.grid;
  std::vector<std::pair<double, const Line*>> slips;
  double largest_mw = 0;
  for (std::uint32_t index = 0; index < grid.lines.size(); ++index) {
    if (!std::ranges::binary_search(open_lines, index)) {
      slips.emplace_back(compute_slip_mw(grid.lines[index], history.back()), &grid.lines[index]);
      largest_mw = std::max(largest_mw, std::abs(slips.back().first));
    }
  }
  if (largest_mw < ShedSchedule::min_loss_mw) {
    return std::nullopt;
  }
  std::ranges::stable_sort(slips, {}, [](const auto& slip) { return std::abs(slip.first); });
  GridSplit split{group_buses(context, slips), reading.index};
  if (split.sides.empty()) {
    return std::nullopt;
  }
  // Every line between the sides must be open, so the least slip from side 0 counts.
  double lowest_mw = std::numeric_limits<double>::max();
  double highest_mw = -lowest_mw;
  for (const auto& [slip_mw, line] : slips) {
    const int direction =
        split.sides[to_index(line->to_bus)] - split.sides[to_index(line->from_bus)];
    if (direction != 0) {
      lowest_mw = std::min(lowest_mw, direction * slip_mw);
      highest_mw = std::max(highest_mw, direction * slip_mw);
      split.onset_index = slip_mw == 0 ? split.onset_index : find_onset(*line);
    }
  }
  const double slip_mw = std::max(lowest_mw, -highest_mw);
  if (slip_mw < ShedSchedule::min_loss_mw) {
    return std::nullopt;
  }
  const IslandBalance balance(context, split.sides, get_reference(history));
  split.deficits = balance.estimate_deficits(split.onset_index);
  const std::array earlier = balance.measure_exports(history.end()[-slip_count - 1]);
  const std::array exports = balance.measure_exports(history.back());
  std::array<int, 2> measured_counts{};
  for (std::size_t bus = 0; bus < split.sides.size(); ++bus) {
    measured_counts.at(split.sides[bus]) += reading.is_measured[bus] ? 1 : 0;
  }
  const std::size_t exact_side = exports[0].sigma_mw < exports[1].sigma_mw ? 0 : 1;
  for (const std::size_t side : {0, 1}) {
    const double error_mw = error_sigmas * exports.at(side).sigma_mw;
    const double deficit_mw = std::abs(split.deficits.at(side).mean_mw);
    const bool is_answered = std::abs(exports.at(side).mean_mw - earlier.at(side).mean_mw) +
                                 (side == exact_side ? error_mw : 0) >
                             slip_mw;
    const bool is_exchanging =
        std::abs(exports.at(side).mean_mw) > max_exchange_share * deficit_mw + error_mw;
    // The sensors of one substation can drift together, so it must show that an exchange has ended.
    const bool may_be_drift = measured_counts.at(side) < 2 && deficit_mw < 2 * error_mw;
    if (is_answered || is_exchanging || may_be_drift || measured_counts.at(side) == 0) {
      return std::nullopt;
    }
  }
  return split;
}

}  // namespace zomara
