#include "relay/decision/adaptive_scheme.hpp"

#include <algorithm>
#include <utility>

#include "common/core/prefetch.hpp"

namespace zomara {
namespace {

/// A relay outside the scope still signals the result of its own command.
constexpr Duration scope_after_command = 1s;
/// A first onset that moves by more than this belongs to another incident.
constexpr Duration max_onset_revision = 1s;
constexpr double min_incident_probability = 0.5;
/// A notice below this share of the local reach is sent once, since higher ones supersede it.
constexpr double repeated_notice_share = 0.9;
/// The whole cut passes at most this multiple of the unconditional one, at any relay's estimate.
constexpr double max_cut_ratio = 2.4;

}  // namespace

AdaptiveScheme::AdaptiveScheme(const ProtectionSettings& settings, DeficitEstimator& estimator,
                               TableLatch& tables, TripControl& control)
    : options_(settings.options),
      evaluation_phase_(to_index(settings.feeder) * sample_period),
      estimator_(estimator),
      tables_(tables),
      control_(control),
      slow_round_(settings.options),
      leader_(settings.options, estimator, control, slow_round_) {}

void AdaptiveScheme::handle_sample(Now now, const Sample& sample, ProtectionOutput& output) {
  if (incident_) {
    prefetch_object(*incident_);
  }
  estimator_.handle_sample(sample);
  signaller_.handle_sample(sample);
  if (control_.is_open()) {
    tables_.record_open_breaker(sample.time);
  }
  const bool is_slow_round_due = slow_round_.handle_sample(sample);
  leader_.handle_sample(sample);
  trace_.handle_sample(sample);
  // Relays outside the scope take turns, so that the fleet's busiest samples cost less.
  if (!is_in_scope(now.grid) && !is_slow_round_due &&
      (sample.time.time_since_epoch() + evaluation_phase_) % slow_evaluation_period != 0s) {
    return;
  }
  update_incident(now);
  if (incident_) {
    lead_cut(now, is_slow_round_due, output);
  }
  send_signal(now, output);
}

void AdaptiveScheme::handle_status(Now now, const wire::IncidentStatus& status,
                                   ProtectionOutput& output) {
  if (!options_.use_notices || !control_.has_current_sample(now.grid) ||
      !is_valid_status(now.grid, status)) {
    return;
  }
  trace_.handle_status(now.grid, status);
  estimator_.set_fleet_step(status.step());
  fleet_order_id_ = status.has_load() ? status.order_id() : fleet_order_id_;
  if (!incident_ || !is_in_scope(now.grid)) {
    update_incident(now);
  }
  status_time_ = now.grid;
  latch_control_.handle_status(status);
  signaller_.handle_status(status);
  if (incident_) {
    if (status.has_load() && incident_->evidence.onset <= to_grid_time(status.incident_end_ns())) {
      tables_.adopt_order(status.order_id());
    }
    incident_->fleet.handle_status(now.grid, status);
    incident_->fleet.reconcile_shed(estimator_, control_.get_sample_time(),
                                    incident_->local_cut.get_unconditional_mw());
    follow_notice(now, status, output);
    lead_cut(now, false, output);
  }
  send_signal(now, output);
}

void AdaptiveScheme::handle_operator_opening(Now now, ProtectionOutput& output) {
  control_.record_operator_opening(now.grid);
  send_signal(now, output);
}

bool AdaptiveScheme::has_incident() const {
  return incident_ &&
         (incident_->expected_shed_mw > 0 || get_elapsed_time() < breaker_confirmation_time ||
          slow_round_.is_frequency_low() ||
          trace_.get_loss_probability() > min_incident_probability);
}

bool AdaptiveScheme::is_sizing_loss() const {
  // A relay that has just started or woken may have missed the onset.
  return (has_incident() && get_elapsed_time() < continuous_evaluation_duration) ||
         control_.has_run_late_since(control_.get_sample_time() - continuous_evaluation_duration);
}

bool AdaptiveScheme::is_in_scope(GridTime now) const {
  const bool has_further_loss =
      incident_ && incident_->evidence.last_onset > incident_->evidence.onset;
  // Outside the scope, only the unconditional cut is known, and the whole cut is under twice that.
  return tables_.is_in_scope(has_further_loss ? 2 * incident_->expected_shed_mw : 0) ||
         (incident_ && incident_->is_near_cut) || has_recent_status(now) ||
         now - control_.get_command_time() < scope_after_command;
}

void AdaptiveScheme::update_incident(Now now) {
  const std::optional<LocalEvidence> evidence = trace_.find_evidence(
      incident_ ? &incident_->evidence : nullptr, incident_ && is_evaluation_due());
  if (incident_ &&
      (!evidence || evidence->onset > incident_->evidence.last_onset + max_onset_revision)) {
    latch_control_.end_incident(incident_->local_cut.rounds.get_consumed_mw());
    incident_.reset();
  }
  if (!evidence) {
    return;
  }
  if (!incident_) {
    incident_ = std::make_unique<Incident>();
  }
  latch_control_.update_incident(now, incident_->evidence, *evidence, incident_->expected_shed_mw);
  incident_->evidence = *evidence;
  incident_->evidence.has_missed_cut = latch_control_.has_missed_cut(evidence->last_onset);
  incident_->fleet.set_onsets(evidence->onset, evidence->last_onset);
}

std::optional<ArmedPosition> AdaptiveScheme::find_actionable_position(Now now) const {
  if (!control_.may_trip_adaptively(incident_->evidence.onset, incident_->evidence.last_onset) ||
      latch_control_.has_missed_cut(incident_->evidence.last_onset)) {
    return std::nullopt;
  }
  return find_follower_position(now);
}

std::optional<ArmedPosition> AdaptiveScheme::find_follower_position(Now now) const {
  if (!control_.may_follow(incident_->evidence.last_onset) ||
      control_.get_command_time() >= incident_->evidence.onset || tables_.is_blocked(now.grid)) {
    return std::nullopt;
  }
  const std::optional<ArmedPosition> position = tables_.find_position(now.monotonic);
  // A relay that missed the first loss can hold a newer order than the one that the fleet latched.
  const bool may_have_missed_onset =
      has_recent_status(now.grid) && control_.has_run_late_since(trace_.get_fleet_onset());
  if (position && may_have_missed_onset &&
      fleet_order_id_.value_or(position->order_id) != position->order_id) {
    return std::nullopt;
  }
  return position;
}

Duration AdaptiveScheme::get_elapsed_time() const {
  return control_.get_sample_time() - incident_->evidence.last_onset;
}

bool AdaptiveScheme::is_evaluation_due() const {
  return leader_.is_evaluation_due(incident_->evidence.last_onset,
                                   is_in_scope(control_.get_sample_time()));
}

void AdaptiveScheme::record_expected_shed(GridTime now, double shed_mw) {
  if (shed_mw > incident_->expected_shed_mw) {
    incident_->expected_shed_mw = shed_mw;
    estimator_.set_expected_shed(shed_mw);
    tables_.record_cut(now, shed_mw);
  }
}

void AdaptiveScheme::follow_notice(Now now, const wire::IncidentStatus& status,
                                   ProtectionOutput& output) {
  const wire::ShedNotice& notice = status.notice();
  if (!is_recent(notice.issued_ns(), now.grid, notice_lifetime)) {
    return;
  }
  record_expected_shed(now.grid, notice.cut_mw());
  const auto position = find_follower_position(now);
  if (!position || !is_lease(now.grid, status) || position->order_id != notice.order_id() ||
      position->rank > notice.rank()) {
    return;
  }
  if (trace_.supports_notice()) {
    command_trip(now.grid, *position, output);
  }
}

void AdaptiveScheme::lead_cut(Now now, bool is_slow_round_due, ProtectionOutput& output) {
  const auto position = find_actionable_position(now);
  if (!position || !control_.has_current_sample(now.grid)) {
    return;
  }
  const LeadContext context{now.grid, incident_->evidence.last_onset, *position, incident_->fleet,
                            incident_->local_cut};
  std::optional<LeadDecision> decision;
  if (is_evaluation_due()) {
    decision = leader_.extend_cut(context);
    record_expected_shed(now.grid, incident_->local_cut.get_reach_mw());
    incident_->is_near_cut =
        position->preceding_mw < max_cut_ratio * incident_->local_cut.get_unconditional_mw();
  }
  if (is_slow_round_due && !decision) {
    decision = leader_.run_slow_round(context);
  }
  if (!decision) {
    return;
  }
  if (decision->action != LeadAction::open_without_notice) {
    issue_notice(now.grid, position->order_id, *decision);
  }
  if (decision->action != LeadAction::propose &&
      (decision->action != LeadAction::open_on_lease || incident_->fleet.may_lead(now.grid))) {
    command_trip(now.grid, *position, output);
  }
}

void AdaptiveScheme::issue_notice(GridTime now, std::uint64_t order_id,
                                  const LeadDecision& decision) {
  wire::ShedNotice notice;
  notice.set_order_id(order_id);
  notice.set_rank(decision.rank);
  notice.set_issued_ns(to_nanoseconds(now));
  notice.set_cut_mw(static_cast<float>(decision.cut_mw));
  if (decision.action == LeadAction::propose) {
    signaller_.set_proposal(notice);
    return;
  }
  incident_->fleet.expect_status(now);
  signaller_.set_notice(
      notice, decision.action == LeadAction::open_on_lease ||
                  decision.cut_mw > repeated_notice_share * incident_->local_cut.get_reach_mw());
}

void AdaptiveScheme::command_trip(GridTime now, const ArmedPosition& position,
                                  ProtectionOutput& output) {
  TripDecision& trip = control_.command_trip(now, TripMode::adaptive, position.version, output);
  trip.onset = incident_->evidence.onset;
  const DeficitEstimate* estimate = estimator_.get_estimate();
  trip.estimate_mw = estimate != nullptr && estimate->is_loss_confirmed
                         ? estimate->total_mw.get_quantile_mw(0.5)
                         : incident_->expected_shed_mw;
}

wire::Readiness AdaptiveScheme::get_readiness(Now now) const {
  if (control_.is_switched()) {
    return wire::READINESS_SWITCHED;
  }
  if (control_.is_opening()) {
    return wire::READINESS_OPENING;
  }
  // A quiet trace may show the loss a few samples after the others do.
  const bool can_follow =
      incident_ ? find_follower_position(now).has_value()
                : trace_.can_follow_without_estimate() && tables_.has_fresh_table(now.monotonic);
  return can_follow || control_.is_open() ? wire::READINESS_FOLLOWING : wire::READINESS_UNABLE;
}

void AdaptiveScheme::send_signal(Now now, ProtectionOutput& output) {
  if (!options_.use_notices) {
    return;
  }
  const wire::Readiness readiness = get_readiness(now);
  const bool expects_statuses =
      incident_ && readiness == wire::READINESS_FOLLOWING && !control_.is_open();
  const RelayRole role = {.is_in_scope = is_in_scope(now.grid),
                          .readiness = readiness,
                          .is_status_lost = expects_statuses && incident_->fleet.has_lost_statuses(
                                                                    control_.get_sample_time()),
                          .is_open = control_.is_open()};
  if (auto signal = signaller_.take_signal(incident_ ? &incident_->evidence : nullptr, role)) {
    output.signal = std::move(signal);
  }
}

}  // namespace zomara
