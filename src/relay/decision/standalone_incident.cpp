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

// The surplus after an exact shed, over all sources. It applies until a fit has named one.
constexpr double typical_surplus_share = 0.02;
constexpr double typical_surplus_sigma = 0.06;

/// A remainder this far from the expected one is a further loss, or relays that missed the first.
constexpr double outlier_sigmas = 3;

/// A smaller remainder is further from the edge of the tolerance than a top-up's own error.
constexpr double min_top_up_share = 0.04;

/// Customers lose slightly less than the deficit on average.
constexpr double margin_share = 0.01;

/// A connected fleet leaves at most the tolerance of 10%, and one swing measures that to 3%.
constexpr double max_connected_share = 0.13;

/// A connected fleet reaches this quantile of the deficit.
constexpr double order_risk = 0.05;

/// Half of the tolerance may be spent to keep frequency in the steady band.
constexpr double max_recovery_share = 0.05;

}  // namespace

StandaloneIncident::StandaloneIncident(const IdentifiedLoss& loss, SwingModel model,
                                       double dropped_mw, bool is_network_down)
    : onset_index_(loss.onset_index),
      model_(std::move(model)),
      deficit_mw_(loss.posterior.compute_quantile_mw(0.5) - dropped_mw),
      ordered_mw_((1 - min_top_up_share) * loss.posterior.compute_quantile_mw(order_risk) -
                  dropped_mw),
      tabled_probability_(loss.posterior.sum_probability(&LossComponent::is_tabled)),
      surplus_(loss.posterior.merge_estimates(&LossComponent::surplus)),
      is_network_down_(is_network_down) {
  if (surplus_.sigma_mw == 0) {
    surplus_ = {typical_surplus_share * deficit_mw_, typical_surplus_sigma * deficit_mw_};
  }
  if (const std::optional<std::uint32_t> unit = loss.posterior.find_best_component().unit) {
    model_.set_trip(*unit, onset_index_);
  }
}

double StandaloneIncident::size_top_up(const RemainderInputs& inputs) {
  const ShedSchedule& schedule = inputs.schedule;
  const SampleIndex now = inputs.trace.get_newest_index();
  // Other relays may have added at the last check, so windows do not overlap.
  const SampleIndex settled_index = std::max({inputs.last_shed_index, last_check_index_,
                                              onset_index_ + ShedSchedule::standalone_count / 2}) +
                                    schedule.get_settling_count();
  // A connected fleet needs until the deadline, and a swing more, to complete its shed.
  if (now < settled_index + balance_count ||
      (!is_network_down_ && now - onset_index_ < ShedSchedule::incident_count / 2)) {
    return 0;
  }
  last_check_index_ = now;
  const SampleIndex first = now - balance_count;
  const auto measure_remainder_mw = [&](SampleIndex start, SampleIndex end) {
    return measure_imbalance_mw(inputs.trace, model_, start, end, schedule.jump_count) +
           surplus_.mean_mw;
  };
  const double measured_mw = measure_remainder_mw(first, now);
  if (!is_network_down_) {
    // Connected relays may leave a further loss for one half of the window, but not for both.
    const auto is_short = [&](SampleIndex start, SampleIndex end) {
      return measure_remainder_mw(start, end) - surplus_.sigma_mw >
             max_connected_share * deficit_mw_;
    };
    is_network_down_ =
        is_short(first, first + swing_period_count) && is_short(now - swing_period_count, now);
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
  deficit_mw_ += is_network_down_ && is_outlier ? std::max(0.0, measured_mw - expected_mw) : 0;
  if (remainder_mw < (is_network_down_ ? min_top_up_share : 2 * min_top_up_share) * deficit_mw_) {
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
