#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "devices/breakers/current_monitor.hpp"

namespace zomara {

/// Finds the openings of a fast reclosing sequence that fell between a slow device's polls. Late
/// contacts can still show an interruption of the load, so the two are compared after the sequence.
class CycleReconciler {
 public:
  /// Call it after each `CurrentMonitor::add_sample`, with its result as `opening_time`.
  void add_sample(GridTime time, const CurrentMonitor& current,
                  std::optional<GridTime> opening_time);

  /// The poll can show any position since `oldest_contact_time`, and `has_moved` if the count has
  /// changed since then. Returns true once both the contacts and the samples show every movement.
  bool add_poll(GridTime now, Duration interval, GridTime oldest_contact_time, bool has_moved,
                bool is_open);

  /// Returns how many openings since the previous call `movement_count` lacks, and assumes that the
  /// caller adds them. Call it when `add_poll` returns true.
  std::uint32_t take_missed_openings(std::uint32_t movement_count);

 private:
  GridTime change_time_;  ///< When the load last stopped or returned.
  std::optional<GridTime> settled_since_;
  std::optional<GridTime> open_since_;  ///< The first of the successive polls that read open.
  std::optional<GridTime> interruption_time_;
  std::optional<std::uint32_t> initial_movement_count_;
  // The rest cover the time since `initial_movement_count_`.
  bool has_new_interruption_ = false;  ///< It is abrupt, and has not ended.
  std::uint32_t reclosing_count_ = 0;
  std::vector<Duration> interruption_durations_;  ///< Of those reclosings.
  std::vector<Duration> flow_durations_;
  std::uint32_t unread_flow_count_ = 0;  ///< Brief flows throughout which the polls read open.
  Duration max_poll_interval_{};
};

}  // namespace zomara
