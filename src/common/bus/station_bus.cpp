#include "common/bus/station_bus.hpp"

#include <sys/mman.h>

#include <new>

#include "common/bus/shared_slot.hpp"
#include "common/core/prefetch.hpp"
#include "common/protocol/outbox.hpp"
#include "common/transport/shared_file.hpp"

namespace zomara {
namespace {

struct StationFrameHeader {
  std::uint32_t topic;
  std::uint32_t size;
  std::int64_t time_ns;
  std::int64_t published_ns;
};

struct StationFrame {
  StationFrameHeader header;
  std::array<char, (max_message_size + 7) / 8 * 8> payload;
};

}  // namespace

struct StationBusLayout {
  static constexpr std::uint64_t current_version = 1;
  /// A relay that reads every fourth sample misses no frame.
  static constexpr std::size_t ring_size = 8;

  std::atomic<std::uint64_t> version;
  std::atomic<std::uint64_t> total_count;
  std::array<std::atomic<std::uint64_t>, max_feeders_per_substation> frame_counts;
  std::array<std::atomic<std::int64_t>, StationKey::topic_count> newest_times_ns;
  /// By relay, so that each slot has one writer. A frame's stamp is its relay's count.
  std::array<std::array<SharedSlot<StationFrame>, ring_size>, max_feeders_per_substation> frames;
};

std::shared_ptr<StationBusLayout> map_station_bus(const std::filesystem::path& runtime_directory,
                                                  FeederId first_feeder) {
  return map_shared_file<StationBusLayout>(
      runtime_directory / ("station-bus-" + std::to_string(to_index(first_feeder))));
}

std::shared_ptr<StationBusLayout> allocate_station_bus() {
  // As with a mapped file, only the pages in use take memory.
  void* memory = mmap(nullptr, sizeof(StationBusLayout), PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) {
    throw std::bad_alloc();
  }
  return {static_cast<StationBusLayout*>(memory),
          [](StationBusLayout* layout) { munmap(layout, sizeof(StationBusLayout)); }};
}

StationBus::StationBus(std::shared_ptr<StationBusLayout> layout, std::uint32_t breaker_index,
                       std::size_t relay_count)
    : layout_(std::move(layout)),
      total_read_count_(layout_->total_count),
      breaker_index_(breaker_index),
      relay_count_(std::min(relay_count, max_feeders_per_substation)) {
  allocate_shared_pages(layout_.get(), offsetof(StationBusLayout, frames));
  allocate_shared_pages(&layout_->frames.at(breaker_index), sizeof layout_->frames[0]);
  std::ranges::copy(layout_->frame_counts, read_counts_.begin());
}

void StationBus::publish_message(GridTime now, const StationKey& key, const wire::Message& message,
                                 bool is_sending) {
  GridTime& received_time = received_times_.at(key.topic);
  received_time = std::max(received_time, key.time);
  std::atomic<std::int64_t>& newest_ns = layout_->newest_times_ns[key.topic];
  if (!is_sending || to_nanoseconds(key.time) <= newest_ns) {
    return;
  }
  StationFrame frame{{key.topic, static_cast<std::uint32_t>(message.ByteSizeLong()),
                      to_nanoseconds(key.time), to_nanoseconds(now)}};
  if (!message.SerializeToArray(frame.payload.data(), frame.payload.size())) {
    return;
  }
  const std::uint64_t count = layout_->frame_counts.at(breaker_index_) + 1;
  layout_->frames[breaker_index_][count % StationBusLayout::ring_size].write_value(
      static_cast<std::int64_t>(count), frame);
  layout_->frame_counts[breaker_index_] = count;
  ++layout_->total_count;
  // It is last, so a relay that stops on the way does not keep a neighbour from publishing.
  store_maximum(newest_ns, frame.header.time_ns);
}

bool StationBus::has_messages() const {
  prefetch_object(total_read_count_);
  prefetch_object(layout_->total_count);
  return layout_->total_count != total_read_count_;
}

void StationBus::receive_messages(GridTime now, const Handler& handle_message) {
  const std::uint64_t total_count = layout_->total_count;
  bool is_complete = true;
  for (std::size_t index = 0; index < relay_count_; ++index) {
    if (layout_->frame_counts[index] != read_counts_[index]) {
      is_complete &= receive_from_relay(now, index, handle_message);
    }
  }
  total_read_count_ = is_complete ? total_count : total_read_count_;
}

bool StationBus::receive_from_relay(GridTime now, std::size_t index,
                                    const Handler& handle_message) {
  constexpr std::size_t ring_size = StationBusLayout::ring_size;
  const std::uint64_t count = layout_->frame_counts[index];
  std::uint64_t& read_count = read_counts_[index];
  for (read_count = std::max(read_count, count - std::min(count, ring_size)); read_count < count;
       ++read_count) {
    const auto stamp = static_cast<std::int64_t>(read_count + 1);
    const SharedSlot<StationFrame>& slot = layout_->frames[index][stamp % ring_size];
    // Nearly every frame is one that the relay has received itself.
    std::array<std::uint64_t, sizeof(StationFrameHeader) / 8> words{};
    if (!slot.read_prefix(stamp, words)) {
      continue;
    }
    const auto header = std::bit_cast<StationFrameHeader>(words);
    if (header.topic >= StationKey::topic_count || header.size > max_message_size ||
        to_grid_time(header.time_ns) <= received_times_[header.topic]) {
      continue;
    }
    if (now < to_grid_time(header.published_ns) + transfer_time) {
      return false;
    }
    const std::optional<StationFrame> frame = slot.read_value(stamp);
    wire::Message message;
    if (frame && message.ParseFromArray(frame->payload.data(), static_cast<int>(header.size))) {
      received_times_[header.topic] = to_grid_time(header.time_ns);
      handle_message(header.topic, message);
    }
  }
  return true;
}

}  // namespace zomara
