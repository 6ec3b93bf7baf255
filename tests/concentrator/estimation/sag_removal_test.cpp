#include "concentrator/estimation/sag_removal.hpp"

#include <gtest/gtest.h>

#include <numbers>

namespace zomara {
namespace {

constexpr int jump_count = 3;
constexpr SampleIndex onset_index = 6;
constexpr SampleIndex clearing_index = 18;
constexpr double rad_per_hz = 2 * std::numbers::pi * to_seconds(sample_period);

/// Two buses whose frequency falls by 1 Hz/s.
std::vector<BusFrame> make_frames() {
  std::vector<BusFrame> frames;
  for (SampleIndex index = 0; index < clearing_index + 4; ++index) {
    const float deviation_hz = -0.02F * static_cast<float>(index);
    frames.push_back({index, {deviation_hz, deviation_hz}, {1, 1}});
  }
  return frames;
}

/// Multiplies the phasors of `bus` from sample `index` on. The filter spreads that over 3 samples.
void add_jump(std::vector<BusFrame>& frames, std::size_t bus, SampleIndex index, double ratio,
              double rad) {
  const auto get_share = [index](SampleIndex sample) {
    constexpr std::array shares{0.0, 0.2, 0.9, 1.0};
    return shares[std::clamp<SampleIndex>(sample - index + 2, 0, 3)];
  };
  for (BusFrame& frame : frames) {
    frame.voltages_pu[bus] *= static_cast<float>(std::pow(ratio, get_share(frame.index)));
    frame.deviations_hz[bus] += static_cast<float>(
        rad * (get_share(frame.index) - get_share(frame.index - 1)) / rad_per_hz);
  }
}

std::vector<std::vector<BusFrame>> add_and_remove_sag(std::vector<BusFrame> frames) {
  for (const auto& [bus, ratio, rad] : {std::tuple(0, 0.4, -0.5), std::tuple(1, 0.8, -0.2)}) {
    add_jump(frames, bus, onset_index, ratio, rad);
    add_jump(frames, bus, clearing_index, 1 / ratio, -rad);
  }
  return remove_sag(frames, onset_index - 2, clearing_index, jump_count);
}

/// The largest difference of an angle or a voltage.
double measure_error(const std::vector<BusFrame>& frames, const std::vector<BusFrame>& expected) {
  double error = 0;
  for (const std::size_t bus : {0, 1}) {
    double rad = 0;
    for (std::size_t index = 0; index < frames.size(); ++index) {
      rad += rad_per_hz * (frames[index].deviations_hz[bus] - expected[index].deviations_hz[bus]);
      error = std::max<double>(
          {error, std::abs(rad),
           std::abs(frames[index].voltages_pu[bus] - expected[index].voltages_pu[bus])});
    }
  }
  return error;
}

TEST(RemoveSag, EitherEdgeRestoresThePhasors) {
  const std::vector<std::vector<BusFrame>> results = add_and_remove_sag(make_frames());
  ASSERT_EQ(results.size(), 2);
  EXPECT_LT(measure_error(results[0], make_frames()), 0.003);
  EXPECT_LT(measure_error(results[1], make_frames()), 0.003);
}

TEST(RemoveSag, TheOtherEdgeKeepsALossThatCoincidesWithOne) {
  for (const std::size_t edge : {0, 1}) {
    std::vector<BusFrame> frames = make_frames();
    add_jump(frames, 1, edge == 0 ? onset_index : clearing_index, 0.97, -0.1);
    const std::vector<std::vector<BusFrame>> results = add_and_remove_sag(frames);
    ASSERT_EQ(results.size(), 2);
    EXPECT_LT(measure_error(results[1 - edge], frames), 0.03) << edge;
    EXPECT_GT(measure_error(results[edge], frames), 0.09) << edge;
  }
}

TEST(RemoveSag, ReturnsNothingForAClearingAtTheOnset) {
  EXPECT_TRUE(remove_sag(make_frames(), onset_index, onset_index, jump_count).empty());
}

}  // namespace
}  // namespace zomara
