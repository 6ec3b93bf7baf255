#include "devices/modbus/poll_plan.hpp"

#include <gmock/gmock.h>

namespace zomara {
namespace {

using enum ModbusTable;

TEST(PollPlan, JoinsAdjacentPointsUpToTheRequestLimit) {
  std::vector<FeederPoints> rows = {{.breaker = {{discrete, 3}, ModbusPoint{discrete, 5}}}};
  for (std::uint16_t address = 0; address < 130; ++address) {
    rows.push_back({.breaker = {{holding, address}}});
  }
  std::vector<std::pair<int, int>> ranges;
  for (const PollBlock& block : plan_poll(rows)) {
    ranges.emplace_back(block.first_address, block.values.size());
  }
  EXPECT_EQ(ranges, (decltype(ranges){{3, 1}, {5, 1}, {0, 125}, {125, 5}}));
}

TEST(PollPlan, DecodesOnlyContactsThatWereReadAndAgree) {
  const BreakerPoints points{{holding, 7, 1}, ModbusPoint{holding, 7, 2}, ModbusPoint{input, 0}};
  std::vector<PollBlock> blocks = {{holding, 7, {0b110}}, {input, 0, {42}}};
  std::string error;
  EXPECT_EQ(decode_breaker(blocks, points, error), (BreakerReading{true, 42, true}));
  blocks[0].values[0] = 0b100;
  EXPECT_FALSE(decode_breaker(blocks, points, error));
  EXPECT_THAT(error, testing::HasSubstr("same value"));
  blocks[0].values[0] = 0b101;
  blocks[1].error = "Illegal data address";
  EXPECT_FALSE(decode_breaker(blocks, points, error));
  EXPECT_EQ(error, blocks[1].error);
}

TEST(PollPlan, LocalControlOrALockoutBlocksClosing) {
  const BreakerPoints points{.closed = {holding, 7, 1},
                             .remote = ModbusPoint{holding, 7, 2},
                             .lockout = ModbusPoint{holding, 7, 4}};
  std::string error;
  for (const std::uint16_t value : {0b000, 0b010, 0b100, 0b110}) {
    EXPECT_EQ(decode_breaker({{holding, 7, {value}}}, points, error).value().is_close_blocked,
              value != 0b010);
  }
}

}  // namespace
}  // namespace zomara
