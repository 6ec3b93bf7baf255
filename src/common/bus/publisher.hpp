#pragma once

#include <memory>
#include <span>
#include <vector>

#include "common/bus/unit_bus.hpp"
#include "common/config/node_config.hpp"
#include "common/core/grid.hpp"
#include "common/core/process_bus.hpp"
#include "common/core/unit_sample.hpp"
#include "common/transport/counters.hpp"

namespace zomara {

struct ReceivedCommand {
  BreakerCommand command;
  GridTime arrival_time;  ///< Read by a thread of this process when the command arrived.
  GridTime sample_time;   ///< The newest sample that the relay had read; for latency figures only.
  /// That sample caused the command. False for a repeat, and for an answer to a message.
  bool is_sample_decision = false;
};

/// A source saves a time at most this far ahead of its samples, and passes it as `minimum_time` at
/// its next start, so that the sample clock never repeats.
inline constexpr Duration saved_time_lead = 2s;

/// The plant's end of the process bus: shared memory on its own host, and datagrams to and from
/// each `Role::bus` peer on another host. It is also the source of the sample clock.
class BusPublisher {
 public:
  /// Starts the sample clock. It continues the clock that this host or a bridge has kept. With
  /// none, it starts from the wall clock and no earlier than `minimum_time`, for which it waits up
  /// to `saved_time_lead`, so restarts never move the clock ahead of real time.
  BusPublisher(const NodeConfig& config, const Grid& grid, GridTime minimum_time = {});
  ~BusPublisher();

  Now get_now() const;

  /// Resumes this host's sample clock, and pauses it when it reaches `time`. Only a simulation that
  /// may be slower than real time calls this.
  void limit_clock(GridTime time);

  /// Blocks until the sample clock reaches `time`.
  void sleep_until(GridTime time) const;

  /// Publishes one sample for each feeder, all of one instant that is not in the future, and wakes
  /// the relays. It never blocks. A counter that differs from `saved_breakers`, which is by feeder,
  /// is marked as unsaved. If `saved_breakers` is empty, none is.
  void publish_samples(std::span<const Sample> samples,
                       std::span<const BreakerState> saved_breakers = {});

  /// Publishes one sample for each unit, and wakes the meters. It never blocks.
  void publish_unit_samples(GridTime time, std::span<const UnitSample> samples);

  /// Returns the commands that arrived since the previous call, in arrival order.
  std::vector<ReceivedCommand> take_commands();

  /// Returns the newest command of each unit that has had one since the previous call.
  std::vector<ReceivedUnitCommand> take_unit_commands();

  CounterTotals get_counters() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zomara
