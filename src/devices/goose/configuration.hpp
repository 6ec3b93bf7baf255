#pragma once

#include "devices/goose/control_block.hpp"
#include "devices/points/point_map.hpp"

namespace zomara {

/// Its name in a host's grid directory. It is absent if the host uses no GOOSE.
inline constexpr std::string_view goose_configuration_file_name = "goose.json";

/// Two interfaces are redundant networks that carry the same frames.
inline constexpr std::size_t max_goose_interface_count = 2;

/// An output is in every data set that has its attribute.
using GooseOutput = std::vector<AttributeIndex>;

struct GooseBreaker {
  FeederId feeder{};
  BreakerSignals<GooseInput, GooseOutput> signals;
};

/// The position of a unit's breaker, or of one breaker of a line.
struct GooseStatus {
  std::uint32_t index = 0;  ///< In `Grid::units` or `Grid::lines`.
  std::string name;
  GooseInput input;
};

/// One host's points, resolved against its SCD file, so that a gateway reads no XML.
struct GooseConfiguration {
  std::vector<std::string> interfaces;
  std::vector<ControlBlock> publications;
  std::vector<ControlBlock> breaker_subscriptions;
  std::vector<GooseBreaker> breakers;
  std::vector<ControlBlock> status_subscriptions;
  std::vector<GooseStatus> units;
  std::vector<GooseStatus> lines;
};

std::string format_goose_configuration(const GooseConfiguration& configuration);

/// Throws `InputError` with `file_name`.
GooseConfiguration parse_goose_configuration(std::string_view text, const std::string& file_name);

}  // namespace zomara
