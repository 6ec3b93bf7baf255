#pragma once

#include <bit>
#include <cstring>
#include <optional>
#include <string_view>
#include <type_traits>

namespace zomara {

static_assert(std::endian::native == std::endian::little, "Wire structs are little-endian");

/// Returns the bytes of a wire struct, which must have no padding.
template <typename Struct>
std::string_view view_bytes(const Struct& value) {
  static_assert(std::is_trivially_copyable_v<Struct>);
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

/// Removes a wire struct from the front of `bytes`. Returns nothing if `bytes` is too short.
template <typename Struct>
std::optional<Struct> consume_struct(std::string_view& bytes) {
  static_assert(std::is_trivially_copyable_v<Struct>);
  if (bytes.size() < sizeof(Struct)) {
    return std::nullopt;
  }
  Struct value;
  std::memcpy(&value, bytes.data(), sizeof value);
  bytes.remove_prefix(sizeof value);
  return value;
}

/// Returns nothing unless `bytes` is exactly one wire struct.
template <typename Struct>
std::optional<Struct> parse_struct(std::string_view bytes) {
  return bytes.size() == sizeof(Struct) ? consume_struct<Struct>(bytes) : std::nullopt;
}

}  // namespace zomara
