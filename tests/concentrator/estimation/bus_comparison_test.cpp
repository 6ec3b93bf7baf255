#include "concentrator/estimation/bus_comparison.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

namespace zomara {
namespace {

/// Returns the number of excluded buses of 20, after the first ones have read `errors_hz` for 0.4 s
/// with no jump.
std::ptrdiff_t count_excluded_buses(std::vector<float> errors_hz) {
  constexpr std::size_t bus_count = 20;
  errors_hz.resize(bus_count);
  BusComparison comparison(bus_count, SystemOptions());
  BusFrame frame;
  for (SampleIndex index = 0; index < count_samples(400ms); ++index) {
    frame = {index, errors_hz, std::vector<float>(bus_count, 1)};
    comparison.remove_outliers(frame, false);
  }
  return std::ranges::count_if(frame.deviations_hz,
                               [](float deviation_hz) { return std::isnan(deviation_hz); });
}

TEST(BusComparison, ExcludesSeveralBusesWithTheSameError) {
  EXPECT_EQ(count_excluded_buses({0.15F, 0.15F, 0.15F, 0.15F}), 4);
}

}  // namespace
}  // namespace zomara
