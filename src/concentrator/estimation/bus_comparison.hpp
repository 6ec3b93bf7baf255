#pragma once

#include "concentrator/facts/bus_frame.hpp"

namespace zomara {

/// Finds the buses whose frequency contradicts the rest of the grid. A substation's relays can
/// share one PMU, so their own median cannot.
class BusComparison {
 public:
  BusComparison(std::size_t bus_count, const SystemOptions& options);

  /// Sets the readings of those buses to NaN. `is_swinging` is true after a jump of the whole grid,
  /// when healthy buses differ too.
  void remove_outliers(BusFrame& frame, bool is_swinging);

  bool is_excluded(std::size_t bus) const { return buses_[bus].is_excluded; }

 private:
  struct Bus {
    float deviation_hz = 0;  ///< The previous reading.
    float voltage_pu = 0;
    double drift_rad = 0;  ///< Its recent change of angle against the median bus.
    double offset_hz = 0;  ///< Its mean difference from the median bus, while the grid is steady.
    // Numbers of consecutive samples.
    SampleIndex repeat_count = 0;
    SampleIndex agreement_count = 0;
    SampleIndex disagreement_count = 0;
    bool is_excluded = false;
  };

  std::optional<std::size_t> find_offset_bus(const BusFrame& frame, float median_hz);

  ShedSchedule schedule_;
  std::vector<Bus> buses_;
  SampleIndex swing_index_ = to_sample_index(distant_past);  ///< When several buses last swung.
};

}  // namespace zomara
