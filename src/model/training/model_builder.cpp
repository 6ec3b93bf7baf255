#include "model/training/model_builder.hpp"

#include <cstring>

#include "common/core/parallel.hpp"
#include "common/protocol/keys.hpp"
#include "model/signatures/unit_states.hpp"
#include "model/training/incident_response_fit.hpp"

namespace zomara {
namespace {

wire::GridModel describe_grid(const Grid& grid, const ModelInputs& inputs) {
  wire::GridModel model;
  for (std::size_t index = 0; index < grid.units.size(); ++index) {
    const Unit& unit = grid.units[index];
    wire::ModelUnit& entry = *model.add_units();
    entry.set_is_online(inputs.output_mw[index].has_value());
    entry.set_output_mw(inputs.output_mw[index].value_or(0));
    entry.set_kinetic_energy_mw_s(unit.get_kinetic_energy_mw_s() * inputs.inertia_factor);
    entry.set_max_mw(unit.max_mw);
    entry.set_is_battery(unit.kind == UnitKind::battery);
    entry.set_droop_pu(unit.droop_pu);
    entry.set_primary_response_mw(unit.primary_response_mw);
    entry.set_servo_time_s(unit.servo_time_s);
    entry.set_turbine_time_s(unit.turbine_time_s);
  }
  for (const std::uint32_t unit : list_tabled_units(grid)) {
    model.add_tabled_units(unit);
  }
  model.mutable_bus_load_mw()->Add(inputs.bus_load_mw.begin(), inputs.bus_load_mw.end());
  model.mutable_open_lines()->Add(inputs.open_lines.begin(), inputs.open_lines.end());
  return model;
}

}  // namespace

std::vector<std::string> build_response_models(const Grid& grid, const SystemOptions& options,
                                               const ModelInputs& inputs,
                                               std::size_t thread_count) {
  wire::GridModel model = describe_grid(grid, inputs);
  const TrainedModels trained = train_incidents(grid, options, inputs, thread_count);
  for (const TrainedIncident& incident : trained.incidents) {
    *model.add_incident_sources() = incident.source;
  }
  std::uint64_t id = 0;
  std::memcpy(&id, hash_content(model.SerializeAsString()).data(), sizeof id);
  model.set_id(id);

  std::vector<std::string> contents(grid.buses.size());
  run_in_parallel(trained.groups.size(), thread_count, [&](std::size_t group) {
    ResponseModel response{model};
    for (const TrainedIncident& incident : trained.incidents) {
      response.incident_responses.push_back(incident.responses[group]);
    }
    const std::string content = serialize_response_model(response);
    for (const std::uint32_t bus : trained.groups[group]) {
      contents[bus] = content;
    }
  });
  return contents;
}

}  // namespace zomara
