#pragma once

#include "common/core/options.hpp"
#include "relay/decision/local_trend.hpp"

namespace zomara {

/// The textbook baseline: the deficit is the local RoCoF times the tabled inertia, plus the load
/// that the voltage dip relieves. Further readings top it up while frequency still falls.
class RocofScheme {
 public:
  explicit RocofScheme(const SystemOptions& options);

  /// Takes every valid sample. Returns the load to add to the shed amount, or 0.
  double estimate_step_mw(const Sample& sample, double kinetic_energy_mw_s, double load_mw);

 private:
  double nominal_hz_;
  double pickup_hz_;
  Duration reading_period_;
  LocalTrend trend_;
  GridTime reading_time_;
};

}  // namespace zomara
