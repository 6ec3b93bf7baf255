#include "sim/study/study.hpp"

#include <deque>

#include <fmt/core.h>

#include "common/allocator/huge_pages.hpp"
#include "common/core/parallel.hpp"
#include "common/protocol/line_positions.hpp"
#include "common/protocol/telemetry_parts.hpp"
#include "sim/scenario/scenario_executor.hpp"
#include "sim/study/virtual_bus.hpp"
#include "sim/study/virtual_concentrator.hpp"
#include "sim/study/virtual_coordinator.hpp"
#include "sim/study/virtual_meters.hpp"
#include "sim/study/virtual_relay.hpp"

namespace zomara {
namespace {

class Study {
 public:
  Study(const Scenario& scenario, ModelSetCache& models, const LogHandler& handle_log)
      : environment_{scenario, models,
                     [this, handle_log](NodeId node, const std::string& line) {
                       if (handle_log) {
                         handle_log(format_log_line(node, line));
                       }
                     }},
        executor_(scenario, {.operator_token = std::string(VirtualCoordinator::operator_token),
                             .find_leader = [this](Role role) { return find_leader(role); },
                             .start_delay = 0s,
                             .earliest_time_zero = environment_.get_warm_up_end()}) {
    const ControlNode start{.operation = NodeOperation::start};
    for (std::uint32_t index = 0; index < scenario.server_counts.coordinator_count; ++index) {
      coordinators_.emplace_back(environment_, index).apply_action(start);
    }
    for (std::uint32_t index = 0; index < scenario.server_counts.concentrator_count; ++index) {
      concentrators_.emplace_back(environment_, index).apply_action(start);
    }
    relay_services_.resize(scenario.grid->buses.size());
    std::ranges::generate(relay_services_,
                          [this] { return make_study_relay_services(parsed_models_); });
    for (std::size_t index = 0; index < scenario.grid->feeders.size(); ++index) {
      const RelayServices& services = relay_services_[to_index(scenario.grid->feeders[index].bus)];
      relays_.emplace_back(environment_, make_relay_config(index), services, gateways_)
          .apply_action(start);
    }
  }

  RunRecord run_scenario() {
    environment_.scheduler.schedule_after(sample_period, [this] { advance_plant(); });
    run_executor_timer();
    while (!is_finished_) {
      environment_.scheduler.run_next_task();
    }
    RunRecord record = executor_.get_record();
    record.plant_start_s =
        to_seconds(environment_.start_time - executor_.get_progress().time_zero.value());
    record.traffic = environment_.network.list_traffic();
    return record;
  }

 private:
  GridTime get_time() const { return environment_.scheduler.get_time(); }

  std::string format_log_line(NodeId node, const std::string& line) const {
    const std::optional<GridTime> time_zero = executor_.get_progress().time_zero;
    const std::string time =
        time_zero ? fmt::format("{:.3f} s", to_seconds(get_time() - *time_zero)) : "arming";
    return fmt::format("[{}] {} {}", time, to_string(node), line);
  }

  RelayConfig make_relay_config(std::size_t index) const {
    const Scenario& scenario = environment_.scenario;
    const Feeder& feeder = scenario.grid->feeders[index];
    const FixedStageRow& stage = executor_.get_record().fixed_stages[index];
    return {.feeder = to_id<FeederId>(index),
            .substation_feeders = (*scenario.grid)[feeder.substation].feeders,
            .is_sheddable = feeder.is_sheddable,
            .fallback_hz = stage.fallback_hz,
            .fallback_delay_s = stage.fallback_delay_s,
            .options = scenario.options,
            .server_counts = scenario.server_counts};
  }

  std::optional<std::uint32_t> find_leader(Role role) const {
    if (role == Role::store) {
      return environment_.store.get_leader();
    }
    const auto leader = std::ranges::find_if(coordinators_, &VirtualCoordinator::is_acting_leader);
    return leader == coordinators_.end() ? std::nullopt : std::optional(leader->get_id().index);
  }

  VirtualNode& get_node(NodeId id) {
    if (id.role == Role::relay) {
      return relays_.at(id.index);
    }
    if (id.role == Role::concentrator) {
      return concentrators_.at(id.index);
    }
    return coordinators_.at(id.index);
  }

  void advance_plant() {
    environment_.plant.advance_sample();
    if (const auto& telemetry = environment_.plant.get_telemetry()) {
      send_telemetry(*telemetry);
    }
    Outbox outbox;
    line_positions_.send_positions(environment_.plant.get_time(),
                                   environment_.plant.list_reported_lines(), outbox);
    environment_.network.send_messages({Role::plant}, outbox);
    bus_.publish_samples();
    meters_.publish_samples();
    environment_.scheduler.schedule_after(sample_period, [this] { advance_plant(); });
  }

  void send_telemetry(const wire::UnitTelemetry& telemetry) {
    Outbox outbox;
    send_telemetry_parts(telemetry, {Role::plant}, coordinators_.size(), outbox);
    environment_.network.send_messages({Role::plant}, outbox);
  }

  void run_executor_timer() {
    ExecutorOutput actions;
    executor_.handle_timer(get_time(), actions);
    perform_actions(actions);
    is_finished_ = executor_.get_progress().phase == RunPhase::finished;
    environment_.scheduler.schedule_at(executor_.get_next_timer(),
                                       [this] { run_executor_timer(); });
  }

  void perform_actions(const ExecutorOutput& actions) {
    for (const ExecutorAction& action : actions) {
      std::visit([this](const auto& alternative) { perform_action(alternative); }, action);
    }
  }

  void perform_action(const SchedulePlantEvent& action) {
    environment_.plant.schedule_event(action.time, action.event);
  }

  void perform_action(const SnapshotDisks& action) {
    for (const NodeId node : action.nodes) {
      if (node.role == Role::store) {
        environment_.store.snapshot_disk();
      } else {
        get_node(node).snapshot_disk();
      }
    }
  }

  void perform_action(const ControlNode& action) {
    if (action.node.role == Role::store) {
      environment_.store.apply_action(action);
    } else {
      get_node(action.node).apply_action(action);
    }
    if (action.node.role == Role::coordinator && action.operation == NodeOperation::kill &&
        get_node(action.node).get_condition().is_connected()) {
      for (VirtualCoordinator& coordinator : coordinators_) {
        coordinator.notify_peer_exit(action.node.index);
      }
    }
  }

  void perform_action(const SetNetworkConditions& action) {
    environment_.network.set_conditions(action);
  }

  void perform_action(const SetStormFactor& action) { environment_.storm_factor = action.factor; }

  void perform_action(const SendHttpRequest& action) {
    coordinators_.at(action.coordinator)
        .send_request(action.request, [this, id = action.id](const auto& response) {
          ExecutorOutput actions;
          executor_.handle_response(get_time(), id, response, actions);
          perform_actions(actions);
        });
  }

  void perform_action(TakePlantRecord /*action*/) {
    executor_.handle_plant_record(environment_.plant.take_record());
  }

  Environment environment_;
  ScenarioExecutor executor_;
  LinePositionSender line_positions_{environment_.scenario.server_counts.concentrator_count};
  ParsedModels parsed_models_;
  std::vector<RelayServices> relay_services_;  ///< By bus.
  // Tasks hold pointers to the nodes, and a deque never moves them.
  std::deque<VirtualCoordinator> coordinators_;
  std::deque<VirtualConcentrator> concentrators_;
  VirtualGateways gateways_{
      environment_, [this](NodeId concentrator, Duration delay, ReportFrame frame) {
        concentrators_[concentrator.index].send_frame(delay, std::move(frame));
      }};
  std::deque<VirtualRelay> relays_;
  VirtualBus bus_{environment_, relays_};
  VirtualMeters meters_{environment_,
                        [this](FeederId relay) { return relays_[to_index(relay)].get_condition(); },
                        gateways_};
  bool is_finished_ = false;
};

}  // namespace

RunRecord run_study(const Scenario& scenario, const LogHandler& handle_log) {
  enable_huge_pages();
  ModelSetCache models(get_available_core_count());
  return Study(scenario, models, handle_log).run_scenario();
}

RunRecord run_study(const Scenario& scenario, ModelSetCache& models) {
  return Study(scenario, models, {}).run_scenario();
}

}  // namespace zomara
