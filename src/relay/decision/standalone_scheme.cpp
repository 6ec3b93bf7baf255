#include "relay/decision/standalone_scheme.hpp"

#include <algorithm>

#include "model/trace/power_balance.hpp"

namespace zomara {
namespace {

/// The share of the table that opens when told to: between all and all but the fault budget.
constexpr double responding_share = 0.92;
constexpr double responding_share_sigma = 0.06;

/// With no network, the amount is the tolerance above this quantile of the deficit.
constexpr double over_shed_risk = 0.05;

/// Connected relays shed at least this share of the deficit.
constexpr double fleet_share = 0.95;

/// A conclusion about the network needs this probability.
constexpr double certainty = 0.98;

/// Swings make one bus's RoCoF differ from the grid's by up to 40%.
constexpr double local_rocof_share = 0.7;

/// Once most of a loss is shed, one bus's RoCoF can be this many times the grid's.
constexpr double swing_ratio = 3;

/// Averaging over this time removes most of a swing.
constexpr int emergency_window_count = count_samples(300ms);
constexpr int balance_window_count = count_samples(2s);

/// A connected fleet leaves less than this share of the deficit, with line losses and our error.
constexpr double max_connected_remainder = 0.2;

/// With no network, this share of the deficit may be added to keep frequency in the steady band.
constexpr double max_recovery_share = 0.055;

/// The table position at which staying closed and opening are equally likely to break a promise.
double compute_cut_off_amount_mw(const LossPosterior& posterior) {
  double low_mw = 0;
  double high_mw = posterior.compute_quantile_mw(0.5);
  for (int bit_count = 0; bit_count < 10; ++bit_count) {
    const double mw = (low_mw + high_mw) / 2;
    const double required =
        1 - posterior.compute_probability_below(mw / ShedSchedule::cut_off_share);
    const double forbidden = posterior.compute_probability_below(mw / fleet_share);
    (required > forbidden + 1e-5 ? low_mw : high_mw) = mw;
  }
  return low_mw;
}

/// Local switching moves voltage by about 1% and phase by a third of a degree.
constexpr double switching_pu = 0.014;
constexpr double switching_hz = 0.045;
bool exceeds_switching(const Trace& trace, SampleIndex first, SampleIndex last) {
  const TracePoint& start = trace.get_point(first);
  for (SampleIndex index = first; index <= last; ++index) {
    const TracePoint& point = trace.get_point(index);
    if (!(std::abs(point.deviation_hz - start.deviation_hz) < switching_hz &&
          std::abs(point.voltage_pu - start.voltage_pu) < switching_pu)) {
      return true;
    }
  }
  return false;
}

/// The highest of the newest samples, so that no phase jump can lower it.
double find_sustained_hz(const Trace& trace, int jump_count) {
  double highest_hz = -std::numeric_limits<double>::max();
  int count = 0;
  for (int age = 0; count <= jump_count; ++age) {
    if (age > ShedSchedule::max_fault_count) {
      return 0;
    }
    if (const TracePoint& point = trace.get_point(trace.get_newest_index() - age);
        point.is_valid()) {
      highest_hz = std::max<double>(highest_hz, point.deviation_hz);
      ++count;
    }
  }
  return highest_hz;
}

}  // namespace

std::optional<ShedStep> StandaloneScheme::evaluate_rules(LossIdentifier& identifier,
                                                         const StandaloneInputs& inputs) {
  if (identifier.get_grid_model() == nullptr) {
    return std::nullopt;
  }
  const SampleIndex now = identifier.get_trace().get_newest_index();
  if (incident_ && now - incident_->onset_index > ShedSchedule::incident_count) {
    incident_.reset();
  }
  if (now - inputs.last_shed_index > ShedSchedule::standalone_count) {
    emergency_mw_ = 0;
  }
  // An opening that comes before any cut-off relay's can shows that the fleet was only late.
  const int earliest_count =
      schedule_.jump_count + schedule_.get_visible_count() + schedule_.min_breaker_count;
  if (incident_ && now - incident_->onset_index + 1 < earliest_count) {
    const Trace& trace = identifier.get_trace();
    incident_->is_network_down &=
        inputs.last_opening_index < incident_->onset_index &&
        !(trace.get_point(now).deviation_hz >
          trace.get_point(now - 1).deviation_hz + schedule_.surplus_hz / 4);
  }
  if (std::optional<ShedStep> step = size_identified_loss(identifier, inputs)) {
    return step;
  }
  if (inputs.is_voltage_decaying) {
    return std::nullopt;
  }
  const double emergency_mw = size_emergency(identifier, inputs);
  const double mw =
      std::max({emergency_mw, size_lasting_loss(identifier, inputs),
                size_top_up(identifier.get_trace(), inputs), size_recovery(identifier, inputs)});
  if (!(mw > 0)) {
    return std::nullopt;
  }
  emergency_mw_ += emergency_mw;
  if (incident_) {
    // Other relays may have added less.
    incident_->remainder.mean_mw -= responding_share * mw / 2;
    incident_->remainder.sigma_mw = std::hypot(incident_->remainder.sigma_mw, mw / 2);
  }
  return ShedStep{.mw = mw, .onset_index = incident_ ? incident_->onset_index : now};
}

SwingModel StandaloneScheme::make_swing_model(const LossIdentifier& identifier,
                                              const StandaloneInputs& inputs) const {
  return incident_ ? incident_->model
                   : SwingModel(*identifier.get_grid_model(), identifier.get_units(), options_,
                                inputs.header->load_mw());
}

std::optional<ShedStep> StandaloneScheme::size_identified_loss(LossIdentifier& identifier,
                                                               const StandaloneInputs& inputs) {
  const SampleIndex now = identifier.get_trace().get_newest_index();
  // Signatures describe the grid before the last loss. Only with no network are they still the best
  // guide.
  const bool has_shed =
      now - inputs.last_shed_index < ShedSchedule::incident_count / 2 && emergency_mw_ == 0;
  if (has_shed && !(incident_ && incident_->is_network_down)) {
    return std::nullopt;
  }
  const std::optional<IdentifiedLoss> loss = identifier.find_loss();
  if (!loss || (has_shed && loss->onset_index < inputs.last_shed_index + signature_length)) {
    return std::nullopt;
  }
  const LossPosterior& posterior = loss->posterior;
  const double overdue = posterior.sum_probability(std::mem_fn(&LossComponent::is_overdue));
  const double disturbed = posterior.sum_probability(std::mem_fn(&LossComponent::is_shed));
  const bool is_last_chance = disturbed > certainty || now - loss->onset_index >= signature_length;
  const LossComponent best =
      std::ranges::max(posterior.components, {}, &LossComponent::probability);
  if (overdue < certainty && !is_last_chance) {
    return std::nullopt;
  }
  // Connected relays wait after a fault or a loss of load, so their inaction then proves nothing.
  const bool follows_fault =
      identifier.get_first_jump_index() < loss->onset_index - schedule_.jump_count &&
      exceeds_switching(identifier.get_trace(), identifier.get_first_jump_index() - 1,
                        loss->onset_index - 2);
  const bool follows_surplus = loss->initial_deviation_hz > schedule_.surplus_hz &&
                               now - inputs.last_shed_index > ShedSchedule::overshoot_count;
  const bool is_fleet_shedding = disturbed > certainty && best.is_tabled;
  const bool is_deferred = !has_shed && !is_fleet_shedding && (follows_fault || follows_surplus) &&
                           inputs.last_opening_index < loss->onset_index;
  identifier.clear_onsets();

  const wire::Hypothesis& hypothesis =
      identifier.get_grid_model()->hypotheses(best.hypothesis_index);
  const bool is_large =
      posterior.compute_quantile_mw(0.5) >=
      schedule_.get_standalone_mw(inputs.header->load_mw()) * ShedSchedule::cut_off_share;
  const bool is_network_down = is_large && !is_deferred && overdue > 0.7;
  const double credit_mw = inputs.header->reserve_credit() * inputs.header->dependable_reserve_mw();
  const double deficit_mw = posterior.compute_quantile_mw(0.5);
  ShedStep step{is_large ? compute_cut_off_amount_mw(posterior) : 0, wire::RULE_OWN_BOUND,
                loss->onset_index};
  if (is_network_down) {
    step.mw = std::max(
        step.mw,
        ShedSchedule::max_shed_ratio * posterior.compute_quantile_mw(over_shed_risk) - credit_mw);
  }
  const double sigma_mw =
      (posterior.compute_quantile_mw(0.95) - posterior.compute_quantile_mw(0.05)) / 3.3;
  const bool is_first_loss = !incident_;
  incident_ = Incident{loss->onset_index,
                       make_swing_model(identifier, inputs),
                       deficit_mw,
                       hypothesis.line_loss_share() * deficit_mw,
                       {deficit_mw - responding_share * step.mw,
                        std::hypot(sigma_mw, responding_share_sigma * step.mw)},
                       is_network_down};
  if (hypothesis.has_unit()) {
    step.unit = hypothesis.unit();
    incident_->model.set_trip(hypothesis.unit(), loss->onset_index);
  }
  if (inputs.last_shed_index >= loss->onset_index) {
    step.mw = std::max(0.0, step.mw - emergency_mw_);
  }
  if (is_deferred) {
    incident_->deferred_mw = is_first_loss ? step.mw : 0;
    step.mw = 0;
    incident_->remainder.mean_mw = deficit_mw;
  }
  return step.mw > 0 ? std::optional(step) : std::nullopt;
}

/// A loss that no signature explains, such as one inside a line fault, is sized from its whole
/// fall.
double StandaloneScheme::size_lasting_loss(const LossIdentifier& identifier,
                                           const StandaloneInputs& inputs) {
  const Trace& trace = identifier.get_trace();
  const SampleIndex now = trace.get_newest_index();
  const SampleIndex onset = identifier.get_first_jump_index();
  if (incident_ && incident_->deferred_mw > 0 &&
      now - incident_->onset_index == ShedSchedule::standalone_count) {
    const SampleIndex first = incident_->onset_index;
    // Frequency that had recovered before connected relays acted shows a loss that has ended.
    const double fall_hz_per_s =
        trace.find_fall_hz_per_s(first + emergency_window_count, first + 4 * emergency_window_count)
            .value_or(0);
    const bool has_lasted = inputs.last_opening_index > first || emergency_mw_ > 0 ||
                            (fall_hz_per_s > 0 && trace.get_point(now).deviation_hz < 0);
    const double mw = std::exchange(incident_->deferred_mw, 0) - emergency_mw_;
    return has_lasted ? mw : 0;
  }
  if (now - onset != ShedSchedule::standalone_count || incident_ ||
      (emergency_mw_ == 0 && now - inputs.last_shed_index < ShedSchedule::incident_count)) {
    return 0;
  }
  const auto find_level_hz = [&](SampleIndex index) {
    // Beside a gap, the remaining samples may all belong to a phase jump.
    if (!trace.get_point(index - 2).is_valid() ||
        !trace.get_point(std::min(index + 2, now)).is_valid()) {
      return std::nan("");
    }
    return trace
        .find_median(&TracePoint::deviation_hz, index - schedule_.jump_count,
                     index + schedule_.jump_count)
        .value_or(std::nan(""));
  };
  const double start_hz = find_level_hz(onset - 2 * schedule_.jump_count);
  double depth_hz = 0;
  for (SampleIndex index = onset; index <= now; ++index) {
    depth_hz = std::max(depth_hz, start_hz - find_level_hz(index));
  }
  // No shed can undo a real fall this soon.
  depth_hz = std::min(
      depth_hz,
      2 * (start_hz -
           trace.find_median(&TracePoint::deviation_hz, onset + ShedSchedule::max_fault_count, now)
               .value_or(0)));
  // Connected relays shed in an emergency, which ends the undisturbed fall.
  depth_hz = std::min(depth_hz, schedule_.emergency_fall_hz);
  SampleIndex last = onset;
  while (last < now && !(start_hz - find_level_hz(last) >= 0.9 * depth_hz)) {
    ++last;
  }
  SampleIndex first = last;
  while (first > onset && start_hz - find_level_hz(first - 1) > 0.1 * depth_hz) {
    --first;
  }
  // Shed load raises the voltage above its earlier level. Generation that returns does not.
  const double voltage_rise_pu =
      trace.find_median(&TracePoint::voltage_pu, onset + ShedSchedule::max_fault_count, now)
          .value_or(0) -
      trace.find_median(&TracePoint::voltage_pu, onset - signature_length, onset - 1).value_or(2);
  const bool is_shedding =
      inputs.last_opening_index > onset || emergency_mw_ > 0 ||
      (voltage_rise_pu > switching_pu && last - onset < 2 * ShedSchedule::max_fault_count);
  const bool is_lasting = find_level_hz(now) < options_.steady_minimum_hz - options_.nominal_hz &&
                          last - onset > ShedSchedule::lasting_loss_count * 2 / 3;
  first = std::min(first, last - 2 * schedule_.jump_count);
  if (depth_hz < schedule_.surplus_hz / 2 || !(is_shedding || is_lasting)) {
    return 0;
  }
  const SwingModel model = make_swing_model(identifier, inputs);
  const double fall_hz_per_s =
      (find_level_hz(first) - find_level_hz(last)) / to_seconds((last - first) * sample_period);
  const double inertia = model.get_inertia(now);
  const double deficit_mw =
      fall_hz_per_s * (inertia - model.get_largest_unit_inertia(inertia * fall_hz_per_s) / 4) +
      model.replay_governors(trace)[(first + last) / 2 - trace.get_oldest_index()] +
      model.get_load_mw() * depth_hz / 2 / options_.nominal_hz;
  // The geometric mean of the two shares is equally far from breaking each promise.
  const double share = std::sqrt(ShedSchedule::cut_off_share * fleet_share);
  if (!(deficit_mw > 0.85 * schedule_.get_standalone_mw(inputs.header->load_mw()))) {
    return 0;
  }
  incident_ = Incident{onset, model, deficit_mw, 0, {deficit_mw - emergency_mw_, deficit_mw / 4}};
  return share * std::min(deficit_mw, model.get_largest_rating_mw()) - emergency_mw_;
}

double StandaloneScheme::size_emergency(const LossIdentifier& identifier,
                                        const StandaloneInputs& inputs) const {
  const Trace& trace = identifier.get_trace();
  const SampleIndex now = trace.get_newest_index();
  const SampleIndex first = now - emergency_window_count;
  const double deviation_hz = trace.get_point(now).deviation_hz;
  if (first < inputs.last_shed_index + schedule_.get_settling_count() ||
      !is_emergency(trace, deviation_hz, schedule_)) {
    return 0;
  }
  const double fall_hz_per_s = trace.find_fall_hz_per_s(first, now).value_or(0);
  const double recent_fall_hz = fall_hz_per_s * to_seconds(schedule_.jump_count * sample_period);
  const SwingModel model = make_swing_model(identifier, inputs);
  // No loss of generation exceeds the load.
  const bool is_possible = fall_hz_per_s * model.get_inertia(now) < model.get_load_mw();
  const bool is_first_round = now - inputs.last_shed_index > ShedSchedule::incident_count / 2;
  if (!is_possible ||
      !is_emergency(trace, find_sustained_hz(trace, schedule_.jump_count) - recent_fall_hz,
                    schedule_) ||
      !(is_first_round ||
        schedule_.threatens_minimum(deviation_hz,
                                    incident_ ? fall_hz_per_s / swing_ratio : fall_hz_per_s))) {
    return 0;
  }
  return local_rocof_share * model.bound_imbalance_mw(trace, first);
}

double StandaloneScheme::size_top_up(const Trace& trace, const StandaloneInputs& inputs) {
  const SampleIndex settled_index =
      inputs.last_shed_index + schedule_.get_visible_count() + schedule_.get_settling_count();
  if (!incident_ ||
      trace.get_newest_index() <
          std::max(settled_index, incident_->last_check_index) + balance_window_count) {
    return 0;
  }
  Incident& incident = *incident_;
  incident.last_check_index = trace.get_newest_index();
  const SampleIndex onset = incident.onset_index - schedule_.jump_count;
  const PowerStep step{onset, std::max(settled_index, onset), {0, incident.model.get_load_mw()}};
  PowerEstimate measured =
      fit_power_balance(trace, incident.model,
                        {.first = std::max(trace.get_oldest_index(), onset - balance_window_count),
                         .steps = {step},
                         .disturbance_mw = incident.deficit_mw})[0];
  measured.mean_mw += incident.line_loss_mw;
  measured.sigma_mw =
      std::hypot(measured.sigma_mw, incident.line_loss_mw / 2, 0.03 * incident.deficit_mw);
  if (!incident.is_network_down) {
    const SampleIndex now = trace.get_newest_index();
    const bool is_recovering =
        trace.find_fall_hz_per_s(now - balance_window_count / 2, now) < -schedule_.surplus_hz;
    const bool is_short =
        trace.get_point(now).deviation_hz < -schedule_.surplus_hz &&
        measured.mean_mw - 2 * measured.sigma_mw >
            max_connected_remainder *
                std::max(incident.deficit_mw,
                         1.5 * schedule_.get_standalone_mw(inputs.header->load_mw()));
    // Connected relays may be holding a further loss at one check, but not at two.
    incident.is_network_down =
        std::exchange(incident.was_short, is_short) && is_short && !is_recovering;
    incident.remainder.sigma_mw =
        incident.is_network_down ? measured.mean_mw : incident.remainder.sigma_mw;
  }
  if (!incident.is_network_down) {
    return 0;
  }
  const PowerEstimate& prior = incident.remainder;
  const double gain = 1 / (1 + std::pow(measured.sigma_mw / prior.sigma_mw, 2));
  const double credit_mw = inputs.header->reserve_credit() * inputs.header->dependable_reserve_mw();
  // Each relay's amount only rises, so its errors would add up without this margin.
  const double margin_mw = gain * measured.sigma_mw / 2 + 0.025 * incident.deficit_mw;
  return (std::lerp(prior.mean_mw, measured.mean_mw, gain) - margin_mw - credit_mw) /
         responding_share;
}

/// Connected relays act within a second of leaving the steady band, so this waits for three.
double StandaloneScheme::size_recovery(const LossIdentifier& identifier,
                                       const StandaloneInputs& inputs) {
  const Trace& trace = identifier.get_trace();
  const SampleIndex now = trace.get_newest_index();
  const bool is_low =
      trace.get_point(now).deviation_hz < options_.steady_minimum_hz - options_.nominal_hz;
  low_count_ = is_low ? low_count_ + 1 : 0;
  const SampleIndex first = now - count_samples(1200ms);
  if (incident_ && incident_->is_network_down && now % emergency_window_count == 0 &&
      now - incident_->onset_index > ShedSchedule::incident_count * 2 / 3 &&
      first > inputs.last_shed_index + schedule_.get_settling_count()) {
    const double room_mw = max_recovery_share * incident_->deficit_mw - incident_->recovery_mw;
    const double mw = incident_->model.compute_recovery_mw(
        trace, first, make_incident_goal(incident_->onset_index, now, room_mw));
    incident_->recovery_mw += mw;
    return mw;
  }
  if (low_count_ < count_samples(3s) || low_count_ % count_samples(500ms) != 0 ||
      first < inputs.last_shed_index + schedule_.get_settling_count() ||
      (incident_ && now - incident_->onset_index < ShedSchedule::incident_count / 2)) {
    return 0;
  }
  const SampleIndex deadline = incident_ ? incident_->onset_index + ShedSchedule::incident_count
                                         : now + ShedSchedule::incident_count * 3 / 4;
  return local_rocof_share *
         make_swing_model(identifier, inputs)
             .compute_recovery_mw(trace, first, {std::max(deadline, now + balance_window_count)});
}

}  // namespace zomara
