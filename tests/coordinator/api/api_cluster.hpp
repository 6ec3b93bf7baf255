#pragma once

#include <deque>
#include <functional>
#include <map>

#include <nlohmann/json.hpp>

#include "common/input/grid_files.hpp"
#include "coordinator/api/service.hpp"
#include "store/interface/memory_store.hpp"
#include "support/mock_models.hpp"

namespace zomara {

using Json = nlohmann::json;

/// Two coordinators and their API services over one store in virtual time, with a scripted fleet.
class ApiCluster {
 public:
  static constexpr const char* operator_token = "operator-token";
  static constexpr const char* viewer_token = "viewer-token";
  static constexpr const char* scada_token = "scada-token";

  explicit ApiCluster(Grid initial_grid = load_grid(), MemoryStore store = {},
                      const SystemOptions& options = {})
      : grid(std::move(initial_grid)),
        breakers(grid.feeders.size()),
        output_mw(grid.dispatches.front().output_mw),
        store_(std::move(store)) {
    for (std::uint32_t index = 0; index < 2; ++index) {
      nodes_.emplace_back(CoordinatorConfig{
          .index = index,
          .boot_id = BootId{index + 1},
          .grid = &grid,
          .options = options,
          .sign = [](SignatureKind, std::string_view) { return std::string("signature"); }});
    }
    advance_time(4s);
  }

  Coordinator& get_coordinator(std::uint32_t index) { return nodes_[index].coordinator; }
  ApiService& get_service(std::uint32_t index) { return nodes_[index].service; }
  /// The next step performs it.
  CoordinatorOutput& get_output(std::uint32_t index) { return nodes_[index].output; }

  std::optional<HttpResponse> take_response(std::uint64_t id) {
    auto entry = responses_.extract(id);
    return entry ? std::optional(std::move(entry.mapped())) : std::nullopt;
  }

  static std::vector<Account> make_accounts() {
    return {make_account("Ana", Access::operator_role, operator_token),
            make_account("Ben", Access::viewer, viewer_token),
            make_account("ems", Access::scada, scada_token)};
  }

  void add_account(const std::string& name, Access role, const std::string& token) {
    accounts_.push_back(make_account(name, role, token));
    update_accounts();
  }

  void remove_added_accounts() {
    accounts_ = make_accounts();
    update_accounts();
  }

  void restart_last_coordinator() {
    const CoordinatorConfig config = nodes_.back().coordinator.get_config();
    nodes_.pop_back();
    nodes_.emplace_back(config);
  }

  std::uint32_t get_leader() const {
    return nodes_[0].coordinator.get_status(now).is_leader ? 0 : 1;
  }

  std::uint64_t start_request(const HttpRequest& request, std::uint32_t coordinator) {
    Node& node = nodes_[coordinator];
    node.service.handle_request(now, ++request_count_, request, node.output, api_output_);
    perform_output(node);
    return request_count_;
  }

  HttpResponse wait_for_response(std::uint64_t id) {
    for (const GridTime end = now.grid + 10s; !responses_.contains(id) && now.grid < end;) {
      advance_time(Coordinator::timer_period);
    }
    HttpResponse response = std::move(responses_.at(id));
    responses_.erase(id);
    return response;
  }

  HttpResponse send_request(const HttpRequest& request) {
    return wait_for_response(start_request(request, get_leader()));
  }

  static HttpRequest make_read(const std::string& path) {
    return {"GET", "/api/v1" + path, viewer_token};
  }

  HttpRequest make_command(const std::string& path, Json body = Json::object()) {
    body.emplace("request_id", std::to_string(++request_count_));
    return {"POST", "/api/v1" + path, operator_token, body.dump()};
  }

  Json read_json(const std::string& path) {
    return Json::parse(send_request(make_read(path)).body);
  }

  Json send_command(const std::string& path, const Json& body = Json::object()) {
    return Json::parse(send_request(make_command(path, body)).body);
  }

  /// The record is sent with the next summary.
  wire::LogRecord& close_breaker(FeederId feeder) {
    breakers[to_index(feeder)].is_open = false;
    wire::LogRecord& record = *unsent_log_.mutable_log_append()->add_records();
    record.set_feeder(to_index(feeder));
    record.set_reporter(to_index(feeder));
    record.set_operation_count(breakers[to_index(feeder)].operation_count);
    record.mutable_closing()->set_cause(wire::CAUSE_EXTERNAL);
    record.mutable_closing()->set_closed_ns(to_nanoseconds(now.grid));
    return record;
  }

  /// With `CAUSE_UNKNOWN` the record has nothing but its key. It is sent with the next summary.
  wire::LogRecord& open_breaker(FeederId feeder, wire::OpeningCause cause = wire::CAUSE_ADAPTIVE) {
    BreakerState& breaker = breakers[to_index(feeder)];
    breaker = {breaker.operation_count + 1, true};
    wire::LogRecord& record = *unsent_log_.mutable_log_append()->add_records();
    record.set_feeder(to_index(feeder));
    record.set_reporter(to_index(feeder));
    record.set_operation_count(breaker.operation_count);
    record.set_cause(cause);
    if (cause != wire::CAUSE_UNKNOWN) {
      record.set_opened_ns(to_nanoseconds(now.grid));
      record.set_load_mw(static_cast<float>(grid[feeder].peak_mw));
    }
    if (cause == wire::CAUSE_ADAPTIVE) {
      record.set_onset_ns(to_nanoseconds(now.grid - 200ms));
      record.set_command_ns(to_nanoseconds(now.grid - 60ms));
      record.set_table_version(1);
      record.set_estimate_mw(18);
    }
    return record;
  }

  Json make_telemetry() const {
    Json units = Json::array();
    for (std::size_t index = 0; index < output_mw.size(); ++index) {
      units.push_back({{"unit", grid.units[index].name},
                       {"is_online", output_mw[index] > 0},
                       {"output_mw", output_mw[index]}});
    }
    return {{"units", units}};
  }

  void report_shadow_trip(FeederId feeder, GridTime command_time) {
    wire::Message message;
    wire::LogRecord& record = *message.mutable_shadow_trip();
    record.set_feeder(to_index(feeder));
    record.set_reporter(to_index(feeder));
    record.set_operation_count(1);
    record.set_cause(wire::CAUSE_FALLBACK);
    record.set_command_ns(to_nanoseconds(command_time));
    send_message(Role::concentrator, message);
  }

  void send_message(Role role, const wire::Message& message, std::uint32_t index = 0) {
    for (Node& node : nodes_) {
      node.coordinator.handle_message(now, {role, index}, message, node.output);
      perform_output(node);
    }
  }

  void signal_reopening() {
    wire::Message message;
    message.mutable_fleet_summary()->set_sent_ns(to_nanoseconds(now.grid));
    message.mutable_fleet_summary()->set_has_reopening(true);
    send_message(Role::concentrator, message);
  }

  /// Trips the last unit, opens the first three feeders and lets frequency recover.
  void simulate_incident() {
    output_mw.back() = 0;
    frequency_hz = 49.6F;
    advance_time(200ms);
    for (std::uint32_t feeder = 0; feeder < 3; ++feeder) {
      open_breaker(FeederId{feeder});
    }
    advance_time(1s);
    frequency_hz = 50;
  }

  void advance_time(Duration duration) {
    for (const GridTime end = now.grid + duration; now.grid < end;) {
      now = {now.monotonic + Coordinator::timer_period, now.grid + Coordinator::timer_period};
      if (is_fleet_connected && now.grid.time_since_epoch() % summary_period == 0s) {
        send_measurements();
      }
      for (Node& node : nodes_) {
        node.coordinator.handle_timer(now, node.output);
        perform_output(node);
      }
    }
  }

  /// Runs each coordinator's coverage jobs until none is due.
  void simulate_coverage() {
    for (Node& node : nodes_) {
      Coordinator& coordinator = node.coordinator;
      while (const std::optional<CoverageJob> job = coordinator.take_coverage_job(now)) {
        coordinator.handle_coverage(run_coverage_job(grid, coordinator.get_config().options, *job));
      }
    }
    advance_time(200ms);  // Reads share a summary for a short time.
  }

  Grid grid;
  Now now{MonotonicTime(100s), GridTime(1'800'000'000s)};
  std::vector<BreakerState> breakers;
  std::vector<double> output_mw;
  float frequency_hz = 50;
  bool is_fleet_connected = true;
  std::optional<SubstationId> isolated_substation;
  bool has_plant = true;
  bool drops_telemetry = false;  ///< Between coordinators.
  Duration first_load_age{};     ///< For how long the first feeder's relay has held its load.
  std::map<std::uint32_t, wire::TableRow> table_rows;  ///< The newest that was sent, by feeder.
  std::uint32_t reachable_concentrator_count = 2;      ///< Of 3, so one alarm is active.
  bool is_store_available = true;
  std::uint64_t max_relay_version = 1;  ///< Relays report no newer table.
  std::function<void(const Coordinator&)> observe_store_response;

 private:
  static constexpr Duration summary_period = 100ms;

  struct Node {
    explicit Node(const CoordinatorConfig& config) : coordinator(config) {}

    Coordinator coordinator;
    ApiService service{coordinator, {.accounts = make_accounts()}};
    CoordinatorOutput output;
  };

  void update_accounts() {
    for (Node& node : nodes_) {
      node.service.set_accounts(accounts_);
    }
  }

  void obey_close_orders(const Outbox& outbox) {
    for (const auto& [destination, message, fragment] : outbox) {
      if (wire::SwitchOrder order;
          order.ParseFromString(message->switch_order().order()) && order.is_close()) {
        breakers[order.feeder()].is_open = false;
      }
    }
  }

  void deliver_messages(const Node& sender, const Outbox& outbox) {
    for (const auto& [destination, message, fragment] : outbox) {
      if (drops_telemetry && message->has_unit_telemetry()) {
        continue;
      }
      if (destination.role == Role::coordinator && destination.index < nodes_.size()) {
        Node& node = nodes_[destination.index];
        node.coordinator.handle_message(
            now, {Role::coordinator, sender.coordinator.get_config().index}, *message, node.output);
      } else if (wire::TableSlice slice; slice.ParseFromString(message->table_slice().slice())) {
        for (const wire::TableRow& row : slice.rows()) {
          table_rows[row.feeder()] = row;
        }
      }
    }
  }

  void perform_output(Node& node) {
    while (true) {
      node.service.advance_commands(now, node.output, api_output_);
      const CoordinatorOutput output = std::exchange(node.output, {});
      obey_close_orders(output.messages);
      deliver_messages(node, output.messages);
      if (output.store_requests.empty() && output.model_jobs.empty()) {
        break;
      }
      for (const StoreRequest& request : output.store_requests) {
        node.coordinator.handle_store_response(
            now, is_store_available ? store_.apply_request(request) : StoreResponse{request.id},
            node.output);
        if (observe_store_response) {
          observe_store_response(node.coordinator);
        }
      }
      for (const ModelJob& job : output.model_jobs) {
        node.coordinator.handle_models(now, make_mock_models(grid, job), node.output);
      }
    }
    for (const auto& read : node.service.take_slow_reads()) {
      node.service.finish_slow_read(read(), api_output_);
    }
    for (ApiResponse& response : std::exchange(api_output_, {})) {
      responses_.emplace(response.id, std::move(response.response));
    }
  }

  wire::Message make_fleet_summary() const {
    wire::Message message;
    message.mutable_fleet_summary()->set_sent_ns(to_nanoseconds(now.grid));
    for (std::uint32_t index = 0; index < breakers.size(); ++index) {
      if (grid.feeders[index].substation == isolated_substation) {
        continue;
      }
      wire::RelaySummary& relay = *message.mutable_fleet_summary()->add_relays();
      relay.set_feeder(index);
      relay.set_sample_ns(to_nanoseconds(now.grid));
      relay.set_load_mw(breakers[index].is_open ? 0
                                                : static_cast<float>(grid.feeders[index].peak_mw));
      relay.set_table_version(std::min(
          max_relay_version, nodes_[0].coordinator.get_state().tables.get_newest_version()));
      relay.set_mode(wire::RELAY_ADAPTIVE);
      relay.set_load_age_ms(index == 0 ? first_load_age / 1ms : 0);
      wire::BreakerSummary& breaker = *message.mutable_fleet_summary()->add_breakers();
      breaker.set_feeder(index);
      breaker.set_read_ns(to_nanoseconds(now.grid));
      breaker.set_is_open(breakers[index].is_open);
      breaker.set_operation_count(breakers[index].operation_count);
    }
    return message;
  }

  void send_measurements() {
    for (std::uint32_t index = 0; index < reachable_concentrator_count; ++index) {
      send_message(Role::concentrator, make_fleet_summary(), index);
    }
    if (unsent_log_.has_log_append()) {
      send_message(Role::concentrator, std::exchange(unsent_log_, {}));
    }
    wire::Message message;
    wire::FrequencyTrace& trace = *message.mutable_frequency_trace();
    trace.set_first_sample_ns(to_nanoseconds(now.grid - summary_period + sample_period));
    for (int index = 0; index < summary_period / sample_period; ++index) {
      trace.add_mean_hz(frequency_hz);
      trace.add_min_hz(frequency_hz);
      trace.add_max_hz(frequency_hz);
      trace.add_mean_voltage_pu(1);
      trace.add_min_voltage_pu(1);
    }
    send_message(Role::concentrator, message);
    if (!has_plant) {
      return;
    }
    wire::UnitTelemetry& telemetry = *message.mutable_unit_telemetry();
    telemetry.set_measured_ns(to_nanoseconds(now.grid - 1s));
    for (const double unit_mw : output_mw) {
      telemetry.add_is_online(unit_mw > 0);
      telemetry.add_output_mw(static_cast<float>(unit_mw));
    }
    send_message(Role::plant, message);
  }

  std::vector<Account> accounts_ = make_accounts();
  MemoryStore store_;
  std::deque<Node> nodes_;
  wire::Message unsent_log_;
  ApiOutput api_output_;
  std::map<std::uint64_t, HttpResponse> responses_;
  std::uint64_t request_count_ = 0;
};

}  // namespace zomara
