#pragma once

#include "devices/breakers/breaker_evidence.hpp"
#include "devices/breakers/cycle_reconciler.hpp"

namespace zomara {

/// Finds in a feeder's load the openings that no poll showed. Each call that returns a count
/// assumes that the caller adds those openings.
class LoadCycleDetector {
 public:
  /// `opening_time` is the result of `CurrentMonitor::add_sample`, which `evidence` includes.
  std::uint32_t add_sample(GridTime time, std::optional<GridTime> opening_time,
                           const BreakerEvidence& evidence);

  /// Call it first for each poll. Samples are later than polls, so `add_sample` may not have seen
  /// the gap that the poll ends.
  std::uint32_t take_gap_openings(GridTime now, const BreakerEvidence& evidence);
  /// Returns 1 if the breaker is open at `poll` as it was before, but carried load in between. Call
  /// it for each accepted poll, before `evidence` has its position.
  std::uint32_t take_reopening(const Poll& poll, const BreakerEvidence& evidence);
  /// Call it once `evidence` has the position of `poll`, which changed the movement count from
  /// `previous_count`.
  std::uint32_t take_fast_reclosings(const Poll& poll, std::uint32_t previous_count,
                                     const BreakerEvidence& evidence);

  /// Whether `poll` has late contacts, which repeat a movement that the load has already counted.
  bool is_outdated(const Poll& poll, const BreakerEvidence& evidence) const;
  /// Whether the load has returned after `time`, as it does at a reclosing.
  bool has_reclosed_after(GridTime time) const { return reclosing_time_ > time; }

 private:
  std::uint32_t report_openings(GridTime time, std::uint32_t opening_count);

  CycleReconciler reconciler_;
  /// Interruptions that began and ended since the newest poll.
  std::uint32_t unread_reclosing_count_ = 0;
  GridTime reclosing_time_;
  GridTime report_time_;  ///< When a call last returned an opening.
};

}  // namespace zomara
