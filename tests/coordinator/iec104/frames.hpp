#pragma once

#include <bit>
#include <initializer_list>

#include "coordinator/iec104/asdu.hpp"
#include "coordinator/iec104/little_endian.hpp"

// The frames of a master, written from the standard and not with the server's encoder.

namespace zomara::iec104 {

inline std::string make_bytes(std::initializer_list<int> values) {
  std::string bytes;
  for (const int value : values) {
    bytes.push_back(static_cast<char>(value));
  }
  return bytes;
}

inline const std::string startdt = make_bytes({0x68, 4, 0x07, 0, 0, 0});
inline const std::string stopdt = make_bytes({0x68, 4, 0x13, 0, 0, 0});
inline const std::string testfr = make_bytes({0x68, 4, 0x43, 0, 0, 0});
inline const std::string startdt_confirmation = make_bytes({0x68, 4, 0x0B, 0, 0, 0});
inline const std::string stopdt_confirmation = make_bytes({0x68, 4, 0x23, 0, 0, 0});
inline const std::string testfr_confirmation = make_bytes({0x68, 4, 0x83, 0, 0, 0});

inline std::string make_i_frame(std::uint64_t sent_count, std::uint64_t received_count,
                                const std::string& asdu) {
  std::string bytes = make_bytes({0x68, static_cast<int>(4 + asdu.size())});
  append_integer(bytes, 2 * sent_count, 2);
  append_integer(bytes, 2 * received_count, 2);
  return bytes + asdu;
}

inline std::string make_s_frame(std::uint64_t received_count) {
  std::string bytes = make_bytes({0x68, 4, 1, 0});
  append_integer(bytes, 2 * received_count, 2);
  return bytes;
}

inline std::string make_asdu(int type, std::uint32_t address, const std::string& element,
                             int cause = 6, int common_address = 1) {
  std::string bytes = make_bytes({type, 1, cause, 0});
  append_integer(bytes, common_address, 2);
  append_integer(bytes, address, 3);
  return bytes + element;
}

inline std::string make_interrogation() { return make_asdu(100, 0, make_bytes({20})); }

inline std::string make_single_command(std::uint32_t address, bool is_on, bool is_select = false) {
  return make_asdu(45, address, make_bytes({(is_select ? 0x80 : 0) | (is_on ? 1 : 0)}));
}

inline std::string make_double_command(std::uint32_t address, int state, bool is_select = false) {
  return make_asdu(46, address, make_bytes({(is_select ? 0x80 : 0) | state}));
}

inline std::string make_set_point(std::uint32_t address, float value, bool is_select = false) {
  std::string element;
  append_integer(element, std::bit_cast<std::uint32_t>(value), 4);
  return make_asdu(50, address, element + make_bytes({is_select ? 0x80 : 0}));
}

/// The tag for this many seconds after 2027-01-15 08:00 UTC, which is Unix time 1,800,000,000.
inline std::string make_time_tag(int offset_s) {
  std::string bytes;
  append_integer(bytes, offset_s % 60 * 1000ULL, 2);
  return bytes + make_bytes({offset_s / 60, 8, 15 | 5 << 5, 1, 27});
}

/// Turns a command into its type with a time tag.
inline std::string add_time_tag(std::string asdu, const std::string& time_tag) {
  asdu[0] += 13;
  return asdu + time_tag;
}

}  // namespace zomara::iec104
