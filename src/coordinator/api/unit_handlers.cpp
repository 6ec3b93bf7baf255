#include "coordinator/api/handlers.hpp"
#include "coordinator/api/json.hpp"
#include "coordinator/node/control_monitor.hpp"

namespace zomara::api {
namespace {

const char* get_state_name(const std::optional<ControlState>& state) {
  if (!state) {
    return "silent";
  }
  if (!state->is_online) {
    return "offline";
  }
  return state->offset_mw != 0 ? "commanded" : "idle";
}

Json encode_unit(const ApiRequest& request, const stored::Settings& settings, UnitId id) {
  const Unit& unit = request.grid[id];
  const std::optional<ControlState> state =
      request.coordinator.get_control_monitor().find_state(request.now.grid, id);
  const ControlState values = state.value_or(ControlState{});
  const auto encode_value = [&](bool applies, double value) {
    return encode_if(state && applies, round_value(value));
  };
  const double energy_mwh = values.energy_mwh.value_or(0);
  return {{"unit", unit.name},
          {"substation", request.grid[unit.bus].name},
          {"armed_for", unit_control_names.at(to_index(unit.control))},
          {"is_armed",
           is_unit_armed(request.grid, request.coordinator.get_config().options, settings, id)},
          {"state", get_state_name(state)},
          {"output_mw", encode_value(true, values.output_mw)},
          {"offset_mw", encode_value(true, values.offset_mw)},
          {"headroom_mw", encode_value(unit.control == UnitControl::relief, values.headroom_mw)},
          {"energy_mwh", encode_value(values.energy_mwh.has_value(), energy_mwh)},
          {"charge_percent", encode_value(values.energy_mwh && unit.energy_mwh > 0,
                                          100 * energy_mwh / std::max(unit.energy_mwh, 1e-9))}};
}

}  // namespace

HttpResponse list_controlled_units(const ApiRequest& request) {
  const CommittedState& state = request.get_synchronized_state();
  Json items = Json::array();
  for (std::size_t index = 0; index < request.grid.units.size(); ++index) {
    if (request.grid.units[index].control != UnitControl::none) {
      items.push_back(encode_unit(request, state.settings, to_id<UnitId>(index)));
    }
  }
  const auto& tables = state.tables.records;
  return make_json_response(
      {{"battery_mw", round_value(tables.empty() ? 0 : tables.back().header().battery_mw())},
       {"items", std::move(items)}});
}

}  // namespace zomara::api
