#include "coordinator/exploration/substation.hpp"

#include <algorithm>

#include "relay/log/disk_writer.hpp"

namespace zomara::exploration {
namespace {

constexpr Duration travel_time = 80ms;
constexpr Duration summary_period = 100ms;

wire::RelaySummary summarize_report(const Report& report) {
  wire::RelaySummary summary;
  summary.set_feeder(to_index(report.feeder));
  summary.set_sample_ns(to_nanoseconds(report.sample_time));
  summary.set_boot_id(to_index(report.boot_id));
  summary.set_monotonic_ns(to_nanoseconds(report.monotonic_time));
  summary.set_load_mw(report.load_mw);
  summary.set_table_version(to_index(report.table_version));
  summary.set_table_age_ms(report.table_age_ms);
  summary.set_alarms(report.alarms);
  return summary;
}

}  // namespace

ExploredSubstation::ExploredSubstation(const SystemOptions& options, Now now) : options_(options) {
  for (const std::uint32_t feeder : {0, 1}) {
    move_breaker(feeder, wire::CAUSE_FALLBACK, now.grid - 60s + feeder * 1s);
    wire::LogRecord record;
    record.set_feeder(feeder);
    record.set_reporter(feeder);
    record.set_operation_count(1);
    record.set_cause(wire::CAUSE_FALLBACK);
    record.set_opened_ns(to_nanoseconds(operations_.back().time));
    record.set_load_mw(feeder_load_mw);
    bays_[feeder].disk = {{disk_format_key, std::to_string(disk_format_version)},
                          {"opening/" + std::to_string(feeder) + "/1", record.SerializeAsString()}};
  }
  for (std::uint32_t feeder = 0; feeder < feeder_count; ++feeder) {
    start_relay(feeder);
  }
}

void ExploredSubstation::start_relay(std::uint32_t feeder) {
  bays_[feeder].relay.emplace(
      RelayConfig{.feeder = FeederId{feeder},
                  .substation_feeders = {FeederId{0}, FeederId{1}, FeederId{2}},
                  .options = options_},
      RelayServices{.verify_signature = [](auto&&...) { return true; }}, BootId{++boot_count_},
      bays_[feeder].disk);
}

void ExploredSubstation::stop_relay(std::uint32_t feeder, bool loses_disk) {
  bays_[feeder].relay.reset();
  if (loses_disk) {
    bays_[feeder].disk.clear();
  }
}

void ExploredSubstation::move_breaker(std::uint32_t feeder, wire::OpeningCause cause,
                                      GridTime time) {
  BreakerState& breaker = breakers_[feeder];
  breaker = {breaker.operation_count + (breaker.is_open ? 0 : 1), !breaker.is_open};
  operations_.push_back({feeder, breaker, cause, time});
  if (!breaker.is_open && std::exchange(bays_[feeder].has_line_fault, false)) {
    operations_.push_back(
        {feeder, breaker = {breaker.operation_count + 1, true}, wire::CAUSE_EXTERNAL, time});
  }
}

void ExploredSubstation::operate_locally(std::uint32_t feeder, bool is_open, GridTime time) {
  const bool has_just_moved = std::ranges::any_of(operations_, [&](const Operation& operation) {
    return operation.feeder == feeder && operation.time == time;
  });
  if (breakers_[feeder].is_open != is_open && !bays_[feeder].movement_time && !has_just_moved) {
    move_breaker(feeder, wire::CAUSE_EXTERNAL, time);
  }
}

void ExploredSubstation::advance_time(Now now) {
  for (std::uint32_t feeder = 0; feeder < feeder_count; ++feeder) {
    if (auto& time = bays_[feeder].movement_time; time && *time <= now.grid) {
      time.reset();
      move_breaker(feeder, wire::CAUSE_OPERATOR, now.grid);
    }
  }
  for (std::uint32_t feeder = 0; feeder < feeder_count; ++feeder) {
    if (std::optional<Relay>& relay = bays_[feeder].relay) {
      RelayOutput output;
      const double load_mw = breakers_[feeder].is_open || !is_energized_ ? 0 : feeder_load_mw;
      const double voltage_pu = is_energized_ ? 1 : 0;
      relay->handle_sample(now, {now.grid, 50 * voltage_pu, voltage_pu, load_mw, breakers_},
                           output);
      perform_output(now, feeder, output);
    }
  }
  if (now.grid.time_since_epoch() % summary_period != 0s) {
    return;
  }
  wire::FleetSummary& summary = *messages_.emplace_back().mutable_fleet_summary();
  summary.set_sent_ns(to_nanoseconds(now.grid));
  for (std::uint32_t feeder = 0; feeder < feeder_count; ++feeder) {
    if (const std::optional<Report> report = std::exchange(reports_[feeder], std::nullopt)) {
      *summary.add_relays() = summarize_report(*report);
    }
    if (readings_[feeder].read_ns() != 0) {
      *summary.add_breakers() = readings_[feeder];
    }
  }
}

void ExploredSubstation::deliver_message(Now now, const wire::Message& message) {
  for (std::uint32_t feeder = 0; feeder < feeder_count; ++feeder) {
    if (std::optional<Relay>& relay = bays_[feeder].relay) {
      RelayOutput output;
      relay->handle_message(now, {Role::concentrator, 0}, message, output);
      perform_output(now, feeder, output);
    }
  }
}

void ExploredSubstation::perform_output(Now now, std::uint32_t feeder, RelayOutput& output) {
  Bay& bay = bays_[feeder];
  while (output.write) {
    apply_write(std::exchange(output.write, std::nullopt).value(), bay.disk);
    bay.relay->handle_write_completion(now, /*is_durable=*/true, output);
  }
  if (const auto& command = output.command;
      command && !bay.movement_time &&
      breakers_[feeder] ==
          BreakerState{command->operation_count, command->operation == BreakerOperation::close}) {
    bay.movement_time = now.grid + travel_time;
  }
  if (output.report) {
    add_report(output.report->report);
  }
  const wire::Message* previous = nullptr;
  for (const auto& [destination, message, fragment] : output.messages) {
    if (std::exchange(previous, message.get()) != message.get() && message->has_log_append()) {
      messages_.push_back(*message);
    }
    const wire::RelayStatus& status = message->relay_status();
    for (int index = 0; index < status.operation_counts_size(); ++index) {
      if ((status.synced_mask() >> index & 1) != 0) {
        add_reading(index, {status.operation_counts(index), (status.open_mask() >> index & 1) != 0},
                    to_grid_time(status.read_ns()));
      }
    }
  }
}

void ExploredSubstation::add_report(const Report& report) {
  reports_[to_index(report.feeder)] = report;
  if (report.breaker) {
    add_reading(to_index(report.feeder), *report.breaker, report.sample_time);
  }
}

void ExploredSubstation::add_reading(std::uint32_t feeder, const BreakerState& state,
                                     GridTime time) {
  wire::BreakerSummary& reading = readings_[feeder];
  if (to_nanoseconds(time) > reading.read_ns()) {
    reading.set_feeder(feeder);
    reading.set_read_ns(to_nanoseconds(time));
    reading.set_is_open(state.is_open);
    reading.set_operation_count(state.operation_count);
  }
}

}  // namespace zomara::exploration
