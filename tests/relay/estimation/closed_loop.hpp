#pragma once

#include <gtest/gtest.h>

#include "relay/estimation/estimator_fixture.hpp"

namespace zomara {

inline constexpr double loss_s = EstimatorFixture::loss_time_s;
inline constexpr double third_sample_s = 4.06;
inline constexpr double risk = 1e-3;  // The shed policy's lowest.
inline constexpr UnitId largest_unit{0};

/// Sheds the highest lower bound at every sample, and expects that no bound is ever more
/// than 3% too high and that the cut ends within 10% or 3 MW of the deficit.
inline void expect_correct_cut(EstimatorFixture& fixture, double end_s) {
  constexpr std::size_t transit_sample_count = 6;
  std::vector<double> commanded_mw(transit_sample_count);
  fixture.run_until(loss_s - 0.5);
  for (int sample = 0; fixture.plant.get_time() < EstimatorFixture::to_time(end_s); ++sample) {
    double missing_mw = 0;
    double total_mw = 0;
    fixture.run_until(loss_s - 0.48 + 0.02 * sample, [&](const DeficitEstimate& estimate) {
      missing_mw = std::max(missing_mw, estimate.missing_mw.get_quantile_mw(risk));
      total_mw = std::max(total_mw, estimate.total_mw.get_quantile_mw(risk));
    });
    const double margin_mw = 0.03 * fixture.sum_lost_mw() + 0.5;
    ASSERT_LE(total_mw, fixture.sum_lost_mw() + margin_mw) << "sample " << sample;
    ASSERT_LE(missing_mw, std::max(fixture.sum_lost_mw() - fixture.sum_shed_mw(), 0.0) + margin_mw)
        << "sample " << sample;
    if (missing_mw > 0) {
      fixture.extend_cut(commanded_mw[commanded_mw.size() - transit_sample_count] + missing_mw + 2);
    }
    commanded_mw.push_back(fixture.commanded_mw);
  }
  EXPECT_NEAR(fixture.sum_shed_mw(), fixture.sum_lost_mw(),
              std::max(0.1 * fixture.sum_lost_mw(), 3.0));
}

}  // namespace zomara
