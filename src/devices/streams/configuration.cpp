#include "devices/streams/configuration.hpp"

#include "common/core/error.hpp"
#include "common/synchrophasor/framing.hpp"

namespace zomara {
namespace {

// Bits of the FORMAT field.
constexpr std::uint16_t polar_phasors = 1;
constexpr std::uint16_t float_phasors = 2;
constexpr std::uint16_t float_analogs = 4;
constexpr std::uint16_t float_frequency = 8;

constexpr std::uint32_t low_24_bits = 0xff'ffff;
constexpr std::size_t names_per_digital_word = 16;

std::string read_name(FieldReader& reader) {
  std::string_view name = reader.read_bytes(phasor_name_size);
  name = name.substr(0, name.find('\0'));
  name = name.substr(0, name.find_last_not_of(' ') + 1);
  return std::string(name.substr(std::min(name.size(), name.find_first_not_of(' '))));
}

std::size_t get_value_size(bool is_float) { return is_float ? 4 : 2; }

/// Advances `offset` past the station's block of a data frame.
StationLayout read_station(FieldReader& reader, std::size_t& offset) {
  StationLayout station{.name = read_name(reader), .status_offset = offset};
  reader.read_integer<std::uint16_t>();  // IDCODE
  const auto format = reader.read_integer<std::uint16_t>();
  const std::size_t phasor_count = reader.read_integer<std::uint16_t>();
  const std::size_t analog_count = reader.read_integer<std::uint16_t>();
  const std::size_t digital_count = reader.read_integer<std::uint16_t>();
  const auto add_channels = [&](std::size_t count, bool is_float, std::size_t value_count) {
    for (std::size_t index = 0; index < count; ++index) {
      station.channels.push_back({.name = read_name(reader),
                                  .offset = offset,
                                  .is_float = is_float,
                                  .is_polar = (format & polar_phasors) != 0});
      offset += value_count * get_value_size(is_float);
    }
  };
  offset += sizeof(std::uint16_t);  // STAT
  add_channels(phasor_count, (format & float_phasors) != 0, 2);
  station.frequency_offset = offset;
  station.has_float_frequency = (format & float_frequency) != 0;
  offset += 2 * get_value_size(station.has_float_frequency);  // FREQ and DFREQ
  add_channels(analog_count, (format & float_analogs) != 0, 1);
  for (std::size_t word = 0; word < digital_count; ++word, offset += sizeof(std::uint16_t)) {
    // The names start at the least significant bit.
    for (std::size_t bit = 0; bit < names_per_digital_word; ++bit) {
      station.inputs.push_back({read_name(reader), offset, static_cast<std::uint16_t>(1U << bit)});
    }
  }
  station.size = offset - station.status_offset;

  for (std::size_t index = 0; index < phasor_count; ++index) {
    ChannelLayout& channel = station.channels[index];
    const auto unit = reader.read_integer<std::uint32_t>();
    channel.kind = unit >> 24 == 0 ? ChannelKind::voltage : ChannelKind::current;
    channel.scale = channel.is_float ? 1 : (unit & low_24_bits) * 1e-5;
  }
  reader.read_bytes(analog_count * sizeof(std::uint32_t));  // ANUNIT
  for (auto input = station.inputs.begin(); input != station.inputs.end();) {
    reader.read_integer<std::uint16_t>();  // DIGUNIT has the normal states, then the valid inputs.
    const auto valid_mask = reader.read_integer<std::uint16_t>();
    for (std::size_t bit = 0; bit < names_per_digital_word; ++bit, ++input) {
      input->is_valid = (valid_mask & input->mask) != 0;
    }
  }
  station.nominal_hz = (reader.read_integer<std::uint16_t>() & 1) != 0 ? 50 : 60;
  reader.read_integer<std::uint16_t>();  // CFGCNT
  return station;
}

}  // namespace

StreamConfiguration parse_configuration(std::string_view body) {
  FieldReader reader(body);
  StreamConfiguration configuration{.time_base =
                                        reader.read_integer<std::uint32_t>() & low_24_bits};
  if (configuration.time_base == 0) {
    throw InputError("TIME_BASE is 0");
  }
  for (int count = reader.read_integer<std::uint16_t>(); count > 0; --count) {
    configuration.stations.push_back(read_station(reader, configuration.body_size));
  }
  configuration.frames_per_second = reader.read_integer<std::int16_t>();
  return configuration;
}

}  // namespace zomara
