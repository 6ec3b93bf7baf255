#include "relay/decision/protection.hpp"

#include <algorithm>

#include "relay/decision/disturbance_tracker.hpp"
#include "relay/decision/island_rules.hpp"
#include "relay/decision/rocof_scheme.hpp"
#include "relay/decision/standalone_scheme.hpp"
#include "relay/decision/table_latch.hpp"
#include "relay/local/local_decision.hpp"
#include "relay/supervision/sample_supervisor.hpp"

namespace zomara {
namespace {

/// After three missing summaries from each concentrator, the relay decides alone.
constexpr Duration connection_timeout = 3 * ShedSchedule::summary_period + sample_period / 2;

/// Concentrators issue a round within this time of measuring an emergency.
constexpr Duration round_timeout = 200ms;

/// A relay that is not cut off receives a table at least this often.
constexpr Duration max_table_interval = 2s;

/// The load of a fault budget of feeders of twice the mean size.
constexpr double max_failed_share = 0.2;

/// The mean load of consecutive ranks is rarely above this ratio of the mean of all feeders.
constexpr double max_mean_load_ratio = 1.25;

/// From one table to the next. It follows a fall of the load by 30% in a minute.
constexpr double peak_decay_ratio = 0.995;

/// The frequency noise of a protection-class measurement.
constexpr double typical_noise_hz = 0.001;

/// A lower voltage is a failed input or a dead bus, and not a line fault.
constexpr double dead_input_pu = 0.02;

// One feeder's load wanders by less than the first share. A change beyond the second is its own
// switching or a failed input, and says nothing of other feeders.
constexpr double min_load_change = 0.06;
constexpr double max_load_change = 0.4;

/// How the load of the neighbouring ranks has changed since the table, to judge by the relay's own.
double compute_load_ratio(double load_mw, double tabled_mw) {
  const double change = std::abs(load_mw / tabled_mw - 1);
  return change > min_load_change && change < max_load_change ? load_mw / tabled_mw : 1;
}

bool is_excluded(const wire::IncidentSummary& summary, FeederId feeder) {
  std::uint64_t index = 0;
  return std::ranges::any_of(summary.excluded_feeders(), [&](std::uint32_t difference) {
    return (index += difference) == to_index(feeder);
  });
}

ShedStep make_step(const wire::ShedRound& round) {
  return {round.amount_mw(), round.is_top_up() ? wire::RULE_TOP_UP : wire::RULE_FLEET_BOUND,
          to_sample_index(to_grid_time(round.onset_ns())),
          round.has_unit() ? std::optional(round.unit()) : std::nullopt};
}

void describe_decision(const ArmedPosition& position, const ShedStep& step, TripDecision& trip) {
  trip.estimate_mw = step.mw;
  trip.onset = to_sample_time(step.onset_index);
  wire::TripReason& reason = trip.reason;
  reason.set_rule(step.rule);
  reason.set_bound_mw(step.mw);
  reason.set_rank(position.rank);
  reason.set_preceding_mw(position.preceding_mw);
  reason.set_unavailable_mw(std::max(0.0, position.get_threshold_mw() - step.mw));
  if (step.unit) {
    reason.set_unit(*step.unit);
  }
}

void describe_backup_decisions(const ShedStep& step, ProtectionOutput& output) {
  for (BackupDecision& decision : output.backup_trips) {
    describe_decision(decision.position, step, decision.trip);
  }
}

}  // namespace

struct Protection::Implementation {
  explicit Implementation(const ProtectionSettings& relay_settings)
      : settings(relay_settings),
        scheme(settings.options.naive_independent_shares ? Scheme::local_rocof
                                                         : settings.options.scheme),
        schedule(settings.options),
        supervisor(settings.options),
        disturbances(settings.options),
        identifier(settings.options),
        control(settings),
        backup(settings),
        fixed_stage(settings.fixed_stage, settings.options),
        stage_blocking(settings.options),
        rocof(settings.options),
        standalone(settings.options) {
    if (settings.options.measured_decision) {
      local.emplace(settings.options);
    }
  }

  bool is_connected(GridTime now) const { return now - summary_time < connection_timeout; }

  bool is_armed(Now now) const {
    return tables.get_newest().is_fresh(now.monotonic) &&
           tables.get_newest().row.state() != wire::FEEDER_DISARMED;
  }

  void update_history(const Sample& sample) {
    const SampleIndex previous_index = std::exchange(sample_index, to_sample_index(sample.time));
    if (sample_index - previous_index > schedule.get_settling_count()) {
      history.resumption_index = sample_index;
    }
    // If the network works, only an outage that the concentrators have had too stops their
    // summaries. They then size the loss late, and an earlier opening would break the order.
    const auto& header = tables.get_newest().header;
    if (sample_index - previous_index > ShedSchedule::min_outage_count && header &&
        sample.time - to_grid_time(header->planned_ns()) < max_table_interval) {
      history.outage_index = sample_index;
    }
    if (sample.voltage_pu > dead_input_pu && sample.voltage_pu < settings.options.undervoltage_pu) {
      history.undervoltage_index = sample_index;
    }
    std::uint64_t mask = sample.interrupted_breakers;
    for (std::size_t index = 0; index < sample.breakers.size(); ++index) {
      mask |= std::uint64_t{sample.breakers[index].is_open} << index;
    }
    if ((mask & ~std::exchange(open_breakers, mask)) != 0) {
      if (sample_index - std::exchange(history.opening_index, sample_index) > signature_length) {
        history.first_opening_index = sample_index;
      }
    }
  }

  void command_trip(Now now, const ArmedPosition& position, const ShedStep& step,
                    ProtectionOutput& output) {
    if (!control.may_trip_adaptively()) {
      return;
    }
    output.trip = control.command_trip(now.grid, TripMode::adaptive, position.version);
    describe_decision(position, step, *output.trip);
  }

  /// Opens the breaker if the latched table puts it within the amount, once `step` is added.
  void apply_step(Now now, ShedStep step, ProtectionOutput& output) {
    tables.add_shed_amount(to_sample_time(sample_index), step.mw);
    step.mw = tables.get_shed_amount_mw();
    const auto position =
        tables.get_latched().find_active_position(now.monotonic, to_sample_time(step.onset_index));
    // A table that was planned after the first openings omits them, and a loss's size does not.
    const bool is_table_too_new =
        step.rule == wire::RULE_OWN_BOUND &&
        to_grid_time(tables.get_latched().header->planned_ns()) >
            to_sample_time(step.onset_index + schedule.get_settling_count());
    if (position && !is_table_too_new && position->get_threshold_mw() <= step.mw) {
      command_trip(now, *position, step, output);
    }
    if (!is_table_too_new) {
      backup.trip_within_amount(now, to_sample_time(step.onset_index), step.mw,
                                output.backup_trips);
      describe_backup_decisions(step, output);
    }
  }

  void apply_adaptive_scheme(Now now, const Sample& sample, ProtectionOutput& output) {
    const double deviation_hz = sample.frequency_hz - settings.options.nominal_hz;
    disturbances.add_sample(sample_index, deviation_hz, sample.voltage_pu);
    if (local) {
      local->add_sample(sample_index, deviation_hz, sample.voltage_pu);
    } else {
      identifier.add_sample(sample_index, deviation_hz, sample.voltage_pu);
      if (tables.get_newest().row.is_voter() && identifier.write_vote(vote)) {
        auto message = std::make_shared<wire::Message>();
        message->mutable_loss_vote()->Swap(&vote);
        output.vote = std::move(message);
      }
      standalone.read_sample(identifier.get_trace(), history);
    }
    decide_alone(now, sample, output);
  }

  void apply_local_decision(Now now, ProtectionOutput& output) {
    if (const std::optional<LocalStep> step =
            local->decide_step({quality == SampleQuality::decaying, tables.get_opened_mw(),
                                load_ratio, history.opening_index})) {
      const bool is_loss = step->rule == LocalRule::share || step->rule == LocalRule::whole;
      apply_step(now,
                 {step->mw, is_loss ? wire::RULE_OWN_BOUND : wire::RULE_TOP_UP, step->onset_index,
                  step->unit},
                 output);
    }
  }

  /// `sample` is either in the trace, or blocked by a voltage collapse.
  void decide_alone(Now now, const Sample& sample, ProtectionOutput& output) {
    // A relay with a backlog reads its old samples before the summary that is waiting.
    const RelayTable& table = tables.get_latched();
    if ((is_connected(sample.time) && !is_round_overdue) || !table.is_fresh(now.monotonic)) {
      return;
    }
    const auto position = table.find_active_position(now.monotonic, sample.time);
    const bool is_blocked = quality == SampleQuality::blocked;
    if (position && !has_incident() && !is_blocked) {
      load_ratio = compute_load_ratio(load_mw, position->load_mw);
    }
    if (local) {
      return is_blocked ? void() : apply_local_decision(now, output);
    }
    const StandaloneInputs inputs{
        table.header.get(),
        history,
        position ? position->get_threshold_mw() - tables.get_shed_amount_mw() : 0,
        quality == SampleQuality::decaying,
        tables.get_shed_amount_mw(),
        load_ratio,
        tables.get_opened_mw()};
    if (const std::optional<ShedStep> step =
            is_blocked ? standalone.size_voltage_collapse(identifier, inputs)
                       : standalone.evaluate_rules(identifier, inputs)) {
      apply_step(now, *step, output);
    }
  }

  void apply_rocof_scheme(Now now, const Sample& sample, ProtectionOutput& output) {
    if (const auto& header = tables.get_latched().header) {
      const double mw =
          rocof.estimate_step_mw(sample, header->kinetic_energy_mw_s(), header->load_mw());
      if (mw > 0) {
        apply_step(now, {mw, wire::RULE_OWN_BOUND, sample_index}, output);
      }
    }
  }

  /// A round is a claim. A relay refuses it if its own trace is complete and shows no loss. A
  /// relay that is blocked has no such evidence, and follows, so that order holds in a fault.
  bool contradicts_round(const wire::ShedRound& round, const ArmedPosition& position) const {
    const Trace& trace = disturbances.get_trace();
    const double inertia =
        2 * tables.get_newest().header->kinetic_energy_mw_s() / settings.options.nominal_hz;
    const SampleIndex first = sample_index - ShedSchedule::max_fault_count;
    // A smaller loss can be lost in one relay's noise.
    const double failed_mw = max_failed_share * tables.get_newest().header->load_mw();
    if (std::max<double>(round.amount_mw(), position.preceding_mw - failed_mw) <
            inertia * schedule.urgent_hz_per_s / 2 *
                std::clamp(disturbances.get_noise_hz() / typical_noise_hz, 1.0, 3.0) ||
        has_incident() || disturbances.get_last_jump_index() >= first ||
        disturbances.is_frozen(sample_index)) {
      return false;
    }
    const double quiet_hz = (settings.options.nominal_hz - settings.options.steady_minimum_hz) / 4;
    for (SampleIndex index = sample_index - ShedSchedule::standalone_count; index <= sample_index;
         ++index) {
      if (!(std::abs(trace.get_point(index).deviation_hz) < quiet_hz)) {
        return false;
      }
    }
    const double fall_hz =
        *trace.find_median(&TracePoint::deviation_hz, first, sample_index) -
        *trace.find_median(&TracePoint::deviation_hz, sample_index - 1, sample_index);
    return fall_hz < 1.5 * disturbances.get_noise_hz() &&
           to_sample_time(sample_index - schedule.jump_count + 1) >= to_grid_time(round.onset_ns());
  }

  /// No round allows for a relay that was disarmed when it was issued.
  bool may_follow_round(const wire::ShedRound& round, const ArmedPosition& position) const {
    return to_sample_index(to_grid_time(round.issued_ns())) > disarmed_index + 1 &&
           !contradicts_round(round, position);
  }

  /// A lower bound of the latched table's load through the round's rank. Failed relays make it
  /// larger than the round's amount. The bound is close for the ranks that would open next.
  double bound_reach_mw(Now now, const wire::ShedRound& round) const {
    const RelayTable& table = tables.get_latched();
    const auto position = table.find_position(now.monotonic, round.order_id());
    if (!position || position->rank <= round.rank()) {
      return 0;
    }
    const double feeder_mw =
        max_mean_load_ratio * table.header->load_mw() / std::max(table.header->feeder_count(), 1U);
    return position->preceding_mw - feeder_mw * (position->rank - round.rank() - 1);
  }

  /// The part of the round's reservation that the latched table still has. A relay that was paused
  /// at the onset has latched a later table, which omits the opened feeders.
  double get_reserved_mw(const wire::ShedRound& round) const {
    const auto& header = tables.get_latched().header;
    const bool is_later_table =
        header && header->planned_ns() > round.onset_ns() &&
        to_sample_time(history.resumption_index) > to_grid_time(round.onset_ns());
    return round.reserved_mw() -
           (is_later_table ? std::max(0.0, recent_peak_mw - header->load_mw()) : 0);
  }

  void back_up_round(Now now, const wire::IncidentSummary& summary, ProtectionOutput& output) {
    const wire::ShedRound& round = summary.round();
    const auto selects = [&](FeederId feeder, const ArmedPosition& position,
                             const ArmedPosition& latched) {
      return (!is_excluded(summary, feeder) ||
              latched.get_threshold_mw() <= get_reserved_mw(round)) &&
             !contradicts_round(round, position);
    };
    backup.trip_through_rank(
        now,
        {.order_id = round.order_id(),
         .rank = round.rank(),
         .issue_time = to_grid_time(round.issued_ns()),
         .onset = to_grid_time(round.onset_ns()),
         .is_checked = quality != SampleQuality::blocked && !disturbances.is_frozen(sample_index),
         .selects = std::cref(selects)},
        output.backup_trips);
    describe_backup_decisions(make_step(round), output);
  }

  void follow_round(Now now, const wire::IncidentSummary& summary, ProtectionOutput& output) {
    const wire::ShedRound& round = summary.round();
    round_amount_mw = has_incident() ? round_amount_mw : 0;
    const ShedStep step = make_step(round);
    auto position = tables.get_newest().find_position(now.monotonic, round.order_id());
    if (!position && tables.get_newest().row.state() != wire::FEEDER_DISARMED) {
      position = tables.get_latched().find_position(now.monotonic, round.order_id());
    }
    if (!position || !may_follow_round(round, *position)) {
      return;
    }
    const double added_mw = std::max(0.0, step.mw - round_amount_mw);
    const double absent_mw =
        std::max(0.0, bound_reach_mw(now, round) - tables.get_shed_amount_mw() - added_mw);
    const LocalStep reach{added_mw + absent_mw, LocalRule::round, step.onset_index, step.unit};
    tables.add_shed_amount(now.grid, local ? local->follow_round(reach) : reach.mw);
    standalone.record_fleet_loss(
        {std::max(step.mw, round.reserved_mw() / ShedSchedule::cut_off_share), step.rule,
         step.onset_index, step.unit});
    standalone.record_shed(sample_index, added_mw, absent_mw);
    round_amount_mw = std::max(round_amount_mw, step.mw);
    if (step.unit) {
      identifier.record_trip(step.unit, step.onset_index);
    }
    bool is_included = position->rank <= round.rank();
    if (position->is_shadowed) {
      is_included = position->get_threshold_mw() <= step.mw;
    } else if (is_included && is_excluded(summary, settings.feeder)) {
      // A table that was planned during the shed omits the opened feeders, which the reserve
      // counts.
      const auto latched = tables.get_latched().find_position(now.monotonic, round.order_id());
      is_included = latched.value_or(*position).get_threshold_mw() <= get_reserved_mw(round);
    }
    if (is_included) {
      command_trip(now, *position, step, output);
    }
    control.defer_retry(to_grid_time(round.onset_ns()));
  }

  /// Concentrators that report an emergency and issue no round have failed to size the loss. The
  /// relay then decides alone, until a round arrives or frequency has been steady for an incident.
  void update_overdue_round(GridTime now, double deviation_hz) {
    const double fall_hz = -deviation_hz;
    if (fall_hz > schedule.emergency_fall_hz) {
      if (now - std::exchange(last_emergency_time, now) > connection_timeout) {
        first_emergency_time = now;
      }
      is_round_overdue |=
          fall_hz > standalone.get_late_fall_hz() && now - first_emergency_time > round_timeout;
    } else if (!is_round_overdue) {
      first_emergency_time = now;  // One faulty concentrator must not release the relay.
    }
    constexpr Duration incident_time = ShedSchedule::incident_count * sample_period;
    if (now - last_emergency_time > incident_time ||
        to_grid_time(live_round_ns) >
            first_emergency_time - ShedSchedule::standalone_count * sample_period) {
      is_round_overdue = false;
    }
  }

  /// Whether no round can have followed `round`, which has expired. A concentrator that missed a
  /// later one repeats it, so a second must agree, unless no other is heard.
  bool confirm_newest_round(GridTime now, std::uint32_t concentrator,
                            const wire::ShedRound& round) {
    if (round.issued_ns() > missed_round.issued_ns) {
      missed_round = {round.issued_ns(), concentrator, now};
    }
    return round.issued_ns() == missed_round.issued_ns &&
           (concentrator != missed_round.concentrator ||
            now - missed_round.time >= connection_timeout);
  }

  /// While the newest round reserves the load of silent relays, none of them has been replaced. A
  /// relay that reconnects by its deadline therefore opens, although the round has expired.
  void follow_reservation(Now now, const wire::ShedRound& round, ProtectionOutput& output) {
    const ShedStep step = make_step(round);
    const auto position = tables.get_latched().find_position(now.monotonic, round.order_id());
    if (position && position->rank <= round.rank() && round.reserved_mw() > 0 &&
        position->get_threshold_mw() <= get_reserved_mw(round) &&
        to_sample_index(now.grid) - step.onset_index < ShedSchedule::standalone_count &&
        to_grid_time(tables.get_latched().header->planned_ns()) < to_grid_time(round.issued_ns()) &&
        may_follow_round(round, *position)) {
      command_trip(now, *position, step, output);
    }
  }

  bool has_incident() const {
    return sample_index - to_sample_index(tables.get_last_shed_time()) <
           ShedSchedule::incident_count;
  }

  ProtectionSettings settings;
  Scheme scheme;
  ShedSchedule schedule;
  SampleSupervisor supervisor;
  DisturbanceTracker disturbances;
  LossIdentifier identifier;
  TableLatch tables;
  TripControl control;
  BackupTrip backup;
  FixedStageElement fixed_stage;
  StageBlocking stage_blocking;
  SplitSupervision split_supervision;
  RocofScheme rocof;
  StandaloneScheme standalone;
  std::optional<LocalDecision> local;  ///< It replaces `standalone` with `measured_decision`.

  SampleIndex sample_index = 0;
  SampleQuality quality = SampleQuality::blocked;
  std::uint64_t open_breakers = ~std::uint64_t{0};
  SampleHistory history;
  SampleIndex disarmed_index = to_sample_index(distant_past);
  wire::LossVote vote;  ///< Reused, so that a quiet sample allocates nothing.

  GridTime summary_time = distant_past;
  GridTime first_emergency_time = distant_past;  ///< Of consecutive summaries that report one.
  GridTime last_emergency_time = distant_past;
  bool is_round_overdue = false;

  double load_mw = 0;
  double load_ratio = 1;  ///< It stays constant during an incident.

  double recent_peak_mw = 0;  ///< Of the tables' total load.
  double round_amount_mw = 0;
  std::int64_t live_round_ns = 0;  ///< `issued_ns` of the newest round that arrived unexpired.

  /// The newest round that arrived only after its expiry, and its first summary.
  struct {
    std::int64_t issued_ns = 0;
    std::uint32_t concentrator = 0;
    GridTime time;
  } missed_round;
};

Protection::Protection(const ProtectionSettings& settings)
    : implementation_(std::make_unique<Implementation>(settings)) {}

Protection::Protection(Protection&&) noexcept = default;
Protection& Protection::operator=(Protection&&) noexcept = default;
Protection::~Protection() = default;

void Protection::set_table(const std::shared_ptr<const wire::TableHeader>& header,
                           const wire::TableRow& row, MonotonicTime expiry) {
  implementation_->recent_peak_mw =
      std::max<double>(header->load_mw(), peak_decay_ratio * implementation_->recent_peak_mw);
  implementation_->identifier.set_header(header);
  if (implementation_->local) {
    implementation_->local->set_header(header);
  }
  implementation_->standalone.record_connection();
  implementation_->tables.set_table({header, row, expiry});
  implementation_->backup.set_table(implementation_->tables.get_newest());
}

BackupTrip& Protection::get_backup() { return implementation_->backup; }

void Protection::set_model(std::shared_ptr<const ResponseModel> model) {
  if (implementation_->local) {
    implementation_->local->set_model(model);
  }
  implementation_->identifier.set_model(std::move(model));
}

void Protection::set_load_mw(double load_mw) { implementation_->load_mw = load_mw; }

void Protection::handle_sample(Now now, const Sample& sample, ProtectionOutput& output) {
  Implementation& state = *implementation_;
  state.control.handle_sample(sample);
  state.update_history(sample);
  if (!state.is_armed(now)) {
    state.disarmed_index = state.sample_index;
  }
  const SampleIndex jump_index = state.disturbances.get_first_jump_index();
  // Servers that restart in an incident send tables but no summaries. The relays then complete the
  // shed, and only the latched table tells them how far failed relays have moved the cut.
  if (!state.has_incident() || state.is_connected(sample.time) ||
      !state.tables.get_latched().is_fresh(now.monotonic)) {
    state.tables.update_latch(state.sample_index - jump_index <= ShedSchedule::standalone_count
                                  ? std::optional(to_sample_time(jump_index))
                                  : std::nullopt);
  }
  state.quality = state.supervisor.classify_sample(sample);
  state.backup.handle_sample(now, sample, state.tables.get_latched(), state.supervisor.has_alarm());
  if (state.quality != SampleQuality::blocked && state.scheme == Scheme::adaptive) {
    state.apply_adaptive_scheme(now, sample, output);
  } else if (state.supervisor.has_voltage_collapse() && state.scheme == Scheme::adaptive) {
    state.decide_alone(now, sample, output);
  }
  if (state.quality == SampleQuality::valid && state.scheme == Scheme::local_rocof) {
    state.apply_rocof_scheme(now, sample, output);
  }
  const bool is_below_stage = state.fixed_stage.handle_sample(sample, state.quality);
  // A fresh table sheds a loss before the voltage collapses, and in order.
  const bool is_collapsing = state.fixed_stage.detect_voltage_collapse(sample, state.quality) &&
                             state.scheme == Scheme::adaptive &&
                             !state.tables.get_newest().is_fresh(now.monotonic);
  if ((is_below_stage || is_collapsing) &&
      !(state.is_connected(now.grid) && state.stage_blocking.is_blocking(now.grid)) &&
      state.control.may_trip_on_stage()) {
    state.fixed_stage.record_trip();
    output.trip = state.control.command_trip(now.grid, TripMode::fallback, TableVersion{});
    output.trip->reason.set_rule(wire::RULE_FIXED_STAGE);
  }
}

void Protection::handle_summary(Now now, std::uint32_t concentrator,
                                const wire::IncidentSummary& summary, ProtectionOutput& output) {
  Implementation& state = *implementation_;
  if (!state.split_supervision.accept_summary(now.grid, summary)) {
    return;
  }
  const wire::ShedRound& round = summary.round();
  const bool is_valid = round.onset_ns() >= 0 &&
                        to_grid_time(round.onset_ns()) <= now.grid + sample_period &&
                        std::isfinite(round.amount_mw() + round.reserved_mw());
  const bool has_round = is_valid && now.grid < to_grid_time(round.expiry_ns());
  const auto is_shadowed = [&] {
    const auto position = state.tables.get_newest().find_active_position(now.monotonic, now.grid);
    return position && position->is_shadowed;
  };
  // A link that is slower than a round's whole lifetime must not stop the relay from deciding
  // alone.
  state.live_round_ns = std::max(state.live_round_ns, has_round ? round.issued_ns() : 0);
  const bool has_missed_round =
      round.issued_ns() > state.live_round_ns && round.issued_ns() < round.expiry_ns();
  const Duration max_age =
      has_missed_round
          ? std::min(connection_timeout, Duration(round.expiry_ns() - round.issued_ns()))
          : connection_timeout;
  const bool is_timely = to_grid_time(summary.sent_ns()) > now.grid - max_age;
  // No round counts a shadowed relay, so with none it decides alone.
  if (is_timely && (has_round || !is_shadowed())) {
    state.summary_time = now.grid;
    state.standalone.record_connection();
    const std::vector<FeederId>& feeders = state.settings.substation_feeders;
    const double deviation_hz =
        get_island_deviation_hz(summary, feeders.empty() ? state.settings.feeder : feeders.front());
    state.stage_blocking.add_report(now.grid, concentrator, deviation_hz);
    state.update_overdue_round(now.grid, deviation_hz);
  }
  if (is_valid && shows_surplus(state.disturbances.get_trace(), summary, state.settings.options)) {
    return;
  }
  if (has_round && state.scheme == Scheme::adaptive) {
    if (state.settings.options.backup_trip) {
      state.back_up_round(now, summary, output);
    }
    state.follow_round(now, summary, output);
  } else if (is_valid && is_timely && has_missed_round && state.scheme == Scheme::adaptive &&
             state.confirm_newest_round(now.grid, concentrator, round)) {
    state.follow_reservation(now, round, output);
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
                          .is_connected = state.is_connected(now.grid)};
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
  return implementation_->local ? implementation_->disturbances.has_falling_onset()
                                : implementation_->identifier.has_falling_onset();
}

bool Protection::is_urgent(Now now) const {
  const Implementation& state = *implementation_;
  const RelayTable& table = state.tables.get_latched();
  if (table.row.is_voter()) {
    return true;
  }
  if (state.control.is_open() || state.control.is_opening()) {
    return false;
  }
  const auto position = table.find_active_position(now.monotonic, now.grid);
  if (!position || state.scheme != Scheme::adaptive) {
    return state.scheme != Scheme::adaptive || !table.is_fresh(now.monotonic);
  }
  // One loss reaches this far.
  const auto& outputs_mw = table.header->unit_output_mw();
  const double largest_mw = outputs_mw.empty() ? 0 : std::ranges::max(outputs_mw);
  return position->preceding_mw < state.tables.get_shed_amount_mw() + largest_mw +
                                      max_failed_share * table.header->load_mw();
}

bool Protection::has_sensor_alarm() const { return implementation_->supervisor.has_alarm(); }

}  // namespace zomara
