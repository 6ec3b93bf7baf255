#pragma once

#include <gmock/gmock.h>

#include "common/bus/publisher.hpp"
#include "common/bus/subscriber.hpp"
#include "support/test_nodes.hpp"
#include "support/wait_until.hpp"

namespace zomara {

/// A plant on host 0. Feeder 0's relay is there too, and all others are on host 1.
class BusFixture : public testing::Test {
 protected:
  static constexpr NodeId plant_id{Role::plant, 0};
  static constexpr NodeId bridge_id{Role::bus, 1};
  static constexpr NodeId second_bridge_id{Role::bus, 2};
  static constexpr std::uint32_t last_feeder = 3 * max_feeders_per_substation - 1;

  BusFixture() {
    nodes.add_node(plant_id);
    nodes.add_node(bridge_id, 1);
    nodes.add_node(second_bridge_id, 1);
    for (std::uint32_t feeder = 0; feeder <= last_feeder; ++feeder) {
      nodes.add_node({Role::relay, feeder}, feeder == 0 ? 0 : 1);
    }
    start_publisher();
    sample_time = floor_to_sample(publisher->get_now().grid);
  }

  void start_publisher(GridTime minimum_time = {}) {
    publisher.emplace(nodes.make_config(plant_id), grid, minimum_time);
  }

  BusSubscriber make_subscriber(std::uint32_t feeder) const {
    NodeConfig config = nodes.make_config({Role::relay, feeder});
    config.substation_feeders = grid[grid.feeders[feeder].substation].feeders;
    return BusSubscriber(config);
  }

  /// Each feeder's load is its index plus 1.
  void publish_samples(int count = 1) {
    for (int index = 0; index < count; ++index) {
      sample_time += sample_period;
      std::vector<Sample> samples;
      for (std::uint32_t feeder = 0; feeder <= last_feeder; ++feeder) {
        samples.push_back({sample_time, 49.5, 0.75, feeder + 1.0, breakers});
      }
      publisher->publish_samples(samples);
    }
  }

  std::vector<GridTime> read_sample_times(BusSubscriber& subscriber) const {
    std::vector<GridTime> times;
    while (const std::optional<Sample> sample = subscriber.read_sample(sample_time)) {
      times.push_back(sample->time);
    }
    return times;
  }

  std::vector<ReceivedCommand> wait_for_commands() {
    std::vector<ReceivedCommand> commands;
    wait_until([&] { return !(commands = publisher->take_commands()).empty(); });
    return commands;
  }

  TestNodes nodes;
  Grid grid = make_bus_grid(3, max_feeders_per_substation);
  std::vector<BreakerState> breakers = std::vector<BreakerState>(max_feeders_per_substation);
  std::optional<BusPublisher> publisher;
  GridTime sample_time;
};

}  // namespace zomara
