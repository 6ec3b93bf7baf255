#include "common/bus/frame.hpp"

#include <cmath>

#include "common/core/grid.hpp"
#include "common/protocol/packing.hpp"

namespace zomara {

static_assert(sizeof(FrameHeader) == 16 && sizeof(FrameEntry) == 20);
static_assert(sizeof(PackedCommand) == 40 && sizeof(ClockExchange) == 24);
static_assert(max_frame_entry_count >= max_feeders_per_substation);

namespace {

bool is_open_without_load(const Reading& reading) {
  return unpack_breaker(reading.breaker).is_open && reading.load_mw == 0;
}

}  // namespace

Reading encode_reading(Reading reading) {
  if (is_open_without_load(reading)) {
    reading.load_mw = (reading.breaker & unexplained_opening_flag) != 0 ? -0.0F : 0.0F;
  }
  reading.breaker &= ~extended_breaker_flags;
  return reading;
}

Reading decode_reading(Reading reading) {
  if (is_open_without_load(reading) && std::signbit(reading.load_mw)) {
    reading.load_mw = 0;
    reading.breaker |= unexplained_opening_flag;
  }
  return reading;
}

std::string encode_frame_part(const FramePart& part) {
  std::string payload(view_bytes(part.header));
  payload.reserve(payload.size() + part.entries.size() * sizeof(FrameEntry));
  for (const FrameEntry& entry : part.entries) {
    payload += view_bytes(FrameEntry{entry.feeder, encode_reading(entry.reading)});
  }
  return payload;
}

std::optional<FramePart> parse_frame_part(std::string_view payload) {
  const auto header = consume_struct<FrameHeader>(payload);
  if (!header || header->sample_ns <= 0 || header->sample_ns % sample_period.count() != 0 ||
      header->part_index >= header->part_count) {
    return std::nullopt;
  }
  FramePart part{*header};
  part.entries.reserve(payload.size() / sizeof(FrameEntry));
  while (!payload.empty()) {
    const auto entry = consume_struct<FrameEntry>(payload);
    if (!entry || to_index(entry->feeder) >= max_feeder_count ||
        (entry->reading.breaker & extended_breaker_flags) != 0) {
      return std::nullopt;
    }
    part.entries.push_back({entry->feeder, decode_reading(entry->reading)});
  }
  return part;
}

PackedCommand pack_command(const BreakerCommand& command, GridTime sample_time) {
  return {.feeder = to_index(command.feeder),
          .operation = to_index(command.operation),
          .mode = to_index(command.mode),
          .may_close_unobserved = static_cast<std::uint16_t>(command.may_close_unobserved),
          .operation_count = command.operation_count,
          .table_version = to_index(command.table_version),
          .expiry_ns = to_nanoseconds(command.expiry),
          .sample_ns = to_nanoseconds(sample_time)};
}

std::optional<BreakerCommand> unpack_command(const PackedCommand& packed) {
  if (packed.operation > to_index(BreakerOperation::close) ||
      packed.mode > to_index(TripMode::operator_command)) {
    return std::nullopt;
  }
  return BreakerCommand{.feeder = to_id<FeederId>(packed.feeder),
                        .operation = to_id<BreakerOperation>(packed.operation),
                        .mode = to_id<TripMode>(packed.mode),
                        .table_version = to_id<TableVersion>(packed.table_version),
                        .operation_count = packed.operation_count,
                        .expiry = to_grid_time(packed.expiry_ns),
                        .may_close_unobserved = packed.may_close_unobserved != 0};
}

std::vector<std::string> encode_command_batches(const std::vector<PackedCommand>& commands) {
  std::vector<std::string> payloads;
  for (std::size_t index = 0; index < commands.size(); ++index) {
    if (index % max_batch_command_count == 0) {
      payloads.emplace_back();
    }
    payloads.back().append(view_bytes(commands[index]));
  }
  return payloads;
}

std::vector<PackedCommand> parse_command_batch(std::string_view payload) {
  std::vector<PackedCommand> commands;
  while (const auto command = consume_struct<PackedCommand>(payload)) {
    commands.push_back(*command);
  }
  if (!payload.empty()) {
    commands.clear();
  }
  return commands;
}

}  // namespace zomara
