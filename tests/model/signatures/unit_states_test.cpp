#include <gtest/gtest.h>

#include "support/synthetic_model.hpp"

namespace zomara {
namespace {

class UnitTelemetry : public testing::Test {
 protected:
  static constexpr GridTime start_time{1000s};

  void apply_reading(Duration elapsed, float output_mw) {
    units.apply_header(model, make_synthetic_header(start_time + elapsed, output_mw));
  }

  const wire::GridModel model = make_synthetic_model().grid;
  UnitStates units = make_unit_states(model, start_time);
};

TEST_F(UnitTelemetry, FixesTheSizeOfATripOnlyWhileItIsRecent) {
  EXPECT_EQ(units.predict_output(0, start_time + 2s).value().mean_mw, 80);
  EXPECT_LT(units.predict_output(0, start_time + 2s).value().sigma_mw, 0.03 * 80);
  EXPECT_GT(units.predict_output(0, start_time + 10min).value().sigma_mw, 0.03 * 80);
}

TEST_F(UnitTelemetry, CoversBothARampThatContinuesAndOneThatEnds) {
  apply_reading(1s, 70);
  const PowerEstimate output = units.predict_output(0, start_time + 3s).value();
  EXPECT_NEAR(output.mean_mw, 50, 3 * output.sigma_mw);
  EXPECT_NEAR(output.mean_mw, 70, 3 * output.sigma_mw);
  EXPECT_GT(output.sigma_mw, 0.03 * output.mean_mw);
}

TEST_F(UnitTelemetry, PredictsNothingForAnOfflineOrStartingUnit) {
  apply_reading(1s, 0);
  EXPECT_FALSE(units.predict_output(0, start_time + 1s));
  apply_reading(2s, 60);
  EXPECT_FALSE(units.predict_output(0, start_time + 2s));
  apply_reading(3s, 60);
  EXPECT_EQ(units.predict_output(0, start_time + 3s).value().mean_mw, 60);
}

TEST_F(UnitTelemetry, IgnoresAnOlderReading) {
  apply_reading(-1s, 10);
  EXPECT_EQ(units.get_states()[0].output_mw, 80);
}

TEST(UnitStates, WidensOverdueTelemetry) {
  constexpr GridTime start_time(1000s);
  wire::GridModel model;
  model.add_units();
  model.add_tabled_units(0);
  wire::TableHeader header;
  header.set_telemetry_ns(to_nanoseconds(start_time));
  header.set_planned_ns(to_nanoseconds(start_time + 17s));
  header.set_online_units(1);
  header.add_unit_output_mw(100);
  UnitStates units;
  units.apply_header(model, header);
  EXPECT_GT(units.predict_output(0, start_time + 17s).value().sigma_mw, 15);
}

}  // namespace
}  // namespace zomara
