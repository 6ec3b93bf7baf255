#include <gtest/gtest.h>

#include "common/bus/layout.hpp"
#include "common/protocol/packing.hpp"

// An online upgrade runs relays and bus nodes of release 0.2.0 beside this release's sources.

namespace zomara {
namespace {

constexpr BreakerState open_state{3, true};

BreakerState unpack_as_previous_release(std::uint32_t bits) {
  return {(bits & ~(3U << 30)) >> 1, (bits & 1) != 0};
}

TEST(BusCompatibility, FlagsInSharedMemoryDoNotChangeThePreviousReleasesCount) {
  const auto layout = std::make_unique<BusLayout>();
  const GridTime time{BusLayout::ring_size * 1000 * sample_period};  // It uses the first slot.
  for (const std::uint32_t flags : {~(unobserved_breaker_flag - 1), untimed_opening_flag, 0U}) {
    layout->write_extended_reading(FeederId{0}, time,
                                   {.breaker = pack_breaker(open_state) | flags});
    const Reading stored = layout->lanes[0].readings[0].read_value(to_nanoseconds(time)).value();
    EXPECT_FALSE(layout->lanes[1].readings[0].read_value(to_nanoseconds(time)));
    EXPECT_EQ(unpack_as_previous_release(stored.breaker), open_state);
    EXPECT_EQ(layout->read_reading(FeederId{0}, time).value().breaker,
              pack_breaker(open_state) | flags);
  }
}

TEST(BusCompatibility, UnexplainedOpeningInAFrameDoesNotChangeThePreviousReleasesCount) {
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
    EXPECT_EQ(unpack_as_previous_release(sent.breaker), open_state);
    EXPECT_EQ(sent.load_mw, 0);
    layout->write_reading(FeederId{0}, time,
                          parse_frame_part(payload).value().entries.at(0).reading);
    EXPECT_EQ(layout->read_reading(FeederId{0}, time).value().breaker,
              pack_breaker(open_state) | flags);
  }
}

}  // namespace
}  // namespace zomara
