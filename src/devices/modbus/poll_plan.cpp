#include "devices/modbus/poll_plan.hpp"

#include <algorithm>
#include <set>

#include <fmt/format.h>

#include "devices/breakers/breaker_signals.hpp"

namespace zomara {
namespace {

/// The most registers that one Modbus request reads.
constexpr std::size_t max_block_size = 125;

const PollBlock& get_block(const std::vector<PollBlock>& blocks, const ModbusPoint& point) {
  return *std::prev(std::ranges::upper_bound(
      blocks, std::pair(point.table, point.address), {},
      [](const PollBlock& block) { return std::pair(block.table, block.first_address); }));
}

}  // namespace

std::vector<PollBlock> plan_poll(const std::vector<FeederPoints>& rows) {
  std::set<std::pair<ModbusTable, std::uint16_t>> addresses;
  for (const FeederPoints& row : rows) {
    for (const ModbusPoint& point : row.breaker.list_inputs()) {
      addresses.emplace(point.table, point.address);
    }
  }
  std::vector<PollBlock> blocks;
  for (const auto& [table, address] : addresses) {
    if (blocks.empty() || blocks.back().table != table ||
        blocks.back().values.size() == max_block_size ||
        blocks.back().first_address + blocks.back().values.size() != address) {
      blocks.push_back({table, address});
    }
    blocks.back().values.push_back(0);
  }
  return blocks;
}

std::uint32_t compute_counter_id(const FeederPoints& row) {
  const ModbusPoint point = row.breaker.counter.value_or(ModbusPoint());
  return compute_source_id(fmt::format("{} {} {} {}", to_string(row.breaker_device),
                                       to_index(point.table), point.address, point.mask));
}

std::optional<BreakerReading> decode_breaker(const std::vector<PollBlock>& blocks,
                                             const BreakerPoints& points, std::string& error) {
  const auto read_point = [&](const ModbusPoint& point, std::string& cause) -> std::uint16_t {
    const PollBlock& block = get_block(blocks, point);
    cause = block.error.empty() ? cause : block.error;
    return block.values[point.address - block.first_address] & point.mask;
  };
  return decode_signals(points, read_point, error);
}

}  // namespace zomara
