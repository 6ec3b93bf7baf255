#include "devices/goose/frame.hpp"

#include <algorithm>

#include "common/core/error.hpp"
#include "common/core/ids.hpp"
#include "common/synchrophasor/framing.hpp"

namespace zomara {
namespace {

constexpr std::uint8_t pdu_tag = 0x61;
constexpr std::uint8_t all_data_tag = 0xab;
constexpr std::uint8_t simulation_bit = 0x80;
/// APPID, Length and two reserved fields, all of which Length includes.
constexpr std::size_t goose_header_size = 8;
constexpr std::size_t app_id_size = 2;
constexpr std::size_t min_frame_size = 60;
constexpr std::size_t max_reference_size = 129;

struct Element {
  std::uint8_t tag = 0;
  std::string_view content;
};

std::uint64_t to_unsigned(std::string_view bytes) {
  std::uint64_t value = 0;
  for (const char byte : bytes) {
    value = value << 8 | static_cast<std::uint8_t>(byte);
  }
  return value;
}

std::string_view take_bytes(std::string_view& bytes, std::size_t size) {
  if (size > bytes.size()) {
    throw InputError("a length of {} bytes exceeds the {} that remain", size, bytes.size());
  }
  return std::exchange(bytes, bytes.substr(size)).substr(0, size);
}

std::uint64_t take_unsigned(std::string_view& bytes, std::size_t size) {
  return to_unsigned(take_bytes(bytes, size));
}

Element take_element(std::string_view& bytes) {
  const auto tag = static_cast<std::uint8_t>(take_unsigned(bytes, 1));
  std::size_t size = take_unsigned(bytes, 1);
  if ((tag & 0x1f) == 0x1f || size == 0x80 || size > 0x84) {
    throw InputError("tag 0x{:02x} is extended, or its length is indefinite or over 4 bytes", tag);
  }
  size = size < 0x80 ? size : take_unsigned(bytes, size - 0x80);
  return {tag, take_bytes(bytes, size)};
}

/// Reads the fields of goosePdu, whose context tags ascend.
class PduReader {
 public:
  explicit PduReader(std::string_view bytes) : bytes_(bytes) {}

  bool has_field(std::uint8_t tag) const {
    return !bytes_.empty() && static_cast<std::uint8_t>(bytes_.front()) == tag;
  }

  std::string_view take_field(std::uint8_t tag, std::string_view name, std::size_t min_size,
                              std::size_t max_size) {
    if (!has_field(tag)) {
      throw InputError("{} is missing", name);
    }
    const std::string_view content = take_element(bytes_).content;
    if (content.size() < min_size || content.size() > max_size) {
      throw InputError("{} has {} bytes, expected {} to {}", name, content.size(), min_size,
                       max_size);
    }
    return content;
  }

  /// Some publishers omit the leading zero of a large value, so none is read as negative.
  std::uint32_t take_number(std::uint8_t tag, std::string_view name) {
    const std::uint64_t value = to_unsigned(take_field(tag, name, 1, 5));
    if (value > UINT32_MAX) {
      throw InputError("{} exceeds 32 bits", name);
    }
    return static_cast<std::uint32_t>(value);
  }

  bool take_optional_flag(std::uint8_t tag, std::string_view name) {
    return has_field(tag) && take_field(tag, name, 1, 1).front() != 0;
  }

 private:
  std::string_view bytes_;
};

bool has_children(DataTag tag) { return tag == DataTag::structure || tag == DataTag::array; }

/// Returns the number of values at the top level of `bytes`.
// NOLINTNEXTLINE(misc-no-recursion): `max_data_depth` bounds it.
std::size_t append_values(std::string_view bytes, int depth, std::vector<DataValue>& values) {
  if (depth > max_data_depth) {
    throw InputError("allData is nested over {} levels deep", max_data_depth);
  }
  std::size_t count = 0;
  for (; !bytes.empty(); ++count) {
    const Element element = take_element(bytes);
    const std::size_t index = values.size();
    values.push_back({DataTag{element.tag}});
    if (has_children(values[index].tag)) {
      const std::size_t child_count = append_values(element.content, depth + 1, values);
      values[index].child_count = child_count;
    } else {
      values[index].content = element.content;
    }
  }
  return count;
}

void append_element(std::string& bytes, std::uint8_t tag, std::string_view content) {
  append_integer(bytes, tag);
  if (content.size() > 0xff) {
    append_integer<std::uint8_t>(bytes, 0x82);
    append_integer<std::uint8_t>(bytes, content.size() >> 8);
  } else if (content.size() >= 0x80) {
    append_integer<std::uint8_t>(bytes, 0x81);
  }
  append_integer<std::uint8_t>(bytes, content.size());
  bytes += content;
}

void append_number(std::string& bytes, std::uint8_t tag, std::uint32_t value) {
  std::string content;
  append_integer<std::uint64_t>(content, value);
  append_element(bytes, tag, content.substr(content.size() - std::bit_width(value) / 8 - 1));
}

/// Encodes the first of `values` with its descendants, and removes them.
// NOLINTNEXTLINE(misc-no-recursion): `max_data_depth` bounds it.
void append_value(std::string& bytes, std::span<const DataValue>& values) {
  const DataValue& value = std::exchange(values, values.subspan(1)).front();
  std::string content = value.content;
  for (std::size_t child = 0; child < value.child_count && !values.empty(); ++child) {
    append_value(content, values);
  }
  append_element(bytes, to_index(value.tag), content);
}

}  // namespace

std::optional<GooseHeader> take_goose_header(std::string_view& bytes) try {
  GooseHeader header;
  for (MacAddress* address : {&header.destination.mac_address, &header.source}) {
    std::ranges::copy(take_bytes(bytes, address->size()), address->begin());
  }
  std::uint64_t ether_type = take_unsigned(bytes, 2);
  if (ether_type == vlan_ether_type) {
    const std::uint64_t tag = take_unsigned(bytes, 2);
    header.destination.vlan_id = tag & 0xfff;
    header.destination.vlan_priority = tag >> 13;
    ether_type = take_unsigned(bytes, 2);
  }
  header.destination.app_id = take_unsigned(bytes, app_id_size);
  header.has_simulation_bit = bytes.size() > 2 && (bytes[2] & simulation_bit) != 0;
  return ether_type == goose_ether_type ? std::optional(header) : std::nullopt;
} catch (const InputError&) {
  return std::nullopt;
}

GooseMessage decode_goose_message(std::string_view bytes) {
  const std::size_t length = take_unsigned(bytes, 2);
  take_bytes(bytes, 4);
  bytes = take_bytes(bytes, std::max(length, goose_header_size) - goose_header_size);
  PduReader reader(PduReader(bytes).take_field(pdu_tag, "goosePdu", 0, max_goose_frame_size));
  // The initializers run in order.
  return {.control_block = std::string(reader.take_field(0x80, "gocbRef", 1, max_reference_size)),
          .time_allowed_to_live_ms = reader.take_number(0x81, "timeAllowedToLive"),
          .data_set = std::string(reader.take_field(0x82, "datSet", 0, max_reference_size)),
          .go_id = std::string(
              reader.has_field(0x83) ? reader.take_field(0x83, "goID", 0, max_reference_size) : ""),
          .state_time = to_unsigned(reader.take_field(0x84, "t", 8, 8)),
          .state_number = reader.take_number(0x85, "stNum"),
          .sequence_number = reader.take_number(0x86, "sqNum"),
          .is_simulation = reader.take_optional_flag(0x87, "simulation"),
          .configuration_revision = reader.take_number(0x88, "confRev"),
          .needs_commissioning = reader.take_optional_flag(0x89, "ndsCom"),
          .entry_count = reader.take_number(0x8a, "numDatSetEntries"),
          .data = std::string(reader.take_field(all_data_tag, "allData", 0, max_goose_frame_size))};
}

std::vector<DataValue> decode_data_values(const GooseMessage& message) {
  std::vector<DataValue> values;
  if (const std::size_t count = append_values(message.data, 0, values);
      count != message.entry_count) {
    throw InputError("allData has {} entries, and numDatSetEntries is {}", count,
                     message.entry_count);
  }
  return values;
}

std::string encode_data_values(std::span<const DataValue> values) {
  std::string bytes;
  while (!values.empty()) {
    append_value(bytes, values);
  }
  return bytes;
}

std::string encode_goose_frame(const GooseHeader& header, const GooseMessage& message) {
  std::string fields;
  std::string state_time;
  append_integer(state_time, message.state_time);
  append_element(fields, 0x80, message.control_block);
  append_number(fields, 0x81, message.time_allowed_to_live_ms);
  append_element(fields, 0x82, message.data_set);
  append_element(fields, 0x83, message.go_id);
  append_element(fields, 0x84, state_time);
  append_number(fields, 0x85, message.state_number);
  append_number(fields, 0x86, message.sequence_number);
  append_number(fields, 0x87, message.is_simulation ? 1 : 0);
  append_number(fields, 0x88, message.configuration_revision);
  append_number(fields, 0x89, message.needs_commissioning ? 1 : 0);
  append_number(fields, 0x8a, message.entry_count);
  append_element(fields, all_data_tag, message.data);
  std::string pdu;
  append_element(pdu, pdu_tag, fields);

  const GooseAddress& address = header.destination;
  std::string frame(address.mac_address.begin(), address.mac_address.end());
  frame.append(header.source.begin(), header.source.end());
  append_integer(frame, vlan_ether_type);
  append_integer<std::uint16_t>(frame, address.vlan_priority << 13 | address.vlan_id);
  append_integer(frame, goose_ether_type);
  append_integer(frame, address.app_id);
  append_integer<std::uint16_t>(frame, goose_header_size + pdu.size());
  append_integer<std::uint32_t>(
      frame, header.has_simulation_bit ? std::uint32_t{simulation_bit} << 24 : 0);
  frame += pdu;
  frame.resize(std::max(frame.size(), min_frame_size));
  return frame;
}

std::uint64_t encode_utc_time(GridTime time) {
  // Hosts keep within 5 ms of UTC, which is 7 bits of the fraction.
  constexpr std::uint64_t accuracy_bit_count = 7;
  const std::uint64_t fraction = time.time_since_epoch() % 1s * (1 << 24) / 1s;
  return static_cast<std::uint64_t>(time.time_since_epoch() / 1s) << 32 | fraction << 8 |
         accuracy_bit_count;
}

}  // namespace zomara
