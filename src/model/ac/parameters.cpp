#include "model/ac/parameters.hpp"

#include <algorithm>

#include "common/core/random.hpp"

namespace zomara {
namespace {

constexpr AcParameterRanges typical;
constexpr double typical_charging_per_reactance = 0.0125;
/// Keeps a value positive when `model_error` extends its range past zero.
constexpr double min_factor = 0.05;

class ParameterSampler {
 public:
  ParameterSampler(const AcParameterRanges& ranges, Random& random)
      : ranges_(ranges), random_(random) {}

  std::vector<Unit> draw_units(std::vector<Unit> units) {
    const double exciter_gain = std::max(draw_value(&AcParameterRanges::exciter_gain),
                                         min_factor * typical.exciter_gain.low);
    const double inertia_factor = draw_factor(ranges_.common_inertia_error);
    for (Unit& unit : units) {
      MachineData& machine = unit.machine;
      unit.inertia_h_s *= inertia_factor * draw_factor(ranges_.inertia_error);
      unit.damping_pu *= draw_factor(ranges_.damping_error);
      machine.exciter_gain =
          machine.exciter_gain.value_or(exciter_gain) * draw_factor(ranges_.exciter_gain_error);
      const double reactance_factor = draw_factor(ranges_.machine_reactance_error);
      for (double* reactance_pu :
           {&machine.d_axis.synchronous_pu, &machine.d_axis.transient_pu,
            &machine.q_axis.synchronous_pu, &machine.q_axis.transient_pu, &machine.subtransient_pu,
            &machine.leakage_pu, &machine.transformer_pu}) {
        *reactance_pu *= reactance_factor;
      }
      for (double* time_s :
           {&unit.servo_time_s, &unit.turbine_time_s, &machine.d_axis.transient_time_s,
            &machine.d_axis.subtransient_time_s, &machine.q_axis.transient_time_s,
            &machine.q_axis.subtransient_time_s, &machine.exciter_lead_s, &machine.exciter_lag_s,
            &machine.exciter_time_s}) {
        *time_s *= draw_factor(ranges_.time_constant_error);
      }
    }
    return units;
  }

  std::vector<LineParameters> draw_lines(const std::vector<Line>& lines) {
    const double resistance_ratio = draw_value(&AcParameterRanges::line_resistance_ratio);
    const double common_factor = draw_factor(ranges_.common_reactance_error);
    std::vector<LineParameters> result;
    result.reserve(lines.size());
    for (const Line& line : lines) {
      const double reactance_pu =
          line.reactance_pu * common_factor * draw_factor(ranges_.line_reactance_error);
      result.push_back({line.from_bus, line.to_bus,
                        line.resistance_pu.value_or(resistance_ratio * reactance_pu), reactance_pu,
                        get_charging_pu(line)});
    }
    return result;
  }

  std::vector<LoadParameters> draw_loads(const std::vector<Bus>& buses) {
    const double motor_share = std::min(draw_value(&AcParameterRanges::motor_share), 1.0);
    const double power_factor = std::min(draw_value(&AcParameterRanges::power_factor), 1.0);
    const double capacitor_share = draw_value(&AcParameterRanges::capacitor_share);
    LoadParameters common{.mvar_per_mw = std::tan(std::acos(power_factor))};
    for (double* dependence : {&common.active_voltage_exponent, &common.reactive_voltage_exponent,
                               &common.active_frequency_gain, &common.reactive_frequency_gain}) {
      *dependence *= draw_factor(ranges_.load_dependence_error);
    }
    std::vector<LoadParameters> loads;
    loads.reserve(buses.size());
    for (const Bus& bus : buses) {
      LoadParameters& load = loads.emplace_back(common);
      load.motor_share = bus.motor_share.value_or(motor_share);
      load.mvar_per_mw =
          (bus.power_factor ? std::tan(std::acos(*bus.power_factor)) : common.mvar_per_mw) *
          draw_factor(ranges_.mvar_per_mw_error);
      load.capacitor_share = bus.capacitor_share.value_or(capacitor_share);
      load.active_voltage_exponent *=
          bus.load_voltage_exponent.value_or(ranges_.load_voltage_exponent);
    }
    return loads;
  }

  MotorParameters draw_motor() {
    MotorParameters motor;
    for (double* value :
         {&motor.stator_resistance_pu, &motor.stator_reactance_pu, &motor.magnetizing_reactance_pu,
          &motor.rotor_resistance_pu, &motor.rotor_reactance_pu, &motor.inertia_h_s}) {
      *value *= draw_factor(ranges_.motor_error);
    }
    return motor;
  }

 private:
  double draw_factor(double max_error) {
    return std::max(min_factor,
                    1 + ranges_.model_error * random_.draw_uniform(-max_error, max_error));
  }

  double draw_value(UniformRange AcParameterRanges::*member) {
    const double typical_value = (typical.*member).low;
    const double value = random_.draw_uniform((ranges_.*member).low, (ranges_.*member).high);
    return std::max(0.0, std::lerp(typical_value, value, ranges_.model_error));
  }

  const AcParameterRanges& ranges_;
  Random& random_;
};

}  // namespace

double get_charging_pu(const Line& line) {
  return line.charging_pu.value_or(typical_charging_per_reactance * line.reactance_pu);
}

AcParameters make_typical_ac_parameters(const Grid& grid, double nominal_hz) {
  Random random(0);
  return draw_ac_parameters(grid, nominal_hz, typical, random);
}

AcParameters draw_ac_parameters(const Grid& grid, double nominal_hz,
                                const AcParameterRanges& ranges, Random& random) {
  ParameterSampler sampler(ranges, random);
  return {nominal_hz, sampler.draw_units(grid.units), sampler.draw_lines(grid.lines),
          sampler.draw_loads(grid.buses), sampler.draw_motor()};
}

}  // namespace zomara
