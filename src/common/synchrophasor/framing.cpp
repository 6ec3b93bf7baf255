#include "common/synchrophasor/framing.hpp"

#include <boost/crc.hpp>

#include "common/core/error.hpp"

namespace zomara {
namespace {

constexpr std::uint16_t sync_byte = 0xaa;
constexpr std::size_t prefix_size = 14;
constexpr std::size_t checksum_size = 2;

}  // namespace

std::uint16_t compute_checksum(std::string_view bytes) {
  boost::crc_ccitt_false_t crc;
  crc.process_bytes(bytes.data(), bytes.size());
  return crc.checksum();
}

std::string_view FieldReader::read_bytes(std::size_t size) {
  if (size > bytes_.size()) {
    throw InputError("a frame is shorter than its fields");
  }
  const std::string_view field = bytes_.substr(0, size);
  bytes_.remove_prefix(size);
  return field;
}

std::string encode_phasor_frame(PhasorFrameType type, std::uint16_t stream_id, GridTime time,
                                std::string_view body, std::uint8_t time_quality) {
  std::string bytes;
  append_integer<std::uint16_t>(bytes,
                                sync_byte << 8 | static_cast<int>(type) << 4 | phasor_version_2011);
  append_integer<std::uint16_t>(bytes, prefix_size + body.size() + checksum_size);
  append_integer(bytes, stream_id);
  append_integer<std::uint32_t>(bytes, time.time_since_epoch() / 1s);
  append_integer<std::uint32_t>(bytes, time_quality << 24 | (time.time_since_epoch() % 1s / 1us));
  bytes += body;
  append_integer(bytes, compute_checksum(bytes));
  return bytes;
}

std::optional<PhasorFrame> take_phasor_frame(std::string_view& bytes) {
  if (bytes.size() < prefix_size) {
    return std::nullopt;
  }
  FieldReader reader(bytes);
  const auto sync = reader.read_integer<std::uint16_t>();
  const std::size_t size = reader.read_integer<std::uint16_t>();
  if (sync >> 8 != sync_byte || size < prefix_size + checksum_size) {
    throw InputError("a frame has a wrong SYNC or FRAMESIZE field");
  }
  if (bytes.size() < size) {
    return std::nullopt;
  }
  PhasorFrame frame{.type = static_cast<PhasorFrameType>(sync >> 4 & 0xf),
                    .stream_id = reader.read_integer<std::uint16_t>(),
                    .second = reader.read_integer<std::uint32_t>()};
  frame.version = sync & 0xf;
  const auto fraction_field = reader.read_integer<std::uint32_t>();
  frame.fraction = fraction_field & 0xff'ffff;
  frame.time_quality = fraction_field >> 24;
  frame.body = reader.read_bytes(size - prefix_size - checksum_size);
  if (reader.read_integer<std::uint16_t>() !=
      compute_checksum(bytes.substr(0, size - checksum_size))) {
    throw InputError("a frame has a wrong checksum");
  }
  bytes.remove_prefix(size);
  return frame;
}

}  // namespace zomara
