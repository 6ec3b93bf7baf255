#pragma once

#include "model/signatures/response_model.hpp"
#include "model/signatures/unit_states.hpp"

namespace zomara {

/// Ten units at 80 MW with 300 MW s each, and one source, with a zero response, for each.
inline ResponseModel make_synthetic_model(float primary_response_mw = 0) {
  ResponseModel model{.incident_responses = std::vector<IncidentResponse>(10)};
  model.grid.set_id(7);
  for (std::uint32_t index = 0; index < model.incident_responses.size(); ++index) {
    wire::ModelUnit& unit = *model.grid.add_units();
    unit.set_is_online(true);
    unit.set_output_mw(80);
    unit.set_max_mw(100);
    unit.set_kinetic_energy_mw_s(300);
    unit.set_droop_pu(0.05F);
    unit.set_primary_response_mw(primary_response_mw);
    unit.set_servo_time_s(0.3F);
    unit.set_turbine_time_s(2);
    model.grid.add_tabled_units(index);
    wire::Hypothesis& hypothesis = *model.grid.add_incident_sources();
    hypothesis.set_unit(index);
    hypothesis.set_mean_mw(80);
    hypothesis.set_sigma_mw(15);
    hypothesis.set_probability(0.1F);
  }
  return model;
}

/// Telemetry of the synthetic model's units, with unit 0 at `first_output_mw`, or offline for 0.
inline wire::TableHeader make_synthetic_header(GridTime time, float first_output_mw = 80) {
  wire::TableHeader header;
  header.set_planned_ns(to_nanoseconds(time));
  header.set_telemetry_ns(to_nanoseconds(time));
  header.set_online_units(first_output_mw == 0 ? 0x3fe : 0x3ff);
  header.add_unit_output_mw(first_output_mw);
  header.mutable_unit_output_mw()->Resize(10, 80);
  header.set_load_mw(800);
  header.set_kinetic_energy_mw_s(3000);
  header.set_inertia_factor(1);
  header.add_orders()->set_order_id(1);
  return header;
}

inline UnitStates make_unit_states(const wire::GridModel& model, GridTime time) {
  UnitStates units;
  units.apply_header(model, make_synthetic_header(time));
  return units;
}

}  // namespace zomara
