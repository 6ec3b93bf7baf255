#include "store/etcd/value_checksum.hpp"

#include <boost/crc.hpp>

namespace zomara {

std::string compute_value_checksum(const std::string& value) {
  boost::crc_32_type crc;
  crc.process_bytes(value.data(), value.size());
  return std::to_string(crc.checksum());
}

}  // namespace zomara
