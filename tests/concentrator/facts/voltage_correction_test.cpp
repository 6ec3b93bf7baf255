#include "concentrator/facts/voltage_correction.hpp"

#include <gtest/gtest.h>

#include <cmath>

namespace zomara {
namespace {

TEST(VoltageCorrection, RemovesARatioErrorAndPassesASag) {
  VoltageCorrection correction;
  for (int index = 0; index < 100; ++index) {
    EXPECT_NEAR(correction.correct_reading(1.01, 1), 1, 1e-4);
  }
  EXPECT_NEAR(correction.correct_reading(0.808, 1), 0.8, 1e-4);
  EXPECT_NEAR(correction.correct_reading(1.01, std::nanf("")), 1, 1e-4);
}

}  // namespace
}  // namespace zomara
