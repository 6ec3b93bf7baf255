#include "relay/decision/shed_policy.hpp"

#include <algorithm>
#include <cmath>

#include "relay/decision/scope.hpp"

#include "common/protocol/table_limits.hpp"

namespace zomara {
namespace {

// journal/shed-policy.md has the measurements behind these values.
constexpr double promised_error_share = 0.1;
constexpr double discount_share = 0.03;
constexpr double tolerance_share = 0.065;
/// No cut may miss by more than 3 MW. Frequency that needs more load shed may use most of that.
constexpr double recovery_tolerance_mw = 2.3;
/// The wander of load hides an imbalance of this share of the load.
constexpr double resolution_share = 0.0015;
/// The promise begins at 40 MW. A small grid cannot wait for a message even below that.
constexpr double standalone_loss_mw = 39;
constexpr double standalone_load_share = 0.08;
constexpr double large_loss_load_share = 0.085;

// One relay's probability of passing the over-shed limit. It grows tenfold in each period, so that
// a posterior that stays wide ends in a centred cut and not in an under-shed.
constexpr double initial_risk = 1e-3;
constexpr double final_risk = 0.05;
constexpr double risk_growth_period_s = 2;

}  // namespace

ShedPolicy::ShedPolicy(const DeficitEstimate& estimate, const wire::TableHeader& header,
                       GridTime time, double surplus_mw)
    : estimate_(estimate),
      header_(header),
      deficit_mw_(std::max(0.0, estimate.total_mw.get_quantile_mw(0.5))),
      credit_mw_(header.reserve_credit() * header.dependable_reserve_mw() - surplus_mw),
      has_surplus_(surplus_mw > 0),
      elapsed_(time - estimate.last_onset),
      risk_(std::min(final_risk,
                     initial_risk * std::pow(10, to_seconds(elapsed_) / risk_growth_period_s))) {}

double ShedPolicy::get_covered_share() const {
  return deficit_mw_ > 0 ? estimate_.shed_share + credit_mw_ / deficit_mw_ : 1;
}

Shortfall ShedPolicy::compute_total() const {
  if (!lower_mw_) {
    lower_mw_ = estimate_.total_mw.get_quantile_mw(risk_);
  }
  return {deficit_mw_ - credit_mw_, *lower_mw_};
}

Shortfall ShedPolicy::compute_missing() const {
  const Mixture& missing = estimate_.missing_mw;
  return estimate_.shed_mw == 0
             ? compute_total()
             : Shortfall{missing.get_quantile_mw(0.5) - credit_mw_, missing.get_quantile_mw(risk_)};
}

bool ShedPolicy::allows_cut(const Shortfall& shortfall, const CutSize& cut) const {
  return cut.expected_mw < shortfall.median_mw - get_discount_mw(cut.last_feeder_mw) &&
         cut.highest_mw < shortfall.lower_mw + get_tolerance_mw(cut.last_feeder_mw);
}

double ShedPolicy::get_top_up_mw(double last_feeder_mw) const {
  const Shortfall missing = compute_missing();
  return std::max(0.0, std::min(missing.median_mw - get_discount_mw(last_feeder_mw),
                                missing.lower_mw + get_tolerance_mw(last_feeder_mw)));
}

double ShedPolicy::get_discount_mw(double last_feeder_mw) const {
  // Half of what the promised band leaves after rounding to whole feeders.
  const double spare_mw =
      promised_error_share * deficit_mw_ - last_feeder_mw - resolution_share * header_.load_mw();
  return std::clamp(spare_mw / 2, 0.0, discount_share * deficit_mw_);
}

double ShedPolicy::get_tolerance_mw(double last_feeder_mw) const {
  return std::max({tolerance_share * compute_total().lower_mw,
                   last_feeder_mw / 2 + resolution_share * header_.load_mw(),
                   has_surplus_ ? recovery_tolerance_mw : 0});
}

double ShedPolicy::get_drift_ratio() const {
  constexpr double load_drift_per_s = 0.004;
  return 1 +
         load_drift_per_s * std::clamp(to_seconds(get_table_age()), 0.0, to_seconds(table_max_age));
}

double ShedPolicy::get_standalone_loss_mw() const {
  return std::min(standalone_loss_mw, standalone_load_share * header_.load_mw());
}

double ShedPolicy::get_large_loss_mw() const {
  return std::max(2 * get_standalone_loss_mw(), large_loss_load_share * header_.load_mw());
}

double ShedPolicy::get_max_reach_mw() const {
  return deficit_mw_ + get_tolerance_mw(0) + failed_load_share * header_.load_mw();
}

double get_ceiling_mw(const DeficitEstimate& estimate) {
  // Wide, because a notice that is wrongly dropped breaks the order.
  constexpr double margin_ratio = 1.3;
  constexpr double margin_sigmas = 4;
  constexpr double margin_mw = 6;
  const Mixture& total = estimate.total_mw;
  return margin_ratio * (total.get_mean_mw() + margin_sigmas * total.get_sigma_mw()) + margin_mw;
}

}  // namespace zomara
