#include "common/bus/layout.hpp"

#include <bit>

#include "common/protocol/packing.hpp"
#include "common/transport/shared_file.hpp"

namespace zomara {

static_assert(sizeof(BackupCommand) == 32, "Its slots are shared between releases");
static_assert(offsetof(BusLayout, command_futex) - offsetof(BusLayout, gateway_futex) ==
                  cache_line_size,
              "The offsets of later fields are shared between releases");

namespace {

// Each block of feeders has its own ring, so a substation's readings of one sample share cache
// lines, and its whole ring shares pages.
std::size_t get_reading_index(FeederId feeder, GridTime time) {
  constexpr std::size_t block_size = 16;
  static_assert(max_feeder_count % block_size == 0);
  const auto sample_index = static_cast<std::size_t>(time.time_since_epoch() / sample_period);
  const std::size_t ring_start = to_index(feeder) / block_size * BusLayout::ring_size;
  return (ring_start + sample_index % BusLayout::ring_size) * block_size +
         to_index(feeder) % block_size;
}

/// A gateway of the previous release, which shares the file during an upgrade, writes a reading's
/// `extended_breaker_flags` only to a copy in the last lane, with this stamp.
std::int64_t get_extended_stamp(GridTime time) { return to_nanoseconds(time) + 1; }

void set_posted_bit(BusLayout::PostedBits& bits, std::size_t feeder) {
  bits.at(feeder / BusLayout::bits_per_word) |= 1ULL << (feeder % BusLayout::bits_per_word);
}

/// Clears `posted_bits`, and calls `visit` with each feeder that they had.
template <typename Visitor>
void take_posted_bits(BusLayout::PostedBits& posted_bits, Visitor visit) {
  for (std::size_t word_index = 0; word_index < posted_bits.size(); ++word_index) {
    auto& word = posted_bits[word_index];
    for (std::uint64_t bits = word == 0 ? 0 : word.exchange(0); bits != 0; bits &= bits - 1) {
      const std::size_t feeder = word_index * BusLayout::bits_per_word + std::countr_zero(bits);
      if (feeder < max_feeder_count) {
        visit(to_id<FeederId>(feeder));
      }
    }
  }
}

std::vector<PackedCommand> collect_commands(BusLayout& layout, std::size_t lane) {
  std::vector<PackedCommand> commands;
  take_posted_bits(layout.lanes.at(lane).posted_command_bits, [&](FeederId feeder) {
    if (const auto command = layout.read_command(feeder)) {
      commands.push_back(*command);
    }
  });
  return commands;
}

}  // namespace

void BusLayout::allocate_relay_pages(FeederId feeder) {
  const auto allocate_range = [](auto& first, auto& last) {
    allocate_shared_pages(&first,
                          reinterpret_cast<char*>(&last + 1) - reinterpret_cast<char*>(&first));
  };
  const std::size_t index = to_index(feeder);
  allocate_range(version, command_futex);
  allocate_range(commands.at(index), commands[index]);
  allocate_range(watchdog_times_ns[index], watchdog_times_ns[index]);
  allocate_range(backup_commands[index], backup_commands[index]);
  for (Lane& lane : lanes) {
    allocate_range(lane.posted_command_bits, lane.broadcasts);
    allocate_range(
        lane.readings[get_reading_index(feeder, GridTime())],
        lane.readings[get_reading_index(feeder, GridTime(int{ring_size - 1} * sample_period))]);
  }
  for (BackupLane& lane : backup_lanes) {
    allocate_range(lane.is_announced, lane.posted_relay_bits);
    allocate_range(lane.posted_breaker_bits[index], lane.posted_breaker_bits[index]);
  }
}

void BusLayout::write_reading(FeederId feeder, GridTime time, const Reading& reading,
                              std::size_t lane) {
  // Readers decode the sign of a zero load, so it must agree with the flags.
  Reading stored = encode_reading(reading);
  stored.breaker = reading.breaker;
  lanes.at(lane)
      .readings.at(get_reading_index(feeder, time))
      .write_value(to_nanoseconds(time), stored);
}

std::optional<Reading> BusLayout::read_reading(FeederId feeder, GridTime time) const {
  const std::size_t index = get_reading_index(feeder, time);
  for (const Lane& lane : lanes) {
    if (const auto reading = lane.readings.at(index).read_value(to_nanoseconds(time))) {
      return lanes.back()
          .readings[index]
          .read_value(get_extended_stamp(time))
          .value_or(decode_reading(*reading));
    }
  }
  return std::nullopt;
}

void BusLayout::announce_sample(GridTime time) {
  if (newest_sample_ns < to_nanoseconds(time)) {
    announcement_ns = to_nanoseconds(std::chrono::steady_clock::now());
  }
  if (store_maximum(newest_sample_ns, to_nanoseconds(time)) > to_nanoseconds(time)) {
    return;
  }
  for (WakeTree& tree : wake_trees) {
    tree.wake_members(get_wake_bit(time));
  }
  store_maximum(woken_sample_ns, to_nanoseconds(time));
}

void BusLayout::post_command(const PackedCommand& command) {
  const MonotonicTime now = std::chrono::steady_clock::now();
  commands.at(command.feeder).write_value(to_nanoseconds(now), command);
  for (Lane& lane : lanes) {
    set_posted_bit(lane.posted_command_bits, command.feeder);
  }
  command_futex.wake_waiters();
}

std::optional<PackedCommand> BusLayout::read_command(FeederId feeder) const {
  const SharedSlot<PackedCommand>& slot = commands.at(to_index(feeder));
  const std::optional<PackedCommand> command = slot.read_value(slot.get_stamp());
  return command && command->feeder == to_index(feeder) ? command : std::nullopt;
}

std::vector<PackedCommand> BusLayout::take_commands(Duration timeout, std::size_t lane) {
  const std::uint32_t count = command_futex.get_count();
  std::vector<PackedCommand> posted = collect_commands(*this, lane);
  if (!posted.empty() || backup_lanes.at(lane).is_announced) {
    return posted;
  }
  command_futex.wait_for_change(count, timeout);
  return collect_commands(*this, lane);
}

void BusLayout::post_backup_command(const BackupCommand& command, std::uint32_t breaker_index) {
  const std::size_t relay = to_index(command.relay);
  backup_commands.at(relay)
      .at(breaker_index)
      .write_value(to_nanoseconds(std::chrono::steady_clock::now()), command);
  for (BackupLane& lane : backup_lanes) {
    lane.posted_breaker_bits[relay] |= 1ULL << breaker_index;
    set_posted_bit(lane.posted_relay_bits, relay);
  }
}

void BusLayout::announce_backup_commands() {
  for (BackupLane& lane : backup_lanes) {
    lane.is_announced = true;
  }
  command_futex.wake_waiters();
}

std::vector<BackupCommand> BusLayout::take_backup_commands(std::size_t lane) {
  BackupLane& posted = backup_lanes.at(lane);
  std::vector<BackupCommand> taken;
  if (!posted.is_announced.exchange(false)) {
    return taken;
  }
  take_posted_bits(posted.posted_relay_bits, [&](FeederId relay) {
    for (std::uint64_t bits = posted.posted_breaker_bits[to_index(relay)].exchange(0); bits != 0;
         bits &= bits - 1) {
      const auto& slot = backup_commands[to_index(relay)][std::countr_zero(bits)];
      const std::optional<BackupCommand> command = slot.read_value(slot.get_stamp());
      if (command && command->relay == relay && to_index(command->feeder) < max_feeder_count) {
        taken.push_back(*command);
      }
    }
  });
  return taken;
}

bool BusLayout::publish_broadcast(std::size_t lane, std::uint32_t concentrator_index,
                                  GridTime stamp, std::string_view payload,
                                  std::uint32_t wake_rank) {
  if (concentrator_index >= max_concentrator_count || payload.size() > max_message_size) {
    return false;
  }
  const std::int64_t stamp_ns = to_nanoseconds(stamp);
  std::atomic<std::int64_t>& newest_ns = newest_broadcast_ns[concentrator_index];
  if (stamp_ns > newest_ns) {
    BroadcastBuffer broadcast{payload.size()};
    payload.copy(reinterpret_cast<char*>(&broadcast[1]), payload.size());
    lanes.at(lane).broadcasts[concentrator_index].write_value(stamp_ns, broadcast);
    if (store_maximum(newest_ns, stamp_ns) < stamp_ns && wake_rank > 0) {
      for (WakeTree& tree : wake_trees) {
        tree.wake_directly(WakeTree::get_rank_group(wake_rank, rank_count),
                           get_broadcast_bit(concentrator_index));
      }
    }
  }
  return true;
}

std::optional<Broadcast> BusLayout::read_broadcast(std::uint32_t concentrator_index, GridTime after,
                                                   BroadcastBuffer& buffer) const {
  static_assert(lane_count == 2);
  std::array slots = {&lanes[0].broadcasts.at(concentrator_index),
                      &lanes[1].broadcasts.at(concentrator_index)};
  if (slots[0]->get_stamp() < slots[1]->get_stamp()) {
    std::swap(slots[0], slots[1]);
  }
  // Every relay reads each broadcast with cold caches, so it copies only the words in use.
  const std::span<std::uint64_t> words(buffer);
  for (const SharedSlot<BroadcastBuffer>* slot : slots) {
    const std::int64_t stamp_ns = slot->get_stamp();
    if (stamp_ns > to_nanoseconds(after) && slot->read_prefix(stamp_ns, words.first(1)) &&
        words[0] <= max_message_size &&
        slot->read_prefix(stamp_ns, words.first(2 + words[0] / sizeof words[0]))) {
      return Broadcast{to_grid_time(stamp_ns),
                       view_bytes(buffer).substr(sizeof words[0], words[0])};
    }
  }
  return std::nullopt;
}

void BusLayout::notify_gateway() {
  if (!is_gateway_notified.exchange(true)) {
    gateway_futex.increment_count();
    gateway_futex.wake_sleepers(1);
  }
}

std::shared_ptr<BusLayout> map_bus_layout(const std::filesystem::path& runtime_directory) {
  return map_shared_file<BusLayout>(runtime_directory / "process-bus");
}

}  // namespace zomara
