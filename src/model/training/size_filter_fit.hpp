#pragma once

#include "model/trace/bus_weights.hpp"
#include "model/training/loss_simulation.hpp"

namespace zomara {

/// Fits the linear filter that gives the size of a unit-less loss from the first fleet means. It is
/// the swing equation, with the terms for phase jump and voltage relief taken from simulations.
class SizeFilterFit {
 public:
  SizeFilterFit(BusGraph graph, BusWeights weights)
      : graph_(std::move(graph)), weights_(std::move(weights)) {}

  void add_losses(int hypothesis_index, const std::vector<SimulatedLoss>& losses);

  /// Sets the filter, its error, and the calibration of each hypothesis that was added.
  void write_filter(wire::GridModel& model) const;

 private:
  using Features = Eigen::Matrix<double, size_filter_length * fleet_mean_count, 1>;

  struct Example {
    int hypothesis_index = 0;
    double size_mw = 0;
    Features features_per_mw;
  };

  BusGraph graph_;
  BusWeights weights_;
  std::vector<Example> examples_;
};

}  // namespace zomara
