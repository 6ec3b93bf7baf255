#include "devices/daemon/unit_publisher.hpp"

#include <gtest/gtest.h>

#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

TEST(UnitPublisher, OverdueStreamIsUnknownAndItsNextTimelySampleIsUsed) {
  constexpr GridTime start_time{1000s};
  constexpr UnitId unit{2};
  const TemporaryDirectory directory;
  const UnitBus bus(directory / "host");
  UnitPublisher publisher(directory / "host");
  const std::size_t stream_index = publisher.add_stream({{.unit = unit}}, start_time);
  publisher.publish_sample(stream_index,
                           {.time = start_time, .units = {{UnitStatus::online, 5, 1}}});
  publisher.fill_missing_samples(start_time + 139ms);
  EXPECT_EQ(bus.wait_for_sample(unit, {}, 0s), start_time);
  publisher.fill_missing_samples(start_time + 140ms);
  EXPECT_EQ(bus.read_sample(unit, start_time + 20ms).status, UnitStatus::unknown);
  publisher.publish_sample(stream_index,
                           {.time = start_time + 40ms, .units = {{UnitStatus::online, 6, 1}}});
  EXPECT_EQ(bus.read_sample(unit, start_time + 40ms).output_mw, 6);
}

}  // namespace
}  // namespace zomara
