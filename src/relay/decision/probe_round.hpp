#pragma once

#include "relay/decision/ranking_range.hpp"
#include "relay/decision/shed_policy.hpp"
#include "relay/decision/timing.hpp"

namespace zomara {

/// A typical feeder at the start of the ranking, as a share of the load.
inline constexpr double feeder_load_share = 0.0025;

/// The first round of a series. It passes down the ranking at a fixed rate, so the time at which
/// load is shed tells every relay the position of that load (journal/local-rounds.md).
///
/// Positions are in tabled MW, and times count from the newest onset.
class ProbeRound {
 public:
  ProbeRound(const ShedPolicy& policy, Duration start);

  /// Call it for every sample, until the round has ended.
  void record_share(Duration elapsed, double covered_share);

  /// Whether the slot of a feeder at `threshold_mw` has begun, in a probe that passes `reach_mw`.
  bool is_due(Duration elapsed, double threshold_mw, double reach_mw) const;

  /// The positions whose slots lie after `from` and not after `to`.
  RankingRange get_slot_range(Duration from, Duration to) const;

  /// The share of the deficit that was shed after the start, but too soon for any slot.
  double get_early_progress() const { return early_progress_; }
  /// The share that has been shed since then.
  double get_progress() const { return covered_share_ - initial_share_; }
  bool has_progress() const;

  /// Whether the trace shows all that the round sheds for a deficit of about `deficit_mw`.
  bool has_ended(Duration elapsed, double deficit_mw) const;

  /// The mean position of the shed load. Requires `has_progress`, as does the next.
  double compute_position_mw() const;

  /// The position at which a cut in exact order would shed the covered share.
  double compute_reach_mw() const;
  /// The ratio of a lower bound for `reach_mw`, which that function gave, to its value.
  double compute_margin_ratio(double reach_mw) const;

 private:
  /// The lowest position whose time slot has begun by `elapsed`; infinite before the start.
  double get_front_mw(Duration elapsed) const;
  Duration get_mean_time() const;

  double load_mw_;
  double first_position_mw_;
  Duration start_;
  double initial_share_;
  double covered_share_;
  double early_progress_ = 0;
  double weighted_time_s_ = 0;  ///< The sum of each step of the share times its time.
  Duration step_time_{};        ///< Of the newest step.
};

}  // namespace zomara
