#include "relay/local/local_decision.hpp"

#include <numeric>

#include "model/ac/operating_point.hpp"
#include "model/signatures/cut_off_contract.hpp"
#include "relay/local/fall_rules.hpp"
#include "relay/local/loss_rules.hpp"
#include "relay/local/top_up_rules.hpp"

namespace zomara {
namespace {

/// With no backup trip, later ranks replace this share of the load. It is nearly the fault budget.
constexpr double failed_share = 0.09;

std::optional<std::uint32_t> find_likeliest_unit(const LossBelief& belief) {
  return belief.explanations.empty() ? std::nullopt : belief.explanations.front().unit;
}

}  // namespace

void LocalDecision::set_model(std::shared_ptr<const ResponseModel> model) {
  model_ = std::move(model);
  apply_header();
}

void LocalDecision::set_header(std::shared_ptr<const wire::TableHeader> header) {
  header_ = std::move(header);
  shed_mw_ = 0;
  is_network_down_ = false;
  apply_header();
}

void LocalDecision::apply_header() {
  if (model_ && header_) {
    units_.apply_header(model_->grid, *header_);
    if (get_state() == LocalState::idle) {
      reset_incident();
    }
  }
}

void LocalDecision::reset_incident() {
  const double load_mw = std::max(header_->load_mw() - shed_mw_, header_->load_mw() / 2.0);
  incident_ = LocalIncident{SwingModel(model_->grid, units_, options_, load_mw)};
}

void LocalDecision::start_incident(SampleIndex onset) {
  reset_incident();
  incident_->start_index = incident_->loss.onset_index = onset;
  incident_->state = get_next_state(incident_->state, LocalEvent::disturbance);
}

/// A unit that has tripped stays offline until newer telemetry says otherwise.
void LocalDecision::end_incident() {
  const SwingModel& model = incident_->model;
  for (std::size_t unit = 0; unit < model.get_unit_count(); ++unit) {
    if (!model.is_online(unit, bus_.get_now()) && unit < units_.get_states().size() &&
        units_.get_earliest_time() < to_sample_time(incident_->loss.onset_index)) {
      units_.record_trip(unit);
    }
  }
  is_network_down_ |= incident_->state == LocalState::standalone && shed_mw_ > 0;
  reset_incident();
  tracker_.clear_candidate();
}

void LocalDecision::add_sample(SampleIndex index, double deviation_hz, double voltage_pu,
                               double load_mw) {
  bus_.add_sample(index, deviation_hz, voltage_pu, load_mw);
  advance_time();
}

void LocalDecision::add_blocked_sample(SampleIndex index, double voltage_pu) {
  bus_.add_blocked_sample(index, voltage_pu);
  advance_time();
}

void LocalDecision::advance_time() {
  tracker_.add_sample(bus_, step_index_);
  if (get_state() != LocalState::idle &&
      bus_.get_now() - incident_->loss.onset_index >
          ShedSchedule::incident_count - bus_.get_schedule().get_settling_count()) {
    end_incident();
  }
}

LossPrior LocalDecision::make_prior(SampleIndex jump_index) const {
  const double output_mw =
      std::reduce(header_->unit_output_mw().begin(), header_->unit_output_mw().end(),
                  header_->untabled_output_mw());
  LossPrior prior{model_, units_, header_->load_mw(), shed_mw_,
                  compute_unmetered_mw(header_->load_mw(), output_mw)};
  const SwingModel& model = incident_->model;
  for (std::size_t unit = 0; unit < model.get_unit_count(); ++unit) {
    if (!model.is_online(unit, jump_index - CutOffContract::overdue_count) &&
        unit < units_.get_states().size()) {
      prior.units.record_trip(unit);
    }
  }
  return prior;
}

/// The candidate starts an incident, or refines the belief about its last loss.
void LocalDecision::adopt_candidate(const LossCandidate& candidate) {
  const SampleIndex onset = candidate.get_onset_index();
  const double evidence = candidate.belief.evidence;
  const auto is_later = [&] {
    return onset - incident_->loss.onset_index >= CutOffContract::clear_count;
  };
  if (get_state() == LocalState::idle ||
      (get_state() == LocalState::watching && is_later() &&
       evidence > std::max(0.0, incident_->loss.belief.evidence))) {
    start_incident(onset);
  }
  if (incident_->has_acted()
          ? !incident_->is_further_loss(onset) && evidence > 0 && incident_->loss.dropped_mw == 0
          : !is_later()) {
    incident_->loss.belief = candidate.belief;
  }
}

std::optional<RuleResult> LocalDecision::apply_rules(const LocalInputs& inputs) const {
  const RuleContext context{bus_,
                            bus_.get_schedule(),
                            *header_,
                            inputs,
                            *incident_,
                            tracker_.get_candidate(),
                            bus_.get_now(),
                            step_index_,
                            options_.has_backup_trip() ? 0 : failed_share,
                            is_network_down_,
                            [this](SampleIndex index) { return make_prior(index); }};
  std::optional<RuleResult> result = apply_loss_rules(context);
  for (const auto apply_rule :
       {apply_emergency_rule, apply_fall_rule, apply_top_up_rule, apply_recovery_rule}) {
    if (!result && !inputs.is_voltage_decaying && !inputs.has_voltage_collapse) {
      result = apply_rule(context);
    }
  }
  return result;
}

std::optional<LocalStep> LocalDecision::apply_result(RuleResult result) {
  if (result.loss) {
    const SampleIndex onset = result.loss->onset_index;
    if (!incident_->has_acted()) {
      incident_->start_index = onset;
    }
    incident_->record_trip(find_likeliest_unit(result.loss->belief), onset);
    if (result.has_sized_candidate) {
      tracker_.mark_sized();
    }
    incident_->loss = std::move(*result.loss);
    if (incident_->loss.dropped_mw > 0) {
      incident_->loss.belief = {};
    }
  }
  LocalIncident& incident = *incident_;
  if (result.exact_position_mw) {
    incident.loss.exact_position_mw = *result.exact_position_mw;
  } else if (result.rule != LocalRule::recovery) {
    incident.loss.exact_position_mw = std::max(result.position_mw, incident.position_mw);
  }
  if (result.has_missed_shed || (is_network_down_ && result.position_mw > 0)) {
    incident.state = get_next_state(incident.state, LocalEvent::missed_shed);
  }
  const double mw = result.position_mw - incident.position_mw;
  if (!(mw > 0)) {
    return std::nullopt;
  }
  incident.state = get_next_state(incident.state, LocalEvent::step);
  incident.position_mw = result.position_mw;

  shed_mw_ += mw;
  step_index_ = bus_.get_now();
  return LocalStep{mw, result.rule, incident.loss.onset_index,
                   find_likeliest_unit(incident.loss.belief)};
}

std::optional<LocalStep> LocalDecision::decide_step(const LocalInputs& inputs) {
  if (!incident_) {
    return std::nullopt;
  }
  if (tracker_.update_candidate(bus_, [this](SampleIndex index) { return make_prior(index); })) {
    adopt_candidate(*tracker_.get_candidate());
  }
  if (get_state() == LocalState::idle && bus_.get_low_count() > low_timeout_count &&
      !inputs.is_voltage_decaying) {
    start_incident(bus_.get_now() + 1 - SampleIndex{2} * check_count);
  }
  std::optional<RuleResult> result = apply_rules(inputs);
  return result ? apply_result(std::move(*result)) : std::nullopt;
}

double LocalDecision::follow_round(const LocalStep& round) {
  if (!incident_ || !(round.mw > 0)) {
    return round.mw;
  }
  if (!incident_->has_acted()) {
    start_incident(round.onset_index);
  }
  is_network_down_ = false;
  LocalIncident& incident = *incident_;
  if (incident.is_further_loss(round.onset_index)) {
    incident.loss = {.onset_index = round.onset_index, .earlier_mw = incident.fleet_mw};
  }
  incident.record_trip(round.unit, round.onset_index);
  incident.state = get_next_state(incident.state, LocalEvent::round);
  incident.fleet_mw += round.mw;
  incident.loss.sized_mw = incident.fleet_mw - incident.loss.earlier_mw;
  return apply_result({LocalRule::round, incident.fleet_mw}).value_or(LocalStep()).mw;
}

}  // namespace zomara
