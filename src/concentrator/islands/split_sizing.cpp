#include "concentrator/islands/split_sizing.hpp"

namespace zomara {
namespace {

/// An exchange has ended if it has since stayed under this share of its last value. A swing, or the
/// opening of one line of several, leaves more.
constexpr double max_remaining_share = 1.0 / 3;

/// The balances of the two sides agree within this many standard errors.
constexpr double agreement_sigmas = 3;

// A split changes the line losses of each side. The change of its balance therefore gives its
// import to this many MW and this share.
constexpr double min_change_sigma_mw = 2;
constexpr double loss_change_share = 0.04;

/// A swing changes the exchange at a nearly constant rate over this many samples.
constexpr int trend_count = count_samples(140ms);

/// A rate within this many standard errors of 0 is noise.
constexpr double trend_sigmas = 2;

/// The first sample that the end of the exchange has disturbed, if the history shows one.
/// `bias_mw` is the error of each export of `measured_side`.
std::optional<SampleIndex> find_exchange_end(const BalanceHistory& history,
                                             const IslandBalance& balance,
                                             std::size_t measured_side, double bias_mw,
                                             int jump_count) {
  std::vector<double> exchanges_mw;  // The newest first, each less its standard error.
  std::optional<SampleIndex> onset_index;
  double remaining_mw = 0;
  double largest_drop_mw = 0;
  for (auto sample = history.rbegin();
       sample != history.rend() && sample->index >= balance.get_reference_index(); ++sample) {
    const PowerEstimate exported = balance.measure_exports(*sample).at(measured_side);
    exchanges_mw.push_back(std::max(0.0, std::abs(exported.mean_mw - bias_mw) - exported.sigma_mw));
    if (std::ssize(exchanges_mw) <= jump_count) {
      continue;
    }
    remaining_mw = std::max(remaining_mw, exchanges_mw.end()[-jump_count - 1]);
    if (const double drop_mw = exchanges_mw.back() - remaining_mw / max_remaining_share;
        drop_mw > largest_drop_mw) {
      largest_drop_mw = drop_mw;
      onset_index = sample->index + 1;
    }
  }
  return onset_index;
}

/// A resistive fault can pass for a load, and shows only as power that neither side accounts for.
/// Returns the newest sample until `index` without that. A faulty meter leaves none, and then it is
/// the sample at `index`.
const BalanceSample& find_balanced_sample(const BalanceHistory& history,
                                          const IslandBalance& balance, SampleIndex index) {
  // If `index` is in a gap, the split may be too.
  const auto after = std::ranges::upper_bound(history, index, {}, &BalanceSample::index);
  const auto newest = after == history.begin() ? after : std::prev(after);
  for (auto sample = newest;
       sample != history.begin() && index - sample->index <= ShedSchedule::max_fault_count;
       --sample) {
    const PowerEstimate first = balance.measure_imports(*sample, 0)[0];
    const PowerEstimate second = balance.measure_imports(*sample, 1)[0];
    if (std::abs(first.mean_mw - second.mean_mw) <
        agreement_sigmas * std::hypot(first.sigma_mw, second.sigma_mw) +
            ShedSchedule::min_loss_mw) {
      // The fault's first sample may hold little of it.
      return sample == newest ? *sample : sample[-1];
    }
  }
  return *newest;
}

/// The phasor filter delays `before`, and the split follows it. Returns how far a swing has moved
/// the import of side 0 in those `lead_count` samples.
double extrapolate_import_mw(const BalanceHistory& history, const IslandBalance& balance,
                             const BalanceSample& before, std::size_t measured_side,
                             int lead_count) {
  Eigen::Vector<double, trend_count> imports_mw;
  for (int count = 0; count < trend_count; ++count) {
    const BalanceSample* sample = find_by_index(history, before.index - trend_count + 1 + count);
    if (sample == nullptr) {
      return 0;
    }
    imports_mw[count] = balance.measure_imports(*sample, measured_side)[0].mean_mw;
  }
  constexpr double half_count = (trend_count - 1) / 2.0;
  const auto offsets = decltype(imports_mw)::LinSpaced(-half_count, half_count).eval();
  const double rate_mw = offsets.dot(imports_mw) / offsets.squaredNorm();
  const double rate_variance =
      ((imports_mw - rate_mw * offsets).array() - imports_mw.mean()).square().sum() /
      (trend_count - 2) / offsets.squaredNorm();
  const double noise_share =
      trend_sigmas * trend_sigmas * rate_variance / (rate_mw * rate_mw + 1e-9);
  return std::max(0.0, 1 - noise_share) * rate_mw * lead_count;
}

/// Whether a jump of phase has ended a time in which the same buses were read, at most a fault's
/// duration before `onset_index`. Buses that are heard again cause jumps too.
bool follows_jump(const DeficitEstimator& estimator, SampleIndex onset_index) {
  const BalanceHistory& history = estimator.get_context().history;
  const SampleIndex first_index = onset_index - ShedSchedule::max_fault_count;
  const BalanceSample* earlier =
      find_by_index(history, first_index - ShedSchedule::max_fault_count);
  if (earlier == nullptr || std::ranges::count(earlier->is_missing, true) >
                                std::ranges::count(history.back().is_missing, true)) {
    return false;
  }
  for (SampleIndex index = first_index; index <= history.back().index; ++index) {
    if (estimator.get_trace().get_means().get_point(index).is_jump) {
      return true;
    }
  }
  return false;
}

/// The end of an import resembles the trip of a unit beside it. If that unit still runs, its side
/// lacks its output, although an island always balances.
void refute_trips(const IslandBalance& balance, SampleIndex before_index,
                  DeficitEstimator& estimator) {
  const BalanceContext context = estimator.get_context();
  const BalanceSample& sample = context.history.back();
  for (const TrippedUnit& trip : std::deque(estimator.get_trips())) {
    const std::size_t side = balance.get_sides()[to_index(context.grid.units[trip.unit].bus)];
    const double export_mw = balance.measure_exports(sample).at(side).mean_mw;
    if (trip.index >= before_index &&
        std::abs(export_mw + sample.units[trip.unit].get_model_mw()) < std::abs(export_mw)) {
      estimator.refute_trip(trip.unit);
    }
  }
}

/// Unmetered generation that `balance` has put on the wrong side remains as an export of one island
/// and an import of the other. A faulty meter shows in one only. Returns that export by side, or 0.
std::array<double, 2> measure_misplaced_mw(const IslandBalance& balance,
                                           const BalanceSample& sample) {
  const std::array exports = balance.measure_exports(sample);
  // The split has changed the line losses, which adds to one of the two.
  const double mw = std::min(std::abs(exports[0].mean_mw), std::abs(exports[1].mean_mw));
  // The standard error of an imbalance is that of the placement, which is what `mw` measures.
  const double variance = std::pow(std::max(exports[0].sigma_mw, exports[1].sigma_mw), 2) -
                          std::pow(balance.estimate_imbalances(sample.index)[0].sigma_mw, 2);
  if (std::abs(exports[0].mean_mw + exports[1].mean_mw) > mw || mw > balance.get_supply_mw() ||
      mw * mw < agreement_sigmas * agreement_sigmas * variance || mw < min_change_sigma_mw) {
    return {};
  }
  return {std::copysign(mw, exports[0].mean_mw), std::copysign(mw, exports[1].mean_mw)};
}

}  // namespace

GridSplit size_split(DeficitEstimator& estimator, const SplitFinding& finding, int jump_count) {
  const BalanceContext context = estimator.get_context();
  const BalanceHistory& history = context.history;
  const IslandBalance balance(context, finding.sides, get_reference(history));
  const std::size_t measured_side = finding.measured_side;
  refute_trips(balance, finding.onset_index - ShedSchedule::max_fault_count, estimator);
  const std::array misplaced_mw =
      finding.is_dead ? std::array<double, 2>() : measure_misplaced_mw(balance, history.back());
  const std::optional<SampleIndex> end_index = find_exchange_end(
      history, balance, measured_side, misplaced_mw.at(measured_side), jump_count);
  const SampleIndex onset_index = end_index.value_or(finding.onset_index);
  SampleIndex before_index = onset_index - 1;
  for (const PowerStep& step : estimator.get_steps()) {
    if (step.kind == PowerStep::Kind::fault ||
        (step.kind == PowerStep::Kind::cleared && step.last_index + jump_count >= onset_index)) {
      before_index = std::min(before_index, step.before_index);
    }
  }
  const BalanceSample& before = find_balanced_sample(history, balance, before_index);
  std::array imports = balance.measure_imports(before, measured_side);
  std::size_t exact_side = measured_side;
  if (const std::array other = balance.measure_imports(before, 1 - measured_side);
      other[0].sigma_mw < imports[0].sigma_mw &&
      std::abs(other[0].mean_mw - imports[0].mean_mw) < agreement_sigmas * imports[0].sigma_mw) {
    imports = other;
    exact_side = 1 - measured_side;
  }
  const double trend_mw =
      extrapolate_import_mw(history, balance, before, exact_side, jump_count - 1);
  const std::array tripped_mw = balance.sum_tripped_mw(before.index);
  imports[0].mean_mw += tripped_mw[0] + trend_mw;
  imports[1].mean_mw += tripped_mw[1] - trend_mw;
  // An exchange that has not changed is an error of the balance, as from openings that have just
  // been read. What such an old split has left shows only in the frequency.
  const double remaining_mw = balance.measure_imports(history.back(), measured_side)[0].mean_mw;
  const bool is_unchanged = !end_index && !finding.is_dead &&
                            std::abs(balance.measure_imports(before, measured_side)[0].mean_mw -
                                     remaining_mw) < std::abs(remaining_mw);
  std::array imbalances = balance.estimate_imbalances(onset_index);
  // An island balances, so what it still seems to import is the error that unmetered power causes.
  const std::array exports = balance.measure_exports(history.back());
  const double change_sigma_mw =
      std::hypot(min_change_sigma_mw, loss_change_share * imports[0].mean_mw);
  for (std::size_t side = 0; end_index && !finding.is_dead && side < imports.size(); ++side) {
    const bool is_uncertain =
        imbalances.at(side).sigma_mw > change_sigma_mw &&
        std::abs(exports.at(side).mean_mw) < agreement_sigmas * imbalances.at(side).sigma_mw &&
        exports.at(side).sigma_mw < std::hypot(imbalances.at(side).sigma_mw, change_sigma_mw);
    if (is_uncertain || misplaced_mw.at(side) != 0) {
      const double error_mw = is_uncertain ? -exports.at(side).mean_mw : -misplaced_mw.at(side);
      imports.at(side) = {balance.measure_imports(before, side).at(side).mean_mw +
                              tripped_mw.at(side) + (side == 0 ? trend_mw : -trend_mw) - error_mw,
                          change_sigma_mw};
      imbalances.at(side) = {imbalances.at(side).mean_mw - error_mw, change_sigma_mw};
    }
  }
  if (finding.onset_index < history.front().index + jump_count) {
    imports = {};
  } else if (is_unchanged) {
    // After a jump the split is new, and a fault that no step shows has hidden the exchange.
    imports = follows_jump(estimator, onset_index) ? imbalances : std::array<PowerEstimate, 2>();
  }
  // With no end of the exchange the split may be old, and its imbalance no better a size.
  for (std::size_t side = 0; !end_index && side < imports.size(); ++side) {
    imports.at(side).sigma_mw = std::min(imports.at(side).sigma_mw, imbalances.at(side).sigma_mw);
  }
  return {balance.get_sides(),
          onset_index,
          before.index,
          {{{imports[0], imbalances[0], balance.get_supply_mw()},
            {imports[1], imbalances[1], balance.get_supply_mw()}}}};
}

}  // namespace zomara
