#pragma once

#include <span>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"
#include "common/core/prefetch.hpp"
#include "common/protocol/incident.pb.h"
#include "common/protocol/report.hpp"
#include "concentrator/facts/breaker_layout.hpp"
#include "concentrator/facts/voltage_correction.hpp"
#include "model/signatures/shed_schedule.hpp"

namespace zomara {

/// Merges the reports of one substation and sample into one reading. Its frequency and voltage are
/// medians, so one bad sensor does not move them.
class ReportMerger {
 public:
  ReportMerger(const Grid& grid, const SystemOptions& options);

  /// `bus_voltage_pu` is the newest voltage of the relay's bus, or NaN.
  void add_report(const Report& report, bool has_sensor_alarm, float bus_voltage_pu);

  /// Starts loading the record of `feeder`, which `get_bus` and `add_report` read.
  void prefetch_feeder(FeederId feeder) const { prefetch_line(&relays_[to_index(feeder)]); }

  BusId get_bus(FeederId feeder) const { return relays_[to_index(feeder)].bus; }

  /// The readings that have gained a reporter since the last call, oldest first. The next call
  /// reuses their storage.
  std::span<const wire::SubstationReading> take_changed_readings();

 private:
  /// A compact copy of what each report needs from its `Feeder`.
  struct RelayRecord {
    double peak_mw = 0;
    SubstationId substation{};
    std::uint32_t breaker_index = 0;
    BusId bus{};
    VoltageCorrection correction;
  };

  /// One substation at one sample, in one cache line. The masks are those of its reading.
  struct alignas(64) Entry {
    SampleIndex index = 0;
    std::uint64_t reporters = 0;
    std::uint64_t open_breakers = 0;
    std::uint64_t operable_breakers = 0;
    std::uint64_t connected_breakers = 0;
    std::uint64_t commanded_breakers = 0;
    std::uint64_t switched_breakers = 0;
    std::uint32_t substation = 0;
    std::uint8_t phasor_count = 0;
    bool has_changed = false;
  };

  /// The measurements of an entry. Each has space for one value of each breaker.
  struct Values {
    std::span<float> deviations_hz;
    std::span<float> voltages_pu;
    std::span<float> loads_mw;  ///< By breaker.
  };

  Values get_values(const Entry& entry);
  bool has_usable_phasor(const Report& report) const;

  std::size_t substation_count_;
  SystemOptions options_;
  std::vector<RelayRecord> relays_;  ///< By feeder.
  BreakerLayout layout_;
  std::vector<Entry> entries_;  ///< By sample index modulo, and then by substation.
  std::vector<float> values_;   ///< In the same order.
  std::vector<std::uint64_t> stopped_breakers_;  ///< By substation, for its next reading.
  std::vector<Entry*> changed_entries_;
  std::vector<wire::SubstationReading> readings_;
};

/// Whether `reading` fits `grid`, and is not from after `now`.
bool is_valid_reading(const wire::SubstationReading& reading, const Grid& grid, GridTime now);

}  // namespace zomara
