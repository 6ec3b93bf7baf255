#pragma once

#include <array>
#include <cstddef>
#include <optional>

#include "common/core/options.hpp"
#include "common/core/process_bus.hpp"

namespace zomara {

/// The textbook baseline: the deficit is the local RoCoF times the tabled inertia.
class RocofScheme {
 public:
  explicit RocofScheme(const SystemOptions& options);

  void handle_sample(const Sample& sample);

  /// Has a value from the first reading until 10 s after the last.
  std::optional<GridTime> get_onset() const { return onset_; }

  double get_deficit_mw(double kinetic_energy_mw_s) const;

 private:
  double get_rocof_hz_per_s() const;

  double nominal_hz_;
  Duration reading_period_;
  std::array<double, 8> history_hz_{};  ///< Oldest first.
  std::size_t falling_count_ = 0;
  double reference_hz_ = 0;
  double rocof_sum_hz_per_s_ = 0;
  std::optional<GridTime> onset_;
  GridTime reading_time_;
};

}  // namespace zomara
