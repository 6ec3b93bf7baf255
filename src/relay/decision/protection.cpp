#include "relay/decision/protection.hpp"

#include <algorithm>

#include "common/core/prefetch.hpp"
#include "relay/decision/connection_supervision.hpp"
#include "relay/decision/island_rules.hpp"
#include "relay/decision/round_follower.hpp"
#include "relay/local/local_decision.hpp"

namespace zomara {
namespace {

// One feeder's load wanders by less than the first share. A change beyond the second is its own
// switching or a failed input, and says nothing of other feeders.
constexpr double min_load_change = 0.06;
constexpr double max_load_change = 0.4;

/// How the load of the neighbouring ranks has changed since the table, to judge by the relay's own.
double compute_load_ratio(double load_mw, double tabled_mw) {
  const double change = std::abs(load_mw / tabled_mw - 1);
  return change > min_load_change && change < max_load_change ? load_mw / tabled_mw : 1;
}

}  // namespace

struct Protection::Implementation : ProtectionState {
  Implementation(const ProtectionSettings& relay_settings, std::unique_ptr<BaselineScheme> scheme)
      : ProtectionState(relay_settings),
        baseline(std::move(scheme)),
        supervisor(settings.options),
        fixed_stage(settings.fixed_stage, settings.options),
        stage_blocking(settings.options),
        connection(settings.options),
        rounds(*this),
        local(settings.options) {}

  bool is_adaptive() const { return settings.options.scheme == Scheme::adaptive && !baseline; }

  void update_history(const Sample& sample) {
    const SampleIndex previous_index = std::exchange(sample_index, to_sample_index(sample.time));
    if (sample_index - previous_index > schedule.get_settling_count()) {
      resumption_index = sample_index;
    }
    std::uint64_t mask = sample.interrupted_breakers;
    for (std::size_t index = 0; index < sample.breakers.size(); ++index) {
      mask |= std::uint64_t{sample.breakers[index].is_open} << index;
    }
    if ((mask & ~std::exchange(open_breakers, mask)) != 0) {
      opening_index = sample_index;
    }
  }

  void apply_adaptive_scheme(Now now, const Sample& sample, ProtectionOutput& output) {
    if (quality == SampleQuality::blocked) {
      local.add_blocked_sample(sample_index, sample.voltage_pu);
      if (!supervisor.has_voltage_collapse()) {
        return;
      }
    } else {
      const double deviation_hz = sample.frequency_hz - settings.options.nominal_hz;
      disturbances.add_sample(sample_index, deviation_hz, sample.voltage_pu);
      local.add_sample(sample_index, deviation_hz, sample.voltage_pu, sample.load_mw);
    }
    // A relay with a backlog reads its old samples before the summary that is waiting.
    if (!is_summary_waiting && connection.may_decide_alone(sample.time) &&
        tables.get_latched().is_fresh(now.monotonic)) {
      decide_alone(now, sample, output);
    }
  }

  /// `sample` is either in the trace, or blocked by a voltage collapse.
  void decide_alone(Now now, const Sample& sample, ProtectionOutput& output) {
    const auto position = tables.find_latched_position(now.monotonic, sample.time);
    const bool is_blocked = quality == SampleQuality::blocked;
    if (position && !has_incident() && !is_blocked) {
      load_ratio = compute_load_ratio(load_mw, position->load_mw);
    }
    if (const std::optional<LocalStep> step =
            local.decide_step({quality == SampleQuality::decaying, tables.get_opened_mw(),
                               load_ratio, opening_index, is_blocked})) {
      const bool is_loss = step->rule == LocalRule::share || step->rule == LocalRule::whole;
      ShedStep own_step{step->mw, is_loss ? wire::RULE_OWN_BOUND : wire::RULE_TOP_UP,
                        step->onset_index, step->unit};
      own_step.mw = limit_step_mw(own_step);
      apply_step(now, own_step, output);
    }
  }

  void apply_baseline(Now now, const Sample& sample, ProtectionOutput& output) {
    if (const auto& header = tables.get_latched().header) {
      if (const double mw = baseline->estimate_step_mw(sample, *header); mw > 0) {
        apply_step(now, {mw, wire::RULE_OWN_BOUND, sample_index}, output);
      }
    }
  }

  void follow_round(Now now, const wire::IncidentSummary& summary, ProtectionOutput& output) {
    if (const std::optional<ShedStep> step = rounds.follow_round(now, summary, output)) {
      tables.add_shed_amount(now.grid, local.follow_round({step->mw, LocalRule::round,
                                                           step->onset_index, step->unit}));
    }
  }

  std::unique_ptr<BaselineScheme> baseline;
  SampleSupervisor supervisor;
  FixedStageElement fixed_stage;
  StageBlocking stage_blocking;
  ConnectionSupervision connection;
  RoundFollower rounds;
  LocalDecision local;

  std::uint64_t open_breakers = ~std::uint64_t{0};
  SampleIndex opening_index = to_sample_index(distant_past);  ///< Of a breaker of the substation.

  bool is_summary_waiting = false;
  double load_mw = 0;
  double load_ratio = 1;  ///< It stays constant during an incident.
};

Protection::Protection(const ProtectionSettings& settings, std::unique_ptr<BaselineScheme> baseline)
    : implementation_(std::make_unique<Implementation>(settings, std::move(baseline))) {}

Protection::Protection(Protection&&) noexcept = default;
Protection& Protection::operator=(Protection&&) noexcept = default;
Protection::~Protection() = default;

void Protection::set_table(const std::shared_ptr<const wire::TableHeader>& header,
                           const wire::TableRow& row, MonotonicTime expiry) {
  implementation_->rounds.add_header(*header);
  implementation_->local.set_header(header);
  implementation_->tables.set_table({header, row, expiry});
  implementation_->backup.set_table(implementation_->tables.get_newest());
}

BackupTrip& Protection::get_backup() { return implementation_->backup; }

void Protection::set_model(std::shared_ptr<const ResponseModel> model) {
  implementation_->local.set_model(std::move(model));
}

void Protection::set_summary_waiting(bool is_waiting) {
  implementation_->is_summary_waiting = is_waiting;
}

void Protection::set_load_mw(double load_mw) { implementation_->load_mw = load_mw; }

void Protection::handle_sample(Now now, const Sample& sample, ProtectionOutput& output) {
  Implementation& state = *implementation_;
  prefetch_object(state);
  state.control.handle_sample(sample);
  state.update_history(sample);
  if (!state.is_armed(now)) {
    state.disarmed_index = state.sample_index;
  }
  const SampleIndex jump_index = state.disturbances.get_first_jump_index();
  // Servers that restart in an incident send tables but no summaries. The relays then complete the
  // shed, and only the latched table tells them how far failed relays have moved the cut.
  if (!state.has_incident() || state.connection.is_connected(sample.time) ||
      !state.tables.get_latched().is_fresh(now.monotonic)) {
    state.tables.update_latch(state.sample_index - jump_index <= ShedSchedule::standalone_count
                                  ? std::optional(to_sample_time(jump_index))
                                  : std::nullopt);
  }
  state.quality = state.supervisor.classify_sample(sample);
  state.backup.handle_sample(now, sample, state.tables.get_latched(), state.supervisor.has_alarm());
  if (state.is_adaptive()) {
    state.apply_adaptive_scheme(now, sample, output);
  }
  if (state.quality == SampleQuality::valid && state.baseline) {
    state.apply_baseline(now, sample, output);
  }
  // The overvoltage after a fleet's shed prolongs the fall, and exciters end it with no stage.
  const bool is_fall_answered = state.local.get_state() == LocalState::standalone ||
                                (state.connection.is_connected(now.grid) && state.has_incident() &&
                                 state.fixed_stage.has_overvoltage());
  const bool is_below_stage = state.fixed_stage.handle_sample(
      sample, state.quality,
      is_fall_answered && state.tables.get_latched().is_fresh(now.monotonic));
  // A fresh table sheds a loss before the voltage collapses, and in order.
  const bool is_collapsing = state.fixed_stage.detect_voltage_collapse(sample, state.quality) &&
                             state.is_adaptive() &&
                             !state.tables.get_newest().is_fresh(now.monotonic);
  if ((is_below_stage || is_collapsing) &&
      !(state.connection.is_connected(now.grid) && state.stage_blocking.is_blocking(now.grid)) &&
      state.control.may_trip_on_stage()) {
    state.fixed_stage.record_trip();
    output.trip = state.control.command_trip(now.grid, TripMode::fallback, TableVersion{});
    output.trip->reason.set_rule(wire::RULE_FIXED_STAGE);
  }
}

void Protection::handle_summary(Now now, std::uint32_t concentrator,
                                const wire::IncidentSummary& summary, ProtectionOutput& output) {
  Implementation& state = *implementation_;
  const SummaryStatus status = state.connection.classify_summary(now.grid, summary);
  const auto is_shadowed = [&] {
    const auto position = state.tables.get_newest().find_active_position(now.monotonic, now.grid);
    return position && position->is_shadowed;
  };
  // No round counts a shadowed relay, so with none it decides alone.
  if (status.is_timely && (status.has_live_round || !is_shadowed()) &&
      describes_island(state.disturbances.get_trace(), summary,
                       state.tables.get_newest().row.state() == wire::FEEDER_SILENT,
                       state.settings.options)) {
    state.stage_blocking.add_report(now.grid, concentrator, summary.deviation_hz());
    state.connection.record_summary(now.grid, summary.deviation_hz());
  }
  if (!state.is_adaptive() || !(status.has_live_round || status.has_missed_round) ||
      shows_surplus(state.disturbances.get_trace(), summary, state.settings.options)) {
    return;
  }
  if (status.has_live_round) {
    state.follow_round(now, summary, output);
  } else {
    state.rounds.follow_missed_round(now, concentrator, summary, output);
  }
}

void Protection::handle_operator_opening(Now now) {
  implementation_->control.record_operator_opening(now.grid);
}

ProtectionStatus Protection::get_status(Now now) const {
  const Implementation& state = *implementation_;
  ProtectionStatus status{.open_breakers = state.open_breakers,
                          .is_sample_valid = state.quality != SampleQuality::blocked,
                          .operable_breakers = state.backup.get_operable_breakers(),
                          .commanded_breakers = state.backup.get_commanded_breakers(),
                          .is_connected = state.connection.is_connected(now.grid)};
  const std::uint64_t own_bit = std::uint64_t{1} << state.settings.breaker_index;
  if (state.control.is_switched()) {
    status.readiness = Readiness::switched;
  } else if (state.control.is_opening()) {
    status.readiness = Readiness::opening;
    status.commanded_breakers |= own_bit;
  } else if (state.control.may_trip_adaptively() && state.is_armed(now)) {
    status.readiness = status.is_connected ? Readiness::connected : Readiness::ready;
    status.operable_breakers |= own_bit;
  }
  return status;
}

bool Protection::has_incident() const {
  return implementation_->has_incident() || is_sizing_loss();
}

bool Protection::is_sizing_loss() const {
  return implementation_->disturbances.has_falling_onset();
}

bool Protection::is_urgent(Now now) const {
  const Implementation& state = *implementation_;
  const RelayTable& table = state.tables.get_latched();
  if (table.row.is_lead()) {
    return true;
  }
  if (state.control.is_open() || state.control.is_opening()) {
    return false;
  }
  const auto position = state.tables.find_latched_position(now.monotonic, now.grid);
  if (!position || !state.is_adaptive()) {
    return !state.is_adaptive() || !table.is_fresh(now.monotonic);
  }
  // One loss reaches this far.
  const auto& outputs_mw = table.header->unit_output_mw();
  const double largest_mw = outputs_mw.empty() ? 0 : std::ranges::max(outputs_mw);
  return position->preceding_mw < state.tables.get_shed_amount_mw() + largest_mw +
                                      max_failed_share * table.header->load_mw();
}

bool Protection::has_sensor_alarm() const { return implementation_->supervisor.has_alarm(); }

}  // namespace zomara
