#include "common/transport/impaired_link.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

int count_released(ImpairedLink& link, Duration time) {
  int count = 0;
  link.release_datagrams(MonotonicTime(time), [&](NodeId, std::string_view) { ++count; });
  return count;
}

TEST(ImpairedLink, MatchesTheRequestedRatesAndDelays) {
  EventCounter overflow_counter;
  ImpairedLink link(1, overflow_counter);
  for (int index = 0; index < 10'000; ++index) {
    link.add_datagram({}, {0.2, 0.5, 20ms, 10ms}, {}, "datagram");
  }
  EXPECT_EQ(count_released(link, 19ms), 0);
  EXPECT_NEAR(count_released(link, 25ms), 6000, 250);
  EXPECT_NEAR(count_released(link, 30ms), 6000, 250);
  EXPECT_EQ(link.get_next_release_time(), MonotonicTime::max());
}

TEST(ImpairedLink, IsBounded) {
  EventCounter overflow_counter;
  ImpairedLink link(1, overflow_counter);
  for (std::size_t index = 0; index < ImpairedLink::max_datagram_count + 3; ++index) {
    link.add_datagram({}, {.delay = 1s}, {}, "");
  }
  EXPECT_EQ(overflow_counter.get_count(), 3);
}

}  // namespace
}  // namespace zomara
