#include "relay/local/local_decision.hpp"

#include <numeric>

#include "model/ac/operating_point.hpp"
#include "model/signatures/cut_off_contract.hpp"
#include "relay/local/remainder.hpp"

namespace zomara {
namespace {

using Contract = CutOffContract;

// The logarithms of the odds of a loss that each use needs: to remember it, to open while frequency
// still falls, and to open although a shed or a swing hides that fall.
constexpr double candidate_evidence = -4;
constexpr double lasting_evidence = 3;
constexpr double answered_evidence = 9;

/// An opening in the substation is worth this much, so it confirms no disturbance that is likelier
/// to be something else. A low frequency at the end of the hold is worth twice that.
constexpr double support_evidence = answered_evidence;

/// That frequency is this many times as far from nominal as the edge of the steady band.
constexpr double low_fall_ratio = 1.25;

/// A conclusion that nothing has been shed needs this probability.
constexpr double certainty = 0.9;

/// A fleet that works sheds at least this share of a loss at once, unless it reserves all of it.
constexpr double min_shed_share = 0.25;

/// Half way from the promised 60% of a loss to the reach, which leaves a fifth of error either way.
constexpr double own_share = 0.72;

/// The risk of an opening that is in order: the fleet may have replaced the relay already.
constexpr double opening_risk = 0.01;

/// One bus sizes a loss to about this share, so each limit on the size is that much lower.
constexpr double size_error_share = 0.09;

/// An over-shed is final and an under-shed is not, so the whole amount is this quantile.
constexpr double whole_quantile = 0.35;

/// With no backup trip, later ranks replace this share of the load. It is nearly the fault budget.
constexpr double failed_share = 0.09;

/// The whole amount allows for this share of those, so it is in tolerance if no relay has failed.
constexpr double replaced_share = 0.65;

/// Voltage relief and swings can hide all but this share of the fall that a loss should cause.
constexpr double min_fall_share = 0.2;

/// An imbalance within this share of the load is switching or the wander of demand.
constexpr double wander_share = 0.01;

/// A voltage that rises this far in one jump was held down by a fault.
constexpr double min_clearing_pu = 0.03;

/// One bus can lead the grid's frequency by a quarter of its fall, so it outwaits a hold that far.
constexpr double critical_fall_ratio = 1.25;

/// With nothing to hold for, an emergency begins just before the end of the fleet's hold.
constexpr double emergency_fall_ratio = 0.93;

/// From the middle of a level's samples until the breakers have opened.
constexpr double lead_s = 0.1;

/// An emergency measures the RoCoF over this time, and checks it over a longer one.
constexpr int emergency_count = count_samples(240ms);

/// A loss and its shed leave a swing whose RoCoF is up to this share of the loss's own.
constexpr double swing_share = 0.6;

/// One bus's RoCoF can exceed the grid's by a third, and a top-up opens a random sample of feeders,
/// so each sheds this share of its measurement.
constexpr double measured_share = 0.75;

/// A fall has begun at this share of the way to the edge of the steady band.
constexpr double fall_start_share = 0.25;

/// The smallest promised loss takes about this long to fall that far.
constexpr int fall_lag_count = count_samples(100ms);

/// It is measured over this time, in which voltage relief hides about as much as a swing adds.
constexpr int fall_count = count_samples(900ms);
constexpr double fall_share = 0.8;

/// It has lasted if this share of its largest imbalance remains.
constexpr double lasting_share = 0.4;

/// Each check measures the remainder over this time, which is more than the slowest swing's period.
constexpr int check_count = count_samples(2100ms);

/// After a shed the exciters overshoot, which adds this share of it to the first check.
constexpr double overshoot_share = 0.07;

// Swings leave this error, as a share of the loss, in the first check and in later ones.
constexpr double first_check_sigma = 0.06;
constexpr double later_check_sigma = 0.02;

/// A fleet that works leaves at most the tolerance of 10%, and a check measures that to 3%.
constexpr double max_fleet_remainder_share = 0.13;

/// A smaller remainder is further from the edge of the tolerance than a top-up's own error.
constexpr double min_top_up_share = 0.035;

/// Half of the tolerance may be spent to keep frequency in the steady band.
constexpr double max_recovery_share = 0.05;

/// Frequency that stays below the steady band for this long is no swing, and no fleet has acted.
constexpr int low_timeout_count = count_samples(3s);

double compute_unmetered_mw(const wire::TableHeader& header) {
  return header.load_mw() / (1 - typical_line_loss_share) -
         std::reduce(header.unit_output_mw().begin(), header.unit_output_mw().end());
}

/// The position at which staying closed and opening are equally likely to break a promise. Only a
/// loss from `min_loss_mw` requires an opening.
double compute_share_mw(const LossBelief& belief, double min_loss_mw) {
  return belief.find_boundary_mw([&](double mw) {
    return 1 - belief.compute_probability_below(std::max(mw / own_share, min_loss_mw)) >
           opening_risk + belief.compute_probability_below(mw / Contract::reach_share);
  });
}

}  // namespace

void LocalDecision::set_model(std::shared_ptr<const ResponseModel> model) {
  model_ = std::move(model);
  if (header_) {
    units_.apply_header(model_->grid, *header_);
  }
}

void LocalDecision::set_header(std::shared_ptr<const wire::TableHeader> header) {
  header_ = std::move(header);
  shed_mw_ = 0;
  if (model_) {
    units_.apply_header(model_->grid, *header_);
  }
}

double LocalDecision::get_level_hz() const { return find_level_hz(trace_, get_now(), schedule_); }

double LocalDecision::get_open_share() const {
  return options_.has_backup_trip() ? 1 : 1 - failed_share;
}

double LocalDecision::measure_imbalance_mw(SampleIndex first, SampleIndex last) const {
  return average_imbalance_mw(trace_, incident_->model, first, last, schedule_);
}

void LocalDecision::add_sample(SampleIndex index, double deviation_hz, double voltage_pu) {
  if (index - get_now() > ShedSchedule::max_fault_count) {
    detector_.add_gap();
  }
  if (voltage_pu - trace_.get_point(index - schedule_.jump_count).voltage_pu > min_clearing_pu) {
    clearing_index_ = index;
  }
  const Jump jump{index, detector_.get_frequency_sigma_hz(), detector_.get_voltage_sigma_pu()};
  const bool is_jump = detector_.add_sample(deviation_hz, voltage_pu);
  trace_.add_point(index,
                   {static_cast<float>(deviation_hz), static_cast<float>(voltage_pu), is_jump});
  if (jump_ && index - jump_->index >= ShedSchedule::standalone_count) {
    jump_.reset();
    filter_.reset();
  }
  // The openings of a step are jumps too.
  if (is_jump && !jump_ && index - step_index_ > SampleIndex{2} * schedule_.get_settling_count()) {
    jump_ = jump;
  }
  // A swing's crest only sets the count back.
  low_count_ = deviation_hz < -schedule_.low_fall_hz ? low_count_ + 1 : std::max(0, low_count_ - 4);
  if (candidate_ && index - candidate_->get_onset_index() > ShedSchedule::standalone_count) {
    candidate_.reset();
  }
  if (incident_ && index - incident_->onset_index >
                       ShedSchedule::incident_count - schedule_.get_settling_count()) {
    end_incident();
  }
}

void LocalDecision::start_incident(SampleIndex onset) {
  const double load_mw = std::max(header_->load_mw() - shed_mw_, header_->load_mw() / 2.0);
  incident_ = LocalIncident{onset, onset, SwingModel(model_->grid, units_, options_, load_mw)};
}

/// A unit that has tripped stays offline until newer telemetry says otherwise.
void LocalDecision::end_incident() {
  for (std::size_t unit = 0; unit < incident_->model.get_unit_count(); ++unit) {
    if (!incident_->model.is_online(unit, get_now()) && unit < units_.get_states().size() &&
        units_.get_earliest_time() < to_sample_time(incident_->onset_index)) {
      units_.record_trip(unit);
    }
  }
  incident_.reset();
  candidate_.reset();
}

bool LocalDecision::is_further_loss(SampleIndex onset) const {
  return incident_ && incident_->fleet != FleetState::unknown &&
         onset >= incident_->onset_index + Contract::overdue_count;
}

void LocalDecision::advance_filter() {
  // A summary normally arrives before this, so a connected relay spends no time on a loss.
  if (!jump_ || get_now() - jump_->index < schedule_.confirmation_count) {
    return;
  }
  const SampleIndex jump_index = jump_->index;
  if (!filter_) {
    LossPrior prior{model_,
                    units_,
                    header_->load_mw(),
                    shed_mw_,
                    compute_unmetered_mw(*header_),
                    jump_->frequency_sigma_hz,
                    jump_->voltage_sigma_pu};
    for (std::size_t unit = 0; incident_ && unit < incident_->model.get_unit_count(); ++unit) {
      if (!incident_->model.is_online(unit, jump_index - Contract::overdue_count) &&
          unit < units_.get_states().size()) {
        prior.units.record_trip(unit);
      }
    }
    filter_ = std::make_unique<LossFilter>(std::move(prior), trace_, jump_index);
  }
  filter_->read_samples(trace_);
  update_candidate(filter_->compute_belief(), jump_index);
  if (!filter_->is_active()) {
    filter_.reset();
    jump_.reset();
  }
}

void LocalDecision::update_candidate(LossBelief belief, SampleIndex jump_index) {
  const bool is_same = candidate_ && candidate_->jump_index == jump_index;
  if (belief.evidence < candidate_evidence) {
    if (is_same) {
      candidate_->belief.evidence = belief.evidence;
    }
    return;
  }
  // A held loss outlives its filter, and only a likelier one replaces it.
  if (candidate_ && !is_same && !candidate_->is_sized &&
      belief.evidence < candidate_->belief.evidence) {
    return;
  }
  const SampleIndex onset = belief.explanations.front().onset_index;
  const bool is_sized = is_same && candidate_->is_sized && !is_further_loss(onset);
  candidate_ = {std::move(belief), jump_index, is_sized};
  const double evidence = candidate_->belief.evidence;
  const bool is_unanswered = incident_ && incident_->fleet == FleetState::unknown;
  if (!incident_ || (is_unanswered && onset - incident_->onset_index >= Contract::clear_count &&
                     evidence > std::max(0.0, incident_->belief.evidence))) {
    start_incident(onset);
  }
  if (incident_->fleet == FleetState::unknown
          ? onset - incident_->onset_index < Contract::clear_count
          : !is_further_loss(onset) && evidence > 0 && incident_->dropped_mw == 0) {
    incident_->belief = candidate_->belief;
  }
}

std::optional<LocalRule> LocalDecision::select_loss_rule() const {
  if (!candidate_ || candidate_->is_sized || !incident_) {
    return std::nullopt;
  }
  const LossBelief& belief = candidate_->belief;
  const SampleIndex onset = candidate_->get_onset_index();
  const SampleIndex age = get_now() - onset + 1;
  // No fault that the grid rides through leaves frequency that low for so long.
  const bool is_low = age >= Contract::held_count && low_count_ > Contract::overdue_count &&
                      get_level_hz() < -low_fall_ratio * schedule_.low_fall_hz;
  const double evidence =
      belief.evidence +
      (incident_->position_mw == 0
           ? support_evidence * (int{inputs_.opening_index > onset} + 2 * int{is_low})
           : 0);
  if (evidence < (is_further_loss(onset) ? answered_evidence : lasting_evidence)) {
    return std::nullopt;
  }
  const double mw = belief.compute_mean(&LossExplanation::get_mw);
  const double fall_hz_per_s = belief.compute_mean([&](const LossExplanation& loss) {
    SwingModel model = incident_->model;
    if (loss.unit && *loss.unit < model.get_unit_count()) {
      model.set_trip(*loss.unit, onset);
    }
    return loss.get_mw() / model.get_inertia(get_now());
  });
  const double level_hz = get_level_hz();
  // A fault or a reclosing can imitate any size, so only frequency confirms a loss that no known
  // generation explains.
  if (low_count_ == 0 && belief.compute_mean(&LossExplanation::is_hidden) > 0.5) {
    return std::nullopt;
  }
  const bool is_followed = filter_ && jump_->index == candidate_->jump_index;
  const bool is_critical =
      level_hz - fall_hz_per_s * lead_s < -critical_fall_ratio * schedule_.hold_fall_hz;
  const double unshed = belief.compute_mean(
      [](const LossExplanation& loss) { return loss.shed_share < min_shed_share; });

  // The fleet has shed, or keeps no schedule for so small a loss.
  if (unshed <= certainty ||
      belief.compute_probability_below((1 - 2 * size_error_share) * get_standalone_mw()) > 0.5) {
    const bool is_partial = unshed < 0.5 &&
                            age > Contract::overdue_count + schedule_.get_settling_count() &&
                            belief.compute_mean(&LossExplanation::shed_share) < 0.5;
    // A further loss needs no share, and the openings of other relays can imitate one.
    return evidence > answered_evidence && !is_further_loss(onset) &&
                   belief.compute_mean(&LossExplanation::is_hidden) < 0.5 &&
                   (!is_followed || is_critical || is_partial)
               ? std::optional(LocalRule::share)
               : std::nullopt;
  }
  const auto is_lasting = [&] {
    return is_followed ||
           measure_imbalance_mw(get_now() - Contract::overdue_count, get_now()) > mw / 2;
  };
  const double age_s = to_seconds(age * sample_period);
  const bool is_overdue =
      belief.compute_mean(&LossExplanation::has_fault) > 0.5
          ? is_critical
          : (age >= Contract::overdue_count || (age >= Contract::urgent_overdue_count &&
                                                fall_hz_per_s * age_s > schedule_.hold_fall_hz)) &&
                find_level_hz(trace_, onset - 1, schedule_) - level_hz >
                    min_fall_share * fall_hz_per_s *
                        to_seconds((age - schedule_.jump_count) * sample_period);
  if (is_overdue && is_lasting()) {
    return LocalRule::whole;
  }
  // Generation that returns has left frequency above the end of the fleet's hold.
  const bool has_lasted = belief.compute_mean(&LossExplanation::is_unit) > 0.5
                              ? evidence > answered_evidence
                              : level_hz < -schedule_.hold_fall_hz / critical_fall_ratio;
  return age >= Contract::held_count && (has_lasted || is_lasting())
             ? std::optional(LocalRule::share)
             : std::nullopt;
}

/// A surplus before a loss is load that has dropped, unless a shed has caused it. A loss that is no
/// unit may be that load's return. A unit's trip is offset only by a drop of the last 2 s.
double LocalDecision::measure_dropped_mw() const {
  const SampleIndex last = candidate_->get_onset_index() - SampleIndex{2} * schedule_.jump_count;
  if (last - step_index_ < ShedSchedule::overshoot_count) {
    return 0;
  }
  const double surplus_mw = -measure_imbalance_mw(last - Contract::clear_count, last);
  const double older_mw = -measure_imbalance_mw(last - 2 * check_count, last - check_count);
  const double mw =
      surplus_mw - std::lerp(inputs_.opened_mw, older_mw,
                             candidate_->belief.compute_mean(&LossExplanation::is_unit));
  return mw > wander_share * header_->load_mw() ? mw : 0;
}

std::optional<LocalStep> LocalDecision::size_loss(LocalRule rule) {
  LocalIncident& incident = *incident_;
  const LossBelief& belief = candidate_->belief;
  const SampleIndex onset = candidate_->get_onset_index();
  const double dropped_mw = measure_dropped_mw();
  const double net_mw = belief.compute_quantile_mw(whole_quantile) - dropped_mw;
  double mw = compute_share_mw(belief, (1 - size_error_share) * get_standalone_mw());
  double position_mw = mw;
  if (rule == LocalRule::whole) {
    if (dropped_mw > 0 && !(get_level_hz() < -schedule_.surplus_hz)) {
      return std::nullopt;
    }
    mw = std::max(mw - dropped_mw, net_mw);
    // Cheaper ranks may not share a fall of this feeder's load, so only top-ups allow for that.
    position_mw =
        mw / std::lerp(1, get_open_share(), replaced_share) / std::max(1.0, inputs_.load_ratio);
  } else if (dropped_mw > 0) {
    const bool may_be_return = belief.compute_mean(&LossExplanation::is_unit) < 0.5;
    position_mw = mw = may_be_return ? 0 : std::min(mw, net_mw);
  }
  if (is_further_loss(onset)) {
    incident.earlier_mw = incident.position_mw;
  } else if (incident.fleet == FleetState::unknown) {
    incident.start_index = onset;
  }
  incident.onset_index = onset;
  incident.belief = dropped_mw > 0 ? LossBelief() : belief;
  incident.sized_mw = mw;
  incident.dropped_mw = dropped_mw;
  if (const std::optional<std::uint32_t> unit = belief.explanations.front().unit;
      unit && *unit < incident.model.get_unit_count()) {
    incident.model.set_trip(*unit, onset);
  }
  incident.fleet = rule == LocalRule::whole ? FleetState::absent : incident.fleet;
  candidate_->is_sized = true;
  return take_step(incident.earlier_mw + position_mw - incident.position_mw, rule);
}

/// At the end of the hold, the swing equation sizes a fall that no explanation has.
std::optional<LocalStep> LocalDecision::size_fall() {
  const SampleIndex now = get_now();
  const SampleIndex onset = now - Contract::held_count + 1;
  if (low_count_ < emergency_count ||
      (incident_ && (incident_->sized_mw > 0 || incident_->fleet == FleetState::absent))) {
    return std::nullopt;
  }
  // It applies once, when the onset is the last sample before frequency left its earlier level.
  const double start_hz = find_level_hz(trace_, onset - ShedSchedule::max_fault_count, schedule_) -
                          fall_start_share * schedule_.low_fall_hz;
  const auto has_fallen = [&](SampleIndex index) {
    return !(find_level_hz(trace_, index + fall_lag_count, schedule_) > start_hz);
  };
  // A fall that continues a swing is part of the event that caused it.
  const double earlier_hz = find_level_hz(trace_, onset - Contract::held_count, schedule_);
  const bool follows_fault = clearing_index_ < onset - ShedSchedule::max_fault_count &&
                             clearing_index_ > onset - low_timeout_count;
  if (has_fallen(onset) || follows_fault ||
      !(start_hz > -schedule_.low_fall_hz &&
        std::abs(earlier_hz - start_hz) < schedule_.surplus_hz)) {
    return std::nullopt;
  }
  for (SampleIndex index = onset + 1; index + fall_lag_count <= now; ++index) {
    if (!has_fallen(index)) {
      return std::nullopt;
    }
  }
  if (!incident_ || incident_->position_mw == 0) {
    start_incident(onset);
  }
  // Other relays may have shed a part of it since.
  double peak_mw = 0;
  for (SampleIndex last = now;
       last - fall_count >=
       std::max(onset, std::min(clearing_index_, onset + ShedSchedule::max_fault_count));
       last -= schedule_.confirmation_count) {
    peak_mw = std::max(peak_mw, measure_imbalance_mw(last - fall_count, last));
  }
  // A resistive fault or returning generation leaves frequency low too, but no imbalance.
  const bool has_lasted =
      inputs_.opening_index > onset ||
      measure_imbalance_mw(now - emergency_count, now) > lasting_share * peak_mw;
  if (!has_lasted || peak_mw < ShedSchedule::undersized_share * get_standalone_mw()) {
    return std::nullopt;
  }
  incident_->sized_mw = fall_share * peak_mw;
  return take_step(incident_->sized_mw - incident_->position_mw, LocalRule::fall);
}

/// A lower bound of the rate at which the grid's frequency has fallen since the last step.
double LocalDecision::bound_fall_hz_per_s() const {
  const SampleIndex now = get_now();
  const SampleIndex settled_index = step_index_ + schedule_.get_settling_count();
  if (now - emergency_count < settled_index) {
    return 0;
  }
  const auto find_fall = [&](SampleIndex first) {
    return trace_.find_fall_hz_per_s(std::max(first, settled_index), now).value_or(0);
  };
  double fall_hz_per_s = find_fall(now - emergency_count);
  // After a fault or a shed, a longer time tells a fall from a swing.
  if (now - std::max(step_index_, clearing_index_) < check_count) {
    fall_hz_per_s = std::min(
        fall_hz_per_s,
        find_fall(now - ShedSchedule::max_fault_count - emergency_count / 2) / measured_share);
  }
  if (!incident_) {
    return fall_hz_per_s;
  }
  const double decay = std::exp(static_cast<double>(incident_->onset_index - now) / check_count);
  return fall_hz_per_s - swing_share * decay * (incident_->position_mw - incident_->earlier_mw) /
                             incident_->model.get_inertia(now);
}

std::optional<LocalStep> LocalDecision::size_emergency() {
  const SampleIndex now = get_now();
  const bool is_explained = candidate_ && candidate_->belief.evidence > 0;
  // While the filter follows a shed, it explains the swing.
  if (low_count_ == 0 || (filter_ && is_explained && candidate_->is_sized &&
                          candidate_->belief.compute_mean(&LossExplanation::shed_share) > 0.5)) {
    return std::nullopt;
  }
  const double fall_hz_per_s = bound_fall_hz_per_s();
  const double level_hz = get_level_hz();
  const bool has_shed = incident_ && incident_->position_mw > 0;
  const bool is_held =
      has_shed || is_explained || now - clearing_index_ < ShedSchedule::lasting_loss_count;
  if (!(fall_hz_per_s > schedule_.urgent_hz_per_s / 10 &&
        level_hz - fall_hz_per_s * lead_s <
            -schedule_.hold_fall_hz * (is_held ? critical_fall_ratio : emergency_fall_ratio) &&
        (!has_shed || schedule_.threatens_minimum(level_hz, fall_hz_per_s)))) {
    return std::nullopt;
  }
  if (!incident_) {
    start_incident(now -
                   std::min(check_count, count_samples(from_seconds(-level_hz / fall_hz_per_s))));
  }
  const double mw = measured_share * fall_hz_per_s * incident_->model.get_inertia(now);
  // The fall confirms a loss that the evidence did not, if voltage relief explains the difference.
  if (candidate_ && !candidate_->is_sized) {
    if (const double median_mw = candidate_->belief.compute_quantile_mw(0.5);
        mw < median_mw && mw > 2 * min_fall_share * median_mw) {
      return size_loss(LocalRule::whole);
    }
  }
  return take_step(mw, LocalRule::emergency);
}

std::optional<LocalStep> LocalDecision::size_top_up() {
  const SampleIndex now = get_now();
  if (!incident_ && low_count_ > low_timeout_count) {
    start_incident(now + 1 - SampleIndex{2} * check_count);
  }
  if (!incident_ || (now - incident_->onset_index + 1) % check_count != 0) {
    return std::nullopt;
  }
  LocalIncident& incident = *incident_;
  const bool is_first = now - incident.onset_index < check_count;
  const SampleIndex first =
      std::max(now - check_count, step_index_) + schedule_.get_settling_count();
  // A fleet replaces silent relays within the first check.
  if (now - first < check_count * 4 / 7 || (is_first && incident.fleet != FleetState::absent)) {
    return std::nullopt;
  }
  // A surplus before the incident is no part of the deficit, unless it was load that had dropped.
  const double load_mw = header_->load_mw();
  const SampleIndex before = incident.start_index - ShedSchedule::max_fault_count;
  const double earlier_mw = measure_imbalance_mw(before - check_count, before);
  const double baseline_mw = incident.fleet == FleetState::unknown || incident.dropped_mw > 0
                                 ? 0
                                 : std::min(earlier_mw, wander_share * load_mw);

  const double open_ratio = get_open_share() * inputs_.load_ratio;
  const double total_mw = open_ratio * incident.position_mw;
  const double open_mw = total_mw - open_ratio * incident.earlier_mw;
  const double feeder_mw = load_mw / std::max(header_->feeder_count(), 1U);
  // The errors of whole feeders, of the table, and of which and how many relays have failed.
  const double failed_mw = (1 - get_open_share()) * incident.position_mw;
  const double open_sigma_mw =
      std::sqrt(feeder_mw * (feeder_mw / 3 + failed_mw) + std::pow(failed_mw / 3, 2) +
                std::pow(later_check_sigma * (total_mw + incident.earlier_mw), 2));
  const ShedProgress progress{
      {open_mw, open_sigma_mw},
      incident.sized_mw,
      measure_imbalance_mw(first, now) - baseline_mw - (is_first ? overshoot_share * open_mw : 0),
      is_first ? first_check_sigma : later_check_sigma};
  const double remainder_mw = estimate_remainder_mw(incident.belief, progress);
  const double size_mw =
      std::max(total_mw + progress.measured_mw, incident.belief.compute_quantile_mw(0.5));
  const bool is_confirmed =
      incident.belief.evidence > lasting_evidence || total_mw > 0 || low_count_ > 0;
  if (is_confirmed && std::min(progress.measured_mw, remainder_mw) >
                          std::max(max_fleet_remainder_share * size_mw,
                                   schedule_.get_unshed_mw(load_mw) / (total_mw > 0 ? 2 : 1))) {
    incident.fleet = FleetState::absent;
  }
  if (remainder_mw < min_top_up_share * size_mw || incident.fleet == FleetState::unknown) {
    return std::nullopt;
  }
  const bool is_last = now + check_count - incident.onset_index > ShedSchedule::incident_count;
  const double mw = (is_last ? certainty : measured_share) * remainder_mw / open_ratio;
  if (incident.fleet == FleetState::absent) {
    return take_step(mw, LocalRule::top_up);
  }
  // An opening that is certainly inside the loss is in order whether or not a fleet works.
  const double ordered_mw =
      incident.earlier_mw +
      (1 - min_top_up_share) * incident.belief.compute_quantile_mw(1 - certainty);
  return progress.measured_mw > 2 * min_top_up_share * size_mw
             ? take_step(std::min(mw, ordered_mw - incident.position_mw), LocalRule::top_up)
             : std::nullopt;
}

/// The governors' swing can leave the steady band again near the end of the incident.
std::optional<LocalStep> LocalDecision::size_recovery() {
  const SampleIndex now = get_now();
  const SampleIndex first = now - check_count * 5 / 7;
  if (!incident_ || incident_->fleet != FleetState::absent || now % Contract::overdue_count != 0 ||
      now - incident_->onset_index < SampleIndex{3} * check_count ||
      first < step_index_ + schedule_.get_settling_count()) {
    return std::nullopt;
  }
  const double room_mw = max_recovery_share * incident_->position_mw - incident_->recovery_mw;
  const double mw = incident_->model.compute_recovery_mw(
      trace_, first, make_incident_goal(incident_->onset_index, now, room_mw));
  incident_->recovery_mw += mw;
  return take_step(mw, LocalRule::recovery);
}

std::optional<LocalStep> LocalDecision::take_step(double mw, LocalRule rule) {
  if (!(mw > 0)) {
    return std::nullopt;
  }
  LocalIncident& incident = *incident_;
  incident.position_mw += mw;
  incident.fleet = std::max(incident.fleet, FleetState::shedding);
  shed_mw_ += mw;
  step_index_ = get_now();
  const std::vector<LossExplanation>& losses = incident.belief.explanations;
  return LocalStep{mw, rule, incident.onset_index,
                   losses.empty() ? std::nullopt : losses.front().unit};
}

std::optional<LocalStep> LocalDecision::decide_step(const LocalInputs& inputs) {
  if (!model_ || !header_) {
    return std::nullopt;
  }
  inputs_ = inputs;
  advance_filter();
  if (const std::optional<LocalRule> rule = select_loss_rule()) {
    return size_loss(*rule);
  }
  if (inputs.is_voltage_decaying) {
    return std::nullopt;
  }
  std::optional<LocalStep> step = size_emergency();
  step = step ? step : size_fall();
  step = step ? step : size_top_up();
  return step ? step : size_recovery();
}

double LocalDecision::follow_round(const LocalStep& round) {
  if (!model_ || !header_ || !(round.mw > 0)) {
    return round.mw;
  }
  if (!incident_ || incident_->fleet == FleetState::unknown) {
    start_incident(round.onset_index);
  }
  LocalIncident& incident = *incident_;
  if (is_further_loss(round.onset_index)) {
    incident.onset_index = round.onset_index;
    incident.earlier_mw = incident.fleet_mw;
    incident.belief = {};
  }
  if (round.unit && *round.unit < incident.model.get_unit_count() &&
      incident.model.is_online(*round.unit, round.onset_index)) {
    incident.model.set_trip(*round.unit, round.onset_index);
  }
  incident.fleet = FleetState::shedding;
  incident.fleet_mw += round.mw;
  incident.sized_mw = incident.fleet_mw - incident.earlier_mw;
  const std::optional<LocalStep> step =
      take_step(incident.fleet_mw - incident.position_mw, LocalRule::round);
  return step ? step->mw : 0;
}

}  // namespace zomara
