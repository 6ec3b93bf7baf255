#include "ops/import/unit_dynamics.hpp"

#include "common/input/unit_row.hpp"

namespace zomara {
namespace {

/// The leakage must be under the subtransient reactance.
constexpr double max_leakage_share = 0.99;

/// A machine with more inertia than this stands for several, and is rated like them.
constexpr double max_equivalent_inertia_h_s = inertia_range.maximum / 2;

class UnitLimiter {
 public:
  UnitLimiter(const Unit& unit, ImportNotes& notes) : unit_(unit), notes_(notes) {}

  double limit_value(std::string_view column, double value, NumberRange range) const {
    if (!range.contains(value)) {
      notes_.add_note(fmt::format("{} is limited to what units.csv accepts", column), unit_.name);
    }
    return std::clamp(value, range.minimum, range.maximum);
  }

  void limit_machine(MachineData& data) const {
    for (const auto& [column, value, range] : bind_machine_columns(data)) {
      *value = limit_value(column, *value, range);
    }
    if (data.exciter_gain) {
      data.exciter_gain = limit_value("exciter_gain", *data.exciter_gain, exciter_gain_range);
    }
    for (MachineAxis* axis : {&data.d_axis, &data.q_axis}) {
      axis->transient_pu =
          limit_value("A transient reactance", axis->transient_pu, {0, axis->synchronous_pu});
      data.subtransient_pu =
          limit_value("x_subtransient_pu", data.subtransient_pu, {0, axis->transient_pu});
    }
    data.leakage_pu =
        limit_value("x_leakage_pu", data.leakage_pu, {0, max_leakage_share * data.subtransient_pu});
  }

 private:
  const Unit& unit_;
  ImportNotes& notes_;
};

void scale_reactances(double scale, MachineData& data) {
  for (double* reactance_pu :
       {&data.d_axis.synchronous_pu, &data.d_axis.transient_pu, &data.q_axis.synchronous_pu,
        &data.q_axis.transient_pu, &data.subtransient_pu, &data.leakage_pu, &data.transformer_pu}) {
    *reactance_pu *= scale;
  }
}

}  // namespace

void apply_case_dynamics(const CaseDynamics& dynamics, double base_mva, Unit& unit,
                         ImportNotes& notes) {
  const UnitLimiter limiter(unit, notes);
  const double min_rating_mva = base_mva * dynamics.inertia_h_s / max_equivalent_inertia_h_s;
  if (unit.rating_mva < min_rating_mva) {
    unit.rating_mva = min_rating_mva;
    notes.add_note("rating_mva is raised to hold the inertia of an equivalent machine", unit.name);
  }
  const double scale = unit.rating_mva / base_mva;
  unit.machine = dynamics.machine;
  if (dynamics.has_unknown_machine) {
    unit.machine.transformer_pu *= scale;
  } else {
    unit.inertia_h_s =
        limiter.limit_value("inertia_h_s", dynamics.inertia_h_s / scale, inertia_range);
    scale_reactances(scale, unit.machine);
  }
  const double damping_pu =
      limiter.limit_value("damping_pu", dynamics.damping_pu / scale, damping_range);
  if (damping_pu > 0) {
    notes.add_note("D is damping_pu, and also part of the droop", unit.name);
  }
  if (dynamics.has_stabilizer) {
    notes.add_note("A stabilizer is replaced by a typical damping_pu", unit.name);
  }
  const bool has_typical_damping = dynamics.has_stabilizer || dynamics.has_unknown_machine;
  unit.damping_pu = damping_pu + (has_typical_damping ? unit.damping_pu : 0);
  unit.damping_pu = std::min(unit.damping_pu, damping_range.maximum);
  limiter.limit_machine(unit.machine);
  const std::optional<CaseGovernor>& governor = dynamics.governor;
  if (unit.max_mw == 0 || (governor && governor->has_unknown_model)) {
    return;
  }
  if (!governor || governor->gain_pu == 0) {
    notes.add_note(governor
                       ? "Governors that add no power in the first seconds give no primary response"
                       : "Machines with no governor have no primary response",
                   unit.name);
    unit.primary_response_mw = 0;
    return;
  }
  unit.droop_pu =
      limiter.limit_value("droop_pu", unit.max_mw / (governor->gain_pu * base_mva), droop_range);
  unit.servo_time_s = governor->servo_time_s;
  unit.turbine_time_s = governor->turbine_time_s;
  unit.primary_response_mw = unit.max_mw;
}

}  // namespace zomara
