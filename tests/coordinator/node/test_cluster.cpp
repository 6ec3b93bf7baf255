#include "coordinator/node/test_cluster.hpp"

#include <stdexcept>

#include <fmt/core.h>

#include "support/mock_models.hpp"

namespace zomara {
namespace {

constexpr NodeId first_concentrator{Role::concentrator, 0};

}  // namespace

Grid make_small_grid() {
  Grid grid;
  for (std::uint32_t bus = 0; bus < 3; ++bus) {
    grid.buses.push_back({fmt::format("S{}", bus)});
    grid.substations.push_back({grid.buses.back().name, BusId{bus}});
    for (std::uint32_t breaker = 0; breaker < 4; ++breaker) {
      grid.substations.back().feeders.push_back(to_id<FeederId>(grid.feeders.size()));
      const std::string name = fmt::format("F{}", grid.feeders.size());
      grid.feeders.push_back({name, name, SubstationId{bus}, breaker, BusId{bus}, 10, 100,
                              "residential", static_cast<double>(breaker)});
    }
  }
  grid.feeders.back().is_sheddable = false;
  for (const double max_mw : {40, 35, 35, 35, 35}) {
    grid.units.push_back({fmt::format("G{}", grid.units.size()), BusId{0}, "diesel", max_mw, 50, 4,
                          20, 3, 0.05, 0.3, 1.5, 5});
  }
  grid.dispatches.push_back({"peak", {40, 20, 20, 20, 20}});
  return grid;
}

TestCluster::TestCluster(Grid cluster_grid, SystemOptions system_options)
    : grid(std::move(cluster_grid)),
      options(system_options),
      unit_output_mw(grid.dispatches.front().output_mw) {
  for (const Feeder& feeder : grid.feeders) {
    feeders.push_back({feeder.peak_mw});
  }
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    restart_node(index);
  }
}

void TestCluster::restart_node(std::size_t index, const Grid* node_grid) {
  nodes[index] = {std::make_unique<Coordinator>(CoordinatorConfig{
      .index = static_cast<std::uint32_t>(index),
      .boot_id = BootId{++last_id_},
      .grid = node_grid != nullptr ? node_grid : &grid,
      .options = options,
      .sign = [](SignatureKind, std::string_view) { return std::string(64, 's'); }})};
}

void TestCluster::report_exit(std::size_t index) {
  for (std::size_t other = 0; other < nodes.size(); ++other) {
    if (nodes[other].coordinator && other != index && !nodes[other].is_paused) {
      CoordinatorOutput output;
      nodes[other].coordinator->handle_peer_exit(now, index, output);
      perform_output(other, output);
    }
  }
}

void TestCluster::advance_clock(Duration duration) {
  now.monotonic += duration;
  now.grid += duration;
}

void TestCluster::run_step() {
  advance_clock(step);
  send_inputs();
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    TestNode& node = nodes[index];
    if (node.coordinator && !node.is_paused) {
      CoordinatorOutput output;
      if (!node.responses.empty() && node.responses.front().first <= now.grid) {
        node.coordinator->handle_store_response(now, node.responses.front().second, output);
        node.responses.pop_front();
      }
      node.coordinator->handle_timer(now, output);
      perform_output(index, output);
    }
  }
}

void TestCluster::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool TestCluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  for (const GridTime deadline = now.grid + timeout; !condition() && now.grid < deadline;) {
    run_step();
  }
  return condition();
}

void TestCluster::run_until_table() {
  const std::int64_t start_ns = to_nanoseconds(now.grid);
  if (!run_until([&] { return header.planned_ns() > start_ns; })) {
    throw std::runtime_error("no table was sent within the timeout");
  }
}

void TestCluster::apply_held_requests() {
  for (const StoreRequest& request : std::exchange(held_requests_, {})) {
    store.apply_request(request);
  }
}

/// Inputs continue after a test steps the grid clock back.
void TestCluster::send_inputs() {
  if (std::chrono::abs(now.grid - input_time_) < 100ms) {
    return;
  }
  input_time_ = now.grid;
  send_summaries();
  send_trace();
  send_telemetry();
}

void TestCluster::send_summaries() {
  const std::int64_t time_ns = to_nanoseconds(now.grid);
  wire::Message message;
  wire::FleetSummary& summary = *message.mutable_fleet_summary();
  summary.set_sent_ns(time_ns);
  for (std::uint32_t index = 0; index < feeders.size(); ++index) {
    if (feeders[index].is_reporting) {
      wire::RelaySummary& relay = *summary.add_relays();
      relay.set_feeder(index);
      relay.set_sample_ns(time_ns);
      relay.set_boot_id(1000 * (feeders[index].restart_count + 1) + index);
      relay.set_monotonic_ns(to_nanoseconds(now.monotonic));
      relay.set_load_mw(static_cast<float>(feeders[index].load_mw));
      relay.set_load_age_ms(feeders[index].load_age / 1ms);
      relay.set_table_version(feeders[index].table_version);
      relay.set_table_age_ms(feeders[index].table_age / 1ms);
      relay.set_mode(wire::RELAY_ADAPTIVE);
      relay.set_alarms(feeders[index].alarms);
    }
    if (feeders[index].is_read) {
      wire::BreakerSummary& breaker = *summary.add_breakers();
      breaker.set_feeder(index);
      breaker.set_read_ns(time_ns);
      breaker.set_is_open(feeders[index].breaker.is_open);
      breaker.set_operation_count(feeders[index].breaker.operation_count);
    }
  }
  deliver_message(first_concentrator, message);
  summary.clear_relays();
  summary.clear_breakers();
  deliver_message({Role::concentrator, 1}, message);
  deliver_message({Role::concentrator, 2}, message);
}

void TestCluster::send_trace() {
  wire::Message message;
  wire::FrequencyTrace& trace = *message.mutable_frequency_trace();
  trace.set_first_sample_ns(to_nanoseconds(now.grid - 4 * sample_period));
  for (auto* values : {trace.mutable_mean_hz(), trace.mutable_min_hz(), trace.mutable_max_hz()}) {
    values->Resize(5, static_cast<float>(frequency_hz));
  }
  trace.set_steady_since_ns(to_nanoseconds(relays_steady_since));
  trace.mutable_mean_voltage_pu()->Resize(5, 1);
  trace.mutable_min_voltage_pu()->Resize(5, 1);
  deliver_message(first_concentrator, message);
}

void TestCluster::send_telemetry() {
  if (has_telemetry && std::chrono::abs(now.grid - telemetry_time_) >= telemetry_period) {
    telemetry_time_ = now.grid;
    wire::Message message;
    wire::UnitTelemetry& telemetry = *message.mutable_unit_telemetry();
    telemetry.set_measured_ns(to_nanoseconds(now.grid));
    for (const double output_mw : unit_output_mw) {
      telemetry.add_is_online(output_mw != 0);
      telemetry.add_output_mw(static_cast<float>(output_mw));
    }
    delayed_telemetry_.emplace_back(now.grid + telemetry_delay, message);
  }
  if (!delayed_telemetry_.empty() && delayed_telemetry_.front().first <= now.grid) {
    deliver_message({Role::plant, 0}, delayed_telemetry_.front().second);
    delayed_telemetry_.pop_front();
  }
}

void TestCluster::deliver_message(NodeId sender, const wire::Message& message) {
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (const TestNode& node = nodes[index];
        node.coordinator && !node.is_paused && node.hears_concentrators &&
        (node.receives_telemetry || sender.role != Role::plant)) {
      CoordinatorOutput output;
      node.coordinator->handle_message(now, sender, message, output);
      perform_output(index, output);
    }
  }
}

void TestCluster::deliver_records(const std::vector<wire::LogRecord>& records) {
  wire::Message message;
  message.mutable_log_append()->mutable_records()->Add(records.begin(), records.end());
  deliver_message(first_concentrator, message);
}

wire::LogRecord TestCluster::open_breaker(std::uint32_t feeder) {
  feeders[feeder].breaker.is_open = true;
  wire::LogRecord record;
  record.set_feeder(feeder);
  record.set_reporter(feeder);
  record.set_operation_count(++feeders[feeder].breaker.operation_count);
  record.set_cause(wire::CAUSE_ADAPTIVE);
  record.set_opened_ns(to_nanoseconds(now.grid));
  record.set_table_version(header.version());
  record.set_load_mw(static_cast<float>(feeders[feeder].load_mw));
  return record;
}

void TestCluster::submit_command(std::size_t index, OperatorCommand command) {
  CoordinatorOutput output;
  nodes[index].coordinator->handle_command(now, std::move(command), output);
  perform_output(index, output);
}

CommandResult TestCluster::execute_command(decltype(OperatorCommand::action) action,
                                           std::string request_id) {
  if (request_id.empty()) {
    request_id = fmt::format("request-{}", ++last_id_);
  }
  results.clear();
  submit_command(get_leader_index(), {request_id, "operator", std::move(action)});
  run_until([&] { return !results.empty(); });
  return results.at(0);
}

std::optional<std::size_t> TestCluster::find_leader_index() const {
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (nodes[index].coordinator && nodes[index].coordinator->get_status(now).is_leader) {
      return index;
    }
  }
  return std::nullopt;
}

void TestCluster::perform_output(std::size_t index, CoordinatorOutput& output) {
  TestNode& node = nodes[index];
  for (const ModelJob& job : std::exchange(output.model_jobs, {})) {
    node.coordinator->handle_models(now, make_mock_models(grid, job), output);
  }
  for (const StoreRequest& request : output.store_requests) {
    if (node.store_link == StoreLink::connected) {
      const StoreResponse response = store.apply_request(request);
      node.responses.emplace_back(
          now.grid + std::min(store_latency, request.timeout),
          store_latency <= request.timeout ? response : StoreResponse{request.id});
      continue;
    }
    if (node.store_link == StoreLink::loses_responses) {
      store.apply_request(request);
    } else if (node.store_link == StoreLink::holds_requests) {
      held_requests_.push_back(request);
    }
    node.responses.emplace_back(now.grid + store_timeout, StoreResponse{request.id});
  }
  results.insert(results.end(), output.command_results.begin(), output.command_results.end());
  const wire::Message* previous = nullptr;
  for (const auto& [destination, message, fragment] : output.messages) {
    if (std::exchange(previous, message.get()) != message.get()) {
      if (observe_message) {
        observe_message(index, *message);
      }
      record_message(*message);
    }
  }
}

void TestCluster::record_message(const wire::Message& message) {
  if (message.ByteSizeLong() > max_message_size) {
    throw std::length_error(fmt::format("a message has {} bytes", message.ByteSizeLong()));
  }
  if (message.has_unit_levels()) {
    unit_levels = message.unit_levels();
  }
  if (message.has_table_slice()) {
    wire::TableSlice slice;
    slice.ParseFromString(message.table_slice().slice());
    header = slice.header();
    model_hash = slice.model_hash();
    rows.resize(std::max(rows.size(), feeders.size()));
    for (const wire::TableRow& row : slice.rows()) {
      rows.at(row.feeder()) = row;
    }
  } else if (message.has_switch_order()) {
    wire::SwitchOrder& order = switch_orders.emplace_back();
    order.ParseFromString(message.switch_order().order());
    if (MockFeeder& feeder = feeders.at(order.feeder());
        order.is_close() && feeder.obeys_close_orders) {
      feeder.breaker.is_open = false;
    }
  }
  const auto& keys = message.log_acknowledgement().keys();
  acknowledgements.insert(acknowledgements.end(), keys.begin(), keys.end());
}

}  // namespace zomara
