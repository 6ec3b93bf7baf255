#pragma once

#include <vector>

#include "common/core/steady_monitor.hpp"
#include "common/protocol/outbox.hpp"
#include "concentrator/reports/interval_timer.hpp"
#include "concentrator/reports/shard.hpp"

namespace zomara {

/// Follows the voltage and frequency of each bus of a shard, and sends them as `BusSummary`.
class BusSummarySender {
 public:
  static constexpr Duration period = 100ms;

  /// `grid` must outlive the sender.
  BusSummarySender(const Grid& grid, const SystemOptions& options);

  /// `frequency_hz` is the median of enough relays to outvote a bad sensor.
  void add_frequency(BusId bus, GridTime time, float frequency_hz);

  bool poll_timer(GridTime now) { return timer_.poll_expiry(now); }

  /// Call it after `poll_timer` has returned true. `bus_islands` is as in `BusSummary`.
  void send_summary(GridTime now, const Shard& shard, const std::string& bus_islands,
                    std::span<const NodeId> coordinators, Outbox& outbox);

 private:
  struct BusState {
    SteadyMonitor monitor;
    float frequency_hz = 0;
    GridTime voltage_time;
    GridTime dead_time;
    std::optional<GridTime> outage_start;  ///< Of the present absence of voltage.
  };

  /// The newest reports of the relays of one bus that measure a voltage, even if that is 0.
  struct BusReports {
    GridTime sample_time;
    std::size_t dead_count = 0;
    std::vector<GridTime> steady_times;
    std::vector<float> frequencies_hz;
  };

  static void add_reports(BusReports& reports, BusState& bus);

  const Grid& grid_;
  std::vector<BusState> buses_;
  std::vector<BusReports> bus_reports_;  ///< By bus. It keeps its storage between summaries.
  IntervalTimer timer_{period, get_job_phase(ShardJob::bus_summary, grid_.feeders.size())};
};

}  // namespace zomara
