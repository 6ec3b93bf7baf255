#include "store/supervisor/wal_frame.hpp"

#include <boost/crc.hpp>
#include <boost/endian/arithmetic.hpp>

namespace zomara {
namespace {

// A frame is a header and a record padded to 8 bytes. The header's low 56 bits are the record's
// size. If there is padding, its high byte is 0x80 plus the padding's size (etcd's wal/encoder.go).
using FrameHeader = boost::endian::little_uint64_t;
constexpr int size_bit_count = 56;
constexpr std::uint64_t max_record_bytes = 10 << 20;

std::uint64_t get_padding_bytes(std::uint64_t record_bytes) { return -record_bytes % 8; }

std::uint32_t extend_checksum(std::uint32_t checksum, const std::string& data) {
  // Boost takes the initial remainder with its bits in the opposite order.
  std::uint32_t remainder = 0;
  for (int bit = 0; bit < 32; ++bit) {
    remainder = remainder << 1 | (~checksum >> bit & 1);
  }
  boost::crc_optimal<32, 0x1edc6f41, 0xffffffff, 0xffffffff, true, true> crc32c(remainder);
  crc32c.process_bytes(data.data(), data.size());
  return crc32c.checksum();
}

}  // namespace

std::optional<wal::Record> read_wal_frame(std::istream& segment, std::uint32_t& checksum) {
  FrameHeader header = 0;
  segment.read(reinterpret_cast<char*>(header.data()), sizeof(header));
  const std::uint64_t record_bytes = header % (std::uint64_t{1} << size_bit_count);
  if (!segment || record_bytes == 0 || record_bytes > max_record_bytes) {
    return std::nullopt;
  }
  std::string bytes(record_bytes + get_padding_bytes(record_bytes), '\0');
  wal::Record record;
  if (!segment.read(bytes.data(), bytes.size()) ||
      !record.ParseFromArray(bytes.data(), record_bytes)) {
    return std::nullopt;
  }
  if (record.type() != wal::Record::CHECKSUM &&
      record.checksum() != extend_checksum(checksum, record.data())) {
    return std::nullopt;
  }
  checksum = record.checksum();
  return record;
}

std::string encode_wal_frame(wal::Record::Type type, const std::string& data,
                             std::uint32_t& checksum) {
  checksum = extend_checksum(checksum, data);
  wal::Record record;
  record.set_type(type);
  record.set_checksum(checksum);
  record.set_data(data);
  const std::string bytes = record.SerializeAsString();
  const std::uint64_t padding_bytes = get_padding_bytes(bytes.size());
  const FrameHeader header =
      bytes.size() | (padding_bytes == 0 ? 0 : (0x80 | padding_bytes) << size_bit_count);
  return std::string(header.data(), header.data() + sizeof(header)) + bytes +
         std::string(padding_bytes, '\0');
}

}  // namespace zomara
