#include "sim/scenario/scenario_executor.hpp"

#include <algorithm>

#include "common/core/error.hpp"
#include "relay/decision/fixed_stages.hpp"
#include "sim/client/operator_client.hpp"
#include "sim/scenario/fault_planner.hpp"
#include "sim/scenario/plant_schedule.hpp"
#include "sim/scenario/relay_selection.hpp"

namespace zomara {
namespace {

constexpr Duration plant_record_period = 1s;
/// A relay that the final heal restarts may still open, so the export waits this long after it.
constexpr double export_delay_s = 1;
constexpr double max_export_repeat_s = 30;

/// The start or the end of `Scenario::events[event_index]`.
struct EventEdge {
  GridTime time;
  std::size_t event_index = 0;
  bool is_start = true;
  GridTime emission_time;
};

std::vector<EventEdge> list_event_edges(const Scenario& scenario, GridTime time_zero,
                                        Duration fault_lead) {
  std::vector<EventEdge> edges;
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    const ScenarioEvent& event = scenario.events[index];
    edges.push_back({time_zero + from_seconds(event.at_s), index, true});
    edges.push_back({time_zero + from_seconds(scenario.get_end_s(event)), index, false});
  }
  std::ranges::stable_sort(edges, {}, &EventEdge::time);
  for (EventEdge& edge : edges) {
    const bool is_node_fault = scenario.events[edge.event_index].is_node_fault();
    edge.emission_time = is_node_fault ? std::max(time_zero, edge.time - fault_lead) : edge.time;
  }
  std::ranges::stable_sort(edges, {}, &EventEdge::emission_time);
  return edges;
}

/// A scenario describes a system that was in service before time 0, and a restore needs 30 s of
/// measured frequency. Returns how long a new cluster must run first, so that it can restore an
/// early manual shed.
Duration get_observation_delay(const Scenario& scenario) {
  constexpr double required_observation_s = 33;
  double delay_s = 0;
  for (const ScenarioEvent& event : scenario.events) {
    const auto is_earlier_shed = [&](const ScenarioEvent& other) {
      return other.type == EventType::manual_shed && other.at_s < event.at_s;
    };
    if (event.type == EventType::restore && std::ranges::any_of(scenario.events, is_earlier_shed)) {
      delay_s = std::max(delay_s, required_observation_s - event.at_s);
    }
  }
  return from_seconds(delay_s);
}

}  // namespace

void append_plant_rows(const PlantRecord& plant, GridTime time_zero, RunRecord& record) {
  const auto to_row = [&](const FrequencyRecord& row) {
    return FrequencyRow{to_seconds(row.time - time_zero),
                        row.coi_hz,
                        row.min_hz,
                        row.max_hz,
                        row.capacity_mw,
                        row.headroom_mw};
  };
  for (const FrequencyRecord& row : plant.frequency) {
    if (row.time >= time_zero) {
      record.frequency.push_back(to_row(row));
    }
  }
  for (const IslandRecord& row : plant.islands) {
    record.islands.push_back({to_seconds(row.time - time_zero), row.island, row.buses,
                              row.is_energized, row.import_mw, row.imbalance_mw});
  }
  for (const IslandFrequencyRecord& row : plant.island_frequency) {
    record.island_frequency.push_back({row.island, to_row(row.frequency)});
  }
  for (const LossRecord& row : plant.losses) {
    record.losses.push_back({to_seconds(row.time - time_zero), row.source, row.mw});
  }
  for (const UnitCommandRecord& row : plant.unit_commands) {
    record.unit_commands.push_back({to_seconds(row.time - time_zero), row.unit, row.is_trip,
                                    row.offset_mw, row.delivered_mw, row.energy_mwh});
  }
  for (const BreakerRecord& row : plant.breakers) {
    record.breakers.push_back({to_seconds(row.time - time_zero),
                               to_seconds(row.command_time - time_zero), row.feeder, row.operation,
                               row.operation_count, row.mw, row.mode, row.table_version});
  }
}

class ScenarioExecutor::Implementation {
 public:
  Implementation(const Scenario& scenario, ExecutorSettings settings)
      : scenario_(scenario),
        settings_(std::move(settings)),
        client_(*scenario.grid, scenario.server_counts.coordinator_count, settings_.operator_token,
                record_),
        planner_(
            scenario, [this](Role role) { return find_leader(role); }, record_) {
    for (const auto& stage : assign_fixed_stages(*scenario.grid, scenario.options)) {
      record_.fixed_stages.push_back(stage ? FixedStageRow{stage->threshold_hz, stage->delay_s}
                                           : FixedStageRow{});
    }
  }

  void handle_timer(GridTime now, ExecutorOutput& output) {
    if (time_zero_ && phase_ == RunPhase::arming && now >= *time_zero_) {
      phase_ = RunPhase::running;
    }
    for (; next_edge_ < edges_.size() && edges_[next_edge_].emission_time <= now; ++next_edge_) {
      apply_edge(now, edges_[next_edge_], output);
    }
    if (phase_ != RunPhase::arming && !export_start_s_ &&
        to_seconds(now - *time_zero_) >= get_export_time_s()) {
      export_start_s_ = to_seconds(now - *time_zero_);
      phase_ = RunPhase::exporting;
      client_.start_export(now);
    }
    if (now >= next_client_timer_) {
      next_client_timer_ = now + OperatorClient::timer_period;
      client_.handle_timer(now, requests_);
    }
    if (!time_zero_) {
      start_when_armed(now, output);
    } else {
      poll_plant_record(now, output);
    }
    forward_requests(output);
  }

  GridTime get_next_timer() const {
    GridTime time = next_client_timer_;
    if (time_zero_ && phase_ == RunPhase::arming) {
      time = std::min(time, *time_zero_);
    }
    return next_edge_ < edges_.size() ? std::min(time, edges_[next_edge_].emission_time) : time;
  }

  void handle_response(GridTime now, std::uint64_t id, const std::optional<HttpResponse>& response,
                       ExecutorOutput& output) {
    client_.handle_response(now, id, response, requests_);
    forward_requests(output);
  }

  void handle_plant_record(const PlantRecord& record) {
    is_plant_record_pending_ = false;
    append_plant_rows(record, time_zero_.value(), record_);
    for (const BreakerRecord& row : record.breakers) {
      client_.request_ranking(row.table_version);
    }
    if (is_last_plant_record_ && client_.is_export_complete()) {
      finish_export();
    }
  }

  void confirm_action(const ControlNode& action, GridTime time) {
    if (phase_ != RunPhase::finished) {
      FaultRow& row = record_.faults.at(action.fault_index);
      (action.is_fault_start ? row.start_s : row.end_s) = to_seconds(time - time_zero_.value());
      if (action.is_fault_start && row.type == FaultType::isolate && row.node.role == Role::relay) {
        client_.record_isolation(time);
      }
    }
  }

  RunProgress get_progress() const { return {phase_, time_zero_}; }

  const RunRecord& get_record() const { return record_; }

 private:
  std::optional<std::uint32_t> find_leader(Role role) const {
    const auto leader = settings_.find_leader ? settings_.find_leader(role) : std::nullopt;
    return !leader && role == Role::coordinator ? client_.get_leader() : leader;
  }

  double get_export_time_s() const {
    return scenario_.duration_s + (record_.faults.empty() ? 0 : export_delay_s);
  }

  /// A breaker that opens during the export, as in a long manual shed, makes it start again.
  void finish_export() {
    const bool has_new_opening = std::ranges::any_of(record_.breakers, [&](const BreakerRow& row) {
      return row.operation == BreakerOperation::open && row.time_s >= *export_start_s_;
    });
    if (has_new_opening && *export_start_s_ < get_export_time_s() + max_export_repeat_s) {
      export_start_s_.reset();
      return;
    }
    std::ranges::stable_sort(record_.faults, {}, &FaultRow::start_s);
    phase_ = RunPhase::finished;
  }

  void start_when_armed(GridTime now, ExecutorOutput& output) {
    arming_deadline_ = arming_deadline_.value_or(now + settings_.arming_timeout);
    if (!client_.get_ranking()) {
      if (now > *arming_deadline_) {
        throw InputError("only {} of {} relays held a table {} s after the start",
                         client_.get_armed_relay_count(), scenario_.grid->feeders.size(),
                         to_seconds(settings_.arming_timeout));
      }
      return;
    }
    if (now + sample_period < settings_.earliest_time_zero) {
      return;
    }
    const Duration delay = std::max(settings_.start_delay, get_observation_delay(scenario_));
    const auto sample_index = (now + delay).time_since_epoch() / sample_period + 1;
    time_zero_ = GridTime(sample_index * sample_period);
    record_.initial_ranking = *client_.get_ranking();
    selections_ = select_relays(scenario_, record_.initial_ranking);
    edges_ = list_event_edges(scenario_, *time_zero_, settings_.fault_lead);
    std::ranges::move(make_plant_schedule(scenario_, selections_, *time_zero_),
                      std::back_inserter(output));
    output.emplace_back(planner_.make_snapshot_action(selections_));
    client_.start_recording(*time_zero_);
  }

  void apply_edge(GridTime now, const EventEdge& edge, ExecutorOutput& output) {
    const ScenarioEvent& event = scenario_.events[edge.event_index];
    const std::vector<FeederId>& relays = selections_[edge.event_index];
    const double time_s = to_seconds(std::max(now, edge.time) - *time_zero_);
    const std::size_t first_action = output.size();
    if (!edge.is_start) {
      planner_.end_fault(event, time_s, output);
    } else if (event.type == EventType::set_price) {
      client_.request_price(now, relays, event.continuity_price, requests_);
    } else if (event.type == EventType::set_reserve_credit) {
      client_.request_reserve_credit(now, event.factor, requests_);
    } else if (event.type == EventType::manual_shed) {
      client_.request_manual_shed(now, event.mw, requests_);
    } else if (event.type == EventType::open_dead) {
      client_.request_dead_area_opening(now, requests_);
    } else if (event.type == EventType::restore) {
      client_.request_restore(now, requests_);
    } else {
      planner_.start_fault(event, relays, time_s, output);
      if (event.type == EventType::isolate && !relays.empty()) {
        client_.record_isolation(std::max(now, edge.time));
      }
    }
    for (ExecutorAction& action : std::span(output).subspan(first_action)) {
      if (auto* control = std::get_if<ControlNode>(&action)) {
        control->time = edge.time;
      }
    }
  }

  /// The last poll follows the export, so the record has every opening that the log can have.
  void poll_plant_record(GridTime now, ExecutorOutput& output) {
    const bool is_exported = phase_ == RunPhase::exporting && client_.is_export_complete();
    if (phase_ != RunPhase::finished && !is_plant_record_pending_ &&
        (is_exported || now >= next_plant_record_)) {
      is_plant_record_pending_ = true;
      is_last_plant_record_ = is_exported;
      next_plant_record_ = now + plant_record_period;
      output.emplace_back(TakePlantRecord{});
    }
  }

  void forward_requests(ExecutorOutput& output) {
    for (ClientRequest& request : requests_) {
      output.emplace_back(SendHttpRequest{request.id, request.coordinator,
                                          std::move(request.request), request.timeout});
    }
    requests_.clear();
  }

  const Scenario& scenario_;
  ExecutorSettings settings_;
  RunRecord record_;
  OperatorClient client_;
  ClientOutput requests_;
  FaultPlanner planner_;

  RunPhase phase_ = RunPhase::arming;
  std::optional<GridTime> arming_deadline_;
  std::optional<GridTime> time_zero_;
  std::optional<double> export_start_s_;
  std::vector<std::vector<FeederId>> selections_;  ///< By event.
  std::vector<EventEdge> edges_;
  std::size_t next_edge_ = 0;
  GridTime next_client_timer_;
  GridTime next_plant_record_;
  bool is_plant_record_pending_ = false;
  bool is_last_plant_record_ = false;
};

ScenarioExecutor::ScenarioExecutor(const Scenario& scenario, ExecutorSettings settings)
    : implementation_(std::make_unique<Implementation>(scenario, std::move(settings))) {}

ScenarioExecutor::~ScenarioExecutor() = default;

void ScenarioExecutor::handle_timer(GridTime now, ExecutorOutput& output) {
  implementation_->handle_timer(now, output);
}

GridTime ScenarioExecutor::get_next_timer() const { return implementation_->get_next_timer(); }

void ScenarioExecutor::handle_response(GridTime now, std::uint64_t id,
                                       const std::optional<HttpResponse>& response,
                                       ExecutorOutput& output) {
  implementation_->handle_response(now, id, response, output);
}

void ScenarioExecutor::handle_plant_record(const PlantRecord& record) {
  implementation_->handle_plant_record(record);
}

void ScenarioExecutor::confirm_action(const ControlNode& action, GridTime time) {
  implementation_->confirm_action(action, time);
}

RunProgress ScenarioExecutor::get_progress() const { return implementation_->get_progress(); }

const RunRecord& ScenarioExecutor::get_record() const { return implementation_->get_record(); }

}  // namespace zomara
