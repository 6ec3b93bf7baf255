#pragma once

#include <memory>
#include <optional>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"
#include "common/core/time.hpp"
#include "common/protocol/field.pb.h"
#include "common/protocol/telemetry.pb.h"

namespace zomara {

/// The ratio of true to nameplate kinetic energy.
struct InertiaFactor {
  double value = 1;
  double relative_sigma = 0;
};

/// What one recorded unit trip shows.
struct InertiaMeasurement {
  GridTime onset;
  InertiaFactor factor;
};

/// Returns the estimate after `measurement`. Apply each measurement once.
InertiaFactor update_inertia_factor(const InertiaFactor& prior, const InertiaFactor& measurement);

/// Measures inertia from recorded unit trips. It does no I/O and keeps 40 s of input.
/// Inputs may be duplicated or reordered, and invalid values are ignored.
class InertiaEstimator {
 public:
  /// `grid` must outlive the estimator.
  InertiaEstimator(const Grid& grid, const SystemOptions& options,
                   const ServerCounts& server_counts = {});
  ~InertiaEstimator();

  void add_trace(NodeId concentrator, const wire::FrequencyTrace& trace);
  void add_telemetry(const wire::UnitTelemetry& telemetry);
  /// Takes each record of each `LogAppend`, committed or not.
  void add_opening(const wire::LogRecord& record);

  /// Returns a value once for each usable trip, about 8 s after it. A call runs at most one
  /// simulation of the trip.
  std::optional<InertiaMeasurement> poll_measurement(GridTime now);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zomara
