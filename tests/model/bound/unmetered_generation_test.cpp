#include "model/bound/unmetered_generation.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace zomara {
namespace {

/// It also lists an offline unit whose last output was 50 MW.
wire::TableHeader make_header(Duration time, double load_mw, double output_mw) {
  wire::TableHeader header;
  header.set_planned_ns(to_nanoseconds(GridTime(time)));
  header.set_load_mw(static_cast<float>(load_mw));
  header.add_unit_output_mw(50);
  header.add_unit_output_mw(static_cast<float>(output_mw));
  header.set_online_units(0b10);
  return header;
}

TEST(UnmeteredGeneration, IsZeroIfTheUnitsSupplyTheLoad) {
  UnmeteredGeneration generation;
  EXPECT_EQ(generation.get_max_mw(), 0);
  generation.add_header(make_header(1s, 760, 780));
  EXPECT_EQ(generation.get_max_mw(), 0);
}

RC_GTEST_PROP(UnmeteredGeneration, CoversEverySourceThatExceedsTheLineLosses, ()) {
  constexpr double load_mw = 700;
  const int line_loss_mw = *rc::gen::inRange(0, 35);
  const int source_mw = line_loss_mw + *rc::gen::inRange(1, 400);
  UnmeteredGeneration generation;
  generation.add_header(make_header(1s, load_mw, load_mw + line_loss_mw - source_mw));
  RC_ASSERT(generation.get_max_mw() >= source_mw);
  RC_ASSERT(generation.get_max_mw() <= source_mw + 35.001);
}

TEST(UnmeteredGeneration, OutlastsTheHeadersOfAnIncident) {
  UnmeteredGeneration generation;
  generation.add_header(make_header(1s, 700, 640));
  generation.add_header(make_header(3s, 530, 640));  // Telemetry does not show the trip yet.
  EXPECT_GE(generation.get_max_mw(), 60);
  generation.add_header(make_header(12s, 530, 540));
  EXPECT_EQ(generation.get_max_mw(), 0);
}

TEST(UnmeteredGeneration, IgnoresAnOlderHeader) {
  UnmeteredGeneration generation;
  generation.add_header(make_header(2s, 700, 710));
  generation.add_header(make_header(1s, 700, 600));
  EXPECT_EQ(generation.get_max_mw(), 0);
}

}  // namespace
}  // namespace zomara
