#pragma once

#include <array>
#include <deque>
#include <optional>
#include <vector>

#include "common/protocol/outbox.hpp"
#include "concentrator/reports/bus_summary_sender.hpp"
#include "concentrator/reports/interval_timer.hpp"
#include "concentrator/reports/shard.hpp"

namespace zomara {

/// Aligns reports by sample, and sends their statistics as `FrequencyTrace`.
class TraceBuilder {
 public:
  static constexpr Duration period = 100ms;

  /// `buses` receives the frequency of each bus. Both arguments must outlive the builder.
  explicit TraceBuilder(const Grid& grid, BusSummarySender* buses = nullptr);

  /// Takes the feeder's newest report, once.
  void add_report(const ServedFeeder& feeder);

  /// Starts loading what `add_report` reads for `feeder`, which may be any value.
  void prefetch_feeder(FeederId feeder) const;

  void send_trace(GridTime now, const Shard& shard, std::span<const NodeId> coordinators,
                  Outbox& outbox);

 private:
  /// The median of five readings tolerates two bad sensors on one bus.
  static constexpr std::size_t readings_per_bus = 5;
  static constexpr std::int64_t frame_count = 32;

  struct BusReadings {
    std::array<float, readings_per_bus> frequency_hz{};
    std::array<float, readings_per_bus> voltage_pu{};
    std::uint32_t count = 0;
  };

  /// The reports of one sample instant.
  struct Frame {
    std::int64_t sample_index = -1;
    std::vector<BusReadings> buses;
    double sampled_load_mw = 0;
    double average_load_mw = 0;
  };

  struct Point {
    std::int64_t sample_index = 0;
    double mean_hz = 0;
    float min_hz = 0;
    float max_hz = 0;
    double mean_voltage_pu = 0;
    float min_voltage_pu = 0;
    double load_ratio = 0;
    std::string measured_buses;  ///< As in `FrequencyTrace`.
  };

  struct LoadAverage {
    double load_mw = 0;
    int report_count = 0;
  };

  void add_load(const Report& report, bool is_open, Frame& frame);
  Point summarize_frame(Frame& frame);
  void flush_points(std::span<const NodeId> coordinators, Outbox& outbox);

  const Grid& grid_;
  BusSummarySender* buses_;
  std::vector<LoadAverage> load_averages_;  ///< By feeder.
  double load_over_average_ = 1;            ///< Of the closed feeders, in the newest point.
  // Sums over the feeders that have an average.
  double total_average_mw_ = 0;
  double total_peak_mw_ = 0;
  IntervalTimer timer_{period, get_job_phase(ShardJob::trace, grid_.feeders.size())};
  std::array<Frame, frame_count> frames_;  ///< A ring, by sample index.
  std::int64_t newest_index_ = -1;
  std::int64_t summarized_index_ = -1;
  std::deque<Point> points_;  ///< The newest consecutive samples.
  bool has_unsent_points_ = false;
  std::optional<GridTime> steady_since_;
  float load_relief_share_ = 0;
};

}  // namespace zomara
