#pragma once

#include <gmock/gmock.h>

#include "coordinator/iec104/station_cluster.hpp"

namespace zomara::iec104 {

// Causes of transmission.
inline constexpr int confirmed = 7;
inline constexpr int terminated = 10;
inline constexpr int negative = 0x40;
inline constexpr int refused = confirmed | negative;

inline constexpr std::uint32_t first_position_address = 1'000'001;

class StationFixture : public testing::Test, public StationCluster {
 protected:
  void open_breakers(std::uint32_t first, std::uint32_t count) {
    for (std::uint32_t feeder = first; feeder < first + count; ++feeder) {
      open_breaker(FeederId{feeder});
    }
  }

  /// Returns the feeder of each time-tagged position.
  static std::vector<std::uint32_t> list_event_feeders(const TestConnection& connection) {
    std::vector<std::uint32_t> feeders;
    for (const ReceivedObject& event : connection.list_objects(31)) {
      feeders.push_back(event.address - first_position_address);
    }
    return feeders;
  }

  std::string make_present_time_tag(Duration offset = {}) const {
    return make_time_tag(static_cast<int>((now.grid + offset - GridTime(1'800'000'000s)) / 1s));
  }
};

}  // namespace zomara::iec104
