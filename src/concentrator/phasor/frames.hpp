#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/core/time.hpp"
#include "common/synchrophasor/framing.hpp"

// The frames of IEEE C37.118.2-2011. Each relay is one station.
namespace zomara {

/// A configuration frame has 24 bytes and 330 for each station, and its size field has 16 bits.
inline constexpr std::size_t max_stations_per_stream = (65'535 - 24) / 330;

/// Extended command frames are longer, and are not supported.
inline constexpr std::size_t command_frame_size = 18;

struct Station {
  std::string name;
  std::size_t feeder_index = 0;

  /// Returns the name in configuration frames, which is unique and at most 16 ASCII characters.
  std::string get_label() const;
};

struct StationReading {
  float frequency_hz = 0;
  float rocof_hz_per_s = 0;
  float voltage_pu = 0;
  float load_mw = 0;
  std::optional<bool> is_breaker_open;
  bool is_adaptive = false;
  bool has_alarm = false;
  bool is_interpolated = false;
};

struct PhasorCommand {
  std::uint16_t stream_id = 0;
  PhasorRequest request = PhasorRequest::stop_data;
};

/// Returns nothing for a wrong size, frame type or checksum.
std::optional<PhasorCommand> decode_command_frame(std::string_view bytes);

std::string encode_header_frame(std::uint16_t stream_id, GridTime time, std::string_view text);

/// Returns CFG-1 or CFG-2, whichever `command` requests.
std::string encode_configuration_frame(const PhasorCommand& command, GridTime time,
                                       std::span<const Station> stations, double nominal_hz,
                                       Duration frame_period);

std::string encode_data_frame(std::uint16_t stream_id, GridTime time,
                              std::span<const std::optional<StationReading>> readings);

}  // namespace zomara
