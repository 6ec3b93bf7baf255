#include "devices/modbus/poll_plan.hpp"

#include <algorithm>
#include <set>

#include <fmt/format.h>
#include <boost/crc.hpp>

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
  const std::string text = fmt::format("{} {} {} {}", to_string(row.breaker_device),
                                       to_index(point.table), point.address, point.mask);
  boost::crc_32_type checksum;
  checksum.process_bytes(text.data(), text.size());
  return 1 + checksum.checksum() % 1'000'000'000;
}

std::optional<BreakerReading> decode_breaker(const std::vector<PollBlock>& blocks,
                                             const BreakerPoints& points, std::string& error) {
  std::string_view cause;
  const auto read_point = [&](const ModbusPoint& point) -> std::uint16_t {
    const PollBlock& block = get_block(blocks, point);
    cause = block.error.empty() ? cause : block.error;
    return block.values[point.address - block.first_address] & point.mask;
  };
  BreakerReading reading{.is_open = read_point(points.closed) == 0,
                         .has_two_contacts = points.open.has_value()};
  if (points.counter) {
    reading.counter = read_point(*points.counter);
  }
  reading.is_close_blocked = (points.remote && read_point(*points.remote) == 0) ||
                             (points.lockout && read_point(*points.lockout) != 0);
  if (points.open && (read_point(*points.open) != 0) != reading.is_open && cause.empty()) {
    cause = "closed_point and open_point have the same value";
  }
  if (cause.empty()) {
    return reading;
  }
  error = cause;
  return std::nullopt;
}

}  // namespace zomara
