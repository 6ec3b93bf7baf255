#include "relay/decision/search_series.hpp"

#include <cmath>

#include "relay/decision/promise_odds.hpp"

namespace zomara {
namespace {

/// Connected relays have passed any block of stuck breakers by then.
constexpr Duration start_delay = 4400ms;
constexpr double min_missing_share = 0.09;
constexpr double completed_share = 0.94;

double get_missing_mw(const ShedPolicy& policy) {
  return (1 - policy.get_covered_share()) * policy.get_deficit_mw();
}

}  // namespace

bool SearchSeries::is_due(const ShedPolicy& policy) {
  return policy.get_elapsed_time() >= start_delay &&
         get_missing_mw(policy) > min_missing_share * std::fmax(policy.get_deficit_mw(),
                                                                policy.get_standalone_loss_mw());
}

SearchSeries::SearchSeries(const ShedPolicy& policy)
    : reach_mw_(promised_share * policy.get_standalone_loss_mw()) {}

double SearchSeries::run_round(const ShedPolicy& policy) {
  if (policy.get_covered_share() >= completed_share || reach_mw_ > policy.get_max_reach_mw()) {
    return 0;
  }
  // Rounded down to a power of 2, the step is the same for relays whose estimates differ a little.
  const double unit_mw = min_missing_share * policy.get_standalone_loss_mw();
  reach_mw_ += unit_mw * std::exp2(std::floor(std::log2(get_missing_mw(policy) / unit_mw)));
  return reach_mw_;
}

}  // namespace zomara
