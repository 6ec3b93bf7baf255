#pragma once

#include "model/ac/system.hpp"
#include "sim/plant/settings.hpp"

namespace zomara {

/// The AC equations, with true parameters drawn from `settings`.
class BuiltInDynamics : public Dynamics {
 public:
  explicit BuiltInDynamics(PlantSettings settings) : settings_(std::move(settings)) {}

  double start_simulation(const Grid& grid, std::uint64_t seed, double nominal_hz,
                          const DynamicsInputs& inputs) override;
  const DynamicsOutputs& step_until(double until_s, const DynamicsInputs& inputs) override;
  std::vector<LineFlow> compute_line_flows() const override;
  std::optional<double> compute_angle_rad(BusId from_bus, BusId to_bus) const override;
  bool black_start_unit(UnitId unit, const DynamicsInputs& inputs) override;

 private:
  void apply_inputs(const DynamicsInputs& inputs);

  PlantSettings settings_;
  std::unique_ptr<AcSystem> system_;
  double time_s_ = 0;
  std::size_t line_count_ = 0;
  std::vector<ShuntFault> short_circuits_;
  std::vector<Complex> previous_voltages_pu_;  ///< The last that were not 0.
  DynamicsOutputs outputs_;
};

}  // namespace zomara
