#include "coordinator/iec104/asdu.hpp"

#include <bit>

#include <fmt/core.h>

#include "common/core/ids.hpp"
#include "coordinator/iec104/little_endian.hpp"

namespace zomara::iec104 {
namespace {

using std::chrono::days;
using std::chrono::milliseconds;

constexpr std::size_t header_size = 6;
constexpr std::size_t address_size = 3;
constexpr std::size_t time_tag_size = 7;
constexpr int first_year = 2000;

constexpr std::uint32_t test_bit = 0x80;
constexpr std::uint32_t negative_bit = 0x40;
constexpr std::uint32_t select_bit = 0x80;
constexpr std::uint32_t invalid_time_bit = 0x80;

struct Layout {
  TypeId untimed_type;
  std::size_t value_size;
  bool has_time_tag = false;

  std::size_t get_object_size() const {
    return address_size + value_size + (has_time_tag ? time_tag_size : 0);
  }
};

Layout get_monitor_layout(TypeId type) {
  return {type, type == TypeId::measured_value ? 5U : 1U,
          type == TypeId::timed_single_point || type == TypeId::timed_double_point};
}

std::optional<Layout> find_control_layout(TypeId type) {
  using enum TypeId;
  switch (type) {
    case single_command:
    case double_command:
    case interrogation:
      return Layout{type, 1};
    case set_point:
      return Layout{type, 5};
    case timed_single_command:
      return Layout{single_command, 1, true};
    case timed_double_command:
      return Layout{double_command, 1, true};
    case timed_set_point:
      return Layout{set_point, 5, true};
    case read:
      return Layout{type, 0};
    case clock_synchronization:
      return Layout{type, 0, true};
    case test_command:
      return Layout{type, 2, true};
    default:
      return std::nullopt;
  }
}

void append_time_tag(std::string& bytes, TimeTag tag) {
  const std::chrono::sys_days day(std::chrono::floor<days>(tag.time.time_since_epoch()));
  const std::chrono::year_month_day date(day);
  const Duration time_of_day = tag.time.time_since_epoch() - day.time_since_epoch();
  append_integer(bytes, time_of_day % 1min / 1ms, 2);
  append_integer(bytes, time_of_day % 1h / 1min | (tag.is_valid ? 0 : invalid_time_bit), 1);
  append_integer(bytes, time_of_day / 1h, 1);
  append_integer(bytes, unsigned{date.day()} | std::chrono::weekday(day).iso_encoding() << 5, 1);
  append_integer(bytes, unsigned{date.month()}, 1);
  append_integer(bytes, int{date.year()} % 100, 1);
}

TimeTag decode_time_tag(std::string_view bytes) {
  const auto read_field = [&](std::size_t offset, std::uint32_t mask) {
    return read_integer(bytes, offset, 1) & mask;
  };
  const milliseconds within_minute(read_integer(bytes, 0, 2));
  const std::chrono::minutes minute(read_field(2, 0x3F));
  const std::chrono::hours hour(read_field(3, 0x1F));
  const std::chrono::year_month_day date(
      std::chrono::year(first_year + static_cast<int>(read_field(6, 0x7F))),
      std::chrono::month(read_field(5, 0x0F)), std::chrono::day(read_field(4, 0x1F)));
  if (read_field(2, invalid_time_bit) != 0 || !date.ok() || hour >= 24h || minute >= 1h ||
      within_minute >= 1min) {
    return {.is_valid = false};
  }
  return {GridTime(std::chrono::sys_days(date).time_since_epoch() + hour + minute + within_minute)};
}

void decode_value(std::string_view bytes, Request& request) {
  const std::uint32_t last_byte = bytes.empty() ? 0 : read_integer(bytes, bytes.size() - 1, 1);
  switch (request.type) {
    case TypeId::interrogation:
      request.value = static_cast<float>(last_byte);
      return;
    case TypeId::single_command:
      request.value = static_cast<float>(last_byte & 1);
      break;
    case TypeId::double_command:
      request.value = static_cast<float>(last_byte & 3);
      break;
    case TypeId::set_point:
      request.value = std::bit_cast<float>(read_integer(bytes, 0, 4));
      break;
    default:
      return;
  }
  request.is_select = (last_byte & select_bit) != 0;
}

}  // namespace

Request decode_request(std::string_view bytes) {
  const std::uint32_t object_count =
      bytes.size() < header_size ? 0 : read_integer(bytes, 1, 1) & 0x7F;
  if (object_count == 0) {
    throw ProtocolError("malformed_frames",
                        fmt::format("an ASDU of {} bytes has no information object", bytes.size()));
  }
  const std::uint32_t cause_byte = read_integer(bytes, 2, 1);
  Request request{.bytes = std::string(bytes),
                  .type = to_id<TypeId>(read_integer(bytes, 0, 1)),
                  .cause = to_id<Cause>(cause_byte & ~(test_bit | negative_bit)),
                  .is_test = (cause_byte & test_bit) != 0,
                  .is_negative = (cause_byte & negative_bit) != 0,
                  .originator = static_cast<std::uint8_t>(read_integer(bytes, 3, 1)),
                  .common_address = static_cast<std::uint16_t>(read_integer(bytes, 4, 2))};
  const std::optional<Layout> layout = find_control_layout(request.type);
  if (!layout || object_count != 1) {
    return request;
  }
  if (bytes.size() != header_size + layout->get_object_size()) {
    throw ProtocolError(
        "malformed_frames",
        fmt::format("an ASDU of type {} must have {} bytes, got {}", to_index(request.type),
                    header_size + layout->get_object_size(), bytes.size()));
  }
  request.is_supported = true;
  request.type = layout->untimed_type;
  request.address = read_integer(bytes, header_size, address_size);
  decode_value(bytes.substr(header_size + address_size, layout->value_size), request);
  if (layout->has_time_tag) {
    request.time_tag = decode_time_tag(bytes.substr(bytes.size() - time_tag_size));
  }
  return request;
}

std::string encode_reply(const Request& request, std::uint16_t common_address, Cause cause,
                         bool is_negative) {
  std::string bytes = request.bytes.substr(0, 2);
  append_integer(
      bytes, to_index(cause) | (is_negative ? negative_bit : 0) | (request.is_test ? test_bit : 0),
      1);
  append_integer(bytes, request.originator, 1);
  const bool is_broadcast =
      request.common_address == broadcast_address && cause != Cause::unknown_common_address;
  append_integer(bytes, is_broadcast ? common_address : request.common_address, 2);
  return bytes.append(request.bytes, header_size);
}

AsduBuilder::AsduBuilder(TypeId type, Cause cause, std::uint16_t common_address,
                         std::uint8_t originator)
    : type_(type), cause_(cause) {
  append_integer(bytes_, to_index(type), 1);
  append_integer(bytes_, 0, 1);
  append_integer(bytes_, to_index(cause), 1);
  append_integer(bytes_, originator, 1);
  append_integer(bytes_, common_address, 2);
}

bool AsduBuilder::has_room_for(TypeId type, Cause cause) const {
  return type == type_ && cause == cause_ &&
         bytes_.size() + get_monitor_layout(type).get_object_size() <= max_asdu_size;
}

void AsduBuilder::add_object(std::uint32_t address, Value value, TimeTag time_tag) {
  ++bytes_[1];
  append_integer(bytes_, address, address_size);
  if (type_ == TypeId::measured_value) {
    append_integer(bytes_, std::bit_cast<std::uint32_t>(value.number), 4);
    append_integer(bytes_, to_index(value.quality), 1);
  } else {
    append_integer(bytes_, static_cast<std::uint32_t>(value.number) | to_index(value.quality), 1);
  }
  if (get_monitor_layout(type_).has_time_tag) {
    append_time_tag(bytes_, time_tag);
  }
}

}  // namespace zomara::iec104
