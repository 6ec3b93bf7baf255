#pragma once

#include <optional>
#include <vector>

#include "common/core/process_bus.hpp"

namespace zomara {

/// Dates the movements of a substation's breakers. A device gateway shows a breaker as unknown
/// while it travels, and can show its contacts long after its load has stopped.
class MovementTimer {
 public:
  explicit MovementTimer(std::size_t breaker_count) : breakers_(breaker_count) {}

  void add_sample(const Sample& sample);

  /// The times of an opening and of a closing of breaker `index` that `sample`, the newest, is the
  /// first to show. An opening whose trip stopped the load earlier has the time of that sample.
  std::optional<GridTime> find_opening_time(const Sample& sample, std::size_t index) const;
  std::optional<GridTime> find_closing_time(const Sample& sample, std::size_t index) const;

  /// Call it once a change of the state of breaker `index` in `sample` has been dated.
  void finish_movement(const Sample& sample, std::size_t index);

 private:
  struct Breaker {
    /// While it is unknown: the newest sample that showed its present state as known.
    GridTime known_time;
    /// The first sample that showed it interrupted and closed, or the epoch after a gap.
    std::optional<GridTime> interruption_time;
  };

  std::optional<GridTime> find_movement_time(std::size_t index) const;

  GridTime time_;
  bool is_continuous_ = false;
  std::uint64_t unknown_breakers_ = 0;
  std::uint64_t previous_unknown_breakers_ = 0;
  std::uint64_t interrupted_breakers_ = 0;
  std::vector<Breaker> breakers_;
};

}  // namespace zomara
