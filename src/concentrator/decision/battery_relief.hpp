#pragma once

#include "concentrator/decision/battery_tracker.hpp"
#include "concentrator/estimation/deficit_estimator.hpp"

namespace zomara {

/// An island's batteries as the first ranks of its table. Unlike an opening, their relief can be
/// taken back, so it follows the estimate itself and not a lower bound.
class BatteryRelief {
 public:
  /// `grid` must outlive this object.
  BatteryRelief(const Grid& grid, const SystemOptions& options);

  /// `frame` is the island's, and `estimator` has had it or a later one.
  void add_frame(const GridFrame& frame, const DeficitEstimator& estimator);

  /// The relief since sample `first_index`, as openings of rank 0. A decrease has a negative load.
  std::vector<LedgerEntry> list_entries(SampleIndex first_index) const;

  /// Adds `mw` to the relief, as far as the armed batteries have headroom.
  void raise_relief(double mw);

  /// Takes back up to `mw`, but none of the relief from before sample `first_index`.
  void lower_relief(double mw, SampleIndex first_index);

  /// The relief whose failure frequency has confirmed, or that an emptying battery has given up,
  /// since the last `list_commands`. The units have not taken it over.
  double get_lost_mw() const { return lost_mw_; }

  /// Call it after each decision. The relief is kept while `is_needed` or frequency is low, and
  /// otherwise fades. A concentrator that may not decide only follows the others' commands.
  std::vector<wire::UnitCommand> list_commands(bool may_decide, bool is_needed);

 private:
  struct Battery {
    UnitId unit{};
    BatteryTracker tracker;
    bool is_armed = false;
    bool was_heard = false;
    bool is_commanded = false;    ///< By this concentrator.
    double exchange_step_mw = 0;  ///< What it gives up at each sample, once it is nearly empty.
  };

  struct ReliefPoint {
    SampleIndex index = 0;
    double mw = 0;
  };

  void exchange_relief(Battery& battery);
  void record_relief();
  double find_relief_mw(SampleIndex index) const;

  const Grid* grid_;
  double hold_fall_hz_;
  int response_count_ = 0;  ///< From a command until the slowest battery has delivered it.
  std::vector<Battery> batteries_;
  std::deque<ReliefPoint> history_;  ///< Each change of the total.
  ReliefPoint failure_;  ///< The failed relief that only meters show, and its newest change.
  SampleIndex index_ = 0;
  bool is_frequency_low_ = false;
  double lost_mw_ = 0;
};

}  // namespace zomara
