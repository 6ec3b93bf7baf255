#include "common/bus/unit_bus.hpp"

#include "common/bus/futex.hpp"
#include "common/bus/shared_slot.hpp"
#include "common/protocol/meter_reading.hpp"
#include "common/protocol/outbox.hpp"
#include "common/protocol/packing.hpp"
#include "common/transport/routes.hpp"
#include "common/transport/shared_file.hpp"

namespace zomara {
namespace {

constexpr std::int64_t unit_frame_format = -1;

struct UnitFrameHeader {
  std::int64_t format;  ///< `unit_frame_format`. A `FrameHeader` has a positive time here.
  std::int64_t sample_ns;
};

struct PackedUnitSample {
  UnitId unit;
  std::uint16_t status;
  std::uint16_t has_trip_command;
  float output_mw;
  float output_mvar;
  float offset_mw;
  float energy_mwh;
};

struct PackedUnitCommand {
  UnitId unit;
  std::uint32_t is_trip;
  float offset_mw;
  float held_mw;
  std::int64_t expiry_ns;
};

static_assert(sizeof(UnitFrameHeader) == 16 && sizeof(PackedUnitSample) == 24 &&
              sizeof(PackedUnitCommand) == 24);

/// A meter reads as far back as its message reaches, while a source writes as many newer samples.
constexpr std::size_t ring_size = std::size_t{2} * meter_history_length;

PackedUnitSample pack_entry(const UnitFrame::Entry& entry) {
  return {entry.unit,
          to_index(entry.sample.status),
          static_cast<std::uint16_t>(entry.sample.has_trip_command),
          entry.sample.output_mw,
          entry.sample.output_mvar,
          entry.sample.offset_mw,
          entry.sample.energy_mwh};
}

UnitSample unpack_sample(const PackedUnitSample& packed) {
  return {to_id<UnitStatus>(packed.status),
          packed.output_mw,
          packed.output_mvar,
          packed.offset_mw,
          packed.energy_mwh,
          packed.has_trip_command != 0};
}

PackedUnitCommand pack_unit_command(const UnitCommand& command) {
  return {command.unit, command.is_trip ? 1U : 0U, command.offset_mw, command.held_mw,
          to_nanoseconds(command.expiry)};
}

UnitCommand unpack_unit_command(const PackedUnitCommand& packed) {
  return {packed.unit, packed.is_trip != 0, packed.offset_mw, packed.held_mw,
          to_grid_time(packed.expiry_ns)};
}

std::size_t get_ring_index(GridTime time) {
  return static_cast<std::size_t>(time.time_since_epoch() / sample_period) % ring_size;
}

std::uint32_t get_unit_wake_bit(UnitId unit) { return 1U << (to_index(unit) % 32); }

}  // namespace

std::vector<std::string> encode_unit_frame(const UnitFrame& frame) {
  std::vector<std::string> payloads;
  for (const UnitFrame::Entry& entry : frame.entries) {
    if (payloads.empty() || payloads.back().size() + sizeof(PackedUnitSample) > max_message_size) {
      payloads.emplace_back(
          view_bytes(UnitFrameHeader{unit_frame_format, to_nanoseconds(frame.time)}));
    }
    payloads.back() += view_bytes(pack_entry(entry));
  }
  return payloads;
}

std::optional<UnitFrame> parse_unit_frame(std::string_view payload) {
  const auto header = consume_struct<UnitFrameHeader>(payload);
  if (!header || header->format != unit_frame_format || header->sample_ns <= 0 ||
      header->sample_ns % sample_period.count() != 0) {
    return std::nullopt;
  }
  UnitFrame frame{to_grid_time(header->sample_ns)};
  while (!payload.empty()) {
    const auto packed = consume_struct<PackedUnitSample>(payload);
    if (!packed || to_index(packed->unit) >= max_unit_count ||
        packed->status > to_index(UnitStatus::online)) {
      return std::nullopt;
    }
    frame.entries.push_back({packed->unit, unpack_sample(*packed)});
  }
  return frame;
}

std::string encode_unit_command(const UnitCommand& command) {
  return std::string(view_bytes(pack_unit_command(command)));
}

std::optional<UnitCommand> parse_unit_command(std::string_view payload) {
  const auto packed = parse_struct<PackedUnitCommand>(payload);
  return packed ? std::optional(unpack_unit_command(*packed)) : std::nullopt;
}

struct UnitBus::Layout {
  static constexpr std::uint64_t current_version = 2;

  struct UnitSlots {
    std::atomic<std::int64_t> newest_sample_ns;
    std::array<std::array<SharedSlot<PackedUnitSample>, ring_size>, lane_count> rings;
  };

  std::atomic<std::uint64_t> version;
  Futex futex;
  std::array<UnitSlots, max_unit_count> units;
  Futex command_futex;
  std::array<SharedSlot<PackedUnitCommand>, max_unit_count> commands;  ///< Stamped when posted.
};

UnitBus::UnitBus(const std::filesystem::path& runtime_directory)
    : layout_(map_shared_file<Layout>(runtime_directory / "unit-bus-2")),
      taken_stamps_(max_unit_count) {}

void UnitBus::publish_frame(const UnitFrame& frame, std::size_t lane) {
  const std::int64_t time_ns = to_nanoseconds(frame.time);
  std::uint32_t wake_mask = 0;
  for (const UnitFrame::Entry& entry : frame.entries) {
    if (entry.sample.status == UnitStatus::missing) {
      continue;
    }
    Layout::UnitSlots& slots = layout_->units.at(to_index(entry.unit));
    slots.rings.at(lane)[get_ring_index(frame.time)].write_value(time_ns, pack_entry(entry));
    // Both lanes wake the meter, because one may stop between storing the time and waking.
    store_maximum(slots.newest_sample_ns, time_ns);
    wake_mask |= get_unit_wake_bit(entry.unit);
  }
  if (wake_mask != 0) {
    layout_->futex.increment_count();
    layout_->futex.wake_sleepers(Futex::all_sleepers, wake_mask);
  }
}

GridTime UnitBus::wait_for_sample(UnitId unit, GridTime after, Duration timeout) const {
  const std::atomic<std::int64_t>& newest_ns = layout_->units.at(to_index(unit)).newest_sample_ns;
  const std::uint32_t count = layout_->futex.get_count();
  if (to_grid_time(newest_ns) <= after) {
    layout_->futex.wait_for_change(count, timeout, get_unit_wake_bit(unit));
  }
  return to_grid_time(newest_ns);
}

UnitSample UnitBus::read_sample(UnitId unit, GridTime time) const {
  for (const auto& ring : layout_->units.at(to_index(unit)).rings) {
    if (const auto packed = ring[get_ring_index(time)].read_value(to_nanoseconds(time))) {
      return unpack_sample(*packed);
    }
  }
  return {};
}

void UnitBus::post_command(GridTime now, const UnitCommand& command) {
  SharedSlot<PackedUnitCommand>& slot = layout_->commands.at(to_index(command.unit));
  slot.write_value(std::max(to_nanoseconds(now), slot.get_stamp() + 1), pack_unit_command(command));
  layout_->command_futex.wake_waiters();
}

void UnitBus::interrupt_waits() { layout_->command_futex.wake_waiters(); }

std::vector<ReceivedUnitCommand> UnitBus::take_commands(Duration timeout) {
  if (timeout > 0s) {
    layout_->command_futex.wait_for_change(command_count_, timeout);
  }
  std::vector<ReceivedUnitCommand> commands;
  const std::uint32_t count = layout_->command_futex.get_count();
  if (std::exchange(command_count_, count) == count) {
    return commands;
  }
  for (std::size_t unit = 0; unit < max_unit_count; ++unit) {
    const std::int64_t stamp = layout_->commands[unit].get_stamp();
    if (const auto packed = layout_->commands[unit].read_value(stamp);
        packed && std::exchange(taken_stamps_[unit], stamp) != stamp) {
      commands.push_back({unpack_unit_command(*packed), to_grid_time(stamp)});
    }
  }
  return commands;
}

}  // namespace zomara
