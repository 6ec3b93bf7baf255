#include "sim/plant/island_frequency.hpp"

#include "common/core/firm_capacity.hpp"

namespace zomara {

std::vector<IslandFrequencyRecord> measure_island_frequencies(GridTime time, const Grid& grid,
                                                              const Islands& islands,
                                                              const UnitOutputs& setpoint_mw,
                                                              const DynamicsOutputs& state) {
  std::vector<IslandFrequencyRecord> records;
  records.reserve(islands.get_count());
  for (std::size_t island = 0; island < islands.get_count(); ++island) {
    records.push_back({island, {time}});
  }
  std::vector<double> energies_mw_s(records.size());
  for (std::size_t index = 0; index < grid.units.size(); ++index) {
    const Unit& unit = grid.units[index];
    if (!setpoint_mw[index]) {
      continue;
    }
    const std::size_t island = islands.get_island(unit.bus);
    FrequencyRecord& row = records[island].frequency;
    const double capacity_mw = get_firm_capacity_mw(unit, state.unit_mw[index]);
    row.capacity_mw += capacity_mw;
    row.headroom_mw += capacity_mw - state.unit_mw[index];
    if (unit.is_synchronous()) {
      energies_mw_s[island] += unit.get_kinetic_energy_mw_s();
      row.coi_hz += (state.unit_hz[index] - row.coi_hz) * unit.get_kinetic_energy_mw_s() /
                    energies_mw_s[island];
    }
  }
  if (records.size() == 1) {
    records.front().frequency.coi_hz = state.coi_hz;
  }
  for (std::size_t bus = 0; bus < grid.buses.size(); ++bus) {
    FrequencyRecord& row = records[islands.get_island(to_id<BusId>(bus))].frequency;
    if (const double frequency_hz = state.frequency_hz[bus]; frequency_hz > 0) {
      row.min_hz = row.min_hz > 0 ? std::min(row.min_hz, frequency_hz) : frequency_hz;
      row.max_hz = std::max(row.max_hz, frequency_hz);
    }
  }
  return records;
}

}  // namespace zomara
