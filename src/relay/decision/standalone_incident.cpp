#include "relay/decision/standalone_incident.hpp"

#include "relay/estimation/fall_measures.hpp"

namespace zomara {
namespace {

/// Over two swings, every bus measures nearly the same imbalance.
constexpr int balance_count = 2 * swing_period_count * 5 / 6;

/// The share of the table that does not open: the fault budget.
constexpr double failed_share = 0.1;

// Errors that all relays share, relative to the deficit: of the table and of each other's amounts,
// of a size that no telemetry gives, and of the governor model.
constexpr double table_sigma = 0.045;
constexpr double untabled_sigma = 0.02;
constexpr double governor_sigma = 0.01;

/// A remainder this far from the expected one is a further loss, or relays that missed the first.
constexpr double outlier_sigmas = 4;

/// A smaller remainder is further from the edge of the tolerance than a top-up's own error.
constexpr double min_top_up_share = 0.04;

/// Customers lose slightly less than the deficit on average.
constexpr double margin_share = 0.01;

/// A connected fleet leaves at most the tolerance of 10%, and we may measure as much again.
constexpr double max_connected_share = 0.2;

constexpr double order_risk = 0.05;

/// Half of the tolerance may be spent to keep frequency in the steady band.
constexpr double max_recovery_share = 0.05;

}  // namespace

StandaloneIncident::StandaloneIncident(const IdentifiedLoss& loss, SwingModel model,
                                       double dropped_mw, bool is_network_down)
    : onset_index_(loss.onset_index),
      model_(std::move(model)),
      deficit_mw_(loss.posterior.compute_quantile_mw(0.5) - dropped_mw),
      ordered_mw_((1 - max_connected_share / 2) *
                  (loss.posterior.compute_quantile_mw(order_risk) - dropped_mw)),
      tabled_probability_(loss.posterior.sum_probability(&LossComponent::is_tabled)),
      surplus_(loss.posterior.merge_estimates(&LossComponent::surplus)),
      is_network_down_(is_network_down) {
  if (const std::optional<std::uint32_t> unit = loss.posterior.find_best_component().unit) {
    model_.set_trip(*unit, onset_index_);
  }
}

double StandaloneIncident::size_top_up(const RemainderInputs& inputs) {
  const ShedSchedule& schedule = inputs.schedule;
  const SampleIndex now = inputs.trace.get_newest_index();
  // Other relays may correct their amounts until the deadline.
  const SampleIndex settled_index =
      std::max(inputs.last_shed_index, onset_index_ + ShedSchedule::standalone_count / 2) +
      schedule.get_settling_count();
  if (now < std::max(settled_index, last_check_index_) + balance_count) {
    return 0;
  }
  last_check_index_ = now;
  const SampleIndex first = std::max(settled_index, now - 3 * balance_count / 2);
  const double measured_mw =
      measure_imbalance_mw(inputs.trace, model_, first, now, schedule.jump_count) +
      surplus_.mean_mw;
  if (!is_network_down_) {
    const bool is_short = inputs.trace.get_point(now).deviation_hz < -schedule.surplus_hz &&
                          measured_mw > max_connected_share * deficit_mw_;
    // Connected relays may be holding a further loss at one check, but not at two.
    is_network_down_ = std::exchange(was_short_, is_short) && is_short;
  }
  const double expected_mw = deficit_mw_ - (1 - failed_share) * inputs.shed_mw;
  const double expected_variance =
      failed_share * inputs.feeder_mw * inputs.shed_mw +
      std::pow((table_sigma + (1 - tabled_probability_) * untabled_sigma) * deficit_mw_, 2);
  const double variance = expected_variance + std::pow(surplus_.sigma_mw, 2) +
                          std::pow(governor_sigma * deficit_mw_, 2);
  const bool is_outlier =
      std::abs(measured_mw - expected_mw) > outlier_sigmas * std::sqrt(variance);
  const double remainder_mw =
      std::lerp(expected_mw, measured_mw, is_outlier ? 1 : expected_variance / variance) -
      inputs.credit_mw;
  if (remainder_mw <
      (is_network_down_ ? min_top_up_share : max_connected_share / 2) * deficit_mw_) {
    return 0;
  }
  const double mw = (remainder_mw - margin_share * deficit_mw_) / (1 - failed_share);
  // Within the fleet's least amount, an opening is in order whether or not the network works.
  return is_network_down_
             ? mw
             : std::min({mw, measured_mw - surplus_.sigma_mw, ordered_mw_ - inputs.shed_mw});
}

/// The governors' swing can leave the steady band again near the end of the incident.
double StandaloneIncident::size_recovery(const RemainderInputs& inputs) {
  const SampleIndex now = inputs.trace.get_newest_index();
  const SampleIndex first = now - swing_period_count;
  if (!is_network_down_ || now % signature_length != 0 ||
      now - onset_index_ < ShedSchedule::incident_count * 2 / 3 ||
      first < inputs.last_shed_index + inputs.schedule.get_settling_count()) {
    return 0;
  }
  const double room_mw = max_recovery_share * deficit_mw_ - recovery_mw_;
  const double mw = model_.compute_recovery_mw(inputs.trace, first,
                                               make_incident_goal(onset_index_, now, room_mw));
  recovery_mw_ += mw;
  return mw;
}

}  // namespace zomara
