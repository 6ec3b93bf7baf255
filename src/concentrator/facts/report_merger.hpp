#pragma once

#include <vector>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"
#include "common/protocol/incident.pb.h"
#include "common/protocol/report.hpp"
#include "concentrator/facts/voltage_correction.hpp"
#include "model/signatures/shed_schedule.hpp"

namespace zomara {

/// Merges the reports of one substation and sample into one reading. Its frequency and voltage are
/// medians, so one bad sensor does not move them.
class ReportMerger {
 public:
  /// `grid` must outlive the merger.
  ReportMerger(const Grid& grid, const SystemOptions& options);

  /// `bus_voltage_pu` is the newest voltage of the relay's bus, or NaN.
  void add_report(const Report& report, bool has_sensor_alarm, float bus_voltage_pu);

  /// The readings that have gained a reporter since the last call, oldest first.
  std::vector<wire::SubstationReading> take_changed_readings();

 private:
  struct Entry {
    wire::SubstationReading masks;
    std::vector<float> deviations_hz;
    std::vector<float> voltages_pu;
    std::vector<float> loads_mw;  ///< By breaker.
    SampleIndex index = 0;
    bool has_changed = false;
  };

  bool has_usable_phasor(const Report& report) const;

  const Grid* grid_;
  SystemOptions options_;
  std::vector<VoltageCorrection> corrections_;  ///< By feeder.
  std::vector<std::vector<Entry>> entries_;     ///< By substation, then by sample index modulo.
  std::vector<Entry*> changed_entries_;
};

/// Whether `reading` fits `grid`, and is not from after `now`.
bool is_valid_reading(const wire::SubstationReading& reading, const Grid& grid, GridTime now);

}  // namespace zomara
