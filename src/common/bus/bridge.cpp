#include "common/bus/bridge.hpp"

#include <functional>

#include "common/bus/command_reader.hpp"
#include "common/bus/layout.hpp"
#include "common/protocol/packing.hpp"
#include "common/transport/scheduling.hpp"
#include "common/transport/wait.hpp"

namespace zomara {
namespace {

constexpr NodeId plant_node{Role::plant, 0};

/// The pause after a batch of commands, in which the next accumulates. In a large fleet, a datagram
/// for each command would queue for longer at the plant's host.
constexpr Duration command_batching_delay = 200us;

/// A command ends a wait at once. A relay that stops before that system call is as one that stops
/// before its decision, because the command expires.
constexpr Duration command_wait_timeout = 500ms;

}  // namespace

BusBridge::BusBridge(const NodeConfig& config)
    : layout_(map_bus_layout(config.runtime_directory)),
      unit_bus_(config.runtime_directory),
      lane_(BusNodes(config).get_lane(config.self)),
      clock_(config.runtime_directory),
      clock_filter_(generate_boot_id()),
      clock_channel_(config, Channel::clock, {}),
      frame_channel_(config, Channel::process_bus, GridTime::max(), {.use_receive_offload = true}),
      command_thread_(std::bind_front(&BusBridge::forward_commands, this)),
      unit_command_thread_(std::bind_front(&BusBridge::forward_unit_commands, this)),
      receive_thread_(std::bind_front(&BusBridge::receive_from_plant, this)) {}

CounterTotals BusBridge::get_counters() const {
  CounterTotals totals;
  clock_channel_.get_counters().add_to(totals);
  frame_channel_.get_counters().add_to(totals);
  return totals;
}

void BusBridge::receive_from_plant(const std::stop_token& stop) {
  set_thread_priority(ThreadPriority::process_bus);
  MonotonicTime next_request_time;
  while (!stop.stop_requested()) {
    if (clock_.get_now().monotonic >= next_request_time) {
      request_clock();
      next_request_time = clock_.get_now().monotonic + clock_request_period;
    }
    wait_until_readable({clock_channel_.get_descriptor(), frame_channel_.get_descriptor()},
                        next_request_time);
    clock_channel_.receive_payloads({}, std::bind_front(&BusBridge::handle_clock_response, this));
    receive_frames();
  }
}

void BusBridge::request_clock() {
  const Now now = clock_.get_now();
  const ClockExchange request = clock_filter_.make_request(
      get_boot_time(), clock_.is_synchronized() ? std::optional(now.grid) : std::nullopt);
  clock_channel_.queue_payload(now, plant_node, view_bytes(request));
  clock_channel_.flush_payloads(now);
}

bool BusBridge::handle_clock_response(NodeId sender, std::string_view payload) {
  const auto response = parse_struct<ClockExchange>(payload);
  if (sender != plant_node || !response) {
    return false;
  }
  const auto offset = clock_filter_.add_response(get_boot_time(), *response);
  if (!offset) {
    return false;
  }
  layout_->clock_offset_ns = offset->count();
  if (!std::exchange(has_clock_response_, true)) {
    const std::scoped_lock lock(frame_channel_mutex_);
    frame_channel_.set_start_time(clock_.get_now().grid);
  }
  return true;
}

void BusBridge::receive_frames() {
  {
    const std::scoped_lock lock(frame_channel_mutex_);
    frame_channel_.receive_payloads(clock_.get_now(),
                                    std::bind_front(&BusBridge::handle_frame_part, this));
  }
  if (std::exchange(is_announcement_due_, false)) {
    layout_->announce_sample(announced_time_);
  }
}

bool BusBridge::handle_frame_part(NodeId sender, std::string_view payload) {
  if (sender != plant_node) {
    return false;
  }
  if (const std::optional<UnitFrame> frame = parse_unit_frame(payload)) {
    unit_bus_.publish_frame(*frame, lane_);
    return true;
  }
  const std::optional<FramePart> part = parse_frame_part(payload);
  if (!part) {
    return false;
  }
  const GridTime time = to_grid_time(part->header.sample_ns);
  for (const FrameEntry& entry : part->entries) {
    layout_->write_reading(entry.feeder, time, entry.reading, lane_);
  }
  // Relays wake for the last part, and again for a part that it overtook. If the last part is lost,
  // they read the others from the ring at the next sample.
  if (part->header.part_index + 1 == part->header.part_count || time == announced_time_) {
    announced_time_ = std::max(announced_time_, time);
    // The other lane's copy of a frame of one part is the whole frame.
    is_announcement_due_ |=
        part->header.part_count > 1 || layout_->woken_sample_ns != part->header.sample_ns;
  }
  return true;
}

void BusBridge::forward_commands(const std::stop_token& stop) {
  set_thread_priority(ThreadPriority::process_bus);
  CommandReader reader(layout_, clock_, lane_);
  const std::stop_callback end_wait(stop, [this] { layout_->command_futex.wake_waiters(); });
  while (!stop.stop_requested()) {
    const std::vector<PackedCommand> commands = reader.take_commands(command_wait_timeout);
    if (!commands.empty()) {
      send_commands(commands);
      std::this_thread::sleep_for(command_batching_delay);
    }
  }
}

void BusBridge::forward_unit_commands(const std::stop_token& stop) {
  set_thread_priority(ThreadPriority::process_bus);
  const std::stop_callback end_wait(stop, [this] { unit_bus_.interrupt_waits(); });
  while (!stop.stop_requested()) {
    for (const ReceivedUnitCommand& received : unit_bus_.take_commands(command_wait_timeout)) {
      const std::scoped_lock lock(frame_channel_mutex_);
      const Now now = clock_.get_now();
      frame_channel_.queue_payload(now, plant_node, encode_unit_command(received.command));
      frame_channel_.flush_payloads(now);
    }
  }
}

void BusBridge::send_commands(const std::vector<PackedCommand>& commands) {
  const std::scoped_lock lock(frame_channel_mutex_);
  const Now now = clock_.get_now();
  for (const std::string& payload : encode_command_batches(commands)) {
    frame_channel_.queue_payload(now, plant_node, payload);
  }
  frame_channel_.flush_payloads(now);
}

}  // namespace zomara
