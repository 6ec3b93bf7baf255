#pragma once

#include "concentrator/decision/rank_selection.hpp"
#include "concentrator/estimation/power_step.hpp"
#include "model/trace/swing_evidence.hpp"
#include "model/trace/swing_model.hpp"

namespace zomara {

/// The check that every round passes, whichever rule has asked for it. It reads the island's mean
/// frequency and voltage, the committed inertia and the breakers, and no estimate of the deficit.
///
/// A window of samples shows an imbalance by the swing equation. What has opened since that window,
/// or may still open, stays within that imbalance plus a surplus that the island survives. A trip
/// that two signals show, and that frequency has answered, counts as such a window.
class ShedBound {
 public:
  /// The arguments must outlive the object. `means` is not empty.
  ShedBound(const Trace& means, const SwingModel& model, const ShedSchedule& schedule);

  /// No earlier opening matters.
  SampleIndex get_first_index() const { return first_index_; }

  /// Takes the entries with every opening from `get_first_index` on.
  void add_openings(std::span<const LedgerEntry> entries);

  /// It counts only if it is certain and recent, and frequency has jumped at its onset.
  void add_trip(const TrippedUnit& trip);

  /// The import that a split has ended counts as a trip, unless frequency has jumped up at it.
  void add_split(const PowerStep& split);

  /// `select_rank`, with each limit of `request` lowered to the bound.
  std::optional<CutSelection> select_bounded_rank(std::span<const LedgerEntry> entries,
                                                  CutRequest request) const;

 private:
  double average_later_mw(SampleIndex last, int count) const;
  bool has_opening_near(SampleIndex index) const;
  double compute_headroom_mw(double cut_mw) const;

  const Trace& means_;
  const SwingModel& model_;
  const ShedSchedule& schedule_;
  SampleIndex now_;
  SampleIndex first_index_;
  SwingEvidence evidence_;
  std::vector<double> later_mw_;  ///< What has opened after each sample from `first_index_`.
  double trip_mw_ = 0;
  SampleIndex trip_index_;  ///< The last sample before the first trip in `trip_mw_`.
};

}  // namespace zomara
