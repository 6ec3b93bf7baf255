#include "relay/decision/standalone_incident.hpp"

#include <utility>

#include "relay/estimation/fall_measures.hpp"

namespace zomara {
namespace {

/// Over two swings, every bus measures nearly the same imbalance.
constexpr int balance_count = 2 * swing_period_count * 5 / 6;

/// A top-up starts only a small swing, so with no network later measurements take this long.
constexpr int short_balance_count = count_samples(1900ms);

/// The share of the table that does not open: the fault budget.
constexpr double failed_share = 0.1;

// Errors that all relays share, relative to the deficit: of the table and of each other's amounts,
// of a size that no telemetry gives, and of the governor model.
constexpr double table_sigma = 0.045;
constexpr double untabled_sigma = 0.02;
constexpr double governor_sigma = 0.01;

/// The further error of a remainder, relative to a loss with no unit. Its unknown bus changes the
/// line losses and the voltage of the load.
constexpr double unknown_bus_sigma = 0.045;

/// The other relays' amounts differ from this one's by about this share of its own error.
constexpr double disagreement_share = 0.5;

/// Load follows one bus's voltage with about this exponent. That change is no part of the deficit.
constexpr double voltage_exponent = 0.45;
constexpr double voltage_exponent_sigma = 0.3;

/// The simulated surplus of a known unit includes a small change of voltage, and none of this size.
constexpr double max_trip_rise_pu = 0.05;

/// The share of a small change of that voltage that is local switching, and moves no load.
constexpr double switching_share = 0.7;

/// The voltage term explains the rest of the surplus that was simulated for the source.
constexpr double surplus_weight = 0.45;

/// The swing between machines moves a measurement over one period by up to this share of the loss.
constexpr double max_swing_share = 0.1;

/// No relay may have failed, so a top-up needs a measurement of this share of the remainder.
constexpr double min_measured_share = 0.5;

/// A remainder this far from the expected one is as likely to be a further loss, or relays that
/// missed the first.
constexpr double outlier_sigmas = 3;

/// A smaller remainder is further from the edge of the tolerance than a top-up's own error.
constexpr double min_top_up_share = 0.04;

/// A smaller top-up opens one whole feeder, which is as likely to pass the tolerance.
constexpr double min_top_up_feeder_count = 1.5;
constexpr double max_skipped_share = 0.06;  ///< Of the deficit, however large the feeders are.

/// Customers lose slightly less than the deficit on average.
constexpr double margin_share = 0.01;

/// The ranks of a top-up can hold a quarter more than expected, so the next one takes this share.
constexpr double postponed_share = 0.2;

/// With no network, the relays' amounts differ, so the feeders that a top-up opens are a random
/// sample. It leaves the standard deviation of that sample to the next, up to this share.
constexpr double max_postponed_share = 0.35;

// If only the cheapest relays are cut off, they see no fleet for an amount of up to the first share
// of the load. The fleet then completes their shed by up to the second share of the deficit.
constexpr double max_cheapest_share = 0.14;
constexpr double max_completion_share = 0.3;

/// A connected fleet leaves at most the tolerance of 10%, and one swing measures that to 3%.
constexpr double max_connected_share = 0.13;

/// A fleet that sheds late keeps up to this share of the loss to damp the governors' swing.
constexpr double late_cut_share = 0.17;

/// A connected fleet seldom sheds a unit's trip late, so this share then shows that there is none.
constexpr double late_trip_share = 0.05;

/// A connected fleet reaches this quantile of the deficit.
constexpr double order_risk = 0.05;

/// Half of the tolerance may be spent to keep frequency in the steady band.
constexpr double max_recovery_share = 0.05;

}  // namespace

StandaloneIncident::StandaloneIncident(const IdentifiedLoss& loss, SwingModel model,
                                       double dropped_mw, double baseline_mw, bool is_network_down)
    : onset_index_(loss.onset_index),
      model_(std::move(model)),
      deficit_mw_(loss.posterior.compute_quantile_mw(0.5) - dropped_mw),
      deficit_sigma_mw_(loss.posterior.merge_estimates(&LossComponent::get_size).sigma_mw),
      baseline_mw_(baseline_mw),
      is_sized_(deficit_sigma_mw_ < loss.posterior.compute_quantile_mw(0.5) / 2),
      is_late_(loss.posterior.sum_probability(&LossComponent::is_late) > 0.5),
      ordered_mw_((1 - min_top_up_share) * loss.posterior.compute_quantile_mw(order_risk) -
                  dropped_mw),
      tabled_probability_(loss.posterior.sum_probability(&LossComponent::is_tabled)),
      surplus_(loss.posterior.merge_estimates(&LossComponent::surplus)),
      is_network_down_(is_network_down) {
  if (surplus_.sigma_mw == 0) {
    surplus_ = {typical_surplus_share.mean_mw * deficit_mw_,
                typical_surplus_share.sigma_mw * deficit_mw_};
  }
  if (const std::optional<std::uint32_t> unit = loss.posterior.find_best_component().unit) {
    model_.set_trip(*unit, onset_index_);
  }
}

double StandaloneIncident::measure_rise_pu(const Trace& trace, SampleIndex first,
                                           SampleIndex last) const {
  const std::optional<double> voltage_pu = trace.find_median(&TracePoint::voltage_pu, first, last);
  const SampleIndex before = onset_index_ - ShedSchedule::max_fault_count;
  const std::optional<double> earlier_pu =
      trace.find_median(&TracePoint::voltage_pu, before - swing_period_count, before);
  return voltage_pu && earlier_pu ? *voltage_pu - *earlier_pu : 0;
}

double StandaloneIncident::measure_remainder_mw(const RemainderInputs& inputs, SampleIndex first,
                                                SampleIndex last) const {
  const Trace& trace = inputs.trace;
  double rise_pu = measure_rise_pu(trace, first, last);
  // An undervoltage can be local, so it must not make a connected fleet's shed appear short.
  rise_pu = is_network_down_ ? rise_pu - switching_share * std::clamp(rise_pu, -max_switching_pu,
                                                                      max_switching_pu)
                             : std::max(0.0, rise_pu);
  if (is_network_down_) {
    rise_pu *= 1 - tabled_probability_ * std::max(0.0, 1 - std::abs(rise_pu) / max_trip_rise_pu);
  }
  return measure_imbalance_mw(trace, model_, first, last, inputs.schedule.jump_count) +
         surplus_weight * surplus_.mean_mw - voltage_exponent * rise_pu * model_.get_load_mw();
}

double StandaloneIncident::bound_connected_remainder_mw(const RemainderInputs& inputs) const {
  double share = max_connected_share;
  if (is_late_ && is_tabled()) {
    share = late_trip_share;
  } else if (is_late_ && last_check_index_ == 0) {
    share = late_cut_share;
  }
  // A loss that was too small to act on may be one that connected relays leave unshed.
  return std::max(share * deficit_mw_ +
                      std::min(surplus_.sigma_mw, typical_surplus_share.sigma_mw * deficit_mw_),
                  inputs.shed_mw > 0 ? 0 : inputs.schedule.get_unshed_mw(model_.get_load_mw()));
}

double StandaloneIncident::size_top_up(const RemainderInputs& inputs) {
  const ShedSchedule& schedule = inputs.schedule;
  const SampleIndex now = inputs.trace.get_newest_index();
  // Other relays may have added at the last check, so windows do not overlap.
  const SampleIndex settled_index = std::max({inputs.last_shed_index, last_check_index_,
                                              onset_index_ + ShedSchedule::standalone_count / 2}) +
                                    schedule.get_settling_count();
  const int window_count =
      is_network_down_ && last_check_index_ > 0 ? short_balance_count : balance_count;
  // An incident with no size began with a low frequency, and its loss up to a swing earlier.
  const SampleIndex end_index = onset_index_ + ShedSchedule::incident_count -
                                (is_sized_ ? 0 : swing_period_count) -
                                schedule.get_settling_count();
  // A connected fleet needs until the deadline, and a swing more, to complete its shed.
  if (now < settled_index + window_count || now > end_index ||
      (!is_network_down_ && now - onset_index_ < ShedSchedule::incident_count / 2)) {
    return 0;
  }
  const SampleIndex first = now - window_count;
  // Others may have shed within the window, which its last swing then shows.
  const double measured_mw = std::min(measure_remainder_mw(inputs, first, now),
                                      measure_remainder_mw(inputs, now - swing_period_count, now) +
                                          max_swing_share * deficit_mw_) -
                             baseline_mw_;
  if (!is_network_down_) {
    const double max_connected_mw = bound_connected_remainder_mw(inputs);
    // Connected relays may leave a further loss for one half of the window, but not for both.
    const auto is_short = [&](SampleIndex start, SampleIndex end) {
      return measure_remainder_mw(inputs, start, end) - std::max(0.0, baseline_mw_) >
             max_connected_mw;
    };
    is_network_down_ =
        is_short(first, first + swing_period_count) && is_short(now - swing_period_count, now);
    // A tenth of the relays cannot add half of a top-up, so the others have made it too.
    is_network_down_ |= top_up_mw_ > 0 && measured_mw_ - measured_mw > top_up_mw_ / 2;
  }
  const bool is_first = std::exchange(last_check_index_, now) == 0;
  measured_mw_ = measured_mw;
  top_up_mw_ = 0;
  const double expected_mw = deficit_mw_ - (1 - failed_share) * inputs.shed_mw;
  const double expected_variance =
      failed_share * inputs.feeder_mw * inputs.shed_mw +
      std::pow((table_sigma + (1 - tabled_probability_) * untabled_sigma) * deficit_mw_, 2) +
      std::pow(disagreement_share * deficit_sigma_mw_, 2);
  const double voltage_sigma_mw = voltage_exponent_sigma * model_.get_load_mw() *
                                  std::max(0.0, measure_rise_pu(inputs.trace, first, now));
  const double variance = expected_variance + std::pow(surplus_.sigma_mw, 2) +
                          std::pow(governor_sigma * deficit_mw_, 2) +
                          std::pow(voltage_sigma_mw, 2) +
                          std::pow((1 - tabled_probability_) * unknown_bus_sigma * deficit_mw_, 2);
  const double error_mw = measured_mw - expected_mw;
  const double outlier_probability =
      1 / (1 + std::exp((outlier_sigmas * outlier_sigmas - error_mw * error_mw / variance) / 2));
  const double remainder_mw =
      expected_mw + std::lerp(expected_variance / variance, 1, outlier_probability) * error_mw -
      inputs.credit_mw;
  deficit_mw_ += is_network_down_ ? outlier_probability * std::max(0.0, error_mw) : 0;
  const int next_count = is_network_down_ ? short_balance_count : balance_count;
  const bool is_last = now + schedule.get_settling_count() + next_count > end_index;
  double next_share = is_last ? 0 : postponed_share;
  if (is_network_down_ && !is_last && remainder_mw > 0) {
    next_share = std::clamp(std::sqrt(inputs.feeder_mw / remainder_mw), postponed_share,
                            max_postponed_share);
  }
  // The limit in feeders applies to the step, and not to the part that is postponed.
  const double min_feeder_mw = min_top_up_feeder_count * inputs.feeder_mw /
                               std::min(1.0, (1 - next_share) / (1 - postponed_share));
  if (remainder_mw < std::min(min_feeder_mw, max_skipped_share * deficit_mw_) ||
      remainder_mw < (is_network_down_ ? min_top_up_share : 2 * min_top_up_share) * deficit_mw_ ||
      measured_mw < min_measured_share * remainder_mw ||
      (!is_network_down_ && inputs.shed_mw == 0)) {
    return 0;
  }
  // The fleet's completion comes too late in the first window to show in it.
  if (is_first && now - onset_index_ < ShedSchedule::incident_count / 2 &&
      inputs.shed_mw < max_cheapest_share * model_.get_load_mw() &&
      remainder_mw < max_completion_share * deficit_mw_) {
    return 0;
  }
  const double margin_mw = std::max(margin_share * deficit_mw_, next_share * remainder_mw);
  const double mw = (remainder_mw - margin_mw) / (1 - failed_share);
  // Within the fleet's least amount, an opening is in order whether or not the network works. With
  // no network, a relay whose own steps were cautious catches up with the others.
  const double ordered_step_mw =
      (is_late_ && !is_network_down_ ? 1 - late_cut_share : 1) * ordered_mw_ - inputs.shed_mw;
  top_up_mw_ = is_network_down_ ? std::max(mw, ordered_step_mw - inputs.credit_mw)
                                : std::min({mw, measured_mw - surplus_.sigma_mw, ordered_step_mw});
  return top_up_mw_;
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
