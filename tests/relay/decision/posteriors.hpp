#pragma once

#include "relay/decision/shed_policy.hpp"
#include "relay/decision/table_latch.hpp"
#include "relay/decision/tables.hpp"

namespace zomara {

/// A confirmed loss at `start_time`, as one relay estimates it.
class GaussianLoss {
 public:
  GaussianLoss(double mean_mw, double sigma_mw) : mean_mw_(mean_mw), sigma_mw_(sigma_mw) {
    estimate.onset = estimate.last_onset = start_time;
    estimate.is_loss_confirmed = true;
    estimate.total_mw.add_component(1, mean_mw, sigma_mw);
  }

  /// The policy is valid until the next call.
  ShedPolicy make_policy(Duration elapsed, double shed_share = 0) {
    estimate.shed_share = shed_share;
    estimate.shed_mw = shed_share * mean_mw_;
    estimate.missing_mw.clear();
    estimate.missing_mw.add_component(1, (1 - shed_share) * mean_mw_, (1 - shed_share) * sigma_mw_);
    return {estimate, *header, estimate.last_onset + elapsed};
  }

  DeficitEstimate estimate;
  std::shared_ptr<wire::TableHeader> header = make_header(1, 0s);

 private:
  double mean_mw_;
  double sigma_mw_;
};

/// The position that `make_row` gives `rank`.
inline ArmedPosition make_position(std::uint32_t rank) {
  return {.rank = rank,
          .preceding_mw = feeder_mw * (rank - 1.0),
          .load_mw = feeder_mw,
          .is_latched = true};
}

}  // namespace zomara
