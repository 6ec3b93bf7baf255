#include "sim/plant_daemon/plant_daemon.hpp"

#include <algorithm>
#include <mutex>
#include <thread>

#include "common/bus/publisher.hpp"
#include "common/config/host_config.hpp"
#include "common/input/files.hpp"
#include "common/input/grid_files.hpp"
#include "common/protocol/line_positions.hpp"
#include "common/protocol/telemetry_parts.hpp"
#include "common/runtime/daemon.hpp"
#include "common/runtime/drop_reports.hpp"
#include "common/transport/control_channel.hpp"
#include "common/transport/scheduling.hpp"
#include "sim/control/control_router.hpp"
#include "sim/plant/plant.hpp"
#include "sim/plant_daemon/state_saver.hpp"
#include "sim/simulator/external_dynamics.hpp"

namespace zomara {
namespace {

/// A sample is computed this long before its instant, so the simulation adds no latency. A command
/// that arrives in between cannot affect that sample, because a breaker travels for longer.
/// With 10,000 relays, a step during a cut takes up to 16 ms.
constexpr Duration step_lead = 17ms;

/// With an external simulator, the sample clock pauses when a sample is this late.
constexpr Duration max_simulator_lag = 2ms;

/// A restarted plant is at its initial dispatch and at nominal frequency. No grid gets there within
/// a shorter gap in the samples, so relays could take the step for a trip.
constexpr Duration min_restart_gap = 3s;

/// Rows that no `TakePlantRows` request reads are dropped after 10 minutes.
constexpr std::size_t max_record_row_count = 30'000;

GridTime round_up_to_sample(GridTime time) {
  return time + (sample_period - time.time_since_epoch() % sample_period);
}

PlantSettings load_plant_settings(const NodeConfig& config, const std::shared_ptr<const Grid>& grid,
                                  const std::filesystem::path& simulator) {
  const std::filesystem::path path = config.data_directory / plant_settings_file_name;
  PlantSettings settings = parse_scenario(read_file(path), path, grid).plant;
  use_simulator(settings, simulator);
  return settings;
}

class PlantDaemon {
 public:
  PlantDaemon(const NodeConfig& config, const std::filesystem::path& simulator)
      : config_(config),
        has_simulator_(!simulator.empty()),
        grid_(std::make_shared<Grid>(load_grid(config.grid_directory, config.relay_count))),
        saver_(config.data_directory / "state.toml", *grid_),
        bus_(config, *grid_, saver_.get_saved_state().time),
        channel_(config, bus_.get_now().grid),
        plant_(*grid_, load_plant_settings(config, grid_, simulator),
               begin_sample(round_up_to_sample(
                   std::max(bus_.get_now().grid, saver_.get_saved_state().time + min_restart_gap))),
               saver_.get_saved_state().breakers) {
    if (config.has_fault_injection) {
      server_.emplace(config.self.get_endpoint(http_port_offset), config.get_listener_tls(),
                      make_router());
    }
  }

  void serve_until_stopped() {
    set_thread_priority(ThreadPriority::process_bus);
    for (GridTime time = plant_.get_time(); !is_stop_requested();) {
      time = begin_sample(time + sample_period);
      bus_.sleep_until(time - step_lead);
      advance_plant();
      saver_.save_changes(plant_.get_samples());
      bus_.sleep_until(time);
      bus_.publish_unit_samples(time, plant_.get_unit_samples());
      bus_.publish_samples(plant_.get_samples(), saver_.get_saved_state().breakers);
      send_line_positions();
      send_telemetry();
    }
    saver_.wait_for_write();
    saver_.save_changes(plant_.get_samples());
    saver_.wait_for_write();
  }

 private:
  /// Makes the cluster wait for a simulator that has not computed `time` when it is due. Returns
  /// `time`.
  GridTime begin_sample(GridTime time) {
    if (has_simulator_) {
      bus_.limit_clock(time + max_simulator_lag);
    }
    return time;
  }

  void advance_plant() {
    const std::lock_guard lock(mutex_);
    receive_commands();
    plant_.advance_sample();
    if (plant_.get_record().frequency.size() > max_record_row_count) {
      take_rows();
    }
  }

  ControlRouter make_router() {
    ControlRouter router(config_.control_token);
    router.add_route<SchedulePlantEvents>([this](const SchedulePlantEvents& request) {
      const std::lock_guard lock(mutex_);
      for (const SchedulePlantEvent& entry : request.events) {
        check_event_ids(entry.event, *grid_);
      }
      for (const SchedulePlantEvent& entry : request.events) {
        plant_.schedule_event(entry.time, entry.event);
      }
      return EmptyReply{};
    });
    router.add_route<TakePlantRows>([this](const TakePlantRows& /*request*/) {
      const std::lock_guard lock(mutex_);
      return take_rows();
    });
    router.add_route<GetOnlineUnits>([this](const GetOnlineUnits& /*request*/) {
      const std::lock_guard lock(mutex_);
      return plant_.get_online_units();
    });
    router.add_route<GetNetworkStatus>([this](const GetNetworkStatus& /*request*/) {
      const std::lock_guard lock(mutex_);
      return plant_.get_network_status();
    });
    return router;
  }

  PlantRows take_rows() { return {plant_.take_record(), std::exchange(command_latencies_ms_, {})}; }

  void receive_commands() {
    for (const ReceivedUnitCommand& received : bus_.take_unit_commands()) {
      plant_.command_unit(received.arrival_time, received.command);
    }
    for (const ReceivedCommand& received : bus_.take_commands()) {
      plant_.command_breaker(received.arrival_time, received.command);
      if (received.is_sample_decision) {
        command_latencies_ms_.push_back(1000 *
                                        to_seconds(received.arrival_time - received.sample_time));
      }
    }
  }

  void send_line_positions() {
    Outbox outbox;
    line_positions_.send_positions(plant_.get_time(), plant_.list_reported_lines(), outbox);
    if (!outbox.empty()) {
      channel_.send_messages(bus_.get_now(), outbox);
    }
  }

  void send_telemetry() {
    if (!plant_.get_telemetry()) {
      return;
    }
    Outbox outbox;
    send_telemetry_parts(*plant_.get_telemetry(), {Role::plant},
                         config_.server_counts.coordinator_count, outbox);
    append_drop_report(bus_.get_counters(), {Role::concentrator, 0}, outbox);
    channel_.send_messages(bus_.get_now(), outbox);
  }

  const NodeConfig& config_;
  bool has_simulator_;
  std::shared_ptr<const Grid> grid_;
  PlantStateSaver saver_;
  BusPublisher bus_;
  ControlChannel channel_;
  LinePositionSender line_positions_{config_.server_counts.concentrator_count};
  /// Excludes the server's thread, which changes neither the samples nor the telemetry.
  std::mutex mutex_;
  Plant plant_;
  std::vector<double> command_latencies_ms_;
  std::optional<HttpServer> server_;
};

}  // namespace

void serve_plant(const NodeConfig& config) {
  const char* simulator = std::getenv(simulator_variable);
  std::optional<PlantDaemon> daemon;
  try {
    daemon.emplace(config, simulator == nullptr ? "" : simulator).serve_until_stopped();
  } catch (const SimulatorError& error) {
    // An exit would make the supervisor start a second simulation. The runner ends the run instead.
    write_file(config.data_directory / simulator_error_file_name, error.what());
    while (!is_stop_requested()) {
      std::this_thread::sleep_for(sample_period);
    }
  }
}

}  // namespace zomara
