#include "devices/streams/frame_fields.hpp"

#include <limits>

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

std::uint16_t read_status(const PhasorFrame& frame, const StationLayout& station) {
  return FieldReader(frame.body.substr(station.status_offset)).read_integer<std::uint16_t>();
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

}  // namespace

const StationLayout& get_station(const StreamConfiguration& configuration, std::string_view name,
                                 double nominal_hz) {
  const StationLayout& station = get_unique_item(configuration.stations, "station", name);
  if (station.nominal_hz != nominal_hz) {
    throw InputError("FNOM is {} Hz, and nominal_hz is {}", station.nominal_hz, nominal_hz);
  }
  return station;
}

std::string_view find_invalid_cause(const PhasorFrame& frame, const StationLayout& station) {
  const std::uint16_t status = read_status(frame, station);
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
      (frame.time_quality & 0xf) > max_frame_time_quality) {
    return "the time quality is worse than 1 ms";
  }
  return {};
}

bool has_configuration_flag(const PhasorFrame& frame, const StationLayout& station) {
  return (read_status(frame, station) & configuration_change_bit) != 0;
}

double read_value_at(std::string_view body, std::size_t offset, bool is_float) {
  FieldReader reader(body.substr(offset));
  return read_value(reader, is_float);
}

double read_frequency_hz(std::string_view body, const StationLayout& station) {
  // An integer FREQ is the deviation from nominal in mHz.
  const double value = read_value_at(body, station.frequency_offset, station.has_float_frequency);
  return station.has_float_frequency ? value : station.nominal_hz + value * 1e-3;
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

}  // namespace zomara
