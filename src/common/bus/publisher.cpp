#include "common/bus/publisher.hpp"

#include <algorithm>
#include <functional>
#include <mutex>
#include <thread>

#include "common/bus/clock.hpp"
#include "common/bus/command_reader.hpp"
#include "common/bus/layout.hpp"
#include "common/bus/remote_hosts.hpp"
#include "common/transport/scheduling.hpp"

namespace zomara {

class BusPublisher::Implementation {
 public:
  Implementation(const NodeConfig& config, const Grid& grid, GridTime minimum_time)
      : layout_(map_bus_layout(config.runtime_directory)),
        unit_bus_(config.runtime_directory),
        clock_(config.runtime_directory),
        readings_(grid.feeders.size()) {
    for (const Feeder& feeder : grid.feeders) {
      breaker_indexes_.push_back(feeder.breaker_index);
    }
    has_local_relay_ = std::ranges::any_of(config.peers, [&](const Peer& peer) {
      return peer.id.role == Role::relay && peer.host_index == config.self.host_index;
    });
    if (RemoteHosts::has_bridge(config)) {
      remote_hosts_.emplace(config, grid, clock_);
    }
    start_clock(minimum_time);
    local_thread_ = std::jthread(std::bind_front(&Implementation::receive_local_commands, this));
    if (remote_hosts_) {
      remote_hosts_->start_receiving();
      remote_thread_ = std::jthread(std::bind_front(&Implementation::serve_bridges, this));
    }
  }

  Now get_now() const { return clock_.get_now(); }

  void limit_clock(GridTime time) {
    const MonotonicTime boot_time = get_boot_time();
    layout_->clock_offset_ns =
        to_nanoseconds(clock_.get_grid_time(boot_time)) - to_nanoseconds(boot_time);
    layout_->clock_limit_ns = to_nanoseconds(time);
  }

  void publish_samples(std::span<const Sample> samples,
                       std::span<const BreakerState> saved_breakers) {
    for (std::size_t feeder = 0; feeder < readings_.size(); ++feeder) {
      const Sample& sample = samples[feeder];
      const BreakerState breaker = sample.breakers[breaker_indexes_[feeder]];
      const bool is_saved = saved_breakers.empty() ||
                            saved_breakers[feeder].operation_count == breaker.operation_count;
      const bool is_explained = (sample.unexplained_openings >> breaker_indexes_[feeder] & 1) == 0;
      readings_[feeder] = {static_cast<float>(sample.frequency_hz),
                           static_cast<float>(sample.voltage_pu),
                           static_cast<float>(sample.load_mw),
                           pack_breaker(breaker) | (is_saved ? 0 : unsaved_counter_flag) |
                               (is_explained ? 0 : unexplained_opening_flag)};
    }
    const GridTime time = samples.front().time;
    if (remote_hosts_) {
      remote_hosts_->send_frames(time, readings_);
    }
    if (has_local_relay_) {
      for (std::size_t feeder = 0; feeder < readings_.size(); ++feeder) {
        layout_->write_reading(to_id<FeederId>(feeder), time, readings_[feeder]);
      }
    }
    layout_->announce_sample(time);
  }

  void publish_unit_samples(GridTime time, std::span<const UnitSample> samples) {
    UnitFrame frame{time};
    for (const UnitSample& sample : samples) {
      frame.entries.push_back({to_id<UnitId>(frame.entries.size()), sample});
    }
    unit_bus_.publish_frame(frame);
    if (remote_hosts_) {
      remote_hosts_->send_unit_frames(time, samples);
    }
  }

  std::vector<ReceivedCommand> take_commands() {
    const std::scoped_lock lock(commands_mutex_);
    return std::exchange(commands_, {});
  }

  std::vector<ReceivedUnitCommand> take_unit_commands() {
    std::vector<ReceivedUnitCommand> commands = unit_bus_.take_commands(0s);
    if (remote_hosts_) {
      std::ranges::copy(remote_hosts_->take_unit_commands(), std::back_inserter(commands));
    }
    return commands;
  }

  CounterTotals get_counters() const {
    CounterTotals totals{{"commands_overflowed", overflow_counter_.get_count()}};
    if (remote_hosts_) {
      remote_hosts_->add_counters(totals);
    }
    return totals;
  }

 private:
  static constexpr std::size_t max_commands_per_feeder = 16;

  // This is the system's only use of the wall clock, apart from log lines.
  void start_clock(GridTime minimum_time) {
    const auto get_offset = [](auto time) -> Duration {
      return time.time_since_epoch() - get_boot_time().time_since_epoch();
    };
    Duration offset(layout_->clock_offset_ns.load());
    if (offset == 0s && remote_hosts_) {
      offset = remote_hosts_->recover_clock_offset();
    }
    // An earlier clock is not the one on which `minimum_time` was saved.
    if (offset == 0s || offset < get_offset(minimum_time - saved_time_lead)) {
      offset = get_offset(std::chrono::system_clock::now());
      std::this_thread::sleep_for(std::min(get_offset(minimum_time) - offset, saved_time_lead));
      offset = std::max(offset, get_offset(minimum_time));
    }
    layout_->clock_offset_ns = offset.count();
    layout_->clock_limit_ns = 0;
  }

  void receive_local_commands(const std::stop_token& stop) {
    set_thread_priority(ThreadPriority::process_bus);
    CommandReader reader(layout_, clock_);
    while (!stop.stop_requested()) {
      // The timeout finds the command of a relay that died between posting it and waking us.
      for (const PackedCommand& command : reader.take_commands(sample_period)) {
        add_command(command);
      }
    }
  }

  void serve_bridges(const std::stop_token& stop) {
    set_thread_priority(ThreadPriority::process_bus);
    while (!stop.stop_requested()) {
      remote_hosts_->receive_from_bridges(sample_period,
                                          std::bind_front(&Implementation::add_command, this));
    }
  }

  bool add_command(const PackedCommand& packed) {
    const std::optional<BreakerCommand> command = unpack_command(packed);
    if (!command || packed.feeder >= breaker_indexes_.size()) {
      return false;
    }
    const std::scoped_lock lock(commands_mutex_);
    if (commands_.size() < max_commands_per_feeder * breaker_indexes_.size()) {
      commands_.push_back({*command, clock_.get_now().grid, to_grid_time(packed.sample_ns),
                           packed.is_sample_decision != 0});
    } else {
      overflow_counter_.add_events();
    }
    return true;
  }

  std::shared_ptr<BusLayout> layout_;
  UnitBus unit_bus_;
  HostClock clock_;
  std::vector<std::uint32_t> breaker_indexes_;  ///< By feeder.
  std::vector<Reading> readings_;               ///< By feeder.
  bool has_local_relay_ = false;
  std::optional<RemoteHosts> remote_hosts_;

  std::mutex commands_mutex_;
  std::vector<ReceivedCommand> commands_;
  EventCounter overflow_counter_;

  std::jthread local_thread_;
  std::jthread remote_thread_;
};

BusPublisher::BusPublisher(const NodeConfig& config, const Grid& grid, GridTime minimum_time)
    : implementation_(std::make_unique<Implementation>(config, grid, minimum_time)) {}

BusPublisher::~BusPublisher() = default;

Now BusPublisher::get_now() const { return implementation_->get_now(); }

void BusPublisher::limit_clock(GridTime time) { implementation_->limit_clock(time); }

void BusPublisher::sleep_until(GridTime time) const {
  const Now now = get_now();
  std::this_thread::sleep_until(now.monotonic + (time - now.grid));
}

void BusPublisher::publish_samples(std::span<const Sample> samples,
                                   std::span<const BreakerState> saved_breakers) {
  implementation_->publish_samples(samples, saved_breakers);
}

void BusPublisher::publish_unit_samples(GridTime time, std::span<const UnitSample> samples) {
  implementation_->publish_unit_samples(time, samples);
}

std::vector<ReceivedCommand> BusPublisher::take_commands() {
  return implementation_->take_commands();
}

std::vector<ReceivedUnitCommand> BusPublisher::take_unit_commands() {
  return implementation_->take_unit_commands();
}

CounterTotals BusPublisher::get_counters() const { return implementation_->get_counters(); }

}  // namespace zomara
