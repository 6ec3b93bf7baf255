#include "devices/streams/frame_decoder.hpp"

#include <complex>
#include <numbers>

#include "common/core/error.hpp"
#include "common/core/frame_timing.hpp"
#include "devices/streams/frame_fields.hpp"

namespace zomara {
namespace {

StationLayout select_channels(const StreamConfiguration& configuration,
                              const MeasurementPoints& points, double nominal_hz) {
  StationLayout station = get_station(configuration, points.station, nominal_hz);
  const ChannelLayout voltage =
      get_unique_item(station.channels, "voltage_channel", points.voltage_channel);
  const ChannelLayout load = get_unique_item(station.channels, "load_channel", points.load_channel);
  if (voltage.kind != ChannelKind::voltage) {
    throw InputError("voltage_channel \"{}\" is not a voltage phasor", voltage.name);
  }
  if (load.kind == ChannelKind::voltage) {
    throw InputError("load_channel \"{}\" is a voltage phasor", load.name);
  }
  station.channels = std::vector{voltage, load};
  return station;
}

}  // namespace

FrameDecoder::FrameDecoder(const StreamConfiguration& configuration,
                           const std::vector<MeasurementPoints>& points,
                           const SystemOptions& options)
    : time_base_(configuration.time_base), body_size_(configuration.body_size) {
  const int rate = configuration.frames_per_second;
  if (rate < min_frames_per_second || rate > max_frames_per_second) {
    throw InputError("DATA_RATE must be from {} to {}, got {}", min_frames_per_second,
                     max_frames_per_second, rate);
  }
  // The response models and the shed schedule allow for no more interpolation than this.
  if (get_interpolation_delay(rate) > 0s &&
      (rate < options.frames_per_s || get_interpolation_delay(options.frames_per_s) == 0s)) {
    throw InputError("DATA_RATE is {0}, and frames_per_s is {1}; set it to {0}", rate,
                     options.frames_per_s);
  }
  frame_period_ = Duration(1s) / rate;
  for (const MeasurementPoints& feeder_points : points) {
    bindings_.emplace_back(configuration, feeder_points, options.nominal_hz);
  }
}

FrameDecoder::Binding::Binding(const StreamConfiguration& configuration,
                               const MeasurementPoints& points, double nominal_hz)
    : base_volts(points.nominal_kv * 1e3 / std::numbers::sqrt3), load_scale(points.load_scale) {
  try {
    station = select_channels(configuration, points, nominal_hz);
  } catch (const InputError& exception) {
    error = exception.what();
  }
}

Measurement FrameDecoder::Binding::read_measurement(std::string_view body) const {
  const std::complex<double> volts = read_phasor(body, station.channels.front());
  const ChannelLayout& load = station.channels.back();
  const double load_mw = load.kind == ChannelKind::analog
                             ? read_value_at(body, load.offset, load.is_float)
                             : compute_power_mva(volts, read_phasor(body, load)).real();
  return {read_frequency_hz(body, station), std::abs(volts) / base_volts, load_scale * load_mw,
          std::arg(volts)};
}

DecodedFrame FrameDecoder::decode_frame(const PhasorFrame& frame) const {
  if (frame.body.size() != body_size_ || frame.fraction >= time_base_) {
    throw InputError("the size or FRACSEC of a data frame does not fit the configuration");
  }
  DecodedFrame decoded{.utc_time = std::chrono::seconds(frame.second) +
                                   Duration(1s) * frame.fraction / time_base_};
  decoded.measurements.reserve(bindings_.size());
  for (const Binding& binding : bindings_) {
    if (!binding.error.empty()) {
      decoded.measurements.emplace_back();
      decoded.invalid_cause = binding.error;
      continue;
    }
    const Measurement measurement = binding.read_measurement(frame.body);
    std::string_view cause = find_invalid_cause(frame, binding.station);
    if (cause.empty() && !measurement.is_valid()) {
      cause = "a value is not finite";
    }
    decoded.measurements.push_back(cause.empty() ? measurement : Measurement());
    decoded.invalid_cause = cause.empty() ? decoded.invalid_cause : cause;
    decoded.configuration_flag_count += has_configuration_flag(frame, binding.station) ? 1 : 0;
  }
  return decoded;
}

}  // namespace zomara
