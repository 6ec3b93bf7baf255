#include "plant_daemon/plant_daemon.hpp"

#include <future>
#include <mutex>

#include <spdlog/spdlog.h>

#include "bus/publisher.hpp"
#include "config/host_config.hpp"
#include "control/control_router.hpp"
#include "grid/plant.hpp"
#include "input/files.hpp"
#include "input/grid_files.hpp"
#include "plant_daemon/saved_state.hpp"
#include "runtime/daemon.hpp"
#include "runtime/drop_reports.hpp"
#include "transport/control_channel.hpp"
#include "transport/scheduling.hpp"

namespace zomara {
namespace {

/// The saved time is this far ahead, so the sample clock never repeats after a power loss.
constexpr Duration saved_time_lead = 10s;

/// Rows that no `TakePlantRows` request reads are dropped after 10 minutes.
constexpr std::size_t max_record_row_count = 30'000;

GridTime round_up_to_sample(GridTime time) {
  return time + (sample_period - time.time_since_epoch() % sample_period);
}

PlantSettings load_plant_settings(const NodeConfig& config,
                                  const std::shared_ptr<const Grid>& grid) {
  const std::filesystem::path path = config.data_directory / plant_settings_file_name;
  return parse_scenario(read_file(path), path, grid).plant;
}

class PlantDaemon {
 public:
  explicit PlantDaemon(const NodeConfig& config)
      : config_(config),
        grid_(std::make_shared<Grid>(load_grid(config.grid_directory, config.relay_count))),
        state_path_(config.data_directory / "state.toml"),
        saved_state_(load_plant_state(state_path_, *grid_)),
        bus_(config, *grid_, saved_state_.time),
        channel_(config, bus_.get_now().grid),
        plant_(*grid_, load_plant_settings(config, grid_), round_up_to_sample(bus_.get_now().grid),
               saved_state_.breakers) {
    if (config.has_fault_injection) {
      server_.emplace(config.self.get_endpoint(http_port_offset), config.get_listener_tls(),
                      make_router());
    }
  }

  void serve_until_stopped() {
    set_thread_priority(ThreadPriority::urgent);
    for (GridTime time = plant_.get_time(); !is_stop_requested();) {
      bus_.sleep_until(time += sample_period);
      const std::lock_guard lock(mutex_);
      receive_commands();
      plant_.advance_sample();
      bus_.publish_samples(plant_.get_samples());
      send_telemetry();
      if (!save_.valid() || save_.wait_for(0s) == std::future_status::ready) {
        save_changes();
      }
      if (plant_.get_record().frequency.size() > max_record_row_count) {
        take_rows();
      }
    }
    if (save_.valid()) {
      save_.wait();
    }
    save_changes();
  }

 private:
  ControlRouter make_router() {
    ControlRouter router(config_.operator_token);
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
    return router;
  }

  PlantRows take_rows() { return {plant_.take_record(), std::exchange(command_latencies_ms_, {})}; }

  void receive_commands() {
    for (const ReceivedCommand& received : bus_.take_commands()) {
      plant_.command_breaker(received.arrival_time, received.command);
      if (received.is_sample_decision) {
        command_latencies_ms_.push_back(1000 *
                                        to_seconds(received.arrival_time - received.sample_time));
      }
    }
  }

  void send_telemetry() {
    if (!plant_.get_telemetry()) {
      return;
    }
    const auto message = std::make_shared<wire::Message>();
    *message->mutable_unit_telemetry() = *plant_.get_telemetry();
    Outbox outbox;
    for (std::uint32_t index = 0; index < config_.server_counts.coordinator_count; ++index) {
      outbox.push_back({{Role::coordinator, index}, message});
    }
    append_drop_report(bus_.get_counters(), {Role::concentrator, 0}, outbox);
    channel_.send_messages(bus_.get_now(), outbox);
  }

  /// Writes on another thread, so a slow disk delays no sample.
  void save_changes() {
    bool has_changed = plant_.get_time() + saved_time_lead / 2 > saved_state_.time;
    for (std::size_t feeder = 0; feeder < grid_->feeders.size(); ++feeder) {
      const BreakerState breaker =
          plant_.get_samples()[feeder].breakers[grid_->feeders[feeder].breaker_index];
      has_changed |= std::exchange(saved_state_.breakers[feeder], breaker) != breaker;
    }
    if (!has_changed) {
      return;
    }
    saved_state_.time = plant_.get_time() + saved_time_lead;
    save_ = std::async(std::launch::async, [this] {
      try {
        save_plant_state(saved_state_, state_path_, *grid_);
      } catch (const std::exception& error) {
        spdlog::error("{}", error.what());
      }
    });
  }

  const NodeConfig& config_;
  std::shared_ptr<const Grid> grid_;
  std::filesystem::path state_path_;
  SavedPlantState saved_state_;
  BusPublisher bus_;
  ControlChannel channel_;
  std::mutex mutex_;
  Plant plant_;
  std::vector<double> command_latencies_ms_;
  std::future<void> save_;
  std::optional<HttpServer> server_;
};

}  // namespace

void serve_plant(const NodeConfig& config) { PlantDaemon(config).serve_until_stopped(); }

}  // namespace zomara
