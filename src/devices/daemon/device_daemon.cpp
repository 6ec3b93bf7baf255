#include "devices/daemon/device_daemon.hpp"

#include <algorithm>
#include <deque>
#include <utility>

#include <spdlog/spdlog.h>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/steady_timer.hpp>

#include "common/bus/command_reader.hpp"
#include "common/input/files.hpp"
#include "common/input/grid_files.hpp"
#include "common/runtime/clock_status.hpp"
#include "common/runtime/daemon.hpp"
#include "common/runtime/periodic_timer.hpp"
#include "common/transport/scheduling.hpp"
#include "devices/daemon/breaker_group.hpp"
#include "devices/daemon/coordinator_link.hpp"
#include "devices/daemon/forwarded_commands.hpp"
#include "devices/daemon/gateway_lock.hpp"
#include "devices/daemon/protocols.hpp"
#include "devices/daemon/sample_publisher.hpp"
#include "devices/daemon/unit_controls.hpp"
#include "devices/daemon/unit_publisher.hpp"
#include "devices/points/host_points.hpp"

namespace zomara {
namespace {

namespace asio = boost::asio;

constexpr Duration timer_period = sample_period / 2;
/// Each announcement wakes every relay that awaits the sample, so streams that arrive together
/// share one.
constexpr Duration max_announcement_delay = 500us;
/// Concentrators reject a report from a host whose sample clock leads theirs by 200 ms.
constexpr Duration max_clock_error = 50ms;

PointRows load_host_points(const NodeConfig& config, const Grid& grid) {
  std::vector<NodeId> nodes;
  for (const Peer& peer : config.peers) {
    if (peer.host_index == config.self.host_index) {
      nodes.push_back(peer.id);
    }
  }
  const std::filesystem::path path = config.grid_directory / point_map_file_name;
  PointRows rows{parse_point_map(read_file(path), path, grid)};
  if (const auto unit_path = config.grid_directory / unit_point_map_file_name; exists(unit_path)) {
    rows.units = parse_unit_point_map(read_file(unit_path), unit_path, grid);
  }
  return select_host_points(rows, nodes);
}

std::map<FeederId, double> list_peak_loads(const Grid& grid, const std::vector<FeederId>& feeders) {
  std::map<FeederId, double> peak_loads_mw;
  for (const FeederId feeder : feeders) {
    peak_loads_mw[feeder] = grid[feeder].peak_mw;
  }
  return peak_loads_mw;
}

class DeviceDaemon {
 public:
  DeviceDaemon(const NodeConfig& config, const Grid& grid, const PointRows& rows, UtcClock& clock,
               CoordinatorLink& link, GooseStation& goose)
      : config_(config),
        feeders_(list_feeders(rows.feeders)),
        clock_(clock),
        link_(link),
        goose_(goose),
        bank_(config.data_directory, list_peak_loads(grid, feeders_)),
        unit_controls_(config, grid, rows.units, [&clock] { return clock.get_now().grid; }) {
    for (const FeederId feeder : feeders_) {
      bank_.update_tracker(
          feeder, [&](BreakerTracker& tracker) { tracker.set_breaker_times(config.options); });
    }
    inherit_breaker_states(*layout_, clock_.get_now().grid, bank_);
    const std::vector<QueuedCommand> commands = inherit_commands();
    for (const auto& [address, group] : group_points(rows.feeders, &FeederPoints::breaker_device)) {
      BreakerGroup& device = devices_.emplace_back(
          grid, [&clock] { return clock.get_now().grid; }, bank_,
          std::bind_front(make_breaker_driver, group, std::ref(goose)));
      for (const FeederPoints& row : group) {
        device_by_feeder_[row.feeder] = &device;
      }
    }
    for (const QueuedCommand& queued : commands) {
      device_by_feeder_.at(queued.command.feeder)->queue_command(queued);
    }
    const GridTime now = clock_.get_now().grid;
    for (const auto& [address, group] : group_by_stream(rows)) {
      streams_.push_back(
          make_telemetry_source(group, config, context_, clock_, make_sample_handler(group, now)));
    }
  }

  void run_loop(GatewayLock& lock) {
    const std::jthread command_thread(std::bind_front(&DeviceDaemon::forward_commands, this));
    const auto work_guard = asio::make_work_guard(context_);
    set_thread_priority(ThreadPriority::process_bus);
    MonotonicTime report_time = clock_.get_now().monotonic + CoordinatorLink::report_period;
    while (!is_stop_requested()) {
      lock.record_progress();
      const Now now = clock_.get_now();
      clock_.slew_clock();
      goose_.receive_statuses(now.grid);
      link_.send_line_positions(now, goose_.list_open_lines());
      std::ranges::for_each(streams_, &TelemetrySource::maintain_connection);
      unit_publisher_.fill_missing_samples(now.grid);
      publisher_.fill_missing_samples(now.grid);
      publisher_.announce_samples();
      link_.receive_confirmations(now, bank_);
      if (now.monotonic >= report_time) {
        report_time = now.monotonic + CoordinatorLink::report_period;
        link_.add_counters(bank_.list_counters(now.grid));
        goose_.add_report(now.grid, link_);
        report_faults(now);
        link_.request_confirmations(now, bank_);
        check_clock(now);
      }
      context_.run_for(timer_period);
    }
  }

 private:
  /// The previous gateway may have taken a command and not sent it, or not ended its pulse. Returns
  /// the commands that are still valid. Call it before the first poll.
  std::vector<QueuedCommand> inherit_commands() {
    const GridTime now = clock_.get_now().grid;
    std::vector<QueuedCommand> commands;
    for (const FeederId feeder : feeders_) {
      const std::optional<PackedCommand> packed =
          forwarded_commands_.find_newest_command(feeder, *layout_);
      if (std::optional<BreakerCommand> command = packed ? unpack_command(*packed) : std::nullopt) {
        bank_.update_tracker(feeder, [&](BreakerTracker& tracker) {
          command = tracker.inherit_command(now, *command);
        });
        if (now <= command->expiry) {
          commands.push_back({*command, to_grid_time(packed->sample_ns)});
        }
      }
    }
    return commands;
  }

  TelemetrySource::SampleHandler make_sample_handler(const PointRows& rows, GridTime now) {
    // The announcement to relays must not wait for a stream that has only units.
    const std::optional<std::size_t> feeder_stream_index =
        rows.feeders.empty()
            ? std::nullopt
            : std::optional(publisher_.add_stream(list_feeders(rows.feeders), now));
    return [this, feeder_stream_index, units = rows.units,
            unit_stream_index =
                unit_publisher_.add_stream(rows.units, now)](const StreamSample& sample) {
      unit_publisher_.publish_sample(
          unit_stream_index,
          {.time = sample.time,
           .units = unit_controls_.complete_samples(
               units, goose_.apply_statuses(clock_.get_now().grid, units, sample))});
      if (feeder_stream_index) {
        publish_sample(*feeder_stream_index, sample);
      }
    };
  }

  void publish_sample(std::size_t stream_index, const StreamSample& sample) {
    const bool is_timer_running = publisher_.has_unannounced_samples();
    publisher_.publish_sample(stream_index, sample, clock_.get_now().grid);
    if (publisher_.is_newest_sample_complete()) {
      publisher_.announce_samples();
    } else if (!is_timer_running) {
      announcement_timer_.expires_after(max_announcement_delay);
      announcement_timer_.async_wait([this](const boost::system::error_code& error) {
        if (!error) {
          publisher_.announce_samples();
        }
      });
    }
  }

  void forward_commands(const std::stop_token& stop) {
    set_thread_priority(ThreadPriority::process_bus);
    const HostClock clock(config_.runtime_directory);
    CommandReader reader(layout_, clock);
    while (!stop.stop_requested()) {
      for (const PackedCommand& packed : reader.take_commands(sample_period)) {
        const std::optional<BreakerCommand> command = unpack_command(packed);
        if (command && device_by_feeder_.contains(command->feeder)) {
          forwarded_commands_.record_command(packed);
          device_by_feeder_.at(command->feeder)
              ->queue_command({*command, to_grid_time(packed.sample_ns)});
        }
      }
    }
  }

  void check_clock(Now now) {
    if (std::ranges::any_of(streams_, &TelemetrySource::has_confirmed_clock)) {
      link_.confirm_clock();
    }
    const bool must_keep_clock =
        link_.is_clock_established() || std::ranges::any_of(streams_, [&](const auto& stream) {
          return stream->forbids_clock_reset(now.grid);
        });
    if (clock_reset_timer_.add_observation(now.monotonic, clock_.get_error(), must_keep_clock)) {
      request_clock_reset(config_.runtime_directory);
    }
  }

  void report_faults(Now now) {
    for (const auto& stream : streams_) {
      if (auto fault = stream->find_fault(now.grid)) {
        link_.add_fault(wire::DEVICE_STREAM, std::move(*fault));
      }
    }
    for (const BreakerGroup& device : devices_) {
      if (auto fault = device.find_fault(now.grid)) {
        link_.add_fault(wire::DEVICE_BREAKER, std::move(*fault));
      }
    }
    for (DeviceFault& fault : unit_controls_.list_faults()) {
      link_.add_fault(wire::DEVICE_BREAKER, std::move(fault));
    }
    const auto add_host_fault = [&](const std::string& cause) {
      link_.add_fault(wire::DEVICE_HOST,
                      {fmt::format("Host {}: {}", config_.self.address, cause), feeders_});
    };
    if (const std::string error = bank_.get_disk_error(); !error.empty()) {
      add_host_fault(error);
    }
    if (const Duration error = std::chrono::abs(clock_.get_error()); error > max_slewed_error) {
      add_host_fault(
          fmt::format("UTC is over {} s from the sample clock, which ignores it; correct UTC, or "
                      "restart the host if UTC is right",
                      max_slewed_error / 1s));
    } else if (error > max_clock_error) {
      add_host_fault("UTC has stepped, and the sample clock follows it at up to 20 ms a second");
    }
    link_.send_report(now);
  }

  const NodeConfig& config_;
  std::vector<FeederId> feeders_;
  std::shared_ptr<BusLayout> layout_ = map_bus_layout(config_.runtime_directory);
  ForwardedCommands forwarded_commands_{config_.runtime_directory};
  UtcClock& clock_;
  ClockResetTimer clock_reset_timer_;
  CoordinatorLink& link_;
  GooseStation& goose_;
  BreakerBank bank_;
  UnitControls unit_controls_;
  UnitPublisher unit_publisher_{config_.runtime_directory};
  SamplePublisher publisher_{*layout_, bank_};
  std::deque<BreakerGroup> devices_;
  std::map<FeederId, BreakerGroup*> device_by_feeder_;
  asio::io_context context_{1};
  asio::steady_timer announcement_timer_{context_};
  std::vector<std::unique_ptr<TelemetrySource>> streams_;
};

/// Runs as the standby. Returns false if a stop is requested first.
bool wait_for_lock(GatewayLock& lock, const UtcClock& clock, CoordinatorLink& link,
                   GooseStation& goose) {
  PeriodicTimer timer(CoordinatorLink::report_period);
  while (!lock.try_acquire()) {
    goose.receive_as_standby(clock.get_now().grid);
    if (const Now now = clock.get_now(); timer.consume_expiry(now)) {
      link.send_report(now);
    }
    if (wait_for_stop(GatewayLock::poll_period)) {
      return false;
    }
  }
  spdlog::info("this gateway is active");
  return true;
}

}  // namespace

void serve_devices(const NodeConfig& config) {
  const Grid grid = load_grid(config.grid_directory, config.relay_count);
  const PointRows rows = load_host_points(config, grid);
  UtcClock clock(config.runtime_directory);
  CoordinatorLink link(config, clock.get_now().grid);
  GooseStation goose(config, rows);
  // The kernel takes tens of milliseconds to close raw sockets, which no successor needs.
  GatewayLock lock(config.runtime_directory,
                   goose.is_configured() ? GatewayLock::poll_period : GatewayLock::stall_timeout);
  if (wait_for_lock(lock, clock, link, goose)) {
    DeviceDaemon(config, grid, rows, clock, link, goose).run_loop(lock);
  }
}

}  // namespace zomara
