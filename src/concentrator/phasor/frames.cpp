#include "concentrator/phasor/frames.hpp"

#include <array>
#include <bit>
#include <limits>

#include <boost/crc.hpp>
#include <boost/endian/conversion.hpp>

namespace zomara {
namespace {

enum class FrameType : std::uint8_t { data, header, configuration_1, configuration_2, command };

constexpr std::uint16_t version_mask = 0x000f;
constexpr std::uint16_t version_2011 = 2;
constexpr std::size_t prefix_size = 14;
constexpr std::size_t checksum_size = 2;
constexpr std::size_t name_size = 16;

constexpr std::uint16_t all_float_format = 0x000e;
constexpr std::uint16_t absent_data_status = 0x8000;
constexpr std::uint16_t modified_data_status = 0x0200;

constexpr std::array<std::string_view, 2> analog_names = {"VOLTAGE PU", "LOAD MW"};
constexpr std::uint32_t unscaled_analog_unit = 1;

// From the least significant bit. The unit holds the normal states, then the valid bits.
constexpr std::array<std::string_view, 16> digital_names = {"BREAKER OPEN", "BREAKER KNOWN",
                                                            "ADAPTIVE", "ALARM"};
constexpr std::uint32_t digital_unit = 0x0006'000f;

constexpr std::uint16_t get_sync_word(FrameType type) {
  return 0xaa00 | static_cast<int>(type) << 4;
}

template <typename Integer>
void append_integer(std::string& bytes, Integer value) {
  const auto array =
      std::bit_cast<std::array<char, sizeof value>>(boost::endian::native_to_big(value));
  bytes.append(array.data(), array.size());
}

void append_name(std::string& bytes, std::string_view name) {
  for (std::size_t index = 0; index < name_size; ++index) {
    const char character = index < name.size() ? name[index] : ' ';
    bytes += character >= ' ' && character <= '~' ? character : '?';
  }
}

std::uint16_t read_word(std::string_view bytes, std::size_t offset) {
  return boost::endian::load_big_u16(reinterpret_cast<const unsigned char*>(&bytes[offset]));
}

std::uint16_t compute_checksum(std::string_view bytes) {
  boost::crc_ccitt_false_t crc;
  crc.process_bytes(bytes.data(), bytes.size());
  return crc.checksum();
}

std::string encode_frame(FrameType type, std::uint16_t stream_id, GridTime time,
                         std::string_view body) {
  std::string bytes;
  append_integer<std::uint16_t>(bytes, get_sync_word(type) | version_2011);
  append_integer<std::uint16_t>(bytes, prefix_size + body.size() + checksum_size);
  append_integer(bytes, stream_id);
  append_integer<std::uint32_t>(bytes, time.time_since_epoch() / 1s);
  append_integer<std::uint32_t>(bytes, time.time_since_epoch() % 1s / 1us);
  bytes += body;
  append_integer(bytes, compute_checksum(bytes));
  return bytes;
}

void append_station_configuration(std::string& body, std::string_view name, std::uint16_t id,
                                  double nominal_hz) {
  append_name(body, name);
  append_integer(body, id);
  append_integer(body, all_float_format);
  append_integer<std::uint16_t>(body, 0);  // PHNMR: a relay measures no phase angle.
  append_integer<std::uint16_t>(body, analog_names.size());
  append_integer<std::uint16_t>(body, 1);  // DGNMR
  for (const std::string_view channel : analog_names) {
    append_name(body, channel);
  }
  for (const std::string_view channel : digital_names) {
    append_name(body, channel);
  }
  for (std::size_t index = 0; index < analog_names.size(); ++index) {
    append_integer(body, unscaled_analog_unit);
  }
  append_integer(body, digital_unit);
  append_integer<std::uint16_t>(body, nominal_hz < 55 ? 1 : 0);  // FNOM: 50 Hz or 60 Hz.
  append_integer<std::uint16_t>(body, 0);                        // CFGCNT
}

}  // namespace

std::optional<PhasorCommand> decode_command_frame(std::string_view bytes) {
  constexpr std::size_t checksum_offset = command_frame_size - checksum_size;
  if (bytes.size() != command_frame_size ||
      (read_word(bytes, 0) & ~version_mask) != get_sync_word(FrameType::command) ||
      read_word(bytes, 2) != command_frame_size ||
      read_word(bytes, checksum_offset) != compute_checksum(bytes.substr(0, checksum_offset))) {
    return std::nullopt;
  }
  return PhasorCommand{read_word(bytes, 4), PhasorRequest{read_word(bytes, prefix_size)}};
}

std::string encode_header_frame(std::uint16_t stream_id, GridTime time, std::string_view text) {
  return encode_frame(FrameType::header, stream_id, time, text);
}

std::string encode_configuration_frame(const PhasorCommand& command, GridTime time,
                                       std::span<const std::string> station_names,
                                       double nominal_hz, Duration frame_period) {
  std::string body;
  append_integer<std::uint32_t>(body, 1s / 1us);  // TIME_BASE
  append_integer<std::uint16_t>(body, station_names.size());
  for (std::size_t index = 0; index < station_names.size(); ++index) {
    append_station_configuration(body, station_names[index], index + 1, nominal_hz);
  }
  append_integer<std::uint16_t>(body, 1s / frame_period);
  const bool is_first = command.request == PhasorRequest::send_configuration_1;
  return encode_frame(is_first ? FrameType::configuration_1 : FrameType::configuration_2,
                      command.stream_id, time, body);
}

std::string encode_data_frame(std::uint16_t stream_id, GridTime time,
                              std::span<const std::optional<StationReading>> readings) {
  constexpr float absent = std::numeric_limits<float>::quiet_NaN();
  std::string body;
  for (const std::optional<StationReading>& item : readings) {
    const StationReading reading = item.value_or(StationReading{absent, absent, absent, absent});
    append_integer<std::uint16_t>(body, (item ? 0 : absent_data_status) |
                                            (reading.is_interpolated ? modified_data_status : 0));
    for (const float value :
         {reading.frequency_hz, reading.rocof_hz_per_s, reading.voltage_pu, reading.load_mw}) {
      append_integer(body, std::bit_cast<std::uint32_t>(value));
    }
    append_integer<std::uint16_t>(body, (reading.is_breaker_open.value_or(false) ? 1 : 0) |
                                            (reading.is_breaker_open.has_value() ? 2 : 0) |
                                            (reading.is_adaptive ? 4 : 0) |
                                            (reading.has_alarm ? 8 : 0));
  }
  return encode_frame(FrameType::data, stream_id, time, body);
}

}  // namespace zomara
