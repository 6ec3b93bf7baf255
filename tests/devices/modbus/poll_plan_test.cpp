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

}  // namespace
}  // namespace zomara
