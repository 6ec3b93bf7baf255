#pragma once

#include <deque>

#include "concentrator/facts/bus_frame.hpp"
#include "model/trace/bus_weights.hpp"

namespace zomara {

/// Finds the substations that have lost their supply. Their readings are those of their own motors,
/// and say nothing about the grid.
class InterruptionFilter {
 public:
  InterruptionFilter(std::size_t bus_count, const SystemOptions& options);

  /// Sets the readings of those buses to NaN, until the phase jump of their return has ended.
  void remove_interrupted_buses(BusFrame& frame, const BusGraph& graph);

 private:
  struct Bus {
    float return_pu = 0;  ///< The supply has returned at this voltage.
    SampleIndex first_index = to_sample_index(distant_past);
    SampleIndex last_index = first_index;  ///< The newest sample with no supply.
  };

  int jump_count_;
  float undervoltage_pu_;
  std::vector<Bus> buses_;
  std::deque<std::vector<float>> voltages_pu_;  ///< Of the last `jump_count_` frames.
};

}  // namespace zomara
