#pragma once

#include "common/core/options.hpp"
#include "common/synchrophasor/framing.hpp"
#include "devices/points/point_map.hpp"
#include "devices/streams/configuration.hpp"
#include "devices/streams/measurement.hpp"

namespace zomara {

struct DecodedFrame {
  Duration utc_time{};  ///< Since the Unix epoch.
  std::vector<Measurement> measurements;
  std::string_view invalid_cause;  ///< Why a measurement is invalid; empty if none is.
  /// The feeders whose station sets STAT bit 10, as it does for a minute around a configuration
  /// change.
  std::size_t configuration_flag_count = 0;
};

/// Extracts feeders' measurements from the data frames of one configuration.
class FrameDecoder {
 public:
  static constexpr int min_frames_per_second = 25;
  static constexpr int max_frames_per_second = 120;

  /// Throws `InputError` for an unsupported rate. A feeder is always invalid if `configuration`
  /// lacks its points or has another nominal frequency.
  FrameDecoder(const StreamConfiguration& configuration,
               const std::vector<MeasurementPoints>& points, const SystemOptions& options);

  /// Throws `InputError` if `frame` does not fit the configuration.
  DecodedFrame decode_frame(const PhasorFrame& frame) const;

  Duration get_frame_period() const { return frame_period_; }

 private:
  struct Binding {
    StationLayout station;  ///< Its channels are the feeder's voltage and load, in that order.
    double base_volts = 0;  ///< Line to neutral.
    double load_scale = 1;

    std::string error;  ///< Why the configuration cannot serve this feeder; empty if it can.

    Binding(const StreamConfiguration& configuration, const MeasurementPoints& points,
            double nominal_hz);
    Measurement read_measurement(std::string_view body) const;
  };

  std::uint32_t time_base_;
  std::size_t body_size_;
  Duration frame_period_{};
  std::vector<Binding> bindings_;
};

}  // namespace zomara
