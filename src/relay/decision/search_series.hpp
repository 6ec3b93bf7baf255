#pragma once

#include "relay/decision/shed_policy.hpp"

namespace zomara {

/// The last resort of local rounds, when a cut has stalled for seconds at a block of failed ranks.
/// It passes up the whole ranking in equal steps, 100 ms apart, that are common to all relays.
class SearchSeries {
 public:
  /// Whether so much is missing, so late, that no connected relay can be completing the cut.
  static bool is_due(const ShedPolicy& policy);

  explicit SearchSeries(const ShedPolicy& policy);

  /// Returns the reach of the next round in tabled MW, or 0 once the series has ended.
  double run_round(const ShedPolicy& policy);

 private:
  double reach_mw_;
};

}  // namespace zomara
