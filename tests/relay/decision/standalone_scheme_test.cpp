#include <gtest/gtest.h>

#include "relay/decision/protection.hpp"
#include "sim/plant/plant.hpp"
#include "support/modelled_grid.hpp"
#include "support/table_rows.hpp"

namespace zomara {
namespace {

struct CutOffCase {
  std::uint32_t unit = 0;
  double position_share = 0;  ///< The MW ranked before each relay, as a share of the loss.
  Duration pause_start{};     ///< From the loss.
  Duration pause_end{};
};

class CutOffRelay : public testing::Test, protected ModelledGrid {
 protected:
  static constexpr GridTime start_time{1000s};
  static constexpr GridTime loss_time = start_time + 2007ms;

  /// Returns how many cut-off relays, one in each substation, command a trip. The rest of the fleet
  /// sheds the whole loss when a round would.
  std::size_t count_trips(const CutOffCase& test_case) const {
    const double loss_mw = output_mw[test_case.unit];
    Plant plant(grid, {.seed = test_case.unit + 1, .output_mw = output_mw}, start_time);
    plant.schedule_event(loss_time, UnitTrip{UnitId{test_case.unit}});
    std::map<FeederId, Protection> relays;
    for (const Substation& substation : grid.substations) {
      const FeederId feeder = substation.feeders[0];
      Protection& relay = relays.emplace(feeder, ProtectionSettings{feeder}).first->second;
      relay.set_model(parse_model(substation.bus));
      relay.set_table(make_header(start_time),
                      make_armed_row(to_index(feeder), 50, test_case.position_share * loss_mw),
                      MonotonicTime(28s));
    }
    while (plant.get_time() < loss_time + 10s) {
      plant.advance_sample();
      const Now now{MonotonicTime(plant.get_time() - start_time), plant.get_time()};
      if ((now.grid - loss_time) / sample_period == 3) {
        shed_load(plant, loss_mw);
      }
      if (now.grid < loss_time + test_case.pause_start ||
          now.grid > loss_time + test_case.pause_end) {
        for (auto entry = relays.begin(); entry != relays.end();) {
          ProtectionOutput output;
          entry->second.handle_sample(now, plant.get_samples()[to_index(entry->first)], output);
          entry = output.trip ? relays.erase(entry) : std::next(entry);
        }
      }
    }
    return grid.substations.size() - relays.size();
  }

  /// Spreads the openings over the substations, and leaves breaker 0 of each closed.
  void shed_load(Plant& plant, double mw) const {
    for (std::size_t index = 0; mw > 1; ++index) {
      const std::size_t count = grid.substations.size();
      const FeederId feeder = grid.substations[index % count].feeders.at(1 + index / count);
      plant.command_breaker(plant.get_time(), {.feeder = feeder, .expiry = plant.get_time() + 1s});
      mw -= plant.get_feeder_mw(feeder);
    }
  }
};

TEST_F(CutOffRelay, OpensWithinSixtyPercentOfTheDeficitAndNotBeyondIt) {
  for (const std::uint32_t unit : {0, 1}) {
    EXPECT_EQ(count_trips({unit, 0.58}), grid.substations.size()) << "unit " << unit;
    EXPECT_EQ(count_trips({unit, 1.02}), 0) << "unit " << unit;
  }
}

TEST_F(CutOffRelay, AddsNoLateOpeningAfterAPause) {
  for (const Duration start : {-500ms, 50ms}) {
    for (const Duration end : {700ms, 3000ms}) {
      EXPECT_EQ(count_trips({0, 0.1, start, end}), 0)
          << "from " << to_seconds(start) << " to " << to_seconds(end) << " s";
    }
  }
}

}  // namespace
}  // namespace zomara
