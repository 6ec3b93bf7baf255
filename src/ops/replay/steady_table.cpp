#include "ops/replay/steady_table.hpp"

#include <algorithm>
#include <numeric>

namespace zomara {

wire::TableHeader make_steady_header(const Grid& grid, const std::vector<double>& output_mw,
                                     GridTime time, const std::vector<UnitId>& idle_units) {
  constexpr Duration telemetry_delay = 1s;
  const UnitOutputs outputs = to_unit_outputs(output_mw, idle_units);
  wire::TableHeader header;
  header.set_version(1 + time.time_since_epoch() / sample_period);
  header.set_planned_ns(to_nanoseconds(time));
  header.set_measured_ns(to_nanoseconds(time));
  header.set_telemetry_ns(to_nanoseconds(time - telemetry_delay));
  header.set_feeder_count(grid.feeders.size());
  header.set_inertia_factor(1);
  header.set_inertia_relative_sigma(0.03F);
  double untabled_mw = std::reduce(output_mw.begin(), output_mw.end());
  for (const std::uint32_t unit : list_tabled_units(grid)) {
    header.set_online_units(header.online_units() | std::uint64_t{outputs[unit].has_value()}
                                                        << header.unit_output_mw_size());
    header.add_unit_output_mw(output_mw[unit]);
    untabled_mw -= output_mw[unit];
  }
  header.set_untabled_output_mw(grid.units.size() > max_tabled_unit_count ? untabled_mw : 0);
  for (std::size_t unit = 0; unit < grid.units.size(); ++unit) {
    if (outputs[unit]) {
      header.set_load_mw(header.load_mw() + std::max(output_mw[unit], 0.0));
      header.set_kinetic_energy_mw_s(header.kinetic_energy_mw_s() +
                                     grid.units[unit].get_kinetic_energy_mw_s());
    }
  }
  wire::OrderHeader& order = *header.add_orders();
  order.set_order_id(1);
  order.set_version(header.version());
  order.set_sheddable_mw(header.load_mw());
  return header;
}

}  // namespace zomara
