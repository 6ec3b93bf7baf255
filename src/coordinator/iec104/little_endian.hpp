#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace zomara::iec104 {

/// Reads `size` bytes, at most 4, least significant first.
inline std::uint32_t read_integer(std::string_view bytes, std::size_t offset, std::size_t size) {
  std::uint32_t value = 0;
  for (std::size_t index = 0; index < size; ++index) {
    value |= std::uint32_t{static_cast<std::uint8_t>(bytes.at(offset + index))} << 8 * index;
  }
  return value;
}

inline void append_integer(std::string& bytes, std::uint64_t value, std::size_t size) {
  for (std::size_t index = 0; index < size; ++index) {
    bytes.push_back(static_cast<char>(value >> 8 * index));
  }
}

}  // namespace zomara::iec104
