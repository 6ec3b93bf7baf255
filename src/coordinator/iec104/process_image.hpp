#pragma once

#include <deque>

#include "coordinator/iec104/points.hpp"
#include "coordinator/iec104/snapshot.hpp"

namespace zomara::iec104 {

/// The values and events that all masters share.
class ProcessImage {
 public:
  /// Above the capacity of the log and the closings together.
  static constexpr std::size_t max_event_count = 500'000;

  /// `points` must outlive the image.
  explicit ProcessImage(const PointList& points)
      : points_(points), change_times_(points.get_monitored_count()) {
    snapshot_.values.resize(points.get_monitored_count());
  }

  void apply_snapshot(Snapshot snapshot);

  /// Deletes the events before `number`, and then the oldest beyond `max_event_count`. Returns how
  /// many of the latter there were.
  std::size_t trim_events(std::uint64_t number);

  const PointList& get_points() const { return points_; }
  /// The newest, without its events.
  const Snapshot& get_snapshot() const { return snapshot_; }
  MonotonicTime get_change_time(std::size_t index) const { return change_times_[index]; }

  /// Extrapolates the sample clock from the newest snapshot.
  GridTime get_grid_time(MonotonicTime now) const {
    return snapshot_.now.grid + (now - snapshot_.now.monotonic);
  }

  /// Events have consecutive numbers.
  std::uint64_t get_first_event_number() const { return first_event_number_; }
  std::uint64_t get_end_event_number() const { return first_event_number_ + events_.size(); }
  const Event& get_event(std::uint64_t number) const {
    return events_[number - first_event_number_];
  }

 private:
  const PointList& points_;
  Snapshot snapshot_;
  std::vector<MonotonicTime> change_times_;
  std::deque<Event> events_;
  std::uint64_t first_event_number_ = 0;
};

}  // namespace zomara::iec104
