#include "common/core/error.hpp"
#include "common/input/files.hpp"
#include "common/protocol/packing.hpp"
#include "devices/goose/publisher.hpp"
#include "devices/goose/subscriber.hpp"
#include "devices/scl/scd_file.hpp"
#include "fuzz/targets.hpp"

namespace zomara {
namespace {

using Seeds = std::vector<std::string>;

const ControlBlock block{.reference = "G",
                         .data_set = "S",
                         .entry_count = 3,
                         .attributes = {{"Pos", "Struct", 2},
                                        {"Pos.stVal", "Dbpos"},
                                        {"Pos.q", "Quality"},
                                        {"OpCnt.stVal", "INT32"},
                                        {"Loc.stVal", "BOOLEAN"}}};

void check_round_trip(std::string_view bytes) {
  const std::optional<GooseHeader> header = take_goose_header(bytes);
  try {
    const GooseMessage message = decode_goose_message(bytes);
    const std::string frame = encode_goose_frame(header.value_or(GooseHeader()), message);
    bytes = frame;
    take_goose_header(bytes);
    check_property(decode_goose_message(bytes) == message,
                   "a decoded message can be encoded again");
  } catch (const InputError&) {
    return;
  }
}

/// The input is a series of frames. Each follows a byte with its network and delay, and its size.
bool run_goose_frames(std::string_view input) {
  Subscriber subscriber({block});
  GridTime now{1000s};
  bool has_value = false;
  while (const auto prefix = consume_struct<std::array<std::uint8_t, 2>>(input)) {
    const auto [timing, size] = *prefix;
    const std::string_view frame = input.substr(0, size);
    input.remove_prefix(frame.size());
    check_round_trip(frame);
    now += timing * 10ms;
    subscriber.handle_frame({now, timing % 2U, std::string(frame)});
    for (const std::size_t index : {1, 3, 4}) {
      const InputReading reading = subscriber.read_input({{0, index}, 2}, now);
      check_property(reading.value.has_value() == reading.error.empty(),
                     "a point has a value or a cause");
      has_value |= reading.value.has_value();
    }
    subscriber.list_warnings(now, {"a", "b"});
  }
  return has_value;
}

Seeds make_goose_seeds() {
  const std::vector<DataValue> values = {{DataTag::structure, "", 2},
                                         {DataTag::bit_string, "\6\x40"},
                                         {DataTag::bit_string, {3, 0, 0}},
                                         {DataTag::integer, "\1"},
                                         {DataTag::boolean, "\1"}};
  std::string seed;
  for (const std::uint32_t number : {1, 2, 4}) {
    const std::string frame = encode_goose_frame({}, {.control_block = "G",
                                                      .time_allowed_to_live_ms = 1000,
                                                      .data_set = "S",
                                                      .state_number = number,
                                                      .entry_count = 3,
                                                      .data = encode_data_values(values)});
    seed += {static_cast<char>(number), static_cast<char>(frame.size())};
    seed += frame;
  }
  return {seed};
}

bool run_scd(std::string_view input) {
  try {
    ScdFile file(std::string(input), "fuzz.scd");
    file.list_control_blocks("BAY1CTRL/XCBR1.Pos");
    for (const ControlBlock* publication : file.list_control_blocks("SHEDUFLS/PTRC1.Tr")) {
      check_publication(*publication);
    }
    return true;
  } catch (const InputError&) {
    return false;
  }
}

Seeds make_scd_seeds() {
  return {read_file(ZOMARA_SOURCE_DIRECTORY "/examples/small-island/harbour.scd")};
}

}  // namespace

std::vector<FuzzTarget> list_goose_targets() {
  return {{"goose_frames", run_goose_frames, make_goose_seeds}, {"scd", run_scd, make_scd_seeds}};
}

}  // namespace zomara
