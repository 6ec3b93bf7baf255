// The part of DeficitTracker that sizes disturbances from the power balance and from telemetry.

#include <algorithm>
#include <numeric>

#include "concentrator/incident/deficit_tracker.hpp"

namespace zomara {
namespace {

/// The share by which load wanders in one sample.
constexpr double wander_share = 0.00013;

/// The standard error of a step's flows.
constexpr double flow_error_share = 0.25;

/// A step is constant, or else drifts by one of these shares of its size with each sample.
constexpr std::array drift_shares{0.005, 0.04};
constexpr double drift_log_odds = 4;

/// A loss over about this share of an earlier one has a jump of its own.
constexpr double hidden_loss_share = 0.25;

// Falling voltage relieves load, so a loss can be this many times what frequency shows.
constexpr double max_relief_ratio = 1.35;
constexpr double max_unit_relief_ratio = 2.5;
constexpr double max_evident_relief_ratio = 5;
constexpr double typical_dip_pu = 0.02;  ///< The first ratio allows for this much.
constexpr double max_voltage_exponent = 2;

/// The error of the fall in the swings of earlier steps, as a share of their size.
constexpr double swing_fall_share = 0.5;

/// The balance can exceed the output of a tripped unit by this share, beyond its variance.
constexpr double max_output_error_share = 0.05;

/// Until telemetry shows several trips, the balance must show these shares of their outputs. One
/// trip and a fault can fit as two trips.
constexpr double min_two_trips_share = 0.9;
constexpr double min_several_trips_share = 0.8;

/// Two load switchings can share a jump, and must open nothing.
constexpr double max_switching_pair_mw = 11;

/// One standard error under the measured sum of a trip and a loss that it hides.
constexpr double merged_loss_share = 0.97;

/// On a steady grid, a final size is about as accurate as the course of frequency.
constexpr double oscillation_sigma_ratio = 3;

/// How fast the balance moved before the first step, as in a ramp or a forced oscillation.
double measure_ambient_drift_mw(const std::vector<BalanceRow>& rows, int end_row) {
  constexpr int lag = count_samples(200ms);
  std::vector<double> changes_mw{0};
  for (int row = lag; row < end_row; ++row) {
    if (rows[row].is_valid && rows[row - lag].is_valid) {
      changes_mw.push_back(std::abs(rows[row].get_typical_mw() - rows[row - lag].get_typical_mw()));
    }
  }
  return select_middle(changes_mw) / std::sqrt(lag);
}

/// What the flows say about the size of `disturbance`.
PowerEstimate make_prior(const Disturbance& disturbance, double load_mw, double resolution_mw) {
  const auto& location = disturbance.location;
  // Telemetry names a unit also for a step that has no flows.
  if (!location || location->zone.empty()) {
    return {0, load_mw};
  }
  const double error_mw = location->rival_mw + resolution_mw / 4;
  return disturbance.is_confirmed
             ? PowerEstimate{location->flow_mw,
                             flow_error_share * std::abs(location->flow_mw) + error_mw}
             : PowerEstimate{0, std::abs(location->flow_mw) + error_mw};
}

/// Whether the `measured` step agrees with the `output` of the units that it names.
bool matches_output(const Disturbance& disturbance, const PowerEstimate& measured,
                    const PowerEstimate& output) {
  double sigmas = 1;
  if (disturbance.is_certain_trip()) {
    sigmas = disturbance.is_single_jump() || measured.mean_mw > output.mean_mw ? 3 : 2;
  }
  const double min_share =
      disturbance.location->units.size() == 2 ? min_two_trips_share : min_several_trips_share;
  // A shallow fault at a power station can pass for one of several trips, but fits the flows worse.
  if (disturbance.location->units.size() > 1 && !disturbance.is_reported &&
      (measured.mean_mw < min_share * output.mean_mw ||
       (measured.mean_mw < output.mean_mw &&
        disturbance.location->rival_mw > disturbance.location->flow_mw / 7))) {
    return false;
  }
  return std::abs(measured.mean_mw - output.mean_mw) <
         sigmas * std::hypot(measured.sigma_mw, output.sigma_mw) + output.mean_mw / 10;
}

/// The flows of a stiff bus cannot tell its unit's trip from another loss there. The balance can.
bool refutes_trip(const Disturbance& disturbance, const PowerEstimate& measured,
                  const ShedSchedule& schedule) {
  const std::optional<PowerEstimate>& output = disturbance.get_location().output;
  if (!output || !disturbance.is_confirmed || disturbance.is_certain_trip() ||
      disturbance.location->dropped_mw > 0) {
    return false;
  }
  // A further event falsifies the balance. Only votes permit a round before `confirmation_count`,
  // and they have told the trip from another loss.
  if (disturbance.has_hidden_event ||
      (disturbance.round_index &&
       *disturbance.round_index - disturbance.first_index + 2 < schedule.confirmation_count)) {
    return false;
  }
  const Location& location = *disturbance.location;
  const double sigma_mw = std::hypot(measured.sigma_mw, output->sigma_mw);
  // A flow at another bus explains an excess as a further loss.
  const double excess_mw = measured.mean_mw - (1 + max_output_error_share) * output->mean_mw -
                           std::max(0.0, location.rival_mw - location.line_error_mw);
  return (disturbance.is_single_jump() &&
          output->mean_mw - measured.mean_mw > 3 * sigma_mw + output->mean_mw / 10) ||
         (excess_mw > 0 && location.units.size() == 1 &&
          std::pow(excess_mw / sigma_mw, 2) - location.trip_margin > plausible_cost);
}

/// The part of `size_mw` that a step of the flows, or telemetry, confirms.
double compute_confirmed_mw(const Disturbance& disturbance, double size_mw,
                            const PowerEstimate& initial,
                            const std::optional<PowerEstimate>& output, double ambient_mw) {
  const bool exceeds_ambient =
      size_mw > ambient_mw * (disturbance.last_index - disturbance.first_index + 1);
  double mw =
      (disturbance.is_confirmed && exceeds_ambient) || disturbance.is_reported ? size_mw : 0;
  if (output) {
    mw = std::min(mw, output->mean_mw + 2 * output->sigma_mw);
  } else if (!disturbance.is_reported && disturbance.is_confirmed) {
    mw = std::min(mw, 2 * std::max(0.0, disturbance.location->flow_mw));
  }
  if (disturbance.drift_mw > 0) {
    mw = std::min(mw,
                  disturbance.is_tabled ? output->mean_mw : initial.mean_mw + initial.sigma_mw / 2);
  }
  return mw;
}

/// What is left of an oscillation falsifies the baseline of the balance. The course of frequency
/// needs none, so it completes a loss that no telemetry gives.
void apply_measured_size(Disturbance& loss) {
  if (loss.measured && !loss.is_reported && loss.swing_mw == 0 &&
      loss.size->mean_mw > ShedSchedule::min_loss_mw) {
    const double mw = loss.measured->mean_mw - loss.measured->sigma_mw / 3;
    if (mw > loss.size->mean_mw) {
      loss.size = {std::min(mw, 2 * loss.size->mean_mw), loss.measured->sigma_mw};
    }
  }
}

/// A fault or an oscillation can leave a size less accurate than the course of frequency. The two
/// are then weighted by their variances. Without an oscillation that only raises the size.
void combine_measured_size(Disturbance& loss, bool has_oscillation) {
  // An oscillation that the filter has not found yet shows in the error of the size.
  has_oscillation |=
      loss.measured && loss.size->sigma_mw > oscillation_sigma_ratio * loss.measured->sigma_mw;
  if (!loss.measured || loss.is_unit_trip() || loss.swing_mw > 0 ||
      loss.size->mean_mw <= ShedSchedule::min_loss_mw ||
      loss.measured->sigma_mw >= loss.size->sigma_mw ||
      (!(has_oscillation && loss.is_single_jump()) &&
       loss.measured->mean_mw < loss.size->mean_mw)) {
    return;
  }
  const double gain = 1 / (1 + std::pow(loss.measured->sigma_mw / loss.size->sigma_mw, 2));
  loss.size = {std::lerp(loss.size->mean_mw, loss.measured->mean_mw, gain),
               std::sqrt(gain) * loss.measured->sigma_mw};
}

/// Noise can make the flows of a small loss indistinct. It counts if the balance and the course of
/// frequency both show more than two load switchings.
void confirm_lasting_loss(Disturbance& loss, const PowerEstimate& balance) {
  if (loss.is_single_jump() && !loss.may_reverse && loss.swing_mw == 0 && loss.drift_mw == 0 &&
      loss.oscillation_mw == 0 && !loss.follows_surplus && !loss.is_unit_trip() && loss.measured &&
      loss.get_location().flow_mw > std::max(ShedSchedule::min_loss_mw, balance.mean_mw / 2) &&
      std::min(balance.mean_mw - balance.sigma_mw,
               loss.measured->mean_mw - loss.measured->sigma_mw) > max_switching_pair_mw) {
    loss.is_confirmed = true;
    loss.size = balance;
    loss.growth_mw = 0;
  }
}

}  // namespace

void DeficitTracker::fit_sizes(std::size_t first_open) {
  const SampleIndex now = get_newest_index();
  // A final step stays in the fit if its jumps or its shed are in the baseline of the next one.
  std::size_t first_step = first_open;
  while (first_step > 0 &&
         disturbances_[first_step].first_index - disturbances_[first_step - 1].last_index <
             baseline_count + ShedSchedule::max_fault_count &&
         trace_.find_frame(disturbances_[first_step - 1].first_index - baseline_count) != nullptr) {
    --first_step;
  }
  SampleIndex first = disturbances_[first_step].first_index - baseline_count;
  if (first_step > 0) {
    first = std::max(first, disturbances_[first_step - 1].last_index);
  }
  first = trace_.find_next_index(first);
  std::vector<BalanceRow> rows = make_rows(first);
  const double load_mw = swing_model_->get_load_mw();
  const auto to_row = [first](SampleIndex index) { return static_cast<int>(index - first); };
  std::vector<BalanceStep> steps;
  for (const Disturbance& item : disturbances_) {
    add_errors(item, item.get_magnitude_mw(), first, rows);
    if (item.first_index >= disturbances_[first_step].first_index) {
      // The balance gives only the sum of close steps, so an earlier trip's telemetry sizes the
      // later ones too.
      const bool is_known = &item != &disturbances_.back() && item.is_tabled &&
                            item.get_location().output && item.size && item.size->mean_mw > 0;
      steps.push_back({to_row(item.last_index),
                       is_known ? *item.location->get_net_output(item.size->mean_mw)
                                : make_prior(item, load_mw, get_resolution_mw()),
                       item.drift_mw, item.unobserved_mw,
                       to_row(item.first_index + schedule_.confirmation_count),
                       to_row(get_cut_off_deadline(item) + schedule_.jump_count)});
    }
  }
  const double ambient_mw =
      std::max(wander_share * load_mw,
               measure_ambient_drift_mw(rows, to_row(disturbances_[first_step].first_index)) -
                   noise_share * load_mw / 4);

  // The newest step may go on, as when inverters return or a further loss hides among openings.
  Disturbance& newest = disturbances_.back();
  steps.back().drift_mw = newest.drift_mw = 0;
  BalanceFit fit = filter_balance(rows, steps, ambient_mw);
  for (const double share : drift_shares) {
    steps.back().drift_mw = share * std::max(newest.get_magnitude_mw(), 4 * get_resolution_mw());
    BalanceFit other = filter_balance(rows, steps, ambient_mw);
    if (share == drift_shares.front()) {
      newest.present_mw = other.steps.back().present.mean_mw;
    }
    if (other.log_likelihood > fit.log_likelihood + drift_log_odds) {
      fit = std::move(other);
      newest.drift_mw = steps.back().drift_mw;
    }
  }
  // A loss that hides among the openings changes the size once, which a long window fits better
  // than a lasting drift.
  if (newest.round_index && newest.is_single_jump() && newest.unobserved_mw == 0) {
    BalanceStep& step = steps.back();
    step.drift_mw = 0;
    step.unseen_mw = hidden_loss_share * newest.get_magnitude_mw();
    step.first_unseen_row = to_row(newest.get_settled_index(schedule_) + 1);
    step.last_unseen_row = to_row(*newest.round_index + 2 * schedule_.get_settling_count());
    if (BalanceFit other = filter_balance(rows, steps, ambient_mw);
        other.log_likelihood > fit.log_likelihood + (newest.drift_mw > 0 ? 0 : drift_log_odds) &&
        other.steps.back().present.mean_mw > other.steps.back().initial.mean_mw) {
      fit = std::move(other);
      newest.drift_mw = std::max(newest.drift_mw, drift_shares.front() * newest.get_magnitude_mw());
    }
  }
  if (refutes_trip(newest, fit.steps.back().initial, schedule_)) {
    Location location = *newest.location;
    location.clear_trips();
    newest.is_trip_refuted = true;
    set_location(newest, std::move(location));
    return fit_sizes(first_open);
  }
  for (std::size_t step = first_open - first_step; step < steps.size(); ++step) {
    const std::size_t index = first_step + step;
    const SampleIndex last =
        step + 1 < steps.size() ? disturbances_[index + 1].first_index - onset_margin_count : now;
    Disturbance& item = disturbances_[index];
    set_size(
        item, fit.steps[step], ambient_mw,
        last - item.last_index + 1 < schedule_.confirmation_count
            ? std::nullopt
            : std::optional(std::max(
                  0.0, measure_fall_mw(item, first, std::span(rows).first(last - first + 1)))));
    if (!item.round_index) {
      item.governor_mw =
          rows.back().terms_mw[BalanceRow::governor] - rows.front().terms_mw[BalanceRow::governor];
    }
    item.is_final = index == first_open && item.size &&
                    (now - item.last_index >= max_balance_count ||
                     (has_telemetry_after(item) &&
                      now - item.round_index.value_or(item.last_index) >= full_balance_count));
  }
  if (newest.is_final) {
    newest.measured = measure_deficit(newest.first_index);
    if (newest.measured) {
      // The present imbalance uses no earlier angle, which a gap may have falsified.
      newest.measured->mean_mw =
          std::min(newest.measured->mean_mw, sum_automatic_mw(newest.first_index) +
                                                 measure_imbalance(baseline_count).total_mw +
                                                 newest.measured->sigma_mw);
    }
  }
  const bool has_oscillation = newest.oscillation_mw > 0 || trace_.get_oscillation().is_active();
  if (newest.is_final && has_oscillation) {
    apply_measured_size(newest);
  }
  // The measurement includes the remainder of any earlier step or shed.
  if (newest.is_final && measure_activity_mw(newest.first_index) < get_resolution_mw() &&
      (openings_.empty() || openings_.begin()->first >= newest.first_index)) {
    combine_measured_size(newest, has_oscillation);
  }
  if (newest.is_final && !newest.is_confirmed) {
    confirm_lasting_loss(newest, fit.steps.back().present);
  }
  // After a fault or in the governors' swing, both measurements are too rough for that.
  if (newest.is_final && newest.swing_mw == 0 && newest.is_single_jump() &&
      has_steady_baseline(newest)) {
    add_merged_loss(newest);
  }
}

/// The jump of a small loss can be lost in that of a trip, or among its openings. The balance and
/// the course of frequency then both end above the trip's telemetry.
void DeficitTracker::add_merged_loss(Disturbance& trip) const {
  const std::optional<PowerEstimate>& measured = trip.measured;
  if (!measured || !trip.is_reported || !trip.location->output || trip.hidden_mw > 0) {
    return;
  }
  const double mw = merged_loss_share * std::midpoint(trip.present_mw, measured->mean_mw);
  const double output_mw = trip.is_tabled
                               ? trip.size->mean_mw - trip.growth_mw
                               : std::max(trip.size->mean_mw, trip.location->output->mean_mw);
  // Load switching after the trip must not count.
  if (mw > output_mw + 0.8 * ShedSchedule::min_loss_mw &&
      std::min(trip.present_mw, measured->mean_mw) > output_mw + 0.9 * ShedSchedule::min_loss_mw) {
    trip.size->mean_mw = mw;
    trip.growth_mw = 0;
  }
}

/// The playback takes any movement of the phasors for power, so frequency must have fallen to
/// match.
double DeficitTracker::limit_by_fall_mw(const Disturbance& disturbance, double confirmed_mw,
                                        double fall_mw) const {
  if (!disturbance.is_unit_trip()) {
    // At a weak bus, the voltage of the whole grid can fall instead.
    const Trace& means = trace_.get_means();
    const SampleIndex settled = disturbance.get_settled_index(schedule_);
    // The dip that a fault leaves is no evidence of a loss.
    const float start_pu =
        means.get_point(disturbance.is_single_jump() ? disturbance.get_before_index() : settled)
            .voltage_pu;
    double dip_pu = typical_dip_pu;
    for (SampleIndex index = settled; index <= get_newest_index(); ++index) {
      dip_pu = std::fmax(dip_pu, start_pu - means.get_point(index).voltage_pu);
    }
    // In the swings of an earlier step, the fall is too rough to contradict a close fit.
    const double swing_mw = disturbance.is_confirmed && disturbance.fits_closely()
                                ? swing_fall_share * measure_activity_mw(disturbance.first_index)
                                : 0;
    return max_relief_ratio * fall_mw + swing_mw +
           (disturbance.is_confirmed
                ? max_voltage_exponent * get_load_mw() * (dip_pu - typical_dip_pu)
                : 0);
  }
  const double relief_ratio =
      disturbance.is_evident_trip() || disturbance.location->rival_mw < get_resolution_mw()
          ? max_evident_relief_ratio
          : max_unit_relief_ratio;
  const bool has_fallen =
      disturbance.is_reported ||
      (disturbance.fits_several_trips() && disturbance.is_tabled && is_frequency_low()) ||
      (&disturbance == &disturbances_.back() && is_voltage_declining(disturbance)) ||
      disturbance.size.value_or(PowerEstimate()).mean_mw > confirmed_mw / 2 ||
      relief_ratio * fall_mw >
          confirmed_mw + get_resolution_mw() + measure_activity_mw(disturbance.first_index) / 2;
  return has_fallen ? std::max(max_relief_ratio * fall_mw, confirmed_mw) : 0;
}

/// Does nothing before the schedule allows a size. `fall_mw` is absent until frequency can show
/// one.
void DeficitTracker::set_size(Disturbance& disturbance, const StepEstimate& estimate,
                              double ambient_mw, std::optional<double> fall_mw) {
  const SampleIndex now = get_newest_index();
  const double deviation_hz = trace_.get_sustained_deviation_hz();
  const std::optional<PowerEstimate> output =
      disturbance.get_location().get_net_output(estimate.initial.mean_mw);
  disturbance.is_tabled =
      output && (matches_output(disturbance, estimate.initial, *output) ||
                 (disturbance.is_reported && estimate.initial.mean_mw < output->mean_mw &&
                  (disturbance.round_index || deviation_hz < 0)));
  PowerEstimate size =
      disturbance.is_tabled ? estimate.apply_measurement(*output) : estimate.present;
  const int due_count =
      disturbance.is_single_jump()
          ? schedule_.get_fleet_sample(std::abs(size.mean_mw) / swing_model_->get_inertia(now),
                                       disturbance.is_tabled)
          : schedule_.confirmation_count;
  if (!disturbance.is_over || (!disturbance.size && now - disturbance.last_index + 1 < due_count)) {
    return;
  }
  double confirmed_mw =
      compute_confirmed_mw(disturbance, size.mean_mw, estimate.initial, output, ambient_mw);
  // A tripped unit does not return. Beside another step, a fault and its clearing can imitate one.
  const bool may_be_fault =
      !disturbance.is_reported &&
      (disturbance.swing_mw > 0 || disturbance.get_location().units.size() > 1);
  if (disturbance.is_tabled && disturbance.is_certain_trip() && !may_be_fault &&
      disturbance.unobserved_mw == 0 && disturbance.location->other_mw == 0 &&
      size.mean_mw < output->mean_mw - output->sigma_mw && disturbance.drift_mw > 0) {
    size = *output;
    confirmed_mw = size.mean_mw;
  }
  const bool follows_shed =
      disturbance.round_index ||
      (disturbance.is_outage && now - get_last_shed_index() < ShedSchedule::incident_count);
  disturbance.is_low |= follows_shed ? deviation_hz < -schedule_.surplus_hz : is_frequency_low();
  if (!disturbance.is_low || !fall_mw) {
    size.mean_mw = std::min(size.mean_mw, confirmed_mw);
  }
  if (fall_mw) {
    size.mean_mw = std::min(size.mean_mw, limit_by_fall_mw(disturbance, confirmed_mw, *fall_mw));
  }
  // Load switching is no part of a trip.
  if (output && disturbance.is_certain_trip() &&
      size.mean_mw - 2 * size.sigma_mw - output->mean_mw <
          std::min(ShedSchedule::min_loss_mw, 2 * get_resolution_mw())) {
    size.mean_mw = std::min(size.mean_mw, output->mean_mw + 2 * output->sigma_mw);
  }
  // A balance that once exceeded a reported trip shows no load that dropped with it.
  if (disturbance.is_reported && output && disturbance.unobserved_mw == 0 &&
      disturbance.location->other_mw == 0 && estimate.initial.mean_mw > output->mean_mw &&
      !disturbance.is_tabled && size.mean_mw < output->mean_mw) {
    size = *output;
    confirmed_mw = size.mean_mw;
  }
  // Inverters that have returned stay, although a long window fits them with a slower drift.
  if (disturbance.may_reverse && disturbance.drift_mw > 0 && disturbance.size &&
      !disturbance.is_certain_trip() &&
      disturbance.size->mean_mw < disturbance.get_location().flow_mw / 4 &&
      deviation_hz > -schedule_.surplus_hz) {
    size.mean_mw = std::min(size.mean_mw, std::max(0.0, disturbance.size->mean_mw));
  }
  if (disturbance.hidden_mw > 0) {
    size.mean_mw = disturbance.size->mean_mw;  // Any growth would be the same trip.
  }
  const double step_mw =
      (disturbance.is_tabled ? *output : estimate.initial).mean_mw + size.sigma_mw / 2;
  disturbance.growth_mw = std::max(0.0, size.mean_mw - std::min(confirmed_mw, step_mw));
  if (!disturbance.is_located() && !has_telemetry_after(disturbance)) {
    size.sigma_mw = std::hypot(size.sigma_mw,
                               size.mean_mw * swing_model_->get_largest_unit_inertia(size.mean_mw) /
                                   swing_model_->get_inertia(now) / 2);
  }
  disturbance.size = size;
}

}  // namespace zomara
