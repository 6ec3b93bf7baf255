#include "concentrator/islands/split_sizing.hpp"

namespace zomara {
namespace {

/// An exchange has ended if it has since stayed under this share of its last value. A swing, or the
/// opening of one line of several, leaves more.
constexpr double max_remaining_share = 1.0 / 3;

/// The other side's balance is used if it is more exact, unless a faulty meter moves it this far.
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

}  // namespace

GridSplit size_split(const DeficitEstimator& estimator, const IslandBalance& balance,
                     std::size_t measured_side, SampleIndex default_onset_index, int jump_count) {
  const BalanceHistory& history = estimator.get_context().history;
  const SampleIndex onset_index =
      find_exchange_end(history, balance, measured_side, jump_count).value_or(default_onset_index);
  SampleIndex before_index = onset_index - 1;
  for (const PowerStep& step : estimator.get_steps()) {
    if (step.kind == PowerStep::Kind::fault ||
        (step.kind == PowerStep::Kind::cleared && step.last_index + jump_count >= onset_index)) {
      before_index = std::min(before_index, step.before_index);
    }
  }
  const BalanceSample& before =
      *std::ranges::lower_bound(history, before_index, {}, &BalanceSample::index);
  std::array imports = balance.measure_imports(before, measured_side);
  if (const std::array other = balance.measure_imports(before, 1 - measured_side);
      other[0].sigma_mw < imports[0].sigma_mw &&
      std::abs(other[0].mean_mw - imports[0].mean_mw) < agreement_sigmas * imports[0].sigma_mw) {
    imports = other;
  }
  const std::array imbalances = balance.estimate_imbalances(onset_index);
  return {balance.get_sides(),
          onset_index,
          {{{imports[0], imbalances[0], balance.get_supply_mw()},
            {imports[1], imbalances[1], balance.get_supply_mw()}}}};
}

}  // namespace zomara
