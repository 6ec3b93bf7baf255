#pragma once

#include "estimation/deficit_estimator.hpp"
#include "protocol/table.pb.h"

namespace zomara {

/// What a cut would shed, if it ended with one relay's feeder.
struct CutSize {
  double expected_mw = 0;  ///< With half of that feeder, so that the cut rounds to the nearest.
  double highest_mw = 0;   ///< With all of it, and with every silent relay that may still act.
};

/// Turns one relay's posterior at one instant into decisions. An under-shed can be corrected and an
/// over-shed cannot, so every rule acts on a lower bound.
class ShedPolicy {
 public:
  ShedPolicy(const DeficitEstimate& estimate, const wire::TableHeader& header, GridTime now);

  double get_deficit_mw() const { return deficit_mw_; }
  double get_shed_mw() const { return estimate_.shed_mw; }
  bool has_earlier_loss() const { return estimate_.last_onset > estimate_.onset; }
  Duration get_elapsed_time() const { return elapsed_; }

  /// Whether `cut`, counted from the incident's onset, is short of the target and improbably past
  /// the over-shed limit.
  bool allows_cut(CutSize cut) const;

  /// The same for `cut` on top of all that has opened, judged by the imbalance that remains.
  bool allows_top_up(CutSize cut) const;

  /// The largest top-up that `allows_top_up` accepts, or 0.
  double get_top_up_mw() const;

  /// Whether more is still missing than a finished cut leaves.
  bool is_under_shed() const;

  /// Whether the trace shows that far less than `load_mw` is missing.
  bool contradicts_top_up(double load_mw) const;

  /// The over-shed limit at the posterior median.
  double get_limit_mw() const { return deficit_mw_ + tolerance_mw_; }

  /// No cut needs to pass more of the ranking than this, whichever relays have failed.
  double get_max_reach_mw() const { return max_reach_mw_; }

  /// A relay whose preceding load is less than this opens whether or not it hears anything.
  double get_unconditional_mw() const;

  /// The largest `get_unconditional_mw` at any relay, from `elapsed` after the newest onset on.
  double get_unconditional_bound_mw(Duration elapsed) const;

  /// Whether so much is still missing that no connected fleet can be completing the cut.
  bool is_cut_abandoned() const;

 private:
  bool allows(const Mixture& posterior, CutSize cut) const;
  double get_look_alike_share_mw(Duration elapsed) const;
  double get_unconditional_share_mw(double deficit_mw, Duration elapsed) const;

  const DeficitEstimate& estimate_;
  double deficit_mw_;
  double discount_mw_;   ///< The target is this far below the deficit.
  double tolerance_mw_;  ///< The over-shed limit is this far above it.
  double credit_mw_;
  double max_reach_mw_;
  double table_age_s_;
  double max_single_loss_mw_;
  Duration elapsed_;  ///< Since the newest onset.
  double risk_;
};

/// The largest cut that `estimate` does not contradict.
double get_ceiling_mw(const DeficitEstimate& estimate);

}  // namespace zomara
