#include <gtest/gtest.h>

#include "common/bus/layout.hpp"
#include "common/protocol/packing.hpp"

// An online upgrade runs nodes of the previous release on the same bus as this release's.

namespace zomara {
namespace {

constexpr BreakerState open_state{3, true};

TEST(BusCompatibility, SharedMemoryKeepsEveryFlagAndANegativeZeroLoadAddsNone) {
  const auto layout = std::make_unique<BusLayout>();
  const GridTime time{1s};
  for (const std::uint32_t flags : {~(unobserved_breaker_flag - 1), untimed_opening_flag, 0U}) {
    const std::uint32_t bits = pack_breaker(open_state) | flags;
    layout->write_reading(FeederId{0}, time, {.load_mw = -0.0F, .breaker = bits});
    EXPECT_EQ(layout->read_reading(FeederId{0}, time).value().breaker, bits);
  }
}

TEST(BusCompatibility, ReadsTheFlagsOfThePreviousReleasesGateway) {
  const auto layout = std::make_unique<BusLayout>();
  const GridTime time{BusLayout::ring_size * 1000 * sample_period};  // It uses the first slot.
  const Reading reading{.breaker = pack_breaker(open_state) | extended_breaker_flags};
  layout->lanes[1].readings[0].write_value(to_nanoseconds(time) + 1, reading);
  layout->lanes[0].readings[0].write_value(to_nanoseconds(time), encode_reading(reading));
  EXPECT_EQ(layout->read_reading(FeederId{0}, time).value().breaker, reading.breaker);
}

TEST(BusCompatibility, UnexplainedOpeningInAFrameKeepsThePreviousReleasesEncoding) {
  const auto layout = std::make_unique<BusLayout>();
  const GridTime time{1s};
  for (const std::uint32_t flags : {unexplained_opening_flag, 0U}) {
    const std::string payload =
        encode_frame_part({{to_nanoseconds(time), 0, 1},
                           {{FeederId{0}, {.breaker = pack_breaker(open_state) | flags}}}});
    const Reading sent =
        parse_struct<FrameEntry>(std::string_view(payload).substr(sizeof(FrameHeader)))
            .value()
            .reading;
    EXPECT_EQ(sent.breaker, pack_breaker(open_state));
    EXPECT_EQ(sent.load_mw, 0);
    layout->write_reading(FeederId{0}, time,
                          parse_frame_part(payload).value().entries.at(0).reading);
    EXPECT_EQ(layout->read_reading(FeederId{0}, time).value().breaker,
              pack_breaker(open_state) | flags);
  }
}

}  // namespace
}  // namespace zomara
