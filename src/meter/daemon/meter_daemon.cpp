#include "meter/daemon/meter_daemon.hpp"

#include "common/bus/unit_bus.hpp"
#include "common/runtime/daemon.hpp"
#include "common/transport/control_channel.hpp"
#include "meter/node/meter.hpp"

namespace zomara {
namespace {

/// The longest delay of a stop while no sample arrives.
constexpr Duration stop_poll_period = 100ms;

}  // namespace

void serve_meter(const NodeConfig& config) {
  const HostClock clock(config.runtime_directory);
  if (!wait_for_sample_clock(clock)) {
    return;
  }
  const auto unit = to_id<UnitId>(config.self.id.index);
  const UnitBus bus(config.runtime_directory);
  ControlChannel channel(config, clock.get_now().grid);
  Meter meter(config.max_terminal_mva, config.server_counts.concentrator_count);
  Outbox outbox;
  // A sample from before the start may be arbitrarily old.
  for (GridTime read_time = clock.get_now().grid; !is_stop_requested();) {
    const GridTime newest_time = bus.wait_for_sample(unit, read_time, stop_poll_period);
    if (newest_time <= read_time) {
      continue;
    }
    // The newest reading repeats the samples before it, so a backlog needs only that one.
    for (int age = meter_history_length - 1; age >= 0; --age) {
      const GridTime time = newest_time - age * sample_period;
      outbox.clear();
      meter.handle_sample(time, bus.read_sample(unit, time), outbox);
    }
    channel.send_messages(clock.get_now(), outbox);
    read_time = newest_time;
  }
}

}  // namespace zomara
