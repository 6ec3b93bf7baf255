#include "common/protocol/line_positions.hpp"

#include <gmock/gmock.h>

namespace zomara {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

wire::LinePositions make_positions(GridTime time, const std::vector<std::uint32_t>& lines) {
  Outbox outbox;
  LinePositionSender sender(1);
  sender.send_positions(time - 1s, {999}, outbox);
  sender.send_positions(time, lines, outbox);
  return outbox.back().message->line_positions();
}

TEST(LinePositionSender, RepeatsAChangeAtOnceAndOpenLinesTwiceASecond) {
  LinePositionSender sender(1);
  auto count_messages = [&, now = GridTime(100s)](const std::vector<std::uint32_t>& lines) mutable {
    Outbox outbox;
    for (const GridTime end = now + 2s; now < end; now += sample_period / 2) {
      sender.send_positions(now, lines, outbox);
    }
    return outbox.size();
  };
  EXPECT_EQ(count_messages({}), 0);
  EXPECT_EQ(count_messages({7}), 3 + 3);
  EXPECT_EQ(count_messages({}), 3);
}

TEST(LinePositionSender, FitsADatagram) {
  EXPECT_LE(make_positions(GridTime(100s), std::vector<std::uint32_t>(5000, 100000)).ByteSizeLong(),
            max_message_size);
}

TEST(LinePositionTable, KeepsTheFirstTimeOfEachOpenLineUntilItClosesOrItsSenderFallsSilent) {
  constexpr GridTime start(100s);
  constexpr NodeId sender{Role::devices, 1};
  LinePositionTable table;
  const auto add_report = [&](Duration time, const std::vector<std::uint32_t>& lines) {
    EXPECT_TRUE(table.add_positions(start + 1s, sender, make_positions(start + time, lines)));
  };
  add_report(0s, {3, 4});
  add_report(1s, {4, 5});
  add_report(500ms, {6});
  EXPECT_THAT(table.list_open_lines(start + 1s), ElementsAre(Pair(4, start), Pair(5, start + 1s)));
  EXPECT_THAT(table.list_open_lines(start + 4s), IsEmpty());
}

TEST(LinePositionTable, RejectsAnotherRoleAndAFutureTime) {
  constexpr GridTime now(100s);
  LinePositionTable table;
  EXPECT_FALSE(table.add_positions(now, {Role::meter, 0}, make_positions(now, {1})));
  EXPECT_FALSE(table.add_positions(now, {Role::devices, 0}, make_positions(now + 1h, {1})));
  EXPECT_THAT(table.list_open_lines(now), IsEmpty());
}

}  // namespace
}  // namespace zomara
