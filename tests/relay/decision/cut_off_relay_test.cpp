#include <gtest/gtest.h>

#include "common/core/random.hpp"
#include "relay/decision/protection.hpp"
#include "sim/plant/plant.hpp"
#include "support/modelled_grid.hpp"
#include "support/table_rows.hpp"

namespace zomara {
namespace {

/// Times count from the loss.
struct CutOffCase {
  std::vector<std::pair<Duration, PlantEvent>> events;
  double shed_mw = 0;  ///< By the rest of the fleet.
  Duration shed_delay = 60ms;
  Duration pause_start{};
  Duration pause_end{};
  Duration table_age{};
  Duration duration = 10s;
  double frequency_resolution_hz = 0;
};

class CutOffRelay : public testing::Test, protected ModelledGrid {
 protected:
  static constexpr GridTime start_time{1000s};
  GridTime loss_time = start_time + 3007ms;

  /// The slowest breaker is open 2 s after the loss.
  static constexpr Duration deadline = 1900ms;

  CutOffCase make_trip(std::uint32_t unit) const {
    return {{{0s, UnitTrip{UnitId{unit}}}}, output_mw[unit]};
  }

  CutOffCase make_trip_in_fault(std::uint32_t unit) const {
    CutOffCase trip = make_trip(unit);
    trip.events.emplace_back(-100ms, VoltageSag{BusId{9}, 0.3, -20, 0.25});
    return trip;
  }

  /// No neighbour backs it up.
  Protection make_relay(FeederId feeder, double preceding_mw, Duration table_age = {}) const {
    Protection relay({.feeder = feeder,
                      .breaker_index = grid[feeder].breaker_index,
                      .options = {.backup_trip = false}});
    relay.set_model(parse_model(grid[feeder].bus));
    relay.set_table(make_header(start_time - table_age),
                    make_armed_row(to_index(feeder), 50, preceding_mw), MonotonicTime(28s));
    return relay;
  }

  /// Removes the relays that command a trip at the newest sample, and returns their commands.
  static std::vector<BreakerCommand> deliver_samples(const Plant& plant,
                                                     std::map<FeederId, Protection>& relays) {
    const Now now{MonotonicTime(plant.get_time() - start_time), plant.get_time()};
    std::vector<BreakerCommand> commands;
    for (auto entry = relays.begin(); entry != relays.end();) {
      ProtectionOutput output;
      entry->second.handle_sample(now, plant.get_samples()[to_index(entry->first)], output);
      entry = output.trip ? relays.erase(entry) : std::next(entry);
      if (output.trip) {
        commands.push_back(output.trip->command);
      }
    }
    return commands;
  }

  /// Returns how many cut-off relays, one in each substation, command a trip.
  std::size_t count_trips(const CutOffCase& test_case, double preceding_mw) const {
    Plant plant(
        grid,
        {.output_mw = output_mw, .frequency_resolution_hz = test_case.frequency_resolution_hz},
        start_time);
    for (const auto& [delay, event] : test_case.events) {
      plant.schedule_event(loss_time + delay, event);
    }
    std::map<FeederId, Protection> relays;
    for (const Substation& substation : grid.substations) {
      const FeederId feeder = substation.feeders[0];
      relays.emplace(feeder, make_relay(feeder, preceding_mw, test_case.table_age));
    }
    while (plant.get_time() < loss_time + test_case.duration) {
      plant.advance_sample();
      const Duration age = plant.get_time() - loss_time;
      if (age >= test_case.shed_delay && age < test_case.shed_delay + sample_period) {
        shed_load(plant, test_case.shed_mw);
      }
      if (age < test_case.pause_start || age > test_case.pause_end) {
        deliver_samples(plant, relays);
      }
    }
    return grid.substations.size() - relays.size();
  }

  /// The order spreads openings over the substations, and omits breaker 0 of each.
  FeederId get_ranked_feeder(std::size_t index) const {
    const std::size_t count = grid.substations.size();
    return grid.substations[index % count].feeders.at(1 + index / count);
  }

  void shed_load(Plant& plant, double mw) const {
    for (std::size_t index = 0; mw > 1; ++index) {
      const FeederId feeder = get_ranked_feeder(index);
      plant.command_breaker(plant.get_time(), {.feeder = feeder, .expiry = plant.get_time() + 1s});
      mw -= plant.get_feeder_mw(feeder);
    }
  }

  void expect_local_action_in_order(CutOffCase test_case) const {
    EXPECT_EQ(count_trips(test_case, 1.02 * test_case.shed_mw), 0) << test_case.shed_mw << " MW";
    test_case.duration = std::min(test_case.duration, deadline);
    EXPECT_EQ(count_trips(test_case, 0.58 * test_case.shed_mw), grid.substations.size())
        << test_case.shed_mw << " MW";
  }

  /// Returns the load that opens when every relay is cut off, and every tenth has crashed.
  double sum_blackout_shed_mw(const CutOffCase& test_case) const {
    Plant plant(grid, {.output_mw = output_mw}, start_time);
    for (const auto& [delay, event] : test_case.events) {
      plant.schedule_event(loss_time + delay, event);
    }
    std::map<FeederId, Protection> relays;
    double preceding_mw = 0;
    for (std::size_t index = 0; preceding_mw < 1.4 * test_case.shed_mw; ++index) {
      const FeederId feeder = get_ranked_feeder(index);
      if (index % 10 != 5) {
        relays.emplace(feeder, make_relay(feeder, preceding_mw));
      }
      preceding_mw += plant.get_feeder_mw(feeder);
    }
    double shed_mw = 0;
    while (plant.get_time() < loss_time + test_case.duration) {
      plant.advance_sample();
      for (const BreakerCommand& command : deliver_samples(plant, relays)) {
        plant.command_breaker(plant.get_time(), command);
        shed_mw += plant.get_feeder_mw(command.feeder);
      }
    }
    return shed_mw;
  }
};

TEST_F(CutOffRelay, OpensWithinSixtyPercentOfTheDeficitAndNotBeyondIt) {
  for (const Duration uptime : {2007ms, 3007ms}) {
    loss_time = start_time + uptime;
    for (const std::uint32_t unit : {0, 1, 2, 3, 4, 5}) {
      CutOffCase trip = make_trip(unit);
      trip.shed_delay = trip.shed_mw > 80 ? 60ms : 260ms;
      expect_local_action_in_order(trip);
    }
  }
}

// The fleet replaces silent relays after this time, so a later opening would shed their load twice.
TEST_F(CutOffRelay, ActsEarlyWithOldTelemetryOrRoundedFrequency) {
  CutOffCase trip = make_trip(0);
  trip.duration = 1020ms;
  trip.table_age = 15s;
  expect_local_action_in_order(trip);
  trip.table_age = 0s;
  trip.frequency_resolution_hz = 0.01;
  expect_local_action_in_order(trip);
}

TEST_F(CutOffRelay, StaysClosedInSagsAndLoadRejections) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Random random(seed);
    const auto bus = to_id<BusId>(random.draw_index(grid.buses.size()));
    const VoltageSag sag{bus, random.draw_uniform(0.7, 0.98), random.draw_uniform(-20, 20),
                         random.draw_uniform(0.06, 0.5)};
    for (const PlantEvent& event : {PlantEvent(sag), PlantEvent(LoadStep{bus, -3.0 * seed})}) {
      EXPECT_EQ(count_trips({.events = {{0s, event}}, .duration = deadline}, 0), 0)
          << "seed " << seed;
    }
  }
}

TEST_F(CutOffRelay, StaysClosedWhenLoadDropsAndReturns) {
  for (const Duration dead_time : {300ms, 1000ms, 2500ms}) {
    const CutOffCase autoreclose{
        {{0s, LoadStep{BusId{9}, -50}}, {dead_time, LoadStep{BusId{9}, 50}}}};
    EXPECT_EQ(count_trips(autoreclose, 0), 0) << to_seconds(dead_time) << " s";
  }
}

TEST_F(CutOffRelay, StaysClosedInAForcedOscillation) {
  for (const double period_s : {0.7, 1.3, 3.0}) {
    EXPECT_EQ(count_trips({{{0s, ForcedOscillation{BusId{8}, 0.1, period_s, 20}}}}, 0), 0)
        << period_s << " s";
  }
}

TEST_F(CutOffRelay, AddsNoLateOpeningAfterAPause) {
  CutOffCase trip = make_trip(0);
  for (const Duration start : {-500ms, 50ms}) {
    for (const Duration end : {700ms, 3000ms}) {
      trip.pause_start = start;
      trip.pause_end = end;
      EXPECT_EQ(count_trips(trip, 0.1 * trip.shed_mw), 0)
          << "from " << to_seconds(start) << " to " << to_seconds(end) << " s";
    }
  }
}

TEST_F(CutOffRelay, FleetWithNoNetworkShedsWithinTolerance) {
  for (const std::uint32_t unit : {0, 1, 2, 3, 4, 5}) {
    const CutOffCase trip = make_trip(unit);
    EXPECT_NEAR(sum_blackout_shed_mw(trip) / trip.shed_mw, 1, 0.1) << "unit " << unit;
  }
}

TEST_F(CutOffRelay, FleetWithNoNetworkCompletesAShedAfterALineFault) {
  for (const std::uint32_t unit : {0, 1, 2, 3, 4, 5}) {
    const CutOffCase trip = make_trip_in_fault(unit);
    EXPECT_NEAR(sum_blackout_shed_mw(trip) / trip.shed_mw, 1, 0.1) << "unit " << unit;
  }
}

// The fleet waits for the clearing, so it can open after a relay has taken it for absent.
TEST_F(CutOffRelay, OpensWithinATripInsideADeepLineFaultAndNotBeyondIt) {
  std::size_t case_count = 0;
  std::map<double, std::size_t> trip_counts{{0.3, 0}, {0.58, 0}, {1.02, 0}};
  for (const std::uint32_t unit : {0, 2, 4}) {
    CutOffCase trip = make_trip_in_fault(unit);
    trip.shed_delay = 350ms;
    trip.duration = deadline;
    case_count += grid.substations.size();
    for (auto& [share, trip_count] : trip_counts) {
      trip_count += count_trips(trip, share * trip.shed_mw);
    }
  }
  EXPECT_EQ(trip_counts[0.3], case_count);
  EXPECT_EQ(trip_counts[0.58], case_count);
  EXPECT_EQ(trip_counts[1.02], 0);
}

}  // namespace
}  // namespace zomara
