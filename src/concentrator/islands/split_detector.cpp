#include "concentrator/islands/split_detector.hpp"

#include <numbers>
#include <numeric>

#include <boost/pending/disjoint_sets.hpp>

#include "model/ac/parameters.hpp"

namespace zomara {
namespace {

/// A slip counts only as far as it holds in each sample of a window. A phase jump fills three. The
/// longer window finds a small deficit, or a split whose sides still swing after a fault.
constexpr std::array slip_counts = {5, 15};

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

/// A bus with no reading may be on either side of an open line, and only its power shows which.
void assign_unmeasured_buses(const BalanceContext& context, const std::vector<bool>& is_measured,
                             std::vector<std::uint8_t>& sides) {
  const BalanceSample& sample = context.history.back();
  const Eigen::VectorXd injections_mw = sum_injections_mva(context, sample).real();
  // Both sides balance once they are right. A faulty meter upsets one of them.
  const std::array exports =
      IslandBalance(context, sides, get_reference(context.history)).measure_exports(sample);
  double import_mw = std::abs(exports[0].mean_mw) < std::abs(exports[1].mean_mw)
                         ? -exports[0].mean_mw
                         : exports[1].mean_mw;
  while (true) {
    std::optional<std::size_t> best_bus;
    double best_import_mw = import_mw;
    for (const Line& line : context.grid.lines) {
      for (const std::size_t bus : {to_index(line.from_bus), to_index(line.to_bus)}) {
        const double moved_import_mw =
            import_mw + (sides[bus] == 0 ? 1 : -1) * injections_mw[static_cast<Eigen::Index>(bus)];
        if (!is_measured[bus] && sides[to_index(line.from_bus)] != sides[to_index(line.to_bus)] &&
            std::abs(moved_import_mw) < std::abs(best_import_mw) - 1e-3) {
          best_bus = bus;
          best_import_mw = moved_import_mw;
        }
      }
    }
    if (!best_bus) {
      return;
    }
    sides[*best_bus] ^= 1U;
    import_mw = best_import_mw;
  }
}

}  // namespace

/// The least that the flow would have changed if the line were closed, positive from `from_bus`.
double SplitDetector::compute_slip_mw(const Line& line, const BalanceSample& sample,
                                      int count) const {
  const std::size_t from = to_index(line.from_bus);
  const std::size_t to = to_index(line.to_bus);
  float lowest_hz = std::numeric_limits<float>::max();
  float highest_hz = -lowest_hz;
  for (auto reading = readings_.end() - count; reading != readings_.end(); ++reading) {
    const float slip_hz = reading->deviations_hz[from] - reading->deviations_hz[to];
    lowest_hz = std::min(lowest_hz, slip_hz);
    highest_hz = std::max(highest_hz, slip_hz);
  }
  const double slip_rad = 2 * std::numbers::pi * count * to_seconds(sample_period) *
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
  if (std::min(std::ssize(readings_), std::ssize(context.history)) <= slip_counts.back() ||
      context.history.back().index != buses.index) {
    return std::nullopt;
  }
  for (const int count : slip_counts) {
    if (std::optional<GridSplit> split = find_slip(estimator, open_lines, count)) {
      return split;
    }
  }
  return find_dead_buses(estimator);
}

/// A failed voltage input looks the same, so the balance must show that the buses' load has gone.
std::optional<GridSplit> SplitDetector::find_dead_buses(const DeficitEstimator& estimator) const {
  const BalanceContext context = estimator.get_context();
  const int dead_count = std::ranges::max(dead_counts_);
  const SampleIndex onset_index = readings_.back().index - dead_count;
  if (dead_count < min_dead_count || dead_count > reference_count - ShedSchedule::max_fault_count) {
    return std::nullopt;
  }
  std::vector<std::uint8_t> sides;
  for (const int count : dead_counts_) {
    sides.push_back(2 * count > min_dead_count ? 1 : 0);
  }
  // A meter that fails with its bus's input is a step of the balance too.
  const BalanceSample& reference = get_reference(context.history);
  for (std::size_t unit = 0; unit < reference.units.size(); ++unit) {
    const Unit& data = context.grid.units[unit];
    const bool may_run = context.units.is_online(unit, context.history.back().index) ||
                         reference.units[unit].meter.is_online == true;
    if (may_run && data.is_synchronous() && sides[to_index(data.bus)] == 1) {
      return std::nullopt;
    }
  }
  const IslandBalance balance(context, std::move(sides), reference);
  const double load_mw = balance.estimate_imbalances(onset_index)[1].mean_mw;
  // A short circuit draws power from the live side, and so does a load that is still supplied. The
  // flows that take a longer path may have more losses.
  const bool has_load_gone = std::all_of(
      context.history.end() - min_dead_count / 2, context.history.end(),
      [&](const BalanceSample& sample) {
        const PowerEstimate exported = balance.measure_exports(sample)[0];
        return exported.mean_mw + 2 * exported.sigma_mw < (1 - max_exchange_share) * load_mw;
      });
  if (!has_load_gone) {
    return std::nullopt;
  }
  return size_split(estimator, balance, 1, onset_index, jump_count_);
}

std::optional<GridSplit> SplitDetector::find_slip(const DeficitEstimator& estimator,
                                                  std::span<const std::uint32_t> open_lines,
                                                  int count) const {
  const BalanceContext context = estimator.get_context();
  const BalanceHistory& history = context.history;
  const Reading& reading = readings_.back();
  const Grid& grid = context.grid;
  std::vector<std::pair<double, const Line*>> slips;
  double largest_mw = 0;
  for (std::uint32_t index = 0; index < grid.lines.size(); ++index) {
    if (!std::ranges::binary_search(open_lines, index)) {
      slips.emplace_back(compute_slip_mw(grid.lines[index], history.back(), count),
                         &grid.lines[index]);
      largest_mw = std::max(largest_mw, std::abs(slips.back().first));
    }
  }
  if (largest_mw < ShedSchedule::min_loss_mw) {
    return std::nullopt;
  }
  std::ranges::stable_sort(slips, {}, [](const auto& slip) { return std::abs(slip.first); });
  std::vector<std::uint8_t> sides = group_buses(context, slips);
  if (sides.empty()) {
    return std::nullopt;
  }
  assign_unmeasured_buses(context, reading.is_measured, sides);
  SampleIndex onset_index = 0;
  // Every line between the sides must be open, so the least slip from side 0 counts.
  double lowest_mw = std::numeric_limits<double>::max();
  double highest_mw = -lowest_mw;
  for (const auto& [slip_mw, line] : slips) {
    const int direction = sides[to_index(line->to_bus)] - sides[to_index(line->from_bus)];
    if (direction != 0) {
      lowest_mw = std::min(lowest_mw, direction * slip_mw);
      highest_mw = std::max(highest_mw, direction * slip_mw);
      onset_index = slip_mw == 0 ? onset_index : std::max(onset_index, find_onset(*line));
    }
  }
  const double slip_mw = std::max(lowest_mw, -highest_mw);
  if (slip_mw < ShedSchedule::min_loss_mw || lowest_mw > highest_mw) {
    return std::nullopt;
  }
  const IslandBalance balance(context, sides, get_reference(history));
  const std::array imbalances = balance.estimate_imbalances(onset_index);
  std::vector<std::array<PowerEstimate, 2>> recent_exports;
  std::transform(history.end() - count - 1, history.end(), std::back_inserter(recent_exports),
                 [&](const BalanceSample& sample) { return balance.measure_exports(sample); });
  const std::array exports = recent_exports.back();
  std::array<int, 2> measured_counts{};
  for (std::size_t bus = 0; bus < sides.size(); ++bus) {
    measured_counts.at(sides[bus]) += reading.is_measured[bus] ? 1 : 0;
  }
  const std::size_t exact_side = exports[0].sigma_mw < exports[1].sigma_mw ? 0 : 1;
  std::array<bool, 2> is_isolated{};
  for (const std::size_t side : {0, 1}) {
    const double error_mw = error_sigmas * exports.at(side).sigma_mw;
    const double deficit_mw = std::abs(imbalances.at(side).mean_mw);
    // Another line may have opened within the window, so each of its samples counts.
    const bool is_answered = std::ranges::any_of(recent_exports, [&](const auto& earlier) {
      return std::abs(exports.at(side).mean_mw - earlier.at(side).mean_mw) +
                 (side == exact_side ? error_mw : 0) >
             slip_mw;
    });
    // The exchange of machines that slip poles passes through 0, and does not stay there.
    is_isolated.at(side) = std::all_of(recent_exports.begin() + std::min(jump_count_, count),
                                       recent_exports.end(), [&](const auto& item) {
                                         return std::abs(item.at(side).mean_mw) <
                                                max_exchange_share * deficit_mw + error_mw;
                                       });
    // The sensors of one substation can drift together, so it must show that an exchange has ended.
    const bool may_be_drift =
        measured_counts.at(side) < 2 && (deficit_mw < 2 * error_mw || !is_isolated.at(side));
    if (is_answered || may_be_drift || measured_counts.at(side) == 0) {
      return std::nullopt;
    }
  }
  // A faulty meter or a fault upsets the balance of one side. The other suffices, if it is exact
  // enough to show that an exchange has ended.
  const std::size_t side = is_isolated.at(exact_side) ? exact_side : 1 - exact_side;
  const bool has_exchange_ended =
      is_isolated.at(side) &&
      std::abs(exports.at(side).mean_mw) + error_sigmas * exports.at(side).sigma_mw <
          std::abs(imbalances.at(side).mean_mw) / 2;
  if (!(is_isolated[0] && is_isolated[1]) && !has_exchange_ended) {
    return std::nullopt;
  }
  return size_split(estimator, balance, side, onset_index, jump_count_);
}

}  // namespace zomara
