#include "concentrator/islands/split_detector.hpp"

#include <numbers>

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

/// By then, a fault that came with a loss of voltage has been cleared, and has left the balance.
constexpr int supply_check_count = 2 * ShedSchedule::max_fault_count;

/// A tenth of the relays can span one more bus than a tenth of the buses.
bool exceeds_fault_budget(int count, std::size_t bus_count) {
  return 10 * (count - 1) > static_cast<int>(bus_count);
}

/// Whether a side exchanges almost nothing, although its imbalance shows that it did.
bool has_exchange_ended(PowerEstimate exported, PowerEstimate imbalance) {
  return std::abs(exported.mean_mw) + error_sigmas * exported.sigma_mw <
         std::abs(imbalance.mean_mw) / 2;
}

/// Whether the units still supply `bus` at sample `index`, although it has had no voltage reading
/// for `supply_check_count` samples. The balance keeps its last load, so a dead bus lowers that.
bool is_still_supplied(const BalanceContext& context, std::size_t bus, SampleIndex index) {
  const BalanceSample* before =
      find_by_index(context.history, index - supply_check_count - ShedSchedule::max_fault_count);
  if (before == nullptr || before->is_missing[bus] || context.history.back().index != index) {
    return false;
  }
  const double change_mw = sum_injections_mva(context, context.history.back()).real().sum() -
                           sum_injections_mva(context, *before).real().sum();
  return std::abs(change_mw) <
         std::max(before->loads_mw[static_cast<Eigen::Index>(bus)], ShedSchedule::min_loss_mw) / 2;
}

std::vector<const Line*> list_closed_lines(const Grid& grid,
                                           std::span<const std::uint32_t> open_lines,
                                           const ReportedLines& reported_lines = {}) {
  std::vector<const Line*> lines;
  for (std::uint32_t index = 0; index < grid.lines.size(); ++index) {
    if (!std::ranges::binary_search(open_lines, index) && !reported_lines.contains(index)) {
      lines.push_back(&grid.lines[index]);
    }
  }
  return lines;
}

Eigen::Index get_line_index(const Grid& grid, const Line* line) { return line - grid.lines.data(); }

}  // namespace

/// By line: the least that its flow would have changed in the newest `count` samples if it were
/// closed, positive from `from_bus`.
Eigen::ArrayXd SplitDetector::compute_slips_mw(const BalanceContext& context, int count) const {
  Eigen::ArrayXf lowest_hz = readings_.back().slips_hz;
  Eigen::ArrayXf highest_hz = lowest_hz;
  for (auto reading = readings_.end() - count; reading != readings_.end() - 1; ++reading) {
    lowest_hz = lowest_hz.min(reading->slips_hz);
    highest_hz = highest_hz.max(reading->slips_hz);
  }
  const Eigen::ArrayXf least_hz = lowest_hz.max(highest_hz.min(0));
  const Eigen::VectorXd& voltages_pu = context.history.back().voltages_pu;
  Eigen::ArrayXd slips_mw(least_hz.size());
  for (Eigen::Index index = 0; const Line& line : context.grid.lines) {
    const double from_pu = voltages_pu[to_index(line.from_bus)];
    const double to_pu = voltages_pu[to_index(line.to_bus)];
    const double slip_rad =
        2 * std::numbers::pi * count * to_seconds(sample_period) * least_hz[index];
    // The line across which machines slip poles has no voltage at either end.
    slips_mw[index++] = std::max(from_pu, to_pu) < undervoltage_pu_
                            ? 0
                            : min_susceptance_share * network_base_mva / line.reactance_pu *
                                  slip_rad * from_pu * to_pu;
  }
  return slips_mw;
}

/// The estimator excludes an island that has not been found as it does a failed sensor. But that
/// has adjacent buses, or is found within a fault's duration.
void SplitDetector::remove_failed_sensors(const DeficitEstimator& estimator,
                                          std::vector<float>& deviations_hz) {
  const FleetTrace& trace = estimator.get_trace();
  excluded_counts_.resize(deviations_hz.size());
  bool has_failed_sensor = false;
  for (std::size_t bus = 0; bus < deviations_hz.size(); ++bus) {
    int& count = excluded_counts_[bus];
    count = trace.is_excluded(bus) ? std::min(count + 1, ShedSchedule::max_fault_count) : 0;
    has_failed_sensor |= count == ShedSchedule::max_fault_count;
  }
  if (!has_failed_sensor) {
    return;
  }
  std::vector<bool> has_excluded_neighbor(deviations_hz.size());
  for (const Line& line : estimator.get_context().grid.lines) {
    const std::size_t from = to_index(line.from_bus);
    const std::size_t to = to_index(line.to_bus);
    if (trace.is_excluded(from) && trace.is_excluded(to)) {
      has_excluded_neighbor[from] = has_excluded_neighbor[to] = true;
    }
  }
  for (std::size_t bus = 0; bus < deviations_hz.size(); ++bus) {
    if (excluded_counts_[bus] == ShedSchedule::max_fault_count && !has_excluded_neighbor[bus]) {
      deviations_hz[bus] = NAN;
    }
  }
}

/// The first sample of the slip in its present direction.
SampleIndex SplitDetector::find_onset(Eigen::Index line) const {
  const float newest_hz = readings_.back().slips_hz[line];
  const auto earlier = std::find_if(readings_.rbegin(), readings_.rend(), [&](const Reading& item) {
    return item.slips_hz[line] / newest_hz < 0.1F;
  });
  return std::prev(earlier)->index;
}

std::optional<SplitFinding> SplitDetector::add_frame(const GridFrame& frame,
                                                     const DeficitEstimator& estimator,
                                                     std::span<const std::uint32_t> open_lines,
                                                     const ReportedLines& reported_lines) {
  const BalanceContext context = estimator.get_context();
  const BusFrame& buses = frame.buses;
  Reading& reading = readings_.emplace_back(Reading{buses.index, buses.deviations_hz});
  dead_counts_.resize(buses.deviations_hz.size());
  unheard_counts_.resize(dead_counts_.size());
  has_failed_input_.resize(dead_counts_.size());
  has_energized_bus_ = false;
  int returned_count = 0;
  remove_failed_sensors(estimator, reading.deviations_hz);
  for (std::size_t bus = 0; bus < dead_counts_.size(); ++bus) {
    reading.is_measured.push_back(!std::isnan(reading.deviations_hz[bus]));
    const bool is_dead = frame.is_heard[bus] && !(buses.voltages_pu[bus] > max_dead_pu);
    has_energized_bus_ |= buses.voltages_pu[bus] > max_dead_pu &&
                          dead_counts_[bus] > ShedSchedule::incident_count &&
                          !has_failed_input_[bus];
    dead_counts_[bus] = is_dead ? dead_counts_[bus] + 1 : 0;
    if (dead_counts_[bus] == supply_check_count) {
      has_failed_input_[bus] = is_still_supplied(context, bus, buses.index);
    }
    returned_count += frame.is_heard[bus] && unheard_counts_[bus] > max_outage_count ? 1 : 0;
    unheard_counts_[bus] =
        frame.is_heard[bus] ? 0 : std::min(unheard_counts_[bus], max_outage_count) + 1;
  }
  has_returned_area_ = exceeds_fault_budget(returned_count, dead_counts_.size());
  context.graph.fill_missing_values(reading.deviations_hz);
  reading.slips_hz.resize(std::ssize(context.grid.lines));
  std::ranges::transform(context.grid.lines, reading.slips_hz.begin(), [&](const Line& line) {
    return reading.deviations_hz[to_index(line.from_bus)] -
           reading.deviations_hz[to_index(line.to_bus)];
  });
  if (std::ssize(readings_) > reference_count) {
    readings_.pop_front();
  }
  // A grid that is split from the first sample must be found before the estimator rejects one side.
  const auto sample_count = std::min(std::ssize(readings_), std::ssize(context.history));
  if (sample_count <= slip_counts.front() || context.history.back().index != buses.index) {
    return std::nullopt;
  }
  const std::vector<const Line*> lines = list_closed_lines(context.grid, open_lines);
  const Sides reported_sides =
      reported_lines.empty()
          ? Sides()
          : group_by_connection(context,
                                list_closed_lines(context.grid, open_lines, reported_lines));
  std::optional<SplitFinding> split =
      confirm_reported_split(estimator, reported_sides, reported_lines);
  for (const int count : slip_counts) {
    if (split || sample_count <= count) {
      return split;
    }
    const Eigen::ArrayXd slips_mw = compute_slips_mw(context, count);
    split = confirm_slip(estimator, lines, slips_mw, reported_sides, count);
    if (!split) {
      split =
          confirm_slip(estimator, lines, slips_mw, group_by_slip(context, lines, slips_mw), count);
    }
  }
  return split ? split : find_dead_buses(estimator);
}

/// A position is one input. The second is that a side's exchange or voltage has just gone.
std::optional<SplitFinding> SplitDetector::confirm_reported_split(
    const DeficitEstimator& estimator, const Sides& sides,
    const ReportedLines& reported_lines) const {
  if (sides.empty()) {
    return std::nullopt;
  }
  const BalanceContext context = estimator.get_context();
  const BalanceHistory& history = context.history;
  SampleIndex first_index = history.back().index;
  SampleIndex onset_index = 0;
  for (std::uint32_t index = 0; index < context.grid.lines.size(); ++index) {
    if (const Line& line = context.grid.lines[index];
        sides[to_index(line.from_bus)] != sides[to_index(line.to_bus)]) {
      const SampleIndex opening_index =
          reported_lines.contains(index) ? reported_lines.at(index) : 0;
      first_index = std::min(first_index, opening_index);
      onset_index = std::max(onset_index, opening_index);
    }
  }
  const SampleIndex age = history.back().index - onset_index;
  if (age < jump_count_ - 1 || age > ShedSchedule::max_fault_count) {
    return std::nullopt;
  }
  const IslandBalance balance(context, sides, get_reference(history));
  if (!find_machines(context, sides)[1]) {
    // A fault that the opening has cleared stays in the phasor filter for a jump's length.
    bool is_dead = false;
    for (std::size_t bus = 0; bus < sides.size(); ++bus) {
      is_dead |= sides[bus] == 1 && std::min<SampleIndex>(dead_counts_[bus], age) > jump_count_;
    }
    return is_dead
               ? std::optional(SplitFinding{balance.get_sides(), 1, onset_index, /*is_dead=*/true})
               : std::nullopt;
  }
  // An older position may be false, and a weak line that is still closed takes up the exchange only
  // as the machines swing. The slip must then show the split.
  const std::array imbalances = balance.estimate_imbalances(onset_index);
  const std::array exports = balance.measure_exports(history.back());
  for (const std::size_t side : {0, 1}) {
    if (onset_index - first_index <= jump_count_ &&
        has_exchange_ended(exports.at(side), imbalances.at(side))) {
      return SplitFinding{balance.get_sides(), side, onset_index};
    }
  }
  return std::nullopt;
}

/// A failed voltage input looks the same, so the balance must show that the buses' load has gone.
std::optional<SplitFinding> SplitDetector::find_dead_buses(
    const DeficitEstimator& estimator) const {
  const BalanceContext context = estimator.get_context();
  const int dead_count = std::ranges::max(dead_counts_);
  const SampleIndex onset_index = readings_.back().index - dead_count;
  // A bolted fault draws no power either.
  if (dead_count < (estimator.is_in_fault() ? ShedSchedule::max_fault_count : min_dead_count) ||
      dead_count > reference_count - ShedSchedule::max_fault_count) {
    return std::nullopt;
  }
  Sides sides;
  for (const int count : dead_counts_) {
    sides.push_back(2 * count > min_dead_count ? 1 : 0);
  }
  // A meter that fails with its bus's input is a step of the balance too.
  const BalanceSample& reference = get_reference(context.history);
  bool has_stopped_unit = false;
  for (std::size_t unit = 0; unit < reference.units.size(); ++unit) {
    const Unit& data = context.grid.units[unit];
    const bool may_run = context.units.is_online(unit, context.history.back().index) ||
                         reference.units[unit].meter.is_online == true;
    if (may_run && data.is_synchronous() && sides[to_index(data.bus)] == 1) {
      return std::nullopt;
    }
    has_stopped_unit |= sides[to_index(data.bus)] == 1 &&
                        reference.units[unit].meter.is_online == true &&
                        context.units.get_status(context.history.back(), unit) == false;
  }
  const IslandBalance balance(context, std::move(sides), reference);
  const double load_mw = balance.estimate_imbalances(onset_index)[1].mean_mw;
  // A short circuit draws power from the live side, and so does a load that is still supplied. The
  // flows that take a longer path may have more losses. A battery may have supplied all of the load
  // or more. Its stop is then the second signal, if no exchange remains.
  const bool has_load_gone = std::all_of(
      context.history.end() - min_dead_count / 2, context.history.end(),
      [&](const BalanceSample& sample) {
        const PowerEstimate exported = balance.measure_exports(sample)[0];
        return exported.mean_mw + 2 * exported.sigma_mw < (1 - max_exchange_share) * load_mw ||
               (has_stopped_unit &&
                std::abs(exported.mean_mw) <
                    error_sigmas * exported.sigma_mw + max_exchange_share * std::abs(load_mw));
      });
  if (!has_load_gone) {
    return std::nullopt;
  }
  return SplitFinding{balance.get_sides(), 1, onset_index, /*is_dead=*/true};
}

/// Joins the buses along the lines with the least slip.
Sides SplitDetector::group_by_slip(const BalanceContext& context,
                                   std::span<const Line* const> lines,
                                   const Eigen::ArrayXd& slips_mw) const {
  // Most lines have no slip, and need no sorting.
  std::vector<const Line*> ordered_lines;
  std::vector<std::pair<double, const Line*>> slipping_lines;
  for (const Line* line : lines) {
    if (const double mw = std::abs(slips_mw[get_line_index(context.grid, line)]); mw > 0) {
      slipping_lines.emplace_back(mw, line);
    } else {
      ordered_lines.push_back(line);
    }
  }
  if (std::ranges::none_of(slipping_lines, [](const auto& item) {
        return item.first >= ShedSchedule::min_loss_mw;
      })) {
    return {};
  }
  std::ranges::sort(slipping_lines);
  for (const auto& [mw, line] : slipping_lines) {
    ordered_lines.push_back(line);
  }
  Sides sides = group_by_machines(context, ordered_lines);
  if (!sides.empty()) {
    assign_unmeasured_buses(context, get_reference(context.history), readings_.back().is_measured,
                            sides);
  }
  return sides;
}

std::optional<SplitFinding> SplitDetector::confirm_slip(const DeficitEstimator& estimator,
                                                        std::span<const Line* const> lines,
                                                        const Eigen::ArrayXd& slips_mw,
                                                        const Sides& sides, int count) const {
  const BalanceContext context = estimator.get_context();
  if (sides.empty() || find_machines(context, sides) != std::array{true, true}) {
    return std::nullopt;
  }
  const BalanceHistory& history = context.history;
  const Reading& reading = readings_.back();
  SampleIndex onset_index = 0;
  // Every line between the sides must be open, so the least slip from side 0 counts.
  std::array<float, 2> end_hz{};  // By side, summed over the ends of those lines.
  int line_count = 0;
  double lowest_mw = std::numeric_limits<double>::max();
  double highest_mw = -lowest_mw;
  for (const Line* line : lines) {
    const int direction = sides[to_index(line->to_bus)] - sides[to_index(line->from_bus)];
    if (direction != 0) {
      const Eigen::Index line_index = get_line_index(context.grid, line);
      const double slip_mw = slips_mw[line_index];
      for (const BusId bus : {line->from_bus, line->to_bus}) {
        end_hz.at(sides[to_index(bus)]) += reading.deviations_hz[to_index(bus)];
      }
      ++line_count;
      lowest_mw = std::min(lowest_mw, direction * slip_mw);
      highest_mw = std::max(highest_mw, direction * slip_mw);
      onset_index = slip_mw == 0 ? onset_index : std::max(onset_index, find_onset(line_index));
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
  // A bus whose frequency is nearer to that of the other side is no witness of its own side's slip.
  std::array<int, 2> measured_counts{};
  for (std::size_t bus = 0; bus < sides.size(); ++bus) {
    const auto get_distance_hz = [&](std::size_t side) {
      return std::abs(reading.deviations_hz[bus] -
                      end_hz.at(side) / static_cast<float>(line_count));
    };
    const bool slips = get_distance_hz(sides[bus]) < get_distance_hz(1 - sides[bus]);
    measured_counts.at(sides[bus]) += reading.is_measured[bus] && slips ? 1 : 0;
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
    const bool may_be_drift = measured_counts.at(side) < 2 &&
                              (deficit_mw < 2 * error_mw || !is_isolated.at(side)) &&
                              !has_exchange_ended(exports.at(1 - side), imbalances.at(side));
    if (is_answered || may_be_drift || measured_counts.at(side) == 0) {
      return std::nullopt;
    }
  }
  // A faulty meter or a fault upsets the balance of one side. The other suffices, if it is exact
  // enough to show that an exchange has ended.
  const std::size_t side = is_isolated.at(exact_side) ? exact_side : 1 - exact_side;
  const bool is_balanced =
      is_isolated.at(side) &&
      (is_isolated.at(1 - side) || has_exchange_ended(exports.at(side), imbalances.at(side)));
  // A split that precedes the samples has moved the governors, so the models do not balance. More
  // substations than may have failed sensors must then show it.
  const bool is_old_split = onset_index < history.front().index + jump_count_ &&
                            exceeds_fault_budget(std::ranges::min(measured_counts), sides.size());
  if (!is_balanced && !is_old_split) {
    return std::nullopt;
  }
  return SplitFinding{balance.get_sides(), side, onset_index};
}

}  // namespace zomara
