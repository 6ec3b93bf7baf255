#pragma once

#include <vector>

#include "devices/breakers/breaker_reading.hpp"
#include "devices/points/point_map.hpp"

namespace zomara {

/// One Modbus read request, and its newest result.
struct PollBlock {
  ModbusTable table = ModbusTable::coil;
  std::uint16_t first_address = 0;
  std::vector<std::uint16_t> values;
  std::string error;  ///< Empty if `values` were read.
};

/// Joins adjacent points into blocks. It spans no gap, because a device may refuse an unmapped
/// address.
std::vector<PollBlock> plan_poll(const std::vector<FeederPoints>& rows);

/// Returns a number from 1 to 10^9 that changes with the device or the `counter_point` of `row`.
std::uint32_t compute_counter_id(const FeederPoints& row);

/// Returns nothing, and sets `error`, if a point was not read or the two contacts contradict each
/// other.
std::optional<BreakerReading> decode_breaker(const std::vector<PollBlock>& blocks,
                                             const BreakerPoints& points, std::string& error);

}  // namespace zomara
