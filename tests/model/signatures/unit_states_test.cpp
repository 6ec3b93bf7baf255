#include <gtest/gtest.h>

#include "model/signatures/vote_format.hpp"
#include "support/synthetic_model.hpp"

namespace zomara {
namespace {

class UnitTelemetry : public testing::Test {
 protected:
  static constexpr GridTime start_time{1000s};

  void apply_reading(Duration elapsed, float output_mw) {
    units.apply_header(model, make_synthetic_header(start_time + elapsed, output_mw));
  }

  bool has_tabled_candidate(Duration elapsed) const {
    return std::ranges::any_of(
        list_candidates(model, units, start_time + elapsed),
        [](const Candidate& item) { return item.is_tabled && item.hypothesis_index == 0; });
  }

  const wire::GridModel model = make_synthetic_model().grid;
  UnitStates units = make_unit_states(model, start_time);
};

TEST_F(UnitTelemetry, FixesTheSizeOfATripOnlyWhileItIsRecent) {
  EXPECT_EQ(units.predict_output(0, start_time + 2s).value().mean_mw, 80);
  EXPECT_TRUE(has_tabled_candidate(2s));
  EXPECT_FALSE(has_tabled_candidate(10min));
}

TEST_F(UnitTelemetry, CoversBothARampThatContinuesAndOneThatEnds) {
  apply_reading(1s, 70);
  const PowerEstimate output = units.predict_output(0, start_time + 3s).value();
  EXPECT_NEAR(output.mean_mw, 50, 3 * output.sigma_mw);
  EXPECT_NEAR(output.mean_mw, 70, 3 * output.sigma_mw);
  EXPECT_FALSE(has_tabled_candidate(3s));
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

TEST_F(UnitTelemetry, RocofExcludesTheInertiaOfLostAndOfflineUnits) {
  apply_reading(1s, 0);
  EXPECT_NEAR(compute_rocof_per_mw(model, units, model.hypotheses(1), 50), 50.0 / 4800, 1e-6);
  EXPECT_NEAR(compute_rocof_per_mw(model, units, {}, 60), 60.0 / 5400, 1e-6);
}

TEST(VoteEntry, RoundTripsItsCost) {
  EXPECT_NEAR(VoteEntry::encode_cost(2.5).get_cost(), 2.5, 0.1);
}

TEST(VoteEntry, SaturatesAtTheCostOfARejectedCandidate) {
  EXPECT_EQ(VoteEntry::encode_cost(1e9).get_cost(), VoteEntry().get_cost());
}

}  // namespace
}  // namespace zomara
