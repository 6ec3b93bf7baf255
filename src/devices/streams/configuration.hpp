#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace zomara {

enum class ChannelKind : std::uint8_t { voltage, current, analog };

/// Offsets count bytes from the start of a data frame's body.
struct ChannelLayout {
  std::string name;
  ChannelKind kind = ChannelKind::analog;
  std::size_t offset = 0;
  bool is_float = false;
  bool is_polar = false;
  double scale = 1;  ///< Volts or amperes for each count of an integer phasor.
};

/// One bit of a digital status word.
struct DigitalLayout {
  std::string name;
  std::size_t offset = 0;
  std::uint16_t mask = 0;
  bool is_valid = false;  ///< DIGUNIT lists it among the inputs in use.
};

struct StationLayout {
  std::string name;
  std::size_t status_offset = 0;
  std::size_t size = 0;  ///< Of its block, which starts at `status_offset`.
  std::size_t frequency_offset = 0;
  bool has_float_frequency = false;
  double nominal_hz = 0;
  std::vector<ChannelLayout> channels;
  std::vector<DigitalLayout> inputs;
};

/// The layout of a stream's data frames.
struct StreamConfiguration {
  std::uint32_t time_base = 0;
  int frames_per_second = 0;  ///< Negative for seconds per frame.
  std::size_t body_size = 0;
  std::vector<StationLayout> stations;
};

/// Parses the body of a CFG-2 frame. Throws `InputError` if it is malformed.
StreamConfiguration parse_configuration(std::string_view body);

}  // namespace zomara
