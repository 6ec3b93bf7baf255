#include "relay/decision/standalone_scheme.hpp"

#include <algorithm>

#include "relay/estimation/fall_measures.hpp"
#include "relay/estimation/loss_evidence.hpp"

namespace zomara {
namespace {

/// A cut-off relay must open within this share of a loss.
constexpr double promised_share = 0.6;

/// The amount for a loss of known size. It also covers the promised share of a loss that is a
/// quarter larger, as a neighbouring unit's can be, and stays within what the fleet reserves.
constexpr double own_share = 0.76;

/// The fleet waits for silent relays within 80% of the loss. The rest is for the tables' error.
constexpr double reserved_share = 0.78;

// `own_share` for a late shed, of which the fleet postpones a part: of a unit's trip, and of
// another loss.
constexpr double late_trip_share = 0.72;
constexpr double late_loss_share = ShedSchedule::cut_off_share;

// The positions that connected relays reach, as shares of the deficit: for a loss that they shed on
// schedule, and for one that they have held.
constexpr double fleet_share = 0.95;
constexpr double held_share = 0.8;

/// A loss of this share of the smallest that needs a step may be that large.
constexpr double scheduled_loss_share = 0.88;

/// With no network, the amount is this ratio of the lower quartile of the deficit. It leaves the
/// rest of the tolerance for the last feeder, if no relay has failed.
constexpr double blackout_ratio = 1.07;
constexpr double blackout_quantile = 0.25;

/// The ratio if frequency leaves time for top-ups. One feeder is a larger share of such a loss, and
/// the cheapest relays may be the only ones that are cut off, with none failed.
constexpr double slow_loss_ratio = 1;

/// That ratio after an earlier incident with no network. The model then describes another grid, and
/// its sizes can be a quarter too large.
constexpr double changed_grid_ratio = 0.85;

/// From this multiple of the urgent RoCoF to one more, that ratio rises to `blackout_ratio`.
constexpr double changed_grid_urgency = 1.3;

/// The probability that order is still promised, although the fleet has missed its schedule.
constexpr double late_fleet_probability = 0.1;

/// What a close fit gains by the time of the first openings.
constexpr double spoiled_fit_evidence = 0.5 * signature_length;

/// What a close fit gains in the three samples before a voltage collapse blocks the nearest bus.
constexpr double min_collapse_evidence = 8;

// The risk that an opening in order still causes an over-shed. By the deadline, the fleet may have
// replaced the relay.
constexpr double early_opening_risk = 0.05;
constexpr double late_opening_risk = 0.1;

/// With top-ups for failed relays, a shed reaches this ratio of the loss in the table.
constexpr double max_reach_ratio = 1.25;

/// Top-ups correct a whole amount that is within this ratio of a later size.
constexpr double min_correction_ratio = 1.15;

/// An imbalance within this share of the load is switching or the wander of demand.
constexpr double min_surplus_share = 0.01;

/// A load step changes the net deficit of a loss that follows within this time.
constexpr int net_step_count = count_samples(2s);

/// One bus can size returning load at this ratio of the surplus that it measured.
constexpr double max_return_ratio = 2.5;

/// A size with a larger error comes from a swing, and not from a step.
constexpr double max_relative_sigma = 0.3;

/// The error of a deficit that is known only from a round.
constexpr double round_relative_sigma = 0.2;

/// Swings make one bus's RoCoF differ from the grid's by up to 40%.
constexpr double local_rocof_share = 0.7;

/// While connected relays may be holding a loss, an emergency begins this share of the way from the
/// end of their hold to the minimum frequency. One bus can lead the others by that much.
constexpr double emergency_share = 0.35;

/// Averaging over this time removes most of a fast swing.
constexpr int emergency_window_count = count_samples(300ms);

/// A fall has an urgency once it has used `fall_share` of the way to the minimum frequency, and
/// would reach that within `horizon_s`.
struct UrgencyLimit {
  double fall_share = 0;
  double horizon_s = 0;
};
constexpr UrgencyLimit no_network_limit{0.25, 1.5};
constexpr UrgencyLimit hold_limit{0.52, 1};
constexpr UrgencyLimit critical_limit{0.625, 0.6};
/// An opening in the substation may be the fleet's, which needs this long to stop the fall.
constexpr UrgencyLimit critical_limit_after_opening{0.73, 0.6};

/// The fleet's hold has ended when a loss, with no relief by voltage, would have used this share
/// of the way to the minimum frequency.
constexpr double hold_end_share = 0.66;

// After a shed, one bus can swing this share of the way to the minimum frequency below its earlier
// trough with no further loss. Beyond the second share, there is no time to tell.
constexpr double trough_margin_share = 0.08;
constexpr double max_trough_share = 0.8;

double get_credit_mw(const wire::TableHeader& header) {
  return header.reserve_credit() * header.dependable_reserve_mw();
}

bool is_vague(const LossPosterior& posterior) {
  const PowerEstimate size = posterior.merge_estimates(&LossComponent::get_size);
  return size.sigma_mw > max_relative_sigma * size.mean_mw;
}

double select_own_share(const LossComponent& loss) {
  if (!loss.is_late) {
    return own_share;
  }
  return loss.is_tabled ? late_trip_share : late_loss_share;
}

/// The table position at which staying closed and opening are equally likely to break a promise.
/// No opening is required for a loss under `min_loss_mw`, or beyond what the fleet sheds.
/// `is_answered` means that others have shed for the loss, whatever `dropped_mw` offsets.
double compute_cut_off_amount_mw(const LossPosterior& posterior, double min_loss_mw,
                                 double dropped_mw, bool is_answered, double opening_risk) {
  const bool is_certain = posterior.evidence > certain_evidence;
  // The fleet replaces a relay beyond its reserve. There, a larger unit with an exact size requires
  // only the promised share.
  const double reserved_mw = reserved_share * posterior.compute_quantile_mw(0.5);
  double low_mw = 0;
  double high_mw = posterior.compute_quantile_mw(0.5);
  for (int bit_count = 0; bit_count < 10; ++bit_count) {
    const double mw = (low_mw + high_mw) / 2;
    double required = 0;
    double forbidden = 0;
    for (const LossComponent& loss : posterior.components) {
      const double required_share =
          mw > reserved_mw && loss.is_tabled ? ShedSchedule::cut_off_share : select_own_share(loss);
      const double requiring_mw = std::max(mw / required_share, min_loss_mw);
      const double share = loss.returned_mw > complete_return_share * loss.mean_mw
                               ? 0
                               : (loss.is_late ? held_share : fleet_share) *
                                     (1 - (dropped_mw + loss.returned_mw) / loss.mean_mw);
      forbidden +=
          (loss.is_overdue && (loss.is_tabled || is_certain) ? late_fleet_probability : 1) *
          loss.probability *
          (opening_risk + (share > 0 ? loss.compute_probability_below(mw / share) : 1));
      if (share > promised_share || (loss.returned_mw == 0 ? is_answered : share > 0)) {
        required += loss.probability * (1 - loss.compute_probability_below(requiring_mw));
      }
    }
    (required > forbidden ? low_mw : high_mw) = mw;
  }
  return low_mw;
}

bool may_be_returning_load(const LossPosterior& posterior, double dropped_mw) {
  return posterior.compute_quantile_mw(0.5) < max_return_ratio * dropped_mw &&
         posterior.sum_probability(&LossComponent::is_tabled) < certainty;
}

/// Whether a breaker of the substation, or a jump of frequency, shows a shed for `loss`.
bool has_seen_shed(const IdentifiedLoss& loss, const SampleHistory& history) {
  return history.opening_index >= loss.onset_index ||
         loss.posterior.sum_probability(&LossComponent::is_shed) > certainty;
}

/// The sample by which inertia alone lets `loss` lower the grid's frequency by `fall_hz`.
SampleIndex predict_fall_index(const IdentifiedLoss& loss, SwingModel model, double fall_hz) {
  if (const std::optional<std::uint32_t> unit = loss.posterior.find_best_component().unit) {
    model.set_trip(*unit, loss.onset_index);
  }
  const double mw = std::max(loss.posterior.compute_quantile_mw(0.5), 1.0);
  return loss.onset_index +
         count_samples(from_seconds(fall_hz * model.get_inertia(loss.onset_index) / mw));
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

/// One bus cannot tell a distant fault from local switching, so any fall of voltage counts.
bool may_follow_fault(const Trace& trace, SampleIndex onset, int jump_count) {
  for (int age = jump_count; age <= ShedSchedule::max_fault_count; ++age) {
    const SampleIndex index = onset - age;
    if (trace.get_point(index).is_jump &&
        trace.get_point(index - 1).voltage_pu - trace.get_point(index + jump_count - 1).voltage_pu >
            VoltageDip::min_fault_pu / 3) {
      return true;
    }
  }
  return false;
}

/// Openings that are too small to show as a jump spoil a fit. Neither an oscillation nor a line
/// fault explains it if frequency has left the steady band's inner half and the voltage has had no
/// dip.
bool is_fit_spoiled_by_openings(const IdentifiedLoss& loss, const Trace& trace,
                                const ShedSchedule& schedule) {
  const double dip_pu = trace.get_point(loss.onset_index - schedule.jump_count).voltage_pu -
                        trace.get_point(loss.onset_index + schedule.jump_count).voltage_pu;
  return loss.posterior.evidence > spoiled_fit_evidence &&
         (dip_pu < max_switching_pu ||
          loss.posterior.sum_probability(&LossComponent::is_tabled) > 0.5) &&
         find_sustained_hz(trace, schedule.jump_count) < -schedule.low_fall_hz / 2 &&
         !find_voltage_dip(trace, loss.onset_index - signature_length, schedule.jump_count)
              .is_fault();
}

/// Whether a line fault that began with `loss` can explain its signature. The clearing of such a
/// fault passes for a shed, while connected relays wait for the generation to return.
bool may_hide_fault(const IdentifiedLoss& loss, const Trace& trace, int jump_count) {
  const LossPosterior& posterior = loss.posterior;
  return posterior.evidence < certain_evidence &&
         posterior.sum_probability(&LossComponent::is_tabled) < 0.5 &&
         find_voltage_dip(trace, loss.onset_index - jump_count, jump_count).is_fault();
}

}  // namespace

double StandaloneScheme::get_late_fall_hz() const {
  return std::lerp(schedule_.hold_fall_hz, options_.nominal_hz - options_.minimum_hz,
                   emergency_share);
}

void StandaloneScheme::record_shed(SampleIndex index, double mw, double absent_mw) {
  if (mw > 0 || absent_mw > 0) {
    sheds_mw_.push_back({index, mw, absent_mw});
  }
}

double StandaloneScheme::sum_shed_mw(SampleIndex first, double Shed::*part) const {
  double sum_mw = 0;
  for (const Shed& shed : sheds_mw_) {
    sum_mw += shed.index >= first ? shed.*part : 0;
  }
  return sum_mw;
}

double StandaloneScheme::compute_load_mw(const StandaloneInputs& inputs, SampleIndex onset) const {
  const double load_mw = inputs.header->load_mw();
  // Rough amounts can add up to more than was shed.
  return load_mw - std::min(std::max(0.0, inputs.shed_mw - sum_shed_mw(onset)), load_mw / 2);
}

SampleIndex StandaloneScheme::get_last_shed_index() const {
  return sheds_mw_.empty() ? to_sample_index(distant_past) : sheds_mw_.back().index;
}

SwingModel StandaloneScheme::make_swing_model(const LossIdentifier& identifier,
                                              const StandaloneInputs& inputs,
                                              SampleIndex onset) const {
  return incident_ ? incident_->get_model()
                   : SwingModel(*identifier.get_grid_model(), identifier.get_units_before(onset),
                                options_, compute_load_mw(inputs, onset));
}

void StandaloneScheme::read_sample(const Trace& trace, const SampleHistory& history) {
  const SampleIndex now = trace.get_newest_index();
  falls_.read_sample(trace, history.opening_index, history.undervoltage_index);
  std::erase_if(sheds_mw_,
                [&](const auto& shed) { return now - shed.index > ShedSchedule::overshoot_count; });
  if (!incident_) {
    return;
  }
  const SampleIndex onset = incident_->get_onset_index();
  // An opening that comes before any cut-off relay's can shows that the fleet was only late.
  if (now - onset + 1 <
          schedule_.jump_count + schedule_.get_visible_count() + schedule_.min_breaker_count &&
      (history.opening_index >= onset ||
       trace.get_point(now).deviation_hz > trace.get_point(now - 1).deviation_hz + min_fall_hz)) {
    incident_->record_fleet_opening();
  }
  if (now - onset > ShedSchedule::incident_count) {
    was_network_down_ = incident_->is_network_down();
    incident_.reset();
  }
}

std::optional<ShedStep> StandaloneScheme::evaluate_rules(LossIdentifier& identifier,
                                                         const StandaloneInputs& inputs) {
  if (identifier.get_grid_model() == nullptr) {
    return std::nullopt;
  }
  const SampleIndex now = identifier.get_trace().get_newest_index();
  adopt_fleet_loss(identifier, inputs);
  adopt_imbalance(identifier, inputs);
  std::optional<ShedStep> step = size_identified_loss(identifier, inputs);
  if (!step && !inputs.is_voltage_decaying) {
    step = size_fall(identifier, inputs);
  }
  if (!step && !inputs.is_voltage_decaying) {
    step = {.mw = std::max(size_emergency(identifier, inputs), size_recovery(identifier, inputs)),
            .onset_index = incident_ ? incident_->get_onset_index() : now};
    if (incident_) {
      const wire::TableHeader& header = *inputs.header;
      const RemainderInputs remainder{
          identifier.get_trace(), schedule_,
          get_last_shed_index(),  sum_shed_mw(step->onset_index) * inputs.load_ratio,
          get_credit_mw(header),  header.load_mw() / std::max(header.feeder_count(), 1U)};
      step->mw = std::max(
          {step->mw, incident_->size_top_up(remainder), incident_->size_recovery(remainder)});
    }
    step->mw /= inputs.load_ratio;
  }
  if (!step || !(step->mw > 0)) {
    return std::nullopt;
  }
  record_shed(now, step->mw);
  return step;
}

std::optional<ShedStep> StandaloneScheme::size_voltage_collapse(LossIdentifier& identifier,
                                                                const StandaloneInputs& inputs) {
  const SampleIndex now = inputs.history.undervoltage_index;
  const std::optional<IdentifiedLoss> loss = identifier.find_interrupted_loss();
  if (!loss || now - loss->onset_index >= ShedSchedule::standalone_count ||
      loss->onset_index < inputs.history.resumption_index + swing_period_count ||
      loss->onset_index < get_last_shed_index() + signature_length ||
      loss->posterior.evidence < min_collapse_evidence ||
      loss->posterior.sum_probability(&LossComponent::is_tabled) < certainty) {
    return std::nullopt;
  }
  identifier.clear_onsets();
  // The trace cannot show whether others have shed, so the relay stays within their amount.
  std::optional<ShedStep> step = start_incident(
      *loss, make_swing_model(identifier, inputs, loss->onset_index), false, identifier, inputs);
  if (step) {
    record_shed(now, step->mw);
  }
  return step;
}

/// A relay that was cut off between rounds measures the remainder, as it does for its own losses.
void StandaloneScheme::adopt_fleet_loss(const LossIdentifier& identifier,
                                        const StandaloneInputs& inputs) {
  // Its own fit comes first, at the deadline.
  const SampleIndex age =
      fleet_loss_ ? identifier.get_trace().get_newest_index() - fleet_loss_->onset_index : 0;
  if (age <= ShedSchedule::standalone_count) {
    return;
  }
  const ShedStep step = *std::exchange(fleet_loss_, std::nullopt);
  if (incident_ || age > ShedSchedule::incident_count / 2 ||
      step.mw < schedule_.get_standalone_mw(inputs.header->load_mw()) / 2) {
    return;
  }
  const LossComponent loss{.probability = 1,
                           .mean_mw = step.mw,
                           .sigma_mw = round_relative_sigma * step.mw,
                           .unit = step.unit};
  SwingModel model = make_swing_model(identifier, inputs, step.onset_index);
  incident_.emplace(IdentifiedLoss{step.onset_index, {.components = {loss}}}, std::move(model), 0,
                    0, false);
}

/// With no network, a relay that has identified no loss still takes part in its top-ups.
void StandaloneScheme::adopt_imbalance(const LossIdentifier& identifier,
                                       const StandaloneInputs& inputs) {
  const Trace& trace = identifier.get_trace();
  const SampleIndex now = trace.get_newest_index();
  if (incident_ || !was_network_down_ || now % signature_length != 0 ||
      find_sustained_hz(trace, schedule_.jump_count) > -schedule_.low_fall_hz) {
    return;
  }
  const SampleIndex onset = now - swing_period_count / 2;
  SwingModel model = make_swing_model(identifier, inputs, onset);
  const auto measure_mw = [&](SampleIndex last) {
    return measure_imbalance_mw(trace, model, last - swing_period_count, last,
                                schedule_.jump_count);
  };
  const double baseline_mw = measure_mw(onset - swing_period_count);
  const double mw = measure_mw(now) - std::max(0.0, baseline_mw);
  if (mw > schedule_.get_unshed_mw(model.get_load_mw())) {
    const LossComponent loss{.probability = 1, .mean_mw = mw, .sigma_mw = mw};
    incident_.emplace(IdentifiedLoss{onset, {.components = {loss}}}, std::move(model), 0,
                      baseline_mw, true);
  }
}

/// `is_overdue` means that connected relays did not shed `loss` when they should have.
std::optional<ShedStep> StandaloneScheme::start_incident(const IdentifiedLoss& loss,
                                                         SwingModel model, bool is_overdue,
                                                         LossIdentifier& identifier,
                                                         const StandaloneInputs& inputs) {
  const Trace& trace = identifier.get_trace();
  const wire::TableHeader& header = *inputs.header;
  const LossPosterior& posterior = loss.posterior;
  const SampleIndex first = loss.onset_index - 2 * schedule_.jump_count;
  // A surplus before the loss is load that has dropped, unless a shed has caused it.
  const auto measure_surplus_mw = [&](SampleIndex last) {
    return -measure_imbalance_mw(trace, model, last - swing_period_count / 2, last,
                                 schedule_.jump_count);
  };
  const double surplus_mw = measure_surplus_mw(first);
  double dropped_mw = surplus_mw;
  // An older surplus offsets only a loss that may be its end. That of a manual shed has no end.
  const double older_mw = std::max(0.0, measure_surplus_mw(first - net_step_count));
  const double opened_mw = std::min(older_mw, inputs.opened_mw);
  dropped_mw -= may_be_returning_load(posterior, surplus_mw - opened_mw) ? opened_mw : older_mw;
  if (dropped_mw < min_surplus_share * header.load_mw() ||
      (!sheds_mw_.empty() && sheds_mw_.front().index < first)) {
    dropped_mw = 0;
  }
  // The loss may then be that load's return.
  const bool is_answered = has_seen_shed(loss, inputs.history);
  if (dropped_mw > 0 && !is_answered &&
      find_sustained_hz(trace, schedule_.jump_count) > -schedule_.low_fall_hz) {
    return std::nullopt;
  }
  const double min_loss_mw = std::max(schedule_.get_standalone_mw(header.load_mw()),
                                      ShedSchedule::min_loss_mw / ShedSchedule::cut_off_share);
  // Connected relays keep to no schedule for a smaller loss.
  const bool is_fleet_absent =
      is_overdue && dropped_mw == 0 &&
      posterior.compute_quantile_mw(0.5) > scheduled_loss_share * min_loss_mw;
  const bool is_late = trace.get_newest_index() - loss.onset_index > swing_period_count;
  const double inertia = model.get_inertia(first);
  // The fleet offsets only the part of a drop that would raise frequency too far.
  const double offset_mw =
      std::max(0.0, dropped_mw - (is_answered ? schedule_.get_safe_surplus_mw(inertia) : 0));
  // A prompt shed may be that of a smaller loss, in which the fleet replaces silent relays at once.
  const double min_median_share = posterior.sum_probability(&LossComponent::is_overdue) > 0.5
                                      ? ShedSchedule::undersized_share
                                      : held_share;
  // A local oscillation can imitate a small loss, but neither its shed nor a lasting low frequency.
  const bool may_be_undersized =
      posterior.compute_quantile_mw(0.5) > min_median_share * min_loss_mw && !is_vague(posterior) &&
      !was_network_down_ && (!incident_ || incident_->get_deficit_mw() > min_loss_mw / 2) &&
      (is_answered || measure_trough_hz(trace, loss.onset_index, schedule_.jump_count) <
                          -schedule_.low_fall_hz / 2);
  const double min_size_mw =
      (may_be_undersized ? ShedSchedule::undersized_share : fleet_share) * min_loss_mw;
  double mw = compute_cut_off_amount_mw(posterior, min_size_mw, offset_mw, is_answered,
                                        is_late ? late_opening_risk : early_opening_risk);
  // The table understates load that has risen, but it alone defines the promised share.
  const double load_ratio = std::max(1.0, inputs.load_ratio);
  if (is_fleet_absent) {
    mw = std::max(mw / load_ratio,
                  std::min(mw, ShedSchedule::cut_off_share * posterior.compute_quantile_mw(0.5)));
  }
  // `mw` is a position in the table, and rounds have passed the absent relays' positions too.
  const double earlier_mw = sum_shed_mw(first) + sum_shed_mw(first, &Shed::absent_mw);
  const double tabled = posterior.sum_probability(&LossComponent::is_tabled);
  // Only telemetry raises an earlier whole amount. The larger of two rough sizes is too large.
  if (is_fleet_absent &&
      (earlier_mw == 0 || !is_network_down() ||
       (tabled > 1 - blackout_quantile && !(incident_ && incident_->is_tabled())))) {
    const double quartile_mw = posterior.compute_quantile_mw(blackout_quantile);
    const double slow_ratio = was_network_down_ ? changed_grid_ratio : slow_loss_ratio;
    // Once a share has been shed, possibly by a late fleet, the rest leaves time too.
    const bool is_partly_shed = earlier_mw > 0 && !is_network_down();
    const double urgent_mw = schedule_.urgent_hz_per_s * inertia;
    double weight = quartile_mw < urgent_mw ? 0 : 1;
    if (was_network_down_) {
      // Only telemetry, or a net deficit that leaves no time for top-ups, justifies the full ratio.
      weight = std::clamp((quartile_mw - surplus_mw) / urgent_mw - changed_grid_urgency,
                          std::min(tabled, 1.0), 1.0);
    }
    const double ratio = std::lerp(slow_ratio, blackout_ratio, is_partly_shed ? 0 : weight);
    // Cheaper ranks may not share a fall of this feeder's load, so only top-ups allow for that.
    mw = std::max(mw, (ratio * quartile_mw - get_credit_mw(header)) / load_ratio);
  }
  // A loss that needs no step yet is still an incident, because its remainder may show that it
  // does.
  if (mw > 0) {
    identifier.record_trip(posterior.find_best_component().unit, loss.onset_index);
  } else if (incident_) {
    return std::nullopt;
  }
  const double correction_ratio =
      min_correction_ratio / (was_network_down_ ? changed_grid_ratio : 1);
  const double min_mw = earlier_mw * (is_network_down() ? correction_ratio : 1 / certainty);
  // A fleet that has begun on schedule completes the shed, even if the fall became critical.
  // Only telemetry bounds the top-ups of a relay that assumes otherwise.
  const bool has_fleet_begun = has_shed_in_incident() && !is_network_down() &&
                               !incident_->is_late() && !incident_->is_tabled();
  // A further loss of an incident includes the remainder of the earlier one.
  const double baseline_mw =
      has_shed_in_incident() ? incident_->get_baseline_mw() : dropped_mw - surplus_mw;
  // If only the cheapest relays are cut off, the fleet replaces them in a small loss.
  const bool is_small = posterior.compute_quantile_mw(0.5) < held_share * min_loss_mw;
  incident_.emplace(loss, std::move(model), dropped_mw, baseline_mw,
                    (is_fleet_absent && !has_fleet_begun) || (was_network_down_ && !is_small));
  // A step restarts the measurement of the remainder, so a negligible one is left out.
  if (mw <= min_mw) {
    return std::nullopt;
  }
  return ShedStep{mw - earlier_mw, wire::RULE_OWN_BOUND, loss.onset_index,
                  posterior.find_best_component().unit};
}

/// Acts once the fleet's openings have come on schedule, or are overdue.
std::optional<ShedStep> StandaloneScheme::size_identified_loss(LossIdentifier& identifier,
                                                               const StandaloneInputs& inputs) {
  const Trace& trace = identifier.get_trace();
  const SampleIndex now = trace.get_newest_index();
  // Signatures describe the grid before the last loss. Only with no network are they still the best
  // guide.
  const bool has_shed = now - get_last_shed_index() < ShedSchedule::incident_count / 2;
  if (has_shed && !(incident_ && incident_->is_network_down())) {
    return std::nullopt;
  }
  const std::optional<IdentifiedLoss> loss = identifier.find_loss();
  if (!loss || loss->onset_index < get_last_shed_index() + signature_length ||
      loss->onset_index < std::max(inputs.history.resumption_index, inputs.history.outage_index) +
                              swing_period_count) {
    return std::nullopt;
  }
  const LossPosterior& posterior = loss->posterior;
  const double overdue = posterior.sum_probability(&LossComponent::is_overdue);
  // With no network, a fall that leaves no time need not wait for the fleet's openings.
  const bool is_critical =
      is_network_down() && now - loss->onset_index > schedule_.confirmation_count &&
      schedule_.threatens_minimum(
          0, posterior.compute_quantile_mw(blackout_quantile) /
                 make_swing_model(identifier, inputs, loss->onset_index).get_inertia(now));
  if (!is_critical && overdue < certainty &&
      posterior.sum_probability(&LossComponent::is_shed) < certainty &&
      now - loss->onset_index < signature_length) {
    return std::nullopt;
  }
  // The voltage step of a fault's clearing is complete only after a whole phasor window.
  if (!is_critical && !is_network_down() && inputs.history.opening_index <= loss->onset_index &&
      posterior.sum_probability(&LossComponent::is_tabled) < 0.5 &&
      posterior.sum_probability(&LossComponent::is_shed) > 0.5 &&
      now - loss->onset_index <
          posterior.find_best_component().shed_sample + schedule_.jump_count - 1) {
    return std::nullopt;
  }
  identifier.clear_onsets();
  // Connected relays wait after a fault, and its clearing can pass for their openings.
  const bool follows_fault =
      may_follow_fault(trace, loss->onset_index, schedule_.jump_count) ||
      inputs.history.undervoltage_index >= loss->onset_index - ShedSchedule::max_fault_count;
  const bool is_on_schedule =
      is_critical || overdue + posterior.sum_probability(&LossComponent::is_scheduled) > 0.5;
  const bool is_close =
      is_close_fit(*loss, now) || is_fit_spoiled_by_openings(*loss, trace, schedule_);
  const bool has_opening = inputs.history.opening_index > loss->onset_index;
  const bool is_confirmed =
      (loss->has_fallen || has_seen_shed(*loss, inputs.history)) &&
      (has_opening || is_network_down() || !may_hide_fault(*loss, trace, schedule_.jump_count));
  // An opening in the substation outweighs any one doubt.
  const int support_count =
      int{is_close} + int{!follows_fault} + int{is_on_schedule} + int{has_opening};
  SwingModel model = make_swing_model(identifier, inputs, loss->onset_index);
  const bool is_trusted =
      is_confirmed && (has_shed || support_count >= 3) &&
      is_loss_within_bound(*loss, identifier, model, schedule_, has_opening || is_network_down());
  if (!has_shed) {
    falls_.add_signature(*loss, is_trusted, trace);
  }
  if (!is_trusted) {
    return std::nullopt;
  }
  // Connected relays are also late for a loss in the swing of an earlier event.
  const bool is_steady =
      measure_swing_hz(trace, loss->onset_index - 1, schedule_.jump_count) < min_fall_hz;
  // Only a round opens a breaker this early, although a distant bus may see no jump from it.
  const SampleIndex opening_delay = inputs.history.first_opening_index - loss->onset_index;
  const bool has_fleet_opening =
      opening_delay > 0 && opening_delay < schedule_.jump_count + schedule_.get_visible_count();
  const bool is_overdue =
      overdue > 1 - blackout_quantile && (is_network_down() || (is_steady && !has_fleet_opening));
  return start_incident(*loss, std::move(model), has_shed || is_critical || is_overdue, identifier,
                        inputs);
}

FallUrgency StandaloneScheme::classify_fall(const Trace& trace,
                                            const SampleHistory& history) const {
  const SampleIndex now = trace.get_newest_index();
  const double sustained_hz = find_sustained_hz(trace, schedule_.jump_count);
  if (sustained_hz > -schedule_.low_fall_hz) {
    return FallUrgency::none;
  }
  const double fall_hz_per_s =
      trace.find_fall_hz_per_s(now - emergency_window_count, now).value_or(0);
  const double fall_hz =
      fall_hz_per_s * to_seconds(schedule_.jump_count * sample_period) - sustained_hz;
  const double max_fall_hz = options_.nominal_hz - options_.minimum_hz;
  const auto is_past = [&](const UrgencyLimit& limit) {
    return fall_hz > limit.fall_share * max_fall_hz &&
           fall_hz + fall_hz_per_s * limit.horizon_s > max_fall_hz;
  };
  if (is_past(now - history.opening_index < ShedSchedule::standalone_count
                  ? critical_limit_after_opening
                  : critical_limit)) {
    return FallUrgency::critical;
  }
  return is_past(was_network_down_ ? no_network_limit : hold_limit) ? FallUrgency::past_hold
                                                                    : FallUrgency::none;
}

/// Sizes a fall that no signature has, or corrects a size that was too small. It waits until the
/// deadline, unless frequency leaves no time.
std::optional<ShedStep> StandaloneScheme::size_fall(LossIdentifier& identifier,
                                                    const StandaloneInputs& inputs) {
  const Trace& trace = identifier.get_trace();
  if (!falls_.has_fall() || inputs.distance_mw <= 0) {
    return std::nullopt;
  }
  // A relay that has acted fits the fall early only to raise its share to the whole amount.
  const FallUrgency urgency = classify_fall(trace, inputs.history);
  const bool is_early =
      falls_.raise_urgency(urgency, trace.get_newest_index()) &&
      (!has_shed_in_incident() || (urgency == FallUrgency::critical && !is_network_down()));
  if (!is_early && !falls_.is_due(trace.get_newest_index())) {
    return std::nullopt;
  }
  // The fit describes only the first loss of an incident. The fleet has replaced a paused relay.
  const SampleIndex first =
      trace.get_newest_index() - ShedSchedule::standalone_count - schedule_.get_settling_count();
  if (inputs.history.resumption_index + swing_period_count > first ||
      (!is_early && inputs.history.outage_index + swing_period_count > first) ||
      sum_shed_mw(first - ShedSchedule::incident_count / 2) > sum_shed_mw(first)) {
    return std::nullopt;
  }
  SwingModel model(*identifier.get_grid_model(), identifier.get_units_before(first), options_,
                   compute_load_mw(inputs, first));
  // The fit is costly, so a relay that no plausible loss reaches leaves it out.
  const double amount_mw = sum_shed_mw(first);
  if (amount_mw + inputs.distance_mw > max_reach_ratio * model.get_largest_rating_mw() ||
      (has_shed_in_incident() && inputs.distance_mw > amount_mw)) {
    return std::nullopt;
  }
  const std::optional<IdentifiedLoss> loss =
      is_early ? falls_.size_fall_early(identifier, model) : falls_.size_fall(identifier, model);
  if (!loss) {
    return std::nullopt;
  }
  const bool has_second_signal = inputs.history.opening_index > loss->onset_index ||
                                 has_shed_in_incident() || is_network_down() ||
                                 urgency == FallUrgency::critical;
  if (!is_loss_within_bound(*loss, identifier, model, schedule_, has_second_signal)) {
    // The fall may yet outlast a fault.
    if (is_early) {
      falls_.postpone_urgency(trace.get_newest_index() + schedule_.confirmation_count / 2);
    }
    return std::nullopt;
  }
  // Late openings start another fall, whose fit is the rest of the same loss. Its size is vague.
  const PowerEstimate size = loss->posterior.merge_estimates(&LossComponent::get_size);
  if (incident_ && std::abs(incident_->get_onset_index() - loss->onset_index) > signature_length &&
      (has_shed_in_incident() || is_vague(loss->posterior) ||
       size.mean_mw < schedule_.get_standalone_mw(inputs.header->load_mw()))) {
    return std::nullopt;
  }
  // No shed came on schedule, so a far larger loss with a prompt shed cannot explain the trace.
  if (has_shed_in_incident() && is_network_down() && incident_->is_tabled() &&
      own_share * size.mean_mw > max_reach_ratio * amount_mw &&
      loss->posterior.sum_probability(&LossComponent::is_overdue) < 0.5) {
    return std::nullopt;
  }
  // A bus beside the loss can lead the grid by 0.2 Hz, and must not open before the fleet. Only
  // telemetry gives a size that is exact enough to wait by.
  bool is_too_fast = false;
  if (is_early && !is_network_down() &&
      loss->posterior.sum_probability(&LossComponent::is_tabled) > 1 - blackout_quantile) {
    const double max_fall_hz = options_.nominal_hz - options_.minimum_hz;
    const SampleIndex hold_end_index =
        predict_fall_index(*loss, model, hold_end_share * max_fall_hz);
    // The effect of a share of the loss would then show too late for a second step.
    is_too_fast = loss->posterior.sum_probability(&LossComponent::is_held) > 0.5 &&
                  predict_fall_index(*loss, model, max_fall_hz) - hold_end_index <=
                      schedule_.get_settling_count() + schedule_.jump_count;
    if (trace.get_newest_index() < hold_end_index) {
      falls_.postpone_urgency(hold_end_index);
      return std::nullopt;
    }
  }
  const bool is_overdue =
      (incident_ && incident_->is_network_down()) ||
      (is_early && (urgency == FallUrgency::critical || was_network_down_ || is_too_fast));
  return start_incident(*loss, std::move(model), is_overdue, identifier, inputs);
}

/// Needs no signature and no onset.
double StandaloneScheme::size_emergency(const LossIdentifier& identifier,
                                        const StandaloneInputs& inputs) const {
  const Trace& trace = identifier.get_trace();
  const SampleIndex now = trace.get_newest_index();
  const SampleIndex first = now - emergency_window_count;
  // The first swing of a loss that has been sized is no evidence of another.
  if (!is_emergency(trace, trace.get_point(now).deviation_hz, schedule_) ||
      first < get_last_shed_index() + schedule_.get_settling_count() ||
      (has_shed_in_incident() && first < incident_->get_onset_index() + swing_period_count / 2)) {
    return 0;
  }
  const double fall_hz_per_s = trace.find_fall_hz_per_s(first, now).value_or(0);
  const double deviation_hz = find_sustained_hz(trace, schedule_.jump_count) -
                              fall_hz_per_s * to_seconds(schedule_.jump_count * sample_period);
  const SwingModel model = make_swing_model(identifier, inputs, now);
  // No loss of generation exceeds the load.
  if (fall_hz_per_s * model.get_inertia(now) > model.get_load_mw() ||
      !is_emergency(trace, deviation_hz, schedule_)) {
    return 0;
  }
  const SampleIndex hold_index =
      now - ShedSchedule::standalone_count - ShedSchedule::max_fault_count;
  const bool has_shed = now - get_last_shed_index() < ShedSchedule::incident_count / 2;
  const bool may_fleet_act =
      !(is_network_down() && first > get_last_shed_index() + swing_period_count) &&
      (has_shed || inputs.history.undervoltage_index > hold_index ||
       inputs.history.resumption_index > hold_index ||
       find_voltage_dip(trace, hold_index, schedule_.jump_count).depth_pu > max_switching_pu);
  if (may_fleet_act && deviation_hz > -get_late_fall_hz()) {
    return 0;
  }
  const double max_fall_hz = options_.nominal_hz - options_.minimum_hz;
  // The window may hold a resistive fault that has cleared, or the first swing after one.
  if (!has_shed &&
      find_voltage_dip(trace, first - ShedSchedule::max_fault_count, schedule_.jump_count)
              .depth_pu > VoltageDip::max_loss_pu &&
      !is_nadir_at_risk(deviation_hz, fall_hz_per_s,
                        to_seconds(emergency_window_count * sample_period), -max_fall_hz)) {
    return 0;
  }
  const double trough_hz =
      measure_floor_hz(trace, first - emergency_window_count, schedule_.jump_count);
  if (has_shed && deviation_hz > std::max(trough_hz - trough_margin_share * max_fall_hz,
                                          -max_trough_share * max_fall_hz)) {
    return 0;
  }
  const double bound_mw = local_rocof_share * model.bound_imbalance_mw(trace, first);
  if (has_shed || !(bound_mw > 0) || inputs.distance_mw < bound_mw ||
      inputs.distance_mw > model.get_largest_rating_mw()) {
    return bound_mw;
  }
  // One bus's RoCoF can be far too low, and there is no time for many rounds.
  const std::optional<IdentifiedLoss> loss = falls_.size_fall_early(identifier, model);
  if (!loss) {
    return bound_mw;
  }
  return std::max(bound_mw, held_share * loss->posterior.compute_quantile_mw(blackout_quantile) -
                                sum_shed_mw(hold_index));
}

/// Connected relays act within a second of leaving the steady band, so this waits for three.
double StandaloneScheme::size_recovery(const LossIdentifier& identifier,
                                       const StandaloneInputs& inputs) {
  const Trace& trace = identifier.get_trace();
  const SampleIndex now = trace.get_newest_index();
  const bool is_low =
      trace.get_point(now).deviation_hz < options_.steady_minimum_hz - options_.nominal_hz;
  low_count_ = is_low ? low_count_ + 1 : 0;
  const SampleIndex first = now - swing_period_count;
  if (low_count_ < count_samples(3s) || low_count_ % count_samples(500ms) != 0 ||
      first < get_last_shed_index() + schedule_.get_settling_count() || has_shed_in_incident() ||
      (incident_ && now - incident_->get_onset_index() <= ShedSchedule::incident_count / 2)) {
    return 0;
  }
  return local_rocof_share *
         make_swing_model(identifier, inputs, now)
             .compute_recovery_mw(trace, first, {now + ShedSchedule::incident_count * 3 / 4});
}

}  // namespace zomara
