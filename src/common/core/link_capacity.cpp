#include "common/core/link_capacity.hpp"

#include <algorithm>
#include <cmath>

#include "common/core/error.hpp"
#include "common/core/meter_link.hpp"

namespace zomara {
namespace {

constexpr double frame_share = max_link_share - log_share;

constexpr double table_kbit_s_per_feeder = 1.1;
/// Models need the rest of the downlink. With less, each relay gives up waiting and fetches its
/// own.
constexpr double max_table_share = 0.5;

/// What a substation's link carries, apart from log records.
struct LinkLoad {
  std::size_t feeder_count = 0;
  std::size_t meter_count = 0;

  /// Two datagrams with their first rows, a status, each meter's history and a report of each
  /// relay.
  std::size_t get_frame_size() const {
    return 448 + 24 * feeder_count + 32 * std::max<std::size_t>(meter_count, 1);
  }

  /// Each further sample adds three reports and each meter's row to both datagrams.
  double get_steady_kbit_s() const {
    return heartbeat_kbit_s + 10.5 + 4.5 * std::max(static_cast<double>(meter_count), 1.0);
  }

  /// The rate at which a frame leaves every `max_frame_span`.
  double get_min_uplink_kbit_s() const {
    const double frame_kbit = 8e-3 * static_cast<double>(get_frame_size());
    return (frame_kbit / to_seconds(max_frame_span) + get_steady_kbit_s()) / frame_share;
  }

  double get_min_kbit_s() const {
    return std::max(get_min_uplink_kbit_s(),
                    table_kbit_s_per_feeder * static_cast<double>(feeder_count) / max_table_share);
  }
};

/// By substation. It is empty for unlimited links.
std::vector<LinkLoad> list_link_loads(const Grid& grid, const SystemOptions& options) {
  std::vector<LinkLoad> loads;
  if (options.link_kbit_s <= 0) {
    return loads;
  }
  loads.resize(grid.substations.size());
  for (const Feeder& feeder : grid.feeders) {
    loads[to_index(feeder.substation)].feeder_count += feeder.is_retired ? 0 : 1;
  }
  for (std::size_t unit = 0; options.unit_meters && unit < grid.units.size(); ++unit) {
    if (const auto relays = list_link_relays(grid, to_id<UnitId>(unit)); !relays.empty()) {
      ++loads[to_index(grid[relays.front()].substation)].meter_count;
    }
  }
  return loads;
}

}  // namespace

Duration estimate_frame_interval(const Grid& grid, const SystemOptions& options) {
  Duration interval{};
  for (const LinkLoad& load : list_link_loads(grid, options)) {
    const double free_kbit_s =
        frame_share * std::max(options.link_kbit_s, load.get_min_uplink_kbit_s()) -
        load.get_steady_kbit_s();
    interval = std::max(interval, get_transmission_time(load.get_frame_size(), free_kbit_s));
  }
  return interval;
}

void check_link_capacity(const Grid& grid, const SystemOptions& options) {
  const std::vector<LinkLoad> loads = list_link_loads(grid, options);
  const auto load = std::ranges::max_element(loads, {}, &LinkLoad::get_min_kbit_s);
  if (load != loads.end() && options.link_kbit_s < load->get_min_kbit_s()) {
    throw InputError(
        "link_kbit_s must be at least {} for the {} feeders and {} meters of substation {}, got {}",
        std::ceil(load->get_min_kbit_s()), load->feeder_count, load->meter_count,
        grid.substations[load - loads.begin()].name, options.link_kbit_s);
  }
}

}  // namespace zomara
