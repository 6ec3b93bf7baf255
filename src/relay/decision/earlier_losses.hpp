#pragma once

#include <array>
#include <utility>

#include "relay/decision/timing.hpp"
#include "relay/estimation/deficit_estimate.hpp"

namespace zomara {

/// Keeps a relay's posterior of the total as it was before a further loss.
class EarlierLosses {
 public:
  void record_estimate(GridTime time, const DeficitEstimate& estimate) {
    if (time - posteriors_[1].time >= slow_evaluation_period) {
      std::swap(posteriors_[0], posteriors_[1]);
      posteriors_[1].time = time;
      posteriors_[1].total_mw = estimate.total_mw;
    }
  }

  bool is_empty() const { return posteriors_[1].time == distant_past; }

  /// The newest total from before `onset`. If there is none, it is the oldest that is kept.
  const Mixture& get_total_before_mw(GridTime onset) const {
    const bool uses_older = posteriors_[1].time >= onset && posteriors_[0].time != distant_past;
    return posteriors_[uses_older ? 0 : 1].total_mw;
  }

 private:
  struct Posterior {
    GridTime time = distant_past;
    Mixture total_mw;
  };

  /// Oldest first. The total includes a further loss a few samples before the onsets do.
  std::array<Posterior, 2> posteriors_;
};

}  // namespace zomara
