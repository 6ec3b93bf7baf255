#pragma once

#include <cstdint>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

#include "common/core/time.hpp"

// The application service data units (ASDU) of IEC 60870-5-104.

namespace zomara::iec104 {

inline constexpr std::size_t max_asdu_size = 249;
inline constexpr std::uint16_t broadcast_address = 0xFFFF;

/// The peer broke the protocol, and its connection must be closed.
struct ProtocolError : std::runtime_error {
  ProtocolError(std::string_view counter, const std::string& message)
      : std::runtime_error(message), counter(counter) {}

  std::string_view counter;  ///< A string literal such as "malformed_frames".
};

enum class TypeId : std::uint8_t {
  single_point = 1,             // M_SP_NA_1
  double_point = 3,             // M_DP_NA_1
  measured_value = 13,          // M_ME_NC_1
  timed_single_point = 30,      // M_SP_TB_1
  timed_double_point = 31,      // M_DP_TB_1
  single_command = 45,          // C_SC_NA_1
  double_command = 46,          // C_DC_NA_1
  set_point = 50,               // C_SE_NC_1
  timed_single_command = 58,    // C_SC_TA_1
  timed_double_command = 59,    // C_DC_TA_1
  timed_set_point = 63,         // C_SE_TC_1
  end_of_initialization = 70,   // M_EI_NA_1
  interrogation = 100,          // C_IC_NA_1
  read = 102,                   // C_RD_NA_1
  clock_synchronization = 103,  // C_CS_NA_1
  test_command = 107,           // C_TS_TA_1
};

/// The cause of transmission.
enum class Cause : std::uint8_t {
  background = 2,
  spontaneous = 3,
  initialized = 4,
  request = 5,
  activation = 6,
  activation_confirmation = 7,
  deactivation = 8,
  deactivation_confirmation = 9,
  activation_termination = 10,
  interrogated = 20,  ///< Also the qualifier of a station interrogation.
  unknown_type = 44,
  unknown_cause = 45,
  unknown_common_address = 46,
  unknown_object_address = 47,
};

/// The values are the bits of a quality descriptor.
enum class Quality : std::uint8_t { good = 0, not_topical = 0x40, invalid = 0x80 };

/// The states of a double point or a double command.
inline constexpr float double_off = 1;
inline constexpr float double_on = 2;

struct Value {
  float number = 0;  ///< A single point is 0 or 1.
  Quality quality = Quality::invalid;

  bool operator==(const Value&) const = default;
};

/// A CP56Time2a, in UTC.
struct TimeTag {
  GridTime time;
  bool is_valid = true;
};

/// An ASDU in the control direction. It has one information object.
struct Request {
  std::string bytes;
  TypeId type{};  ///< For a command with a time tag, the type of the same command without one.
  Cause cause{};
  bool is_test = false;
  bool is_negative = false;
  std::uint8_t originator = 0;
  std::uint16_t common_address = 0;
  /// False for an unknown type or several objects. The remaining fields are then unset.
  bool is_supported = false;
  std::uint32_t address = 0;
  float value = 0;  ///< A command's state, a set point, or the qualifier of an interrogation.
  bool is_select = false;
  std::optional<TimeTag> time_tag;
};

/// Throws `ProtocolError` if the size of `bytes` contradicts its header.
Request decode_request(std::string_view bytes);

/// Mirrors `request` with another cause. A broadcast is answered from `common_address`.
std::string encode_reply(const Request& request, std::uint16_t common_address, Cause cause,
                         bool is_negative = false);

/// Packs information objects of one type into one ASDU in the monitor direction.
class AsduBuilder {
 public:
  AsduBuilder(TypeId type, Cause cause, std::uint16_t common_address, std::uint8_t originator = 0);

  bool has_room_for(TypeId type, Cause cause) const;

  /// Requires `has_room_for`. Only a type with a time tag uses `time_tag`.
  void add_object(std::uint32_t address, Value value, TimeTag time_tag = {});

  const std::string& get_bytes() const { return bytes_; }

 private:
  TypeId type_;
  Cause cause_;
  std::string bytes_;
};

}  // namespace zomara::iec104
