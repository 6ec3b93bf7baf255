#pragma once

#include <optional>

#include "common/core/unit_sample.hpp"
#include "common/synchrophasor/framing.hpp"
#include "devices/points/unit_points.hpp"
#include "devices/streams/configuration.hpp"

namespace zomara {

/// Extracts the samples of one stream's units. Whatever is in doubt has an unknown status, so that
/// no fault of a stream reads as a trip. A valid sample of a unit with a `status_point` is online.
class UnitChannels {
 public:
  UnitChannels(const std::vector<UnitPoints>& rows, GridTime now);

  void set_configuration(GridTime now, const StreamConfiguration& configuration, double nominal_hz);

  /// Call it for each data frame that fits the configuration. Returns the number of units whose
  /// station sets STAT bit 10.
  std::size_t track_configuration_flags(const PhasorFrame& frame);

  /// Returns a sample for each row. A frame that `is_late` is used, but does not end a fault.
  std::vector<UnitSample> read_frame(GridTime now, const PhasorFrame& frame, bool is_late);

  /// Names the units that have had no valid, timely sample for `device_timeout`, with the cause, or
  /// else with `stream_cause`.
  std::vector<std::string> list_faults(GridTime now, std::string_view stream_cause) const;

 private:
  struct Binding {
    /// Its channels are the voltage and the current, or MW and Mvar. Its input, if any, is the
    /// status.
    StationLayout station;
    std::string error;  ///< Why the configuration cannot serve the unit; empty if it can.
  };

  struct Channel {
    UnitPoints points;
    GridTime valid_time;
    Binding binding;
    bool has_flag = false;
    std::string invalid_cause;  ///< In the newest frame.
    std::string station_bytes;  ///< Of the newest frame.
    GridTime change_time;       ///< Of `station_bytes`.
  };

  static UnitSample read_sample(GridTime now, const PhasorFrame& frame, Channel& channel);
  static void doubt_configuration(Channel& channel);

  std::vector<Channel> channels_;
  GridTime frame_time_;  ///< When the newest data frame or configuration arrived.
};

}  // namespace zomara
