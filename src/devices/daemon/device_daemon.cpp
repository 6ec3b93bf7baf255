#include "devices/daemon/device_daemon.hpp"

#include <deque>
#include <utility>

#include <fmt/core.h>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/steady_timer.hpp>

#include "common/input/files.hpp"
#include "common/input/grid_files.hpp"
#include "common/runtime/daemon.hpp"
#include "common/transport/scheduling.hpp"
#include "devices/daemon/breaker_device.hpp"
#include "devices/daemon/coordinator_link.hpp"
#include "devices/daemon/sample_publisher.hpp"
#include "devices/daemon/stream_client.hpp"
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

std::vector<FeederPoints> load_host_points(const NodeConfig& config, const Grid& grid) {
  std::vector<NodeId> nodes;
  for (const Peer& peer : config.peers) {
    if (peer.host_index == config.self.host_index) {
      nodes.push_back(peer.id);
    }
  }
  const std::filesystem::path path = config.grid_directory / point_map_file_name;
  return select_host_points(parse_point_map(read_file(path), path, grid), nodes);
}

class DeviceDaemon {
 public:
  DeviceDaemon(const NodeConfig& config, const Grid& grid, const std::vector<FeederPoints>& rows)
      : config_(config), feeders_(list_feeders(rows)) {
    for (const auto& [address, group] : group_points(rows, &FeederPoints::breaker_device)) {
      BreakerDevice& device = devices_.emplace_back(group, grid, clock_, bank_);
      for (const FeederPoints& row : group) {
        device_by_feeder_[row.feeder] = &device;
      }
    }
    const GridTime now = clock_.get_now().grid;
    for (const auto& [address, group] : group_points(rows, &FeederPoints::stream)) {
      streams_.emplace_back(context_, clock_, StreamSession(group, config.options.nominal_hz, now),
                            std::bind_front(&DeviceDaemon::publish_sample, this,
                                            publisher_.add_stream(list_feeders(group), now)));
    }
  }

  void run_loop() {
    const std::jthread command_thread(std::bind_front(&DeviceDaemon::forward_commands, this));
    const auto work_guard = asio::make_work_guard(context_);
    set_thread_priority(ThreadPriority::process_bus);
    MonotonicTime report_time = clock_.get_now().monotonic + CoordinatorLink::report_period;
    while (!is_stop_requested()) {
      const Now now = clock_.get_now();
      clock_.slew_clock(timer_period);
      std::ranges::for_each(streams_, &StreamClient::maintain_connection);
      publisher_.fill_missing_samples(now.grid);
      publisher_.announce_samples();
      link_.receive_confirmations(now);
      if (now.monotonic >= report_time) {
        report_time = now.monotonic + CoordinatorLink::report_period;
        report_faults(now);
      }
      context_.run_for(timer_period);
    }
  }

 private:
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
    while (!stop.stop_requested()) {
      for (const PackedCommand& packed : layout_->take_commands(sample_period)) {
        const std::optional<BreakerCommand> command = unpack_command(packed);
        if (command && device_by_feeder_.contains(command->feeder)) {
          device_by_feeder_.at(command->feeder)
              ->queue_command(*command, to_grid_time(packed.sample_ns));
        }
      }
    }
  }

  void report_faults(Now now) {
    for (const StreamClient& stream : streams_) {
      if (auto fault = stream.get_session().find_fault(now.grid)) {
        link_.add_fault(wire::DEVICE_STREAM, std::move(*fault));
      }
    }
    for (const BreakerDevice& device : devices_) {
      if (auto fault = device.find_fault(now.grid)) {
        link_.add_fault(wire::DEVICE_BREAKER, std::move(*fault));
      }
    }
    const auto add_host_fault = [&](const std::string& cause) {
      link_.add_fault(wire::DEVICE_HOST,
                      {fmt::format("Host {}: {}", config_.self.address, cause), feeders_});
    };
    if (const std::string error = bank_.get_disk_error(); !error.empty()) {
      add_host_fault(error);
    }
    if (std::chrono::abs(clock_.get_error()) > max_clock_error) {
      add_host_fault("UTC has stepped, and the sample clock follows it at 1 ms a second");
    }
    link_.send_report(now);
  }

  const NodeConfig& config_;
  std::vector<FeederId> feeders_;
  std::shared_ptr<BusLayout> layout_ = map_bus_layout(config_.runtime_directory);
  UtcClock clock_{config_.runtime_directory};
  BreakerBank bank_{config_.data_directory, feeders_};
  CoordinatorLink link_{config_, clock_.get_now().grid, bank_};
  SamplePublisher publisher_{*layout_, bank_};
  std::deque<BreakerDevice> devices_;
  std::map<FeederId, BreakerDevice*> device_by_feeder_;
  asio::io_context context_{1};
  asio::steady_timer announcement_timer_{context_};
  std::deque<StreamClient> streams_;
};

}  // namespace

void serve_devices(const NodeConfig& config) {
  const Grid grid = load_grid(config.grid_directory, config.relay_count);
  DeviceDaemon(config, grid, load_host_points(config, grid)).run_loop();
}

}  // namespace zomara
