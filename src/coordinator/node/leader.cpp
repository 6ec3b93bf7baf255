#include "coordinator/node/leader.hpp"

#include <algorithm>

#include "common/protocol/routing.hpp"
#include "coordinator/node/command_executor.hpp"
#include "coordinator/node/switching_rewind.hpp"
#include "coordinator/switching/switching.hpp"
#include "coordinator/tables/stored_inertia.hpp"

namespace zomara {
namespace {

constexpr Duration switching_period = 100ms;
/// Two reports of a gateway.
constexpr Duration counter_check_period = 1s;

/// Two coordinators can differ this much about the onset of one trip.
constexpr Duration onset_tolerance = 5s;

void add_inertia(const Observations& node, WriteBatch& batch) {
  if (!node.trip_measurement) {
    return;
  }
  const TripMeasurement& measurement = *node.trip_measurement;
  stored::Inertia inertia = get_inertia_or_prior(*node.config.grid, node.get_state().inertia);
  if (measurement.onset - to_grid_time(inertia.onset_ns()) > onset_tolerance) {
    const InertiaFactor factor =
        update_inertia_factor({inertia.factor(), inertia.relative_sigma()}, measurement.factor);
    inertia.set_factor(factor.value);
    inertia.set_relative_sigma(factor.relative_sigma);
    inertia.set_has_step_check(true);
    set_nameplates(*node.config.grid, inertia);
    inertia.set_trip_count(inertia.trip_count() + 1);
    inertia.set_onset_ns(to_nanoseconds(measurement.onset));
    inertia.clear_parameters();
    for (const auto& [parameter, estimate] : measurement.parameters) {
      stored::Inertia::Parameter& entry = *inertia.add_parameters();
      entry.set_id(to_index(parameter));
      entry.set_value(estimate.value);
      entry.set_sigma(estimate.sigma);
    }
    batch.push_back({Stream::inertia, inertia.SerializeAsString()});
  }
}

/// A leader that missed the newest telemetry keeps the stored line status.
void add_open_lines(GridTime now, const Observations& node, WriteBatch& batch) {
  const Grid& grid = *node.config.grid;
  LineIndexes device_lines;
  std::ranges::set_difference(node.devices.list_open_lines(now), node.open_lines,
                              std::back_inserter(device_lines));
  LineIndexes open_lines;
  std::ranges::merge(node.open_lines, device_lines, std::back_inserter(open_lines));
  const stored::Settings& committed = node.get_state().settings;
  if (are_lines_current(now, node.open_lines_time, node.units.get_state().measured_time,
                        committed) &&
      (open_lines != find_lines(grid, committed.open_lines()) ||
       device_lines != find_lines(grid, committed.device_open_lines()))) {
    stored::Settings settings = committed;
    settings.set_open_lines_ns(to_nanoseconds(node.open_lines_time));
    *settings.mutable_device_open_lines() = get_line_names(grid, device_lines);
    *settings.mutable_open_lines() = get_line_names(grid, open_lines);
    batch.push_back({Stream::settings, settings.SerializeAsString()});
  }
}

/// A breaker's next gateway may start after every coordinator that heard the previous one has
/// ended.
void add_breaker_counters(Observations& node, WriteBatch& batch) {
  const stored::Settings& committed = node.get_state().settings;
  node.devices.load_counters(committed.breaker_counters());
  if (std::string bytes = node.devices.serialize_counters();
      bytes != committed.breaker_counters()) {
    stored::Settings settings = committed;
    settings.set_breaker_counters(std::move(bytes));
    batch.push_back({Stream::settings, settings.SerializeAsString()});
  }
}

/// Adds the records that can wait for a write that is due anyway.
void add_deferred_records(GridTime now, Observations& node, WriteBatch& batch) {
  const CommittedState& state = node.get_state();
  add_inertia(node, batch);
  if (const auto trips = node.shadow_trips.list_uncommitted(state); trips.records_size() > 0) {
    batch.push_back({Stream::shadow_trips, trips.SerializeAsString()});
  }
  if (const auto progress = std::exchange(node.webhook_progress, {})) {
    batch.push_back({Stream::webhook, progress->SerializeAsString()});
  }
  node.incidents.prepare_write(now, batch);
  if (const auto minute = state.load_history.summarize_next_minute(state.tables.rows, now)) {
    batch.push_back({Stream::load_history, minute->SerializeAsString()});
  }
}

}  // namespace

void Leader::add_command(Now now, OperatorCommand command, CoordinatorOutput& output) {
  if (!command.issue_time) {
    command.issue_time = infer_issue_time(command, failover_, now.grid);
  }
  if (!commands_.add_command(now.monotonic, std::move(command), output.command_results)) {
    ++node_.counters.commands_dropped;
  }
}

void Leader::advance_time(Now now, CoordinatorOutput& output) {
  commands_.cancel_commands(now.monotonic - command_timeout, output.command_results);
  if (node_.replica.can_write()) {
    WriteBatch batch = prepare_write(now);
    // Even a command that changes nothing is answered only after a write has proved leadership.
    if (!batch.empty() || commands_.get_oldest() != nullptr ||
        node_.replica.is_heartbeat_due(now)) {
      add_deferred_records(now.grid, node_, batch);
      node_.replica.submit_write(now, std::move(batch), output.store_requests);
    }
  }
  log_.send_acknowledgements(output.messages);
  closings_.send_acknowledgements(output.messages);
  send_switch_orders(now, output.messages);
}

WriteBatch Leader::prepare_write(Now now) {
  const OperatorCommand* command = commands_.get_oldest();
  // When both are due they alternate, so neither a stream of commands nor a slow store starves one.
  WriteBatch batch;
  if (command == nullptr || !was_last_write_automatic_) {
    batch = prepare_automatic_changes(now.grid);
  }
  was_last_write_automatic_ = !batch.empty();
  if (command != nullptr && batch.empty()) {
    batch = prepare_command(now.grid, *command);
  }
  log_.prepare_write(now, batch);
  closings_.prepare_write(now, batch);
  tables_.prepare_write(now, batch);
  return batch;
}

WriteBatch Leader::prepare_command(GridTime now, const OperatorCommand& command) {
  CommandEffect effect = execute_command(node_, command, now);
  commands_.set_outcome(std::move(effect.outcome), effect.is_pending);
  for (const wire::LogRecord& record : effect.log_records) {
    node_.log_queue.add_record(record, false);
  }
  return std::move(effect.records);
}

/// These records replace state that a command can also replace, so they never share its write.
WriteBatch Leader::prepare_automatic_changes(GridTime now) {
  WriteBatch batch;
  if (now - switching_step_time_ < switching_period) {
    return batch;
  }
  switching_step_time_ = now;
  add_open_lines(now, node_, batch);
  // Both replace the settings.
  if (batch.empty() && std::chrono::abs(now - counter_check_time_) >= counter_check_period) {
    counter_check_time_ = now;
    add_breaker_counters(node_, batch);
  }
  if (wire::SwitchingState state = node_.switching;
      rewind_switching_state(now, state) || is_switching_active(state)) {
    const std::vector<SwitchingResult> answers =
        advance_switching(node_.make_switching_context(now), state);
    if (std::string bytes = serialize_switching_state(std::move(state));
        bytes != node_.get_state().switching) {
      batch.push_back({Stream::switching, std::move(bytes)});
    }
    resolve_pending_requests(node_.get_state().pending_requests, answers, now, batch);
  }
  node_.alarms.prepare_write(now, node_.get_state().alarms, batch);
  return batch;
}

void Leader::send_switch_orders(Now now, Outbox& outbox) {
  // An order needs no lease: every later leader treats it as in flight until its committed expiry.
  if (!is_switching_active(node_.switching) || !node_.replica.is_committing(now) ||
      now.grid - switch_order_time_ < switching_period) {
    return;
  }
  switch_order_time_ = now.grid;
  if (std::ranges::any_of(node_.switching.orders(), [&](const wire::BreakerOrder& order) {
        return is_misdated(to_grid_time(order.started_ns()), now.grid);
      })) {
    return;  // `rewind_switching_state` is about to withdraw it.
  }
  const CoordinatorConfig& config = node_.config;
  const Grid& grid = *config.grid;
  for (const wire::SwitchOrder& order :
       get_switch_orders(node_.switching, node_.make_switching_context(now.grid))) {
    auto message = std::make_shared<wire::Message>();
    wire::SignedSwitchOrder& signed_order = *message->mutable_switch_order();
    signed_order.set_order(order.SerializeAsString());
    signed_order.set_coordinator(config.index);
    signed_order.set_signature(config.sign(SignatureKind::switch_order, signed_order.order()));
    send_to_each(get_concentrators(grid[grid.feeders[order.feeder()].substation],
                                   config.server_counts.concentrator_count),
                 message, outbox);
  }
}

void Leader::handle_commit(Now now, CoordinatorOutput& output) {
  commands_.handle_commit(node_.get_state().audit, output.command_results);
  log_.handle_commit();
  closings_.handle_commit();
  tables_.handle_commit(now, output.messages);
}

void Leader::end_term(CoordinatorOutput& output) {
  commands_.cancel_commands(MonotonicTime::max(), output.command_results);
}

}  // namespace zomara
