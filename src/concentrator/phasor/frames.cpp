#include "concentrator/phasor/frames.hpp"

#include <array>
#include <bit>
#include <limits>

#include "common/core/error.hpp"
#include "common/core/feeder_names.hpp"

namespace zomara {
namespace {

constexpr std::uint16_t all_float_format = 0x000e;
constexpr std::uint16_t absent_data_status = 0x8000;
constexpr std::uint16_t modified_data_status = 0x0200;

// The sample clock is set from a host's clock and then runs free, so its offset from UTC is
// unknown.
constexpr std::uint8_t unreliable_time_quality = 0x0f;  ///< In FRACSEC.
/// Not synchronized (bit 13), time error unknown (bits 8 to 6), unlocked for over 1,000 s (5 and
/// 4).
constexpr std::uint16_t unsynchronized_status = 0x21f0;

constexpr std::array<std::string_view, 2> analog_names = {"VOLTAGE PU", "LOAD MW"};
constexpr std::uint32_t unscaled_analog_unit = 1;

// From the least significant bit. The unit holds the normal states, then the valid bits.
constexpr std::array<std::string_view, 16> digital_names = {"BREAKER OPEN", "BREAKER KNOWN",
                                                            "ADAPTIVE", "ALARM"};
constexpr std::uint32_t digital_unit = 0x0006'000f;

void append_name(std::string& bytes, std::string_view name) {
  bytes.append(name).append(phasor_name_size - name.size(), ' ');
}

std::string encode_frame(PhasorFrameType type, std::uint16_t stream_id, GridTime time,
                         std::string_view body) {
  return encode_phasor_frame(type, stream_id, time, body, unreliable_time_quality);
}

std::string encode_station_configuration(const Station& station, std::uint16_t id,
                                         double nominal_hz) {
  std::string body;
  append_name(body, station.get_label());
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
  // A concentrator stores nothing, so CFGCNT is a checksum: it changes with the configuration.
  append_integer(body, compute_checksum(body + station.name));
  return body;
}

}  // namespace

std::string Station::get_label() const {
  return make_ascii_label(name, feeder_index, phasor_name_size);
}

std::optional<PhasorCommand> decode_command_frame(std::string_view bytes) {
  try {
    const std::optional<PhasorFrame> frame = take_phasor_frame(bytes);
    if (!frame || !bytes.empty() || frame->type != PhasorFrameType::command ||
        frame->body.size() != sizeof(PhasorRequest)) {
      return std::nullopt;
    }
    return PhasorCommand{frame->stream_id,
                         PhasorRequest{FieldReader(frame->body).read_integer<std::uint16_t>()}};
  } catch (const InputError&) {
    return std::nullopt;
  }
}

std::string encode_header_frame(std::uint16_t stream_id, GridTime time, std::string_view text) {
  return encode_frame(PhasorFrameType::header, stream_id, time, text);
}

std::string encode_configuration_frame(const PhasorCommand& command, GridTime time,
                                       std::span<const Station> stations, double nominal_hz,
                                       Duration frame_period) {
  std::string body;
  append_integer<std::uint32_t>(body, 1s / 1us);  // TIME_BASE
  append_integer<std::uint16_t>(body, stations.size());
  for (std::size_t index = 0; index < stations.size(); ++index) {
    body += encode_station_configuration(stations[index], index + 1, nominal_hz);
  }
  append_integer<std::uint16_t>(body, 1s / frame_period);
  const bool is_first = command.request == PhasorRequest::send_configuration_1;
  return encode_frame(
      is_first ? PhasorFrameType::configuration_1 : PhasorFrameType::configuration_2,
      command.stream_id, time, body);
}

std::string encode_data_frame(std::uint16_t stream_id, GridTime time,
                              std::span<const std::optional<StationReading>> readings) {
  constexpr float absent = std::numeric_limits<float>::quiet_NaN();
  std::string body;
  for (const std::optional<StationReading>& item : readings) {
    const StationReading reading = item.value_or(StationReading{absent, absent, absent, absent});
    append_integer<std::uint16_t>(body, unsynchronized_status | (item ? 0 : absent_data_status) |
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
  return encode_frame(PhasorFrameType::data, stream_id, time, body);
}

}  // namespace zomara
