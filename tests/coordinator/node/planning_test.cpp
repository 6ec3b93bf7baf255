#include <set>

#include <gtest/gtest.h>

#include "common/core/random.hpp"
#include "common/input/grid_files.hpp"
#include "coordinator/state/table_archive.hpp"
#include "coordinator/tables/ranking.hpp"
#include "coordinator/tables/unit_tracker.hpp"

namespace zomara {
namespace {

/// Returns the RMS error of the filtered output over that of the telemetry.
double compute_error_ratio(double ramp_mw_per_s) {
  const Grid grid{.units = {{.max_mw = 200}}};
  UnitTracker tracker(grid);
  Random random(1);
  double filtered_square_sum = 0;
  double raw_square_sum = 0;
  for (int second = 1; second <= 6'000; ++second) {
    const GridTime time(second * 1s);
    const double true_mw = 100 + ramp_mw_per_s * std::abs(second % 60 - 30);
    wire::UnitTelemetry telemetry;
    telemetry.set_measured_ns(to_nanoseconds(time));
    telemetry.add_is_online(true);
    telemetry.add_output_mw(static_cast<float>(true_mw * (1 + 0.005 * random.draw_normal())));
    tracker.add_telemetry(time, telemetry);
    filtered_square_sum += std::pow(tracker.get_state().output_mw[0] - true_mw, 2);
    raw_square_sum += std::pow(telemetry.output_mw(0) - true_mw, 2);
  }
  return std::sqrt(filtered_square_sum / raw_square_sum);
}

TEST(UnitTracker, AveragesASteadyOutput) { EXPECT_LT(compute_error_ratio(0), 0.6); }

TEST(UnitTracker, FollowsARamp) {
  for (const double ramp_mw_per_s : {0.1, 0.3, 1.0, 3.0}) {
    EXPECT_LT(compute_error_ratio(ramp_mw_per_s), 1.3) << ramp_mw_per_s;
  }
}

struct UnloadedUnits : testing::Test {
  /// A unit with no output in `outputs_mw` is offline.
  void add_scan(Duration interval, std::initializer_list<std::optional<float>> outputs_mw) {
    time += interval;
    wire::UnitTelemetry telemetry;
    telemetry.set_measured_ns(to_nanoseconds(time));
    for (const std::optional<float>& output_mw : outputs_mw) {
      telemetry.add_is_online(output_mw.has_value());
      telemetry.add_output_mw(output_mw.value_or(0));
    }
    EXPECT_TRUE(tracker.add_telemetry(time, telemetry));
  }

  Grid grid{.units = {{.max_mw = 20}, {.max_mw = 100}}};
  UnitTracker tracker{grid};
  GridTime time{100s};
};

TEST_F(UnloadedUnits, EachAwaitsItsOwnStatus) {
  add_scan(1s, {12, 80});
  for (int count = 0; count < 3; ++count) {
    add_scan(1s, {0, 80});
  }
  for (int count = 0; count < 3; ++count) {
    add_scan(1s, {std::nullopt, 0});
    EXPECT_EQ(tracker.get_state().output_mw[1], 80);
  }
  add_scan(1s, {std::nullopt, std::nullopt});
  EXPECT_FALSE(tracker.get_state().is_online(1));
}

TEST_F(UnloadedUnits, ASlowScanAppliesAtOnce) {
  add_scan(10s, {12, 80});
  add_scan(10s, {12, 80});
  add_scan(10s, {0, 92});
  EXPECT_EQ(tracker.get_state().output_mw[0], 0);
}

TEST_F(UnloadedUnits, TelemetryStaysCurrentDuringTheWait) {
  add_scan(2s, {12, 80});
  add_scan(2s, {12, 80});
  add_scan(2s, {0, 92});
  add_scan(2s, {0, 92});
  EXPECT_TRUE(tracker.is_current(time + 2s));
}

TEST_F(UnloadedUnits, UnmeteredSourcesCountTowardTheSupply) {
  // The relays show the shed before the telemetry shows the trip.
  for (const double load_mw : {200, 200, 120}) {
    add_scan(1s, {12, 80});
    tracker.record_load(load_mw);
  }
  wire::UnitTelemetry telemetry;
  telemetry.mutable_is_online()->Resize(2, true);
  telemetry.mutable_output_mw()->Resize(2, 0);
  EXPECT_TRUE(tracker.contradicts_load(time, telemetry, 120));
  telemetry.set_output_mw(0, 12);
  EXPECT_FALSE(tracker.contradicts_load(time, telemetry, 120));
  EXPECT_TRUE(tracker.contradicts_load(time, telemetry, 300));
}

TEST(Ranking, SpreadsAPriceOverSubstations) {
  const Grid grid = load_grid();
  const Ranking ranking = build_ranking({}, compute_order(grid, {}, {}));
  ASSERT_TRUE(std::ranges::is_sorted(ranking, {}, &RankedFeeder::continuity_price));
  std::set<SubstationId> substations;
  for (std::size_t index = 40; index < 70; ++index) {
    substations.insert(grid[ranking[index].feeder].substation);
  }
  EXPECT_GE(substations.size(), 25);
}

}  // namespace
}  // namespace zomara
