#include "concentrator/islands/split_sizing.hpp"

namespace zomara {
namespace {

/// An exchange has ended if it has since stayed under this share of its last value. A swing, or the
/// opening of one line of several, leaves more.
constexpr double max_remaining_share = 1.0 / 3;

/// The balances of the two sides agree within this many standard errors.
constexpr double agreement_sigmas = 3;

/// The first sample that the end of the exchange has disturbed, if the history shows one.
std::optional<SampleIndex> find_exchange_end(const BalanceHistory& history,
                                             const IslandBalance& balance,
                                             std::size_t measured_side, int jump_count) {
  std::vector<double> exchanges_mw;  // The newest first, each less its standard error.
  std::optional<SampleIndex> onset_index;
  double remaining_mw = 0;
  double largest_drop_mw = 0;
  for (auto sample = history.rbegin();
       sample != history.rend() && sample->index >= balance.get_reference_index(); ++sample) {
    const PowerEstimate exported = balance.measure_exports(*sample).at(measured_side);
    exchanges_mw.push_back(std::max(0.0, std::abs(exported.mean_mw) - exported.sigma_mw));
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

}  // namespace

GridSplit size_split(DeficitEstimator& estimator, const SplitFinding& finding, int jump_count) {
  const BalanceContext context = estimator.get_context();
  const BalanceHistory& history = context.history;
  const IslandBalance balance(context, finding.sides, get_reference(history));
  const std::size_t measured_side = finding.measured_side;
  refute_trips(balance, finding.onset_index - ShedSchedule::max_fault_count, estimator);
  const std::optional<SampleIndex> end_index =
      find_exchange_end(history, balance, measured_side, jump_count);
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
  if (const std::array other = balance.measure_imports(before, 1 - measured_side);
      other[0].sigma_mw < imports[0].sigma_mw &&
      std::abs(other[0].mean_mw - imports[0].mean_mw) < agreement_sigmas * imports[0].sigma_mw) {
    imports = other;
  }
  const std::array tripped_mw = balance.sum_tripped_mw(before.index);
  imports[0].mean_mw += tripped_mw[0];
  imports[1].mean_mw += tripped_mw[1];
  // An exchange that has not changed is an error of the balance, as from openings that have just
  // been read. What such an old split has left shows only in the frequency.
  const double remaining_mw = balance.measure_imports(history.back(), measured_side)[0].mean_mw;
  const bool is_unchanged = !end_index && !finding.is_dead &&
                            std::abs(balance.measure_imports(before, measured_side)[0].mean_mw -
                                     remaining_mw) < std::abs(remaining_mw);
  if (finding.onset_index <= history.front().index || is_unchanged) {
    imports = {};
  }
  const std::array imbalances = balance.estimate_imbalances(onset_index);
  return {balance.get_sides(),
          onset_index,
          before.index,
          {{{imports[0], imbalances[0], balance.get_supply_mw()},
            {imports[1], imbalances[1], balance.get_supply_mw()}}}};
}

}  // namespace zomara
