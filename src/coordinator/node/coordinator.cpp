#include "coordinator/node/coordinator.hpp"

#include <fmt/core.h>

#include "common/protocol/table_limits.hpp"
#include "coordinator/node/alarm_conditions.hpp"
#include "coordinator/node/leader.hpp"

namespace zomara {

struct Coordinator::Implementation {
  explicit Implementation(CoordinatorConfig config) : node(std::move(config)) {}

  void advance_protocol(Now now, CoordinatorOutput& output) {
    resign_if_telemetry_stopped(now);
    resign_if_relays_are_unserved(now);
    const bool is_eligible = node.is_eligible(now.grid) && !is_abstaining(now);
    apply_event(now, node.replica.advance_protocol(now, is_eligible, output.store_requests),
                output);
    if (leader) {
      leader->advance_time(now, output);
    }
  }

  /// A leader that is cut off from the field can still reach the store and other hosts'
  /// concentrators. One that was elected without telemetry stays, so an outage of the telemetry
  /// itself costs one election.
  void resign_if_telemetry_stopped(Now now) {
    const bool has_telemetry = !node.units.has_stopped(now.grid);
    if (std::exchange(had_telemetry, has_telemetry) && !has_telemetry && leader) {
      abstention_end = now.monotonic + abstention_duration;
    }
  }

  /// A node resigns only once until it has seen the relays served again, so a fault that no
  /// coordinator avoids causes no loop of elections.
  void resign_if_relays_are_unserved(Now now) {
    if (!leader) {
      service_deadline = now.monotonic + service_timeout;
    }
    if (now.monotonic < next_service_check_time || !node.fleet.is_current(now.grid)) {
      return;
    }
    next_service_check_time = now.monotonic + service_check_period;
    const std::uint64_t term = node.replica.get_mirror().get_head().term();
    // If no other coordinator led after the last resignation, their keys are still untried.
    const bool should_retry = term == resigned_term + 1 &&
                              now.monotonic >= abstention_end + resignation_retry_interval &&
                              node.is_leader_key_rejected(now.grid);
    if (node.are_relays_served(now.grid)) {
      may_resign = true;
    } else if (now.monotonic >= service_deadline &&
               (std::exchange(may_resign, false) || should_retry)) {
      resigned_term = term;
      abstention_end = now.monotonic + abstention_duration;
    }
  }

  bool is_abstaining(Now now) const { return now.monotonic < abstention_end; }

  std::string_view describe_deposition(Now now) const {
    if (!node.fleet.is_current(now.grid)) {
      return "concentrator summaries stopped";
    }
    if (is_abstaining(now) && !may_resign) {
      return "most concentrators or relays are unreachable";
    }
    return is_abstaining(now) ? "unit telemetry stopped" : "another node changed the store";
  }

  void apply_event(Now now, ReplicaEvent event, CoordinatorOutput& output) {
    if (event == ReplicaEvent::elected) {
      evaluate_alarms(now);  // The leader clears the committed alarms that it lacks.
      leader.emplace(node, now.grid);
      output.log_lines.push_back(
          fmt::format("elected leader for term {}", node.replica.get_mirror().get_head().term()));
    } else if (event == ReplicaEvent::committed) {
      leader->handle_commit(now, output);
    } else if (event == ReplicaEvent::deposed) {
      leader->end_term(output);
      leader.reset();
      output.log_lines.push_back(fmt::format("no longer the leader: {}", describe_deposition(now)));
    }
  }

  void evaluate_alarms(Now now) {
    node.alarms.set_conditions(now.grid, evaluate_alarm_conditions(now, node),
                               node.fleet.is_current(now.grid), node.get_state().alarms,
                               node.replica.is_loaded());
    node.alarms.remove_cleared(to_grid_time(node.replica.get_mirror().get_head().submitted_ns()));
  }

  /// The next leader may have missed the writes that the store has lost.
  void report_lost_version(Outbox& outbox) const {
    const std::uint64_t version = node.replica.get_mirror().get_lost_version();
    if (!node.get_state().is_unrecorded_loss(version)) {
      return;
    }
    const auto message = std::make_shared<wire::Message>();
    message->set_lost_table_version(version);
    send_to_peers(message, outbox);
  }

  void send_to_peers(const std::shared_ptr<const wire::Message>& message, Outbox& outbox) const {
    for (std::uint32_t index = 0; index < node.config.server_counts.coordinator_count; ++index) {
      if (index != node.config.index) {
        outbox.push_back({{Role::coordinator, index}, message});
      }
    }
  }

  bool add_log_records(GridTime now, const wire::LogAppend& append) {
    bool is_valid = true;
    for (const wire::LogRecord& record : append.records()) {
      is_valid &= node.add_log_record(now, record);
    }
    return is_valid;
  }

  bool answer_breaker_states(Now now, NodeId sender, const wire::Message& request, Outbox& outbox) {
    if (!request.breaker_states().counters().empty()) {
      return node.devices.add_counters(request.breaker_states(), node.fleet.get_feeders().size());
    }
    auto response = std::make_shared<wire::Message>(request);
    if (!request.has_breaker_states() ||
        !fill_breaker_states(node.get_state().log, node.fleet, node.get_state().alarms.entries(),
                             *response->mutable_breaker_states())) {
      return false;
    }
    node.devices.load_counters(node.get_state().settings.breaker_counters());
    node.devices.fill_counters(*response->mutable_breaker_states());
    if (node.replica.has_lease(now)) {
      outbox.push_back({sender, std::move(response)});
    }
    return true;
  }

  /// Returns false for an invalid message.
  bool dispatch_message(Now now, NodeId sender, const wire::Message& message, Outbox& outbox) {
    if (sender.role == Role::coordinator && message.has_event_cursor()) {
      const bool is_valid = is_valid_timestamp(message.event_cursor().write_ns(), now.grid);
      if (is_valid) {
        node.replica.propose_event_cursor(message.event_cursor());
      }
      return is_valid;
    }
    if (sender.role == Role::coordinator && message.has_lost_table_version()) {
      node.peer_lost_version = std::max(node.peer_lost_version, message.lost_table_version());
      return true;
    }
    if (sender.role == Role::plant || sender.role == Role::coordinator) {
      return node.add_telemetry_part(now.grid, message.unit_telemetry());
    }
    if (sender.role == Role::devices && message.has_goose_report()) {
      node.devices.add_goose_report(now.grid, sender, message.goose_report(),
                                    node.config.grid->lines.size());
      return true;
    }
    if (sender.role == Role::devices) {
      return message.has_device_fault()
                 ? node.devices.add_fault(now.grid, message.device_fault(), node.fleet)
                 : answer_breaker_states(now, sender, message, outbox);
    }
    if (sender.role != Role::concentrator ||
        sender.index >= node.config.server_counts.concentrator_count) {
      return false;
    }
    switch (message.body_case()) {
      case wire::Message::kFleetSummary:
        return node.fleet.add_summary(now.grid, sender.index, message.fleet_summary());
      case wire::Message::kFrequencyTrace:
        return node.add_trace(now.grid, sender, message.frequency_trace());
      case wire::Message::kBusSummary:
        return node.buses.add_summary(now.grid, sender.index, message.bus_summary());
      case wire::Message::kMeterSummary:
        return node.add_meter_summary(now.grid, message.meter_summary());
      case wire::Message::kNodeCounters:
        node.fleet.set_counters(now.grid, sender.index, message.node_counters());
        return true;
      case wire::Message::kLogAppend:
        return add_log_records(now.grid, message.log_append());
      case wire::Message::kShadowTrip:
        return node.add_shadow_trip(now.grid, message.shadow_trip());
      case wire::Message::kModelRequest:
        if (leader) {
          node.models.answer_request(sender, message.model_request(), outbox);
        }
        return true;
      default:
        return false;
    }
  }

  /// Longer than the lease plus the election timeout.
  static constexpr Duration abstention_duration = 4s;
  /// A new leader has this long to deliver a table.
  static constexpr Duration service_timeout = 2s;
  static constexpr Duration service_check_period = 200ms;
  static constexpr Duration resignation_retry_interval = 5s;

  Observations node;
  std::optional<Leader> leader;
  bool had_telemetry = false;
  MonotonicTime abstention_end;
  MonotonicTime service_deadline;
  MonotonicTime next_service_check_time = MonotonicTime::min();
  bool may_resign = true;
  std::uint64_t resigned_term = 0;
  bool was_rolled_back = false;    ///< At the previous store response.
  std::vector<bool> online_units;  ///< At the previous timer.
};

Coordinator::Coordinator(CoordinatorConfig config)
    : implementation_(std::make_unique<Implementation>(std::move(config))) {}

Coordinator::~Coordinator() = default;

void Coordinator::handle_timer(Now now, CoordinatorOutput& output) {
  implementation_->node.advance_time(now, output);
  const std::vector<bool>& online_units = implementation_->node.units.get_state().online_units;
  if (std::exchange(implementation_->online_units, online_units) != online_units ||
      implementation_->node.alarms.is_evaluation_due(now.grid)) {
    implementation_->evaluate_alarms(now);
    implementation_->report_lost_version(output.messages);
  }
  implementation_->advance_protocol(now, output);
}

void Coordinator::handle_message(Now now, NodeId sender, const wire::Message& message,
                                 CoordinatorOutput& output) {
  if (!implementation_->dispatch_message(now, sender, message, output.messages)) {
    ++implementation_->node.counters.invalid_messages;
  }
}

std::optional<std::string> Coordinator::handle_telemetry(Now now,
                                                         const wire::UnitTelemetry& telemetry,
                                                         CoordinatorOutput& output) {
  if (!telemetry.is_online().empty() &&
      implementation_->node.contradicts_load(now.grid, telemetry)) {
    return "The total output_mw is at most half of the load that the relays measure.";
  }
  if (!implementation_->node.add_telemetry(now.grid, telemetry)) {
    return "The telemetry has an invalid value.";
  }
  send_telemetry_parts(telemetry, {Role::coordinator, get_config().index},
                       get_config().server_counts.coordinator_count, output.messages);
  return std::nullopt;
}

std::optional<std::vector<std::uint32_t>> Coordinator::find_received_open_lines(
    GridTime now) const {
  const Observations& node = implementation_->node;
  const bool is_newest = are_lines_current(
      now, node.open_lines_time, node.units.get_state().measured_time, node.get_state().settings);
  return is_newest ? std::optional(node.open_lines) : std::nullopt;
}

void Coordinator::handle_store_response(Now now, const StoreResponse& response,
                                        CoordinatorOutput& output) {
  Observations& node = implementation_->node;
  const ReplicaEvent event = node.replica.handle_response(now, response);
  node.follow_store(now.grid, output.log_lines);
  const bool is_rolled_back =
      node.replica.is_synchronized(now) && node.get_state().is_rolled_back();
  if (!std::exchange(implementation_->was_rolled_back, is_rolled_back) && is_rolled_back) {
    implementation_->evaluate_alarms(now);
  }
  implementation_->apply_event(now, event, output);
  if (!implementation_->leader) {
    node.log_queue.remove_committed(node.get_state().log);
    node.closing_queue.remove_committed(node.get_state().closings);
  }
  implementation_->advance_protocol(now, output);
}

void Coordinator::handle_models(Now now, std::shared_ptr<const ModelSet> models,
                                CoordinatorOutput& output) {
  implementation_->node.models.add_models(std::move(models));
  implementation_->advance_protocol(now, output);
}

void Coordinator::handle_trip_measurement(TripMeasurement measurement, CoordinatorOutput& output) {
  if (!measurement.uses_feeder_mw) {
    output.log_lines.emplace_back(
        "feeder MW during the trip contradicts frequency and voltage; the inertia fit omits it");
  }
  implementation_->node.trip_measurement = std::move(measurement);
}

void Coordinator::handle_command(Now now, OperatorCommand command, CoordinatorOutput& output) {
  // A command needs no lease, because its own write proves the leadership.
  if (!implementation_->node.replica.is_committing(now)) {
    return output.command_results.push_back(make_not_leader_result(command.request_id));
  }
  implementation_->leader->add_command(now, std::move(command), output);
  implementation_->advance_protocol(now, output);
}

void Coordinator::handle_peer_exit(Now now, std::uint32_t index, CoordinatorOutput& output) {
  implementation_->node.replica.handle_peer_exit(index);
  implementation_->advance_protocol(now, output);
}

ServerMonitor& Coordinator::get_server_monitor() { return implementation_->node.servers; }

const ControlMonitor& Coordinator::get_control_monitor() const {
  return implementation_->node.controls;
}

void Coordinator::set_metered_units(GridTime now, const std::vector<UnitId>& units) {
  implementation_->node.meters.set_units(now, units);
}

void Coordinator::advance_event_cursor(const std::string& master, GridTime write_time,
                                       CoordinatorOutput& output) {
  const auto message = std::make_shared<wire::Message>();
  message->mutable_event_cursor()->set_master(master);
  message->mutable_event_cursor()->set_write_ns(to_nanoseconds(write_time));
  implementation_->node.replica.propose_event_cursor(message->event_cursor());
  implementation_->send_to_peers(message, output.messages);
}

void Coordinator::propose_webhook_progress(stored::WebhookProgress progress) {
  implementation_->node.webhook_progress = std::move(progress);
}

std::optional<GridTime> Coordinator::find_write_time() const {
  const StoreMirror& mirror = implementation_->node.replica.get_mirror();
  if (!mirror.is_caught_up() || mirror.is_store_empty()) {
    return std::nullopt;
  }
  return to_grid_time(mirror.get_head().submitted_ns());
}

std::optional<GridTime> Coordinator::find_event_cursor(const std::string& master) const {
  const auto& cursors = implementation_->node.replica.get_mirror().get_head().event_cursors();
  const auto match = std::ranges::find(cursors, master, &wire::EventCursor::master);
  return match == cursors.end() ? std::nullopt : std::optional(to_grid_time(match->write_ns()));
}

std::map<UnitId, MeterHealth> Coordinator::get_meter_health(Now now) const {
  return implementation_->node.list_meter_health(now.grid);
}

const CoordinatorConfig& Coordinator::get_config() const { return implementation_->node.config; }

CoordinatorStatus Coordinator::get_status(Now now) const {
  const Replica& replica = implementation_->node.replica;
  return {.is_leader = replica.has_lease(now),
          .leader_index = replica.get_leader_index(now),
          .term = replica.get_mirror().get_head().term(),
          .is_synchronized = replica.is_synchronized(now),
          .is_loaded = replica.is_loaded(),
          .storage_error = implementation_->node.get_storage_error(),
          .synchronized_time = replica.get_synchronized_time(now)};
}

const CommittedState& Coordinator::get_state() const { return implementation_->node.get_state(); }

const DeviceMonitor& Coordinator::get_devices() const { return implementation_->node.devices; }

const FleetState& Coordinator::get_fleet() const { return implementation_->node.fleet; }

const FrequencyMonitor& Coordinator::get_frequency_monitor() const {
  return implementation_->node.frequency;
}

const wire::SwitchingState& Coordinator::get_switching_state() const {
  return implementation_->node.switching;
}

IslandMap Coordinator::get_islands(Now now) const {
  return implementation_->node.get_islands(now.grid);
}

SwitchingContext Coordinator::make_switching_context(Now now) const {
  return implementation_->node.make_switching_context(now.grid);
}

Ranking Coordinator::get_current_ranking(Now now) const {
  return get_state().tables.get_current_ranking(now.grid);
}

std::optional<CoverageJob> Coordinator::take_coverage_job(Now now) {
  Observations& node = implementation_->node;
  if (node.replica.is_loaded() && node.coverage.is_job_due(now.grid)) {
    if (std::optional<CoverageInputs> inputs = node.find_coverage_inputs(now.grid)) {
      return node.coverage.start_job(now.grid, std::move(*inputs));
    }
  }
  return std::nullopt;
}

void Coordinator::handle_coverage(std::shared_ptr<const CoverageResults> results) {
  implementation_->node.coverage.add_results(std::move(results));
}

std::optional<CoverageInputs> Coordinator::find_coverage_inputs(Now now) const {
  // Relays begin to use their fixed stages a few seconds before a table has certainly expired.
  constexpr Duration max_table_age = table_max_age - 5s;
  const auto& tables = get_state().tables.rows;
  if (tables.empty() ||
      now.grid - to_grid_time(tables.back().header().planned_ns()) > max_table_age) {
    return std::nullopt;
  }
  return implementation_->node.find_coverage_inputs(now.grid);
}

const CoverageMonitor& Coordinator::get_coverage_monitor() const {
  return implementation_->node.coverage;
}

std::vector<UnitCoverage> Coordinator::get_coverage(Now now) const {
  const std::optional<CoverageInputs> inputs = find_coverage_inputs(now);
  return inputs
             ? get_coverage_monitor().list_units(*get_config().grid, get_config().options, *inputs)
             : std::vector<UnitCoverage>();
}

std::vector<Alarm> Coordinator::get_alarms() const {
  std::vector<Alarm> alarms = get_latched_alarms();
  std::erase_if(alarms, [](const Alarm& alarm) { return !alarm.is_active(); });
  return alarms;
}

std::vector<Alarm> Coordinator::get_latched_alarms() const {
  return implementation_->node.alarms.rank_alarms(get_state().alarms);
}

std::vector<LastKnownPosition> Coordinator::get_last_known_positions() const {
  return list_last_known_positions(implementation_->node);
}

wire::FrequencyTrace Coordinator::get_frequency_trace(GridTime begin) const {
  return implementation_->node.frequency.get_trace(begin, GridTime::max());
}

std::map<std::string, std::uint64_t> Coordinator::get_counters() const {
  const CoordinatorCounters& counters = implementation_->node.counters;
  const ReplicaCounters& store = implementation_->node.replica.get_counters();
  return {{"invalid_messages", counters.invalid_messages},
          {"tables_committed", counters.tables_committed},
          {"log_records_dropped", implementation_->node.log_queue.get_dropped_count() +
                                      implementation_->node.closing_queue.get_dropped_count()},
          {"commands_dropped", counters.commands_dropped},
          {"elections_won", store.elections_won},
          {"store_requests_unavailable", store.unavailable_requests},
          {"store_commits", store.commits},
          {"store_commit_microseconds", store.commit_duration / 1us}};
}

}  // namespace zomara
