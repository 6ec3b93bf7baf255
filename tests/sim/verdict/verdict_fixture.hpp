#pragma once

#include <algorithm>
#include <set>

#include <gmock/gmock.h>

#include "sim/verdict/verdict.hpp"

namespace zomara {

/// A 90 s run that holds every promise. Eight 10 MW feeders rank in id order, in two substations.
/// A 40 MW loss at 40 s opens the first four from 40.2 s, 10 ms apart.
class VerdictTest : public testing::Test {
 protected:
  using Kinds = std::set<std::string>;
  static constexpr TableVersion used_version{40};

  VerdictTest() {
    grid->substations = {{"S1"}, {"S2"}};
    scenario.grid = grid;
    scenario.duration_s = 90;
    scenario.events.push_back({.at_s = 40, .type = EventType::unit_trip});
    record.losses.push_back({40, "G1", 40});
    for (std::uint32_t index = 0; index < 8; ++index) {
      grid->feeders.push_back({.name = "F" + std::to_string(index), .peak_mw = 10});
      grid->feeders.back().substation = SubstationId{index / 4};
      grid->substations[index / 4].feeders.push_back(FeederId{index});
      record.fixed_stages.emplace_back();
      get_ranking().push_back({index + 1, FeederId{index}, RankingState::armed, 10, 1.0 * index});
    }
    for (std::uint32_t index = 0; index < 4; ++index) {
      add_opening(index, 40.2 + 0.01 * index);
    }
    for (int index = 0; index <= 4500; ++index) {
      record.frequency.push_back({index / 50.0, 50, 50, 50});
    }
    for (std::size_t second = 0; second < 90; ++second) {
      const auto time_s = static_cast<double>(second);
      record.tables.push_back({TableVersion{second + 1}, time_s - 0.2, time_s});
    }
  }

  void add_opening(std::uint32_t feeder, double time_s, double mw = 10) {
    record.breakers.push_back({time_s, time_s - 0.06, FeederId{feeder}, BreakerOperation::open, 1,
                               mw, TripMode::adaptive, used_version});
    record.log.push_back({FeederId{feeder}, 1, time_s + 0.1});
  }

  void add_fault(NodeId node, FaultType type, double start_s, double end_s = 90) {
    record.faults.push_back({start_s, end_s, node, type});
  }

  void isolate_relays(std::uint32_t first, std::uint32_t last, double start_s) {
    for (std::uint32_t index = first; index <= last; ++index) {
      add_fault({Role::relay, index}, FaultType::isolate, start_s);
    }
  }

  void set_frequency(double start_s, double end_s, double hz) {
    for (FrequencyRow& row : record.frequency) {
      row =
          start_s <= row.time_s && row.time_s < end_s ? FrequencyRow{row.time_s, hz, hz, hz} : row;
    }
  }

  void add_load_step(double time_s, double mw) {
    scenario.events.push_back({.at_s = time_s, .type = EventType::load_step, .mw = mw});
    std::ranges::stable_sort(scenario.events, {}, &ScenarioEvent::at_s);
  }

  std::vector<RankingRow>& get_ranking() { return record.rankings[used_version]; }

  /// Adds a correct view for each second, so that `record.views[i]` is received at i s.
  void add_views() {
    for (int second = 0; second < 90; ++second) {
      ViewRow view{1.0 * second, 1.0 * second, true, 1.0 * second};
      for (const BreakerRow& row : record.breakers) {
        if (row.time_s <= second && std::erase(view.open, row.feeder) == 0) {
          view.open.push_back(row.feeder);
        }
      }
      for (const FaultRow& fault : record.faults) {
        if (fault.node.role == Role::relay && fault.start_s <= second && second <= fault.end_s) {
          view.unknown.push_back(FeederId{fault.node.index});
        }
      }
      record.views.push_back(view);
    }
  }

  Kinds list_violation_kinds() {
    std::ranges::sort(record.breakers, {}, &BreakerRow::time_s);
    const bool has_views = !record.views.empty();
    if (!has_views) {
      add_views();
    }
    Kinds kinds;
    for (const Violation& violation : judge_run(scenario, record).violations) {
      kinds.insert(violation.kind);
    }
    if (!has_views) {
      record.views.clear();
    }
    return kinds;
  }

  std::shared_ptr<Grid> grid = std::make_shared<Grid>();
  Scenario scenario;
  RunRecord record;
};

}  // namespace zomara
