#include "sim/simulator/comparison.hpp"

#include <numeric>

#include "sim/plant/built_in_dynamics.hpp"
#include "sim/simulator/external_dynamics.hpp"

namespace zomara {
namespace {

constexpr Duration step = 5ms;
constexpr Duration shed_delay = 250ms;
constexpr Duration duration = 5s;

void update_maximum(double& maximum, const std::vector<double>& left,
                    const std::vector<double>& right) {
  for (std::size_t index = 0; index < left.size(); ++index) {
    maximum = std::max(maximum, std::abs(left[index] - right[index]));
  }
}

class TripSimulation {
 public:
  TripSimulation(std::unique_ptr<Dynamics> dynamics, const Grid& grid, const Dispatch& dispatch,
                 double nominal_hz, UnitId unit)
      : dynamics_(std::move(dynamics)), loss_mw_(dispatch.output_mw[to_index(unit)]) {
    const AcOperatingPoint point = make_operating_point(grid, dispatch);
    inputs_ = {point.load_mw, point.injection_mw, point.output_mw};
    scale_loads(dynamics_->start_simulation(grid, 1, nominal_hz, inputs_));
    inputs_.setpoint_mw[to_index(unit)].reset();
  }

  const DynamicsOutputs& step_until(Duration time) {
    if (time == shed_delay + step) {
      scale_loads(1 - loss_mw_ / std::reduce(inputs_.load_mw.begin(), inputs_.load_mw.end()));
    }
    return dynamics_->step_until(to_seconds(time), inputs_);
  }

 private:
  void scale_loads(double factor) {
    for (double& load_mw : inputs_.load_mw) {
      load_mw *= std::max(factor, 0.0);
    }
  }

  std::unique_ptr<Dynamics> dynamics_;
  double loss_mw_;
  DynamicsInputs inputs_;
};

}  // namespace

TripComparison compare_trip(const std::filesystem::path& program, const Grid& grid,
                            const Dispatch& dispatch, double nominal_hz, UnitId unit) {
  PlantSettings settings{.model_error = 0};
  use_simulator(settings, program);
  TripSimulation built_in(std::make_unique<BuiltInDynamics>(settings), grid, dispatch, nominal_hz,
                          unit);
  TripSimulation external(settings.make_dynamics(), grid, dispatch, nominal_hz, unit);
  TripComparison result{nominal_hz, nominal_hz};
  for (Duration time = step; time <= duration; time += step) {
    const DynamicsOutputs& left = built_in.step_until(time);
    const DynamicsOutputs& right = external.step_until(time);
    result.built_in_nadir_hz = std::min(result.built_in_nadir_hz, left.coi_hz);
    result.external_nadir_hz = std::min(result.external_nadir_hz, right.coi_hz);
    update_maximum(result.difference.coi_hz, {left.coi_hz}, {right.coi_hz});
    update_maximum(result.difference.frequency_hz, left.frequency_hz, right.frequency_hz);
    update_maximum(result.difference.voltage_pu, left.voltage_pu, right.voltage_pu);
    update_maximum(result.difference.angle_rad, left.angle_rad, right.angle_rad);
  }
  return result;
}

}  // namespace zomara
