#pragma once

#include <utility>
#include <vector>

#include "protection/shed_policy.hpp"
#include "protection/timing.hpp"

namespace zomara {

/// How far along the ranking one incident's cut extends with no message at all. Every value is a
/// cumulative threshold: tabled MW, failed relays included.
class LocalCut {
 public:
  void extend_unconditional_cut(GridTime now, const ShedPolicy& policy);

  /// For a relay that hears nothing: extends the reach by what is still missing, if a round is due.
  /// `opened_mw` is the load last confirmed open. Frequency has fallen `fall_share` of the way to
  /// its minimum.
  void run_round(GridTime now, const ShedPolicy& policy, double opened_mw, double fall_share);

  /// For a relay that hears its concentrators.
  void stop_rounds() { is_fleet_disconnected_ = false; }

  bool has_rounds() const { return is_fleet_disconnected_; }

  void extend_reach(double step_mw) { reach_mw_ += step_mw; }

  /// Every relay inside this part opens, whatever it hears.
  double get_unconditional_mw() const { return history_.empty() ? 0 : history_.back().second; }
  double get_unconditional_mw_at(GridTime time) const;

  /// Takes `cut_mw`, a share of the whole deficit, of only what earlier cuts have not covered. They
  /// may have replaced the relays that it would otherwise open.
  double scale_to_newest_loss(double cut_mw, const ShedPolicy& policy) const;

  /// A relay inside this part opens if it hears nothing.
  double get_reach_mw() const { return reach_mw_; }

 private:
  std::vector<std::pair<GridTime, double>> history_;  ///< Each increase of the unconditional cut.
  GridTime last_onset_ = distant_past;
  double earlier_shed_mw_ = 0;
  double earlier_cut_mw_ = 0;
  double reach_mw_ = 0;
  GridTime round_time_ = distant_past;
  bool is_fleet_disconnected_ = false;  ///< The trace shows that no connected relay tops up.
};

}  // namespace zomara
