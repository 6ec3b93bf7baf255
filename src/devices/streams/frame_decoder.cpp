#include "devices/streams/frame_decoder.hpp"

#include <algorithm>
#include <complex>
#include <limits>
#include <numbers>

#include "common/core/error.hpp"
#include "common/core/frame_timing.hpp"

namespace zomara {
namespace {

// Fields of the STAT word.
constexpr std::uint16_t data_error_bits = 0xc000;
constexpr std::uint16_t sync_lost_bit = 0x2000;
constexpr std::uint16_t sorted_by_arrival_bit = 0x1000;
constexpr std::uint16_t configuration_change_bit = 0x0400;
constexpr std::uint16_t data_modified_bit = 0x0200;

// The codes for a time error of at most 1 ms, in STAT and in FRACSEC.
constexpr int max_station_time_quality = 5;
constexpr int max_frame_time_quality = 7;

std::string_view find_invalid_cause(std::uint16_t status, std::uint8_t time_quality) {
  if ((status & data_error_bits) != 0) {
    return "STAT reports a PMU error, test mode or absent data";
  }
  if ((status & (sync_lost_bit | sorted_by_arrival_bit)) != 0) {
    return "STAT reports that time synchronization is lost";
  }
  if ((status & data_modified_bit) != 0) {
    return "STAT reports that the data was modified";
  }
  if ((status >> 6 & 7) > max_station_time_quality ||
      (time_quality & 0xf) > max_frame_time_quality) {
    return "the time quality is worse than 1 ms";
  }
  return {};
}

template <typename Item>
const Item& get_unique_item(const std::vector<Item>& items, std::string_view kind,
                            std::string_view name) {
  const auto has_name = [&](const Item& item) {
    return name.empty() || equals_ignoring_case(item.name, name);
  };
  if (const auto count = std::ranges::count_if(items, has_name); count != 1) {
    std::string names;
    for (const Item& item : items) {
      names += (names.empty() ? "" : ", ") + item.name;
    }
    throw InputError("{} \"{}\" has {} matches among: {}", kind, name, count, names);
  }
  return *std::ranges::find_if(items, has_name);
}

StationLayout select_channels(const StreamConfiguration& configuration,
                              const MeasurementPoints& points, double nominal_hz) {
  StationLayout station = get_unique_item(configuration.stations, "station", points.station);
  if (station.nominal_hz != nominal_hz) {
    throw InputError("FNOM is {} Hz, and nominal_hz is {}", station.nominal_hz, nominal_hz);
  }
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

double read_value(FieldReader& reader, bool is_float) {
  if (is_float) {
    return reader.read_float();
  }
  // 0x8000 marks absent data.
  const auto value = reader.read_integer<std::int16_t>();
  return value == std::numeric_limits<std::int16_t>::min()
             ? std::numeric_limits<double>::quiet_NaN()
             : value;
}

double read_value_at(std::string_view body, std::size_t offset, bool is_float) {
  FieldReader reader(body.substr(offset));
  return read_value(reader, is_float);
}

std::complex<double> read_phasor(std::string_view body, const ChannelLayout& channel) {
  FieldReader reader(body.substr(channel.offset));
  const bool is_unsigned = channel.is_polar && !channel.is_float;
  const double first =
      is_unsigned ? reader.read_integer<std::uint16_t>() : read_value(reader, channel.is_float);
  const double second = read_value(reader, channel.is_float);
  if (!channel.is_polar) {
    return channel.scale * std::complex(first, second);
  }
  const double angle_rad = channel.is_float ? second : second * 1e-4;
  return channel.scale * first * std::complex(std::cos(angle_rad), std::sin(angle_rad));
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
                             : 3e-6 * (volts * std::conj(read_phasor(body, load))).real();
  // An integer FREQ is the deviation from nominal in mHz.
  const double frequency =
      read_value_at(body, station.frequency_offset, station.has_float_frequency);
  return {station.has_float_frequency ? frequency : station.nominal_hz + frequency * 1e-3,
          std::abs(volts) / base_volts, load_scale * load_mw, std::arg(volts)};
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
    const auto status =
        FieldReader(frame.body.substr(binding.station.status_offset)).read_integer<std::uint16_t>();
    const Measurement measurement = binding.read_measurement(frame.body);
    std::string_view cause = find_invalid_cause(status, frame.time_quality);
    if (cause.empty() && !measurement.is_valid()) {
      cause = "a value is not finite";
    }
    decoded.measurements.push_back(cause.empty() ? measurement : Measurement());
    decoded.invalid_cause = cause.empty() ? decoded.invalid_cause : cause;
    decoded.configuration_flag_count += (status & configuration_change_bit) != 0 ? 1 : 0;
  }
  return decoded;
}

}  // namespace zomara
