#pragma once

#include "sim/plant/events.hpp"
#include "sim/plant/true_parameters.hpp"

namespace zomara {

/// What line faults, supply interruptions and local switching do to each bus's measured voltage.
class VoltageDisturbances {
 public:
  struct BusFactors {
    Complex fault = 1;  ///< Of sags and interruptions.
    Complex switching = 1;
  };

  /// `grid` must outlive this object.
  VoltageDisturbances(const Grid& grid, const PlantSettings& settings, GridTime start_time);

  void start_sag(GridTime time, const VoltageSag& sag);
  void start_interruption(GridTime time, const SupplyInterruption& interruption);

  /// Removes the sags and interruptions that end at or before `time`.
  void remove_finished(GridTime time);

  void update_factors(GridTime time);
  const BusFactors& get_factors(std::size_t bus) const { return factors_[bus]; }

 private:
  struct ActiveSag {
    GridTime end_time;
    std::vector<Complex> factors;
  };

  struct ActiveInterruption {
    GridTime start_time;
    GridTime end_time;
    SupplyInterruption event;
  };

  Duration draw_switching_interval();
  void apply_switching_step(Complex& factor);

  const Grid& grid_;
  Random random_;
  std::vector<ActiveSag> sags_;
  std::vector<ActiveInterruption> interruptions_;
  std::vector<GridTime> next_switching_times_;
  std::vector<BusFactors> factors_;
};

}  // namespace zomara
