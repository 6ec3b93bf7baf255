#include "sim/plant/events.hpp"

#include "common/core/error.hpp"

namespace zomara {

void check_event_ids(const PlantEvent& event, const Grid& grid) {
  const auto check_index = [](std::string_view name, std::size_t index, std::size_t count) {
    if (index >= count) {
      throw InputError("{} index must be less than {}, got {}", name, count, index);
    }
  };
  const auto check_id = [&](std::string_view name, auto id, std::size_t count) {
    check_index(name, to_index(id), count);
  };
  const auto check_fields = [&](const auto& fields) {
    if constexpr (requires { fields.unit; }) {
      check_id("unit", fields.unit, grid.units.size());
    } else if constexpr (requires { fields.bus; }) {
      check_id("bus", fields.bus, grid.buses.size());
    } else if constexpr (requires { fields.fault; }) {
      check_id("bus", fields.fault.bus, grid.buses.size());
    } else if constexpr (requires { fields.line; }) {
      check_index("line", fields.line, grid.lines.size());
    } else if constexpr (requires { fields.feeder; }) {
      check_id("feeder", fields.feeder, grid.feeders.size());
    } else {
      for (const FeederId feeder : fields.feeders) {
        check_id("feeder", feeder, grid.feeders.size());
      }
    }
  };
  std::visit(check_fields, event);
}

}  // namespace zomara
