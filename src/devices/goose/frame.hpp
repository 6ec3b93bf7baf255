#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/core/time.hpp"

// The GOOSE frame of IEC 61850-8-1. A decoder throws `InputError` with the cause.

namespace zomara {

inline constexpr std::uint16_t goose_ether_type = 0x88b8;
inline constexpr std::uint16_t vlan_ether_type = 0x8100;
/// With one VLAN tag, and without the frame check sequence.
inline constexpr std::size_t max_goose_frame_size = 1518;
inline constexpr int max_data_depth = 8;

using MacAddress = std::array<std::uint8_t, 6>;

struct GooseAddress {
  MacAddress mac_address{};
  std::uint16_t app_id = 0;
  std::uint16_t vlan_id = 0;  ///< 0 if the frame has only a priority, or no tag.
  std::uint8_t vlan_priority = 4;

  bool operator==(const GooseAddress&) const = default;
};

struct GooseHeader {
  GooseAddress destination;
  MacAddress source{};
  bool has_simulation_bit = false;  ///< In the field Reserved 1, from edition 2.

  bool operator==(const GooseHeader&) const = default;
};

struct GooseMessage {
  std::string control_block;  ///< gocbRef
  std::uint32_t time_allowed_to_live_ms = 0;
  std::string data_set;
  std::string go_id;             ///< Empty if the frame has none.
  std::uint64_t state_time = 0;  ///< The 8 bytes of the UtcTime `t`.
  std::uint32_t state_number = 0;
  std::uint32_t sequence_number = 0;
  bool is_simulation = false;  ///< Edition 1 calls it `test`.
  std::uint32_t configuration_revision = 0;
  bool needs_commissioning = false;
  std::uint32_t entry_count = 0;
  std::string data;  ///< The content of allData.

  bool operator==(const GooseMessage&) const = default;
};

/// The BER tags of the MMS type Data. A value can have others.
enum class DataTag : std::uint8_t {
  boolean = 0x83,
  bit_string = 0x84,
  integer = 0x85,
  unsigned_integer = 0x86,
  utc_time = 0x91,
  array = 0xa1,
  structure = 0xa2,
};

/// A list of these is in pre-order: a structure or an array is followed by its children.
struct DataValue {
  DataTag tag{};
  std::string content;  ///< Empty for a structure or an array.
  std::size_t child_count = 0;

  bool operator==(const DataValue&) const = default;
};

/// Removes the Ethernet and GOOSE headers from `bytes`. Returns nothing if the frame has another
/// EtherType, or ends before its APPID.
std::optional<GooseHeader> take_goose_header(std::string_view& bytes);

/// `bytes` is what `take_goose_header` has left. Padding and a redundancy trailer are ignored.
GooseMessage decode_goose_message(std::string_view bytes);

/// Requires exactly `message.entry_count` values at the top level.
std::vector<DataValue> decode_data_values(const GooseMessage& message);

std::string encode_data_values(std::span<const DataValue> values);

/// The frame always has a VLAN tag, which carries its priority.
std::string encode_goose_frame(const GooseHeader& header, const GooseMessage& message);

/// stNum and sqNum wrap to 1.
constexpr std::uint32_t get_next_number(std::uint32_t number) {
  return number == UINT32_MAX ? 1 : number + 1;
}

/// Returns the 8 bytes of a UtcTime.
std::uint64_t encode_utc_time(GridTime time);

}  // namespace zomara
