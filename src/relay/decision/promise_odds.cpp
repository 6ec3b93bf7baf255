#include "relay/decision/promise_odds.hpp"

#include <algorithm>

namespace zomara {

bool PromiseOdds::allows_opening(const ShedPolicy& policy, const LossPosition& position) const {
  const auto& [posterior, base_mw, preceding_mw, feeder_mw] = position;
  const double drift_ratio = policy.get_drift_ratio();
  const double min_promised_mw =
      std::max((preceding_mw + feeder_mw) / (promised_share * drift_ratio) + policy.get_credit_mw(),
               min_loss_ratio * policy.get_standalone_loss_mw());
  const double threshold_mw = drift_ratio * preceding_mw + feeder_mw / 2 + policy.get_credit_mw();
  const double promised_probability =
      1 - posterior.get_probability_below(base_mw + min_promised_mw);
  return promised_probability > min_promised_probability &&
         posterior.get_probability_below(base_mw + threshold_mw / cut_share) <
             max_beyond_odds * promised_probability;
}

}  // namespace zomara
