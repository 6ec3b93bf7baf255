#pragma once

#include <functional>

#include "sim/plant/events.hpp"
#include "sim/plant/true_parameters.hpp"

namespace zomara {

/// What line faults, interruptions, oscillations and switching do to each bus's measured voltage.
class VoltageDisturbances {
 public:
  struct BusFactors {
    Complex fault = 1;  ///< Of sags, interruptions and oscillations.
    Complex switching = 1;
  };

  /// `grid` must outlive this object.
  VoltageDisturbances(const Grid& grid, const PlantSettings& settings, GridTime start_time);

  void start_sag(GridTime time, const VoltageSag& sag);
  void start_interruption(GridTime time, const SupplyInterruption& interruption);
  void start_oscillation(GridTime time, const ForcedOscillation& oscillation);

  /// Removes the sags and interruptions that end at or before `time`.
  void remove_finished(GridTime time);

  void update_factors(GridTime time);
  const BusFactors& get_factors(std::size_t bus) const { return factors_[bus]; }

  /// The factor on the complex power that is measured at `bus`. Only a sag rotates it, because the
  /// phase of an oscillation or interruption moves the current too.
  Complex compute_power_scale(BusId bus) const;

 private:
  struct ActiveSag {
    GridTime end_time;
    VoltageSag event;
    std::vector<Complex> factors;
  };

  struct ActiveInterruption {
    GridTime start_time;
    GridTime end_time;
    SupplyInterruption event;
  };

  /// A disturbance that varies smoothly from `start_time` on.
  struct ActiveWaveform {
    GridTime start_time;
    GridTime end_time;
    std::vector<double> scales;  ///< By bus.
    /// From the elapsed seconds to the change of magnitude in pu and of angle in radians.
    std::function<std::pair<double, double>(double)> get_change;
  };

  std::vector<double> compute_distance_scales(BusId origin, double decay_distance_km) const;
  void start_recovery(GridTime time, const VoltageSag& sag);
  Duration draw_switching_interval();
  void apply_switching_step(Complex& factor);

  const Grid& grid_;
  Random random_;
  std::vector<ActiveSag> sags_;
  std::vector<ActiveInterruption> interruptions_;
  std::vector<ActiveWaveform> waveforms_;
  std::vector<GridTime> next_switching_times_;
  std::vector<BusFactors> factors_;
};

}  // namespace zomara
