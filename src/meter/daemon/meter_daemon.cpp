#include "meter/daemon/meter_daemon.hpp"

#include <functional>
#include <mutex>
#include <thread>

#include "common/bus/envelope_queue.hpp"
#include "common/bus/unit_bus.hpp"
#include "common/runtime/daemon.hpp"
#include "common/transport/control_channel.hpp"
#include "common/transport/wait.hpp"
#include "meter/node/meter.hpp"

namespace zomara {
namespace {

/// The longest delay of a stop while no sample arrives.
constexpr Duration stop_poll_period = 100ms;

class MeterDaemon {
 public:
  MeterDaemon(const NodeConfig& config, const HostClock& clock)
      : clock_(clock),
        unit_(to_id<UnitId>(config.self.id.index)),
        bus_(config.runtime_directory),
        queues_(map_relay_queues(config.runtime_directory, config.self.id)),
        channel_(config, clock.get_now().grid),
        meter_(config.max_terminal_mva, config.server_counts.concentrator_count) {
    queues_->set_uplink(config.substation_feeders.empty()
                            ? to_uplink(unit_)
                            : to_uplink(config.substation_feeders.front()));
    channel_.set_bypass(std::bind_front(&MeterDaemon::push_envelope, this));
    if (config.accepts_commands) {
      command_thread_ = std::jthread(std::bind_front(&MeterDaemon::forward_commands, this));
    }
  }

  void forward_samples() {
    Outbox outbox;
    // A sample from before the start may be arbitrarily old.
    for (GridTime read_time = clock_.get_now().grid; !is_stop_requested();) {
      const GridTime newest_time = bus_.wait_for_sample(unit_, read_time, stop_poll_period);
      if (newest_time <= read_time) {
        continue;
      }
      const std::scoped_lock lock(mutex_);
      // The newest reading repeats the samples before it, so a backlog needs only that one.
      for (int age = meter_history_length - 1; age >= 0; --age) {
        const GridTime time = newest_time - age * sample_period;
        outbox.clear();
        meter_.handle_sample(time, bus_.read_sample(unit_, time), outbox);
      }
      sample_time_ = newest_time;
      channel_.send_messages(clock_.get_now(), outbox);
      read_time = newest_time;
    }
  }

 private:
  /// A frame sender needs one copy of a reading, and selects the concentrators.
  bool push_envelope(const RoutedEnvelope& envelope) {
    if (!queues_->has_frame_sender) {
      return false;
    }
    if (envelope.destination.index == 0 &&
        queues_->get_outbound_queue(Channel::report).push_envelope(envelope)) {
      queues_->set_progress({sample_time_, clock_.get_now().grid});
    }
    return true;
  }

  void forward_commands(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      wait_until_readable({channel_.get_descriptor()},
                          clock_.get_now().monotonic + stop_poll_period);
      const std::scoped_lock lock(mutex_);
      channel_.receive_messages(clock_.get_now(),
                                std::bind_front(&MeterDaemon::handle_message, this));
    }
  }

  void handle_message(NodeId sender, const wire::Message& message) {
    if (!message.has_unit_command() || message.unit_command().unit() != to_index(unit_)) {
      return;
    }
    const GridTime now = clock_.get_now().grid;
    if (const auto command = meter_.handle_command(now, sender, message.unit_command())) {
      bus_.post_command(now, *command);
    }
  }

  const HostClock& clock_;
  UnitId unit_;
  UnitBus bus_;
  std::shared_ptr<RelayQueues> queues_;
  GridTime sample_time_;  ///< Of the reading that is being sent.
  std::mutex mutex_;      ///< For the next two.
  ControlChannel channel_;
  Meter meter_;
  std::jthread command_thread_;
};

}  // namespace

void serve_meter(const NodeConfig& config) {
  const HostClock clock(config.runtime_directory);
  if (wait_for_sample_clock(clock)) {
    MeterDaemon(config, clock).forward_samples();
  }
}

}  // namespace zomara
