#pragma once

#include <array>
#include <filesystem>
#include <functional>
#include <memory>

#include "common/core/station_key.hpp"
#include "common/protocol/message.pb.h"

namespace zomara {

struct StationBusLayout;

/// The memory that the relays of one substation share. They always run on one host.
std::shared_ptr<StationBusLayout> map_station_bus(const std::filesystem::path& runtime_directory,
                                                  FeederId first_feeder);

/// The same, for relays in one process.
std::shared_ptr<StationBusLayout> allocate_station_bus();

/// One relay's end of its substation's station bus, on which relays pass on what concentrators have
/// sent them. It is lock-free and may lose messages.
class StationBus {
 public:
  using Handler = std::function<void(std::uint32_t topic, const wire::Message& message)>;

  /// A message is unreadable for this long: the longest transfer time of a switched station bus.
  static constexpr Duration transfer_time = 5ms;

  /// The relay reads only what is published from now on, at a breaker index below `relay_count`.
  StationBus(std::shared_ptr<StationBusLayout> layout, std::uint32_t breaker_index,
             std::size_t relay_count = max_feeders_per_substation);

  /// Call it for each message that the relay may pass on. It publishes `message` unless a neighbour
  /// has, or `is_sending` is false.
  void publish_message(GridTime now, const StationKey& key, const wire::Message& message,
                       bool is_sending = true);

  /// Passes each new message that the relay has not received itself to `handle_message`.
  void receive_messages(GridTime now, const Handler& handle_message);

  /// Whether `receive_messages` has anything to read. It costs one load.
  bool has_messages() const;

 private:
  /// Returns false if a message is still in transfer.
  bool receive_from_relay(GridTime now, std::size_t index, const Handler& handle_message);

  std::shared_ptr<StationBusLayout> layout_;
  std::uint64_t total_read_count_ = 0;
  std::uint32_t breaker_index_;
  std::size_t relay_count_;
  std::array<std::uint64_t, max_feeders_per_substation> read_counts_{};
  std::array<GridTime, StationKey::topic_count> received_times_{};
};

}  // namespace zomara
