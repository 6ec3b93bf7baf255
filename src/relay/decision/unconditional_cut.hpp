#pragma once

#include <optional>

#include "relay/decision/earlier_losses.hpp"
#include "relay/decision/ranking_range.hpp"
#include "relay/decision/shed_policy.hpp"
#include "relay/decision/table_latch.hpp"

namespace zomara {

/// The third sample after a loss is the first that can confirm it.
inline constexpr Duration first_cut_delay = 2 * sample_period;
/// The shortest window ends as the first breakers open.
inline constexpr Duration short_window_duration = 120ms;
/// After a further loss, a relay that has been hearing statuses gives one this long to arrive.
inline constexpr Duration status_delay = 80ms;
/// Openings of this share of a loss suffice to calibrate its estimate.
inline constexpr double calibrating_share = 0.1;

/// The promise that a relay opens, with no message, if it lies in the first 60% of a large loss.
/// It acts in a short window after each onset, so that connected relays know when a silent relay
/// can be replaced (journal/cut-off-relays.md).
class UnconditionalCut {
 public:
  /// Call it for every estimate, confirmed or not.
  void record_estimate(GridTime time, const DeficitEstimate& estimate);

  /// Call it before the other members, whenever a loss is confirmed and `policy` is new.
  void update_loss(const ShedPolicy& policy);

  /// Whether the relay opens now. If `is_connected`, it leaves an uncertain position to the fleet.
  bool covers_position(const ShedPolicy& policy, const ArmedPosition& position,
                       bool is_connected) const;

  /// Where a silent relay may be opening unseen, up to `end_mw`.
  /// Breaker positions show every command given up to `settled_time`.
  RankingRange get_uncertain_range(const ShedPolicy& policy, double end_mw,
                                   GridTime settled_time) const;

  /// Every running relay opens at once in this share of a large deficit.
  static constexpr double certain_share = 0.45;

  /// How much of `first_ranks_mw`, the silent load in that share, the trace has shown to be absent.
  double get_absent_mw(const ShedPolicy& policy, double first_ranks_mw,
                       GridTime settled_time) const;

  /// The promised part of the ranking at the posterior median; 0 for a small loss.
  double get_reach_mw() const { return reach_mw_; }

  /// Where the newest loss's part of the ranking begins.
  double get_offset_mw() const { return offset_mw_; }

  /// Finds how far a feeder like that at `position` would have been covered.
  void record_own_reach(const ShedPolicy& policy, ArmedPosition position);
  double get_own_reach_mw() const;

  /// Local rounds have passed `reach_mw`, so the cut for a further loss begins there.
  void record_round(double reach_mw) { round_reach_mw_ = reach_mw; }

 private:
  Duration get_window_duration(const ShedPolicy& policy, double preceding_mw) const;
  /// How far a relay with no status may pass into the newest loss's part of the ranking.
  double get_max_doubtful_mw(const ShedPolicy& policy, double preceding_mw) const;
  bool is_window_open(const ShedPolicy& policy, double preceding_mw) const;

  GridTime onset_ = distant_past;  ///< Of the newest loss, as are the next eight.
  Duration confirmation_delay_{};
  double first_cut_share_ = 0;  ///< What the trace showed shed by the end of the window.
  double earlier_shed_mw_ = 0;  ///< For earlier losses, or about to be.
  double offset_mw_ = 0;
  double shed_share_ = 0;
  GridTime growth_time_ = distant_past;  ///< When the total last grew with no new onset.
  double reach_mw_ = 0;
  std::optional<double> own_reach_mw_;
  double round_reach_mw_ = 0;
  EarlierLosses earlier_losses_;
};

}  // namespace zomara
