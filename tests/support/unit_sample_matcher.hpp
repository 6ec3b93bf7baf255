#pragma once

#include <gmock/gmock.h>

#include "common/core/unit_sample.hpp"

namespace zomara {

inline testing::Matcher<UnitSample> match_unit_sample(UnitStatus status,
                                                      const testing::Matcher<float>& mw,
                                                      const testing::Matcher<float>& mvar) {
  return testing::AllOf(testing::Field(&UnitSample::status, status),
                        testing::Field(&UnitSample::output_mw, mw),
                        testing::Field(&UnitSample::output_mvar, mvar));
}

}  // namespace zomara
