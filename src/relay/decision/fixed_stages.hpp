#pragma once

#include <optional>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"
#include "common/core/process_bus.hpp"

namespace zomara {

/// The relay opens once frequency has stayed below `threshold_hz` for `delay_s`.
struct FixedStage {
  double threshold_hz = 0;
  double delay_s = 0;
};

/// Returns each feeder's stage, or nothing for a feeder that is in none. The result depends only on
/// the arguments, so it needs no table and no server.
std::vector<std::optional<FixedStage>> assign_fixed_stages(const Grid& grid,
                                                           const SystemOptions& options);

/// A definite-time under-frequency element.
class FixedStageTimer {
 public:
  explicit FixedStageTimer(std::optional<FixedStage> stage) : stage_(stage) {}

  /// Returns whether frequency has now been below the stage's threshold for its delay, in total,
  /// since it was last clearly above it.
  bool handle_sample(const Sample& sample);

  /// Call it instead for a sample that supervision rejects.
  void reset_timer() { below_count_ = 0; }

 private:
  std::optional<FixedStage> stage_;
  int below_count_ = 0;
  std::optional<double> plausible_hz_;  ///< The reading, limited in its rate of change.
  GridTime sample_time_;
};

}  // namespace zomara
