#include "devices/goose/subscriber.hpp"

#include <algorithm>
#include <functional>

#include "common/core/error.hpp"

namespace zomara {
namespace {

/// It outlasts the usual interval between two frames, so a lasting cause is one warning.
constexpr Duration warning_duration = 5s;

/// Returns the first two bytes of a bit string, whose bit 0 is the most significant.
std::optional<std::uint16_t> read_bits(const DataValue& value, std::size_t byte_count) {
  if (value.tag != DataTag::bit_string || value.content.size() != 1 + byte_count) {
    return std::nullopt;
  }
  return static_cast<std::uint8_t>(value.content[1]) << 8 |
         (byte_count > 1 ? static_cast<std::uint8_t>(value.content[2]) : 0);
}

/// Returns why a value with this quality must not be used, or an empty string.
std::string_view check_quality(const DataValue& quality) {
  constexpr std::array<std::pair<std::uint16_t, std::string_view>, 4> causes = {{
      {0xc000, "has invalid or questionable quality"},  // Bits 0 and 1.
      {0x0020, "is substituted"},                       // Bit 10.
      {0x0010, "has test quality"},
      {0x0008, "is blocked by an operator"},
  }};
  const std::optional<std::uint16_t> bits = read_bits(quality, 2);
  if (!bits) {
    return "has a q that is not a Quality";
  }
  const auto* const cause =
      std::ranges::find_if(causes, [&](const auto& item) { return (*bits & item.first) != 0; });
  return cause == causes.end() ? "" : cause->second;
}

InputReading read_value(const DataValue& value, std::string_view type) {
  if (type == "BOOLEAN" && value.tag == DataTag::boolean && value.content.size() == 1) {
    return {value.content[0] != 0 ? 1 : 0};
  }
  if (const std::optional<std::uint16_t> bits = read_bits(value, 1); bits && type == "Dbpos") {
    // 01 is open, and 10 is closed.
    const int position = *bits >> 14;
    if (position == 1 || position == 2) {
      return {.value = position - 1, .is_double_point = true};
    }
    return {.is_intermediate = position == 0,
            .error = position == 0 ? "is in the intermediate state" : "is in the bad state"};
  }
  if (type.starts_with("INT") &&
      (value.tag == DataTag::integer || value.tag == DataTag::unsigned_integer) &&
      !value.content.empty()) {
    std::uint32_t number = 0;
    for (const char byte : value.content) {
      number = number << 8 | static_cast<std::uint8_t>(byte);
    }
    const bool is_negative = value.tag == DataTag::integer && (value.content[0] & 0x80) != 0;
    return is_negative ? InputReading{.error = "is negative"} : InputReading{number};
  }
  return {.error = fmt::format("is not encoded as {}", type)};
}

}  // namespace

Subscriber::Subscriber(const std::vector<ControlBlock>& blocks) {
  for (const ControlBlock& block : blocks) {
    block_indexes_[{block.address.mac_address, block.address.app_id}].push_back(entries_.size());
    entries_.push_back({Subscription(block)});
  }
}

std::optional<Subscriber::Change> Subscriber::handle_frame(const ReceivedFrame& frame) {
  std::string_view bytes = frame.bytes;
  const std::optional<GooseHeader> header = take_goose_header(bytes);
  const auto indexes =
      header ? block_indexes_.find({header->destination.mac_address, header->destination.app_id})
             : block_indexes_.end();
  if (indexes == block_indexes_.end()) {
    return std::nullopt;
  }
  ReceivedMessage received{frame.time, frame.network_index, *header};
  if (frame.removed_vlan_id != 0) {
    received.header.destination.vlan_id = frame.removed_vlan_id;
  }
  try {
    received.message = decode_goose_message(bytes);
  } catch (const InputError& error) {
    record_rejection(entries_[indexes->second.front()], frame.time,
                     {RejectionCause::malformed, error.what()});
    return std::nullopt;
  }
  const auto index = std::ranges::find(indexes->second, received.message.control_block,
                                       [&](std::size_t item) -> const std::string& {
                                         return entries_[item].subscription.get_block().reference;
                                       });
  if (index == indexes->second.end()) {
    for (const std::size_t item : indexes->second) {
      entries_[item].other_reference = received.message.control_block;
      entries_[item].other_reference_time = frame.time;
    }
    return std::nullopt;
  }
  const Subscription::Result result = entries_[*index].subscription.handle_message(received);
  if (result.rejection) {
    record_rejection(entries_[*index], frame.time, *result.rejection);
  }
  return result.has_changed ? std::optional(Change{*index, result.gap_start}) : std::nullopt;
}

void Subscriber::record_rejection(Entry& entry, GridTime time, const Rejection& rejection) {
  ++entry.rejection_counts.at(to_index(rejection.cause));
  entry.rejection =
      fmt::format("{}: rejected a {} frame: {}", entry.subscription.get_block().reference,
                  rejection_cause_names.at(to_index(rejection.cause)), rejection.detail);
  entry.rejection_time = time;
}

RejectionCounts Subscriber::get_rejection_counts(
    std::span<const ControlBlock> excluded_blocks) const {
  RejectionCounts counts{};
  for (const Entry& entry : entries_) {
    if (!entry.rejection.empty() &&
        std::ranges::find(excluded_blocks, entry.subscription.get_block().reference,
                          &ControlBlock::reference) == excluded_blocks.end()) {
      std::ranges::transform(counts, entry.rejection_counts, counts.begin(), std::plus());
    }
  }
  return counts;
}

InputReading Subscriber::read_input(const GooseInput& input, GridTime now) const {
  const Entry& entry = entries_.at(input.value.block);
  const ControlBlock& block = entry.subscription.get_block();
  if (!entry.subscription.is_valid(now)) {
    if (now - entry.rejection_time <= warning_duration) {
      return {.error = entry.rejection};
    }
    return {.error = block.reference + ": no frame within timeAllowedToLive" +
                     (now - entry.other_reference_time <= warning_duration
                          ? "; a frame at its address has gocbRef " + entry.other_reference
                          : "")};
  }
  const std::vector<DataValue>& values = entry.subscription.get_values();
  const DataAttribute& attribute = block.attributes.at(input.value.attribute);
  std::string_view cause =
      input.quality_index ? check_quality(values.at(*input.quality_index)) : "";
  if (entry.subscription.has_unannounced_change(input.value.attribute) ||
      entry.subscription.has_unannounced_change(
          input.quality_index.value_or(input.value.attribute))) {
    cause = "is invalid: allData changed, and stNum did not";
  }
  InputReading reading = cause.empty() ? read_value(values[input.value.attribute], attribute.type)
                                       : InputReading{.error = std::string(cause)};
  if (!reading.value) {
    reading.error = attribute.reference + ' ' + reading.error;
  } else if (input.is_inverted) {
    reading.value = *reading.value == 0 ? 1 : 0;
  }
  return reading;
}

std::vector<std::string> Subscriber::list_warnings(
    GridTime now, const std::vector<std::string>& interfaces) const {
  std::vector<std::string> warnings;
  for (const Entry& entry : entries_) {
    if (now - entry.rejection_time <= warning_duration) {
      warnings.push_back(entry.rejection);
    }
  }
  for (std::size_t index = 0; index < interfaces.size(); ++index) {
    const auto entry = std::ranges::find_if(entries_, [&](const Entry& item) {
      return item.subscription.is_network_silent(index, now);
    });
    if (entry != entries_.end()) {
      warnings.push_back(fmt::format("{}: frames are missing on {}",
                                     entry->subscription.get_block().reference, interfaces[index]));
    }
  }
  return warnings;
}

}  // namespace zomara
