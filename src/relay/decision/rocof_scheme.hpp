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

  /// Takes every sample. Returns a new reading of the fall of frequency, or 0.
  double read_fall_hz_per_s(const Sample& sample);

 private:
  double get_rocof_hz_per_s() const;

  double nominal_hz_;
  Duration reading_period_;
  std::array<double, 8> history_hz_{};  ///< Oldest first.
  std::size_t falling_count_ = 0;
  double reference_hz_ = 0;
  std::optional<GridTime> reading_time_;
};

}  // namespace zomara
