#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include <boost/endian/conversion.hpp>

#include "common/core/time.hpp"

// What every frame of IEEE C37.118.2-2011 has in common.
namespace zomara {

enum class PhasorFrameType : std::uint8_t {
  data,
  header,
  configuration_1,
  configuration_2,
  command
};

enum class PhasorRequest : std::uint16_t {
  stop_data = 1,
  start_data = 2,
  send_header = 3,
  send_configuration_1 = 4,
  send_configuration_2 = 5,
};

/// Of a station or a channel, padded with spaces.
inline constexpr std::size_t phasor_name_size = 16;

/// In the SYNC field. The 2005 edition has 1.
inline constexpr int phasor_version_2011 = 2;

struct PhasorFrame {
  PhasorFrameType type = PhasorFrameType::data;
  std::uint16_t stream_id = 0;
  std::uint32_t second = 0;       ///< SOC, in Unix time.
  std::uint32_t fraction = 0;     ///< In units of 1 / TIME_BASE seconds.
  std::uint8_t time_quality = 0;  ///< The high byte of FRACSEC.
  std::string_view body;
  int version = phasor_version_2011;
};

template <typename Integer>
void append_integer(std::string& bytes, Integer value) {
  const auto array =
      std::bit_cast<std::array<char, sizeof value>>(boost::endian::native_to_big(value));
  bytes.append(array.data(), array.size());
}

/// Reads big-endian fields in order. Reading past the end throws `InputError`.
class FieldReader {
 public:
  explicit FieldReader(std::string_view bytes) : bytes_(bytes) {}

  std::string_view read_bytes(std::size_t size);

  template <typename Integer>
  Integer read_integer() {
    Integer value = 0;
    std::memcpy(&value, read_bytes(sizeof value).data(), sizeof value);
    return boost::endian::big_to_native(value);
  }

  float read_float() { return std::bit_cast<float>(read_integer<std::uint32_t>()); }

 private:
  std::string_view bytes_;
};

/// CRC-CCITT, as in the CHK field.
std::uint16_t compute_checksum(std::string_view bytes);

/// `time` is encoded with a TIME_BASE of 1,000,000.
std::string encode_phasor_frame(PhasorFrameType type, std::uint16_t stream_id, GridTime time,
                                std::string_view body, std::uint8_t time_quality = 0);

/// Removes the first frame from `bytes`, or returns nothing if it is incomplete. Throws
/// `InputError` for a wrong SYNC, FRAMESIZE or CHK field.
std::optional<PhasorFrame> take_phasor_frame(std::string_view& bytes);

}  // namespace zomara
