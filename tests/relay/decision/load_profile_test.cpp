#include "relay/decision/load_profile.hpp"

#include <gtest/gtest.h>

#include "common/core/random.hpp"

namespace zomara {
namespace {

TEST(LoadProfile, KeepsEveryPrefixWithinOneQuantum) {
  Random random(1);
  LoadProfileBuilder builder(500, 1);
  std::vector<double> prefixes_mw = {0};
  for (int index = 0; index < 460; ++index) {
    const double load_mw = random.draw_uniform(0, 3.5);
    builder.add_load(index, load_mw);
    prefixes_mw.push_back(prefixes_mw.back() + load_mw);
  }
  wire::LoadProfile profile;
  builder.write_profile(profile);
  for (int index = 0; index <= 460; ++index) {
    EXPECT_NEAR(get_load_below_mw(profile, index), prefixes_mw[index], 3.5 / 254);
  }
  EXPECT_NEAR(get_load_below_mw(profile, 1e30), prefixes_mw.back(), 3.5 / 254);
}

TEST(LoadProfile, InterpolatesInsideABin) {
  LoadProfileBuilder builder(4, 10);
  builder.add_load(12, 8);
  wire::LoadProfile profile;
  builder.write_profile(profile);
  EXPECT_NEAR(get_load_below_mw(profile, 12.5), 2, 1e-6);
}

TEST(LoadProfile, RejectsAZeroBinWidth) {
  wire::LoadProfile profile;
  profile.set_bins("\x01");
  profile.set_quantum_mw(1);
  EXPECT_FALSE(is_valid_profile(profile));
}

}  // namespace
}  // namespace zomara
