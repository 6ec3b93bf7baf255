#include "protection/shed_policy.hpp"

#include <algorithm>
#include <cmath>

#include "protection/scope.hpp"

namespace zomara {
namespace {

// journal/shed-policy.md has the measurements behind these values.
constexpr double discount_share = 0.03;
constexpr double tolerance_share = 0.06;
constexpr double min_tolerance_mw = 2.0;
/// The part of the 10% band that rounding to whole feeders needs.
constexpr double rounding_margin_mw = 2.5;

// One relay's probability of passing the over-shed limit. It grows tenfold in each period, so that
// a posterior that stays wide ends in a centred cut and not in an under-shed.
constexpr double initial_risk = 1e-3;
constexpr double final_risk = 0.05;
constexpr double risk_growth_period_s = 2;

// A cut-off relay must open within the first 60% of a loss of 40 MW or more. At first the share has
// a margin for errors of the estimate and the table. After the window it is only what is promised,
// because connected relays have begun to replace the silent ones.
constexpr double unconditional_share = 0.72;
constexpr Duration unconditional_window = 80ms;
constexpr double late_unconditional_share = 0.66;
constexpr double min_late_unconditional_deficit_mw = 37;
constexpr double last_feeder_margin_mw = 4;
/// The probability that the unconditional cut alone passes the deficit.
constexpr double unconditional_risk = 0.003;
/// Loads can fall this fast, so an old table overstates a threshold.
constexpr double load_drift_per_s = 0.004;
/// Another relay's median can be this many times this one's.
constexpr double unconditional_spread = 1.1;

// A loss with no unit can look like a smaller unit's trip, and a cut-off relay never learns better.
// It therefore takes the promised share of a high quantile (journal/cut-off-look-alikes.md).
constexpr double promised_share = 0.6;
constexpr double look_alike_quantile = 0.99;
constexpr Duration look_alike_window = 310ms;
/// The largest single loss considered, relative to the largest unit's output.
constexpr double max_single_loss_ratio = 1.15;
constexpr double look_alike_spread = 1.04;
/// Confirmations narrow a connected relay's posterior, so it cannot compute a cut-off relay's
/// share.
constexpr double look_alike_bound_share = 0.9;

// A connected fleet leaves less than this missing. A smaller loss is left to the slow round.
constexpr double abandoned_share = 0.06;
constexpr double min_abandoned_mw = 2.5;
constexpr double min_abandoned_deficit_mw = 20;
constexpr double abandoned_risk = 1e-4;

double get_max_single_loss_mw(const wire::TableHeader& header) {
  const auto& outputs_mw = header.unit_output_mw();
  return outputs_mw.empty()
             ? 0
             : max_single_loss_ratio * *std::max_element(outputs_mw.begin(), outputs_mw.end());
}

}  // namespace

ShedPolicy::ShedPolicy(const DeficitEstimate& estimate, const wire::TableHeader& header,
                       GridTime now)
    : estimate_(estimate),
      deficit_mw_(std::max(0.0, estimate.total_mw.get_quantile_mw(0.5))),
      discount_mw_(std::min(std::max(0.0, 0.1 * deficit_mw_ - rounding_margin_mw) / 2,
                            discount_share * deficit_mw_)),
      tolerance_mw_(std::max(tolerance_share * deficit_mw_, min_tolerance_mw)),
      credit_mw_(header.reserve_credit() * header.dependable_reserve_mw()),
      max_reach_mw_(deficit_mw_ + tolerance_mw_ + failed_load_share * header.load_mw()),
      table_age_s_(
          std::clamp(to_seconds(estimate.onset - to_grid_time(header.planned_ns())), 0.0, 30.0)),
      max_single_loss_mw_(get_max_single_loss_mw(header)),
      elapsed_(now - estimate.last_onset),
      risk_(std::min(final_risk,
                     initial_risk * std::pow(10, to_seconds(elapsed_) / risk_growth_period_s))) {}

bool ShedPolicy::allows(const Mixture& posterior, CutSize cut) const {
  return estimate_.is_loss_confirmed &&
         posterior.get_probability_below(cut.expected_mw + discount_mw_ + credit_mw_) < 0.5 &&
         posterior.get_probability_below(cut.highest_mw - tolerance_mw_) < risk_ &&
         estimate_.missing_mw.get_probability_below(discount_mw_) < 0.5;
}

bool ShedPolicy::allows_cut(CutSize cut) const { return allows(estimate_.total_mw, cut); }

bool ShedPolicy::allows_top_up(CutSize cut) const { return allows(estimate_.missing_mw, cut); }

bool ShedPolicy::is_under_shed() const {
  return estimate_.missing_mw.get_probability_below(credit_mw_ + tolerance_mw_) < final_risk;
}

bool ShedPolicy::contradicts_top_up(double load_mw) const {
  return estimate_.missing_mw.get_probability_below(load_mw - 2 * tolerance_mw_) > 1 - final_risk;
}

double ShedPolicy::get_top_up_mw() const {
  const Mixture& missing = estimate_.missing_mw;
  return std::max(0.0, std::min(missing.get_quantile_mw(0.5) - discount_mw_ - credit_mw_,
                                missing.get_quantile_mw(risk_) + tolerance_mw_));
}

double ShedPolicy::get_unconditional_mw() const {
  const Mixture& total = estimate_.total_mw;
  const double share_mw = (1 + load_drift_per_s * table_age_s_) *
                          std::max(get_unconditional_share_mw(deficit_mw_, elapsed_),
                                   get_look_alike_share_mw(elapsed_));
  if (!estimate_.is_loss_confirmed || share_mw == 0) {
    return 0;
  }
  return total.get_probability_below(share_mw + last_feeder_margin_mw) < unconditional_risk
             ? share_mw
             : std::max(0.0, total.get_quantile_mw(unconditional_risk) - last_feeder_margin_mw);
}

double ShedPolicy::get_unconditional_bound_mw(Duration elapsed) const {
  const double spread = elapsed < unconditional_window ? unconditional_spread : 1;
  const double bound_mw = get_unconditional_share_mw(spread * deficit_mw_, elapsed);
  const double look_alike_mw = get_look_alike_share_mw(elapsed);
  return look_alike_mw == 0 ? bound_mw
                            : std::max({bound_mw, look_alike_spread * look_alike_mw,
                                        look_alike_bound_share * (deficit_mw_ - credit_mw_)});
}

double ShedPolicy::get_look_alike_share_mw(Duration elapsed) const {
  if (elapsed >= look_alike_window || deficit_mw_ < min_late_unconditional_deficit_mw) {
    return 0;
  }
  const double loss_mw =
      std::min(estimate_.total_mw.get_quantile_mw(look_alike_quantile), max_single_loss_mw_);
  return promised_share * std::max(0.0, loss_mw - credit_mw_);
}

double ShedPolicy::get_unconditional_share_mw(double deficit_mw, Duration elapsed) const {
  const double cut_mw = std::max(0.0, deficit_mw - credit_mw_);
  if (elapsed < unconditional_window) {
    return unconditional_share * cut_mw;
  }
  return deficit_mw >= min_late_unconditional_deficit_mw ? late_unconditional_share * cut_mw : 0;
}

bool ShedPolicy::is_cut_abandoned() const {
  const double margin_mw = std::max(abandoned_share * deficit_mw_, min_abandoned_mw) + credit_mw_;
  return deficit_mw_ >= min_abandoned_deficit_mw &&
         estimate_.missing_mw.get_probability_below(margin_mw) < abandoned_risk;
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
