#include "relay/decision/island_rules.hpp"

namespace zomara {
namespace {

/// Within half a period of the slowest swing after a loss, every bus of its island has seen a fall.
constexpr int half_swing_count = count_samples(600ms);

/// Over three standard deviations of the noisiest sensor.
constexpr double min_change_hz = 0.01;

/// A change between samples above that of local switching, which is 0.03 Hz at most.
constexpr double min_jump_hz = 0.05;

/// Reads a trace in windows of which a phase jump disturbs a minority.
class LevelReader {
 public:
  LevelReader(const Trace& trace, const ShedSchedule& schedule)
      : trace_(trace), window_count_(2 * schedule.jump_count - 1) {}

  int get_window_count() const { return window_count_; }

  /// The median deviation of the window that ends at `last`, if most of it is valid.
  std::optional<double> find_level_hz(SampleIndex last) const {
    int valid_count = 0;
    for (SampleIndex index = last; index > last - window_count_; --index) {
      valid_count += trace_.get_point(index).is_valid() ? 1 : 0;
    }
    return 2 * valid_count > window_count_
               ? trace_.find_median(&TracePoint::deviation_hz, last - window_count_ + 1, last)
               : std::nullopt;
  }

  /// Whether each sample of the newest window is above the one a window earlier. The phase jump of
  /// a loss ends that at once.
  bool is_rising() const {
    const SampleIndex newest = trace_.get_newest_index();
    for (SampleIndex index = newest; index > newest - window_count_; --index) {
      if (!(trace_.get_point(index).deviation_hz >
            trace_.get_point(index - window_count_).deviation_hz)) {
        return false;
      }
    }
    return true;
  }

  /// Whether no level since `first` is below `min_level_hz`.
  bool has_stayed_above(SampleIndex first, double min_level_hz) const {
    for (SampleIndex last = trace_.get_newest_index(); last > first; last -= window_count_) {
      if (find_level_hz(last).value_or(min_level_hz) < min_level_hz) {
        return false;
      }
    }
    return true;
  }

  /// A blocked sample counts as a jump.
  bool has_jump_since(SampleIndex first) const {
    for (SampleIndex index = first; index <= trace_.get_newest_index(); ++index) {
      const double change_hz =
          trace_.get_point(index).deviation_hz - trace_.get_point(index - 1).deviation_hz;
      if (!(std::abs(change_hz) < min_jump_hz)) {
        return true;
      }
    }
    return false;
  }

 private:
  const Trace& trace_;
  int window_count_;
};

}  // namespace

bool describes_island(const Trace& trace, const wire::IncidentSummary& summary, bool is_unheard,
                      const SystemOptions& options) {
  if (std::isnan(summary.deviation_hz())) {
    return false;
  }
  if (!is_unheard) {
    return true;
  }
  const ShedSchedule schedule(options);
  const std::optional<double> level_hz =
      LevelReader(trace, schedule).find_level_hz(trace.get_newest_index());
  // The summary has the lowest buses, and a swing takes no other this far below them.
  return level_hz.value_or(0) > summary.deviation_hz() - schedule.hold_fall_hz / 2;
}

bool shows_surplus(const Trace& trace, const wire::IncidentSummary& summary,
                   const SystemOptions& options) {
  const ShedSchedule schedule(options);
  const LevelReader reader(trace, schedule);
  // The trace ends with the last valid sample, so an island that has collapsed keeps its level.
  const double level_hz = reader.find_level_hz(trace.get_newest_index()).value_or(0);
  if (level_hz <= schedule.surplus_hz) {
    return false;
  }
  if (level_hz > options.maximum_hz - options.nominal_hz) {
    return true;
  }
  // Two signals have shown that trip, and a fault or a drop of load can leave any bus high.
  if (summary.round().has_unit()) {
    return false;
  }
  const SampleIndex onset = to_sample_index(to_grid_time(summary.round().onset_ns()));
  const std::optional<double> onset_hz = reader.find_level_hz(onset - 1);
  // A line fault raises every bus, so this also needs one that is low. A bus that was high before
  // the loss continues its swing until the fall reaches it, so the rise must be new.
  if (reader.is_rising() && summary.deviation_hz() < 0 &&
      level_hz - onset_hz.value_or(0) > schedule.surplus_hz / 2) {
    return true;
  }
  // Otherwise this bus must have had time to see the loss, and must have seen no fall: none since
  // the onset, and none that an earlier round has answered.
  const SampleIndex swing_index = trace.get_newest_index() - half_swing_count;
  return (onset < swing_index - ShedSchedule::max_fault_count ||
          !reader.has_jump_since(swing_index)) &&
         onset_hz && reader.has_stayed_above(onset, *onset_hz - min_change_hz) &&
         reader.has_stayed_above(trace.get_newest_index() - ShedSchedule::incident_count,
                                 -schedule.surplus_hz);
}

}  // namespace zomara
