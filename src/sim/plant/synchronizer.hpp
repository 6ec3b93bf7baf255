#pragma once

#include "sim/plant/dispatcher.hpp"
#include "sim/plant/dynamics.hpp"

namespace zomara {

/// An automatic synchronizer with a synchronism check. It biases the dispatch of the islands at the
/// ends of an open line until they are in phase.
class Synchronizer {
 public:
  /// `grid`, `islands` and `dispatcher` must outlive this object.
  Synchronizer(const Grid& grid, const Islands& islands, Dispatcher& dispatcher, const Line& line,
               double nominal_hz)
      : grid_(grid),
        islands_(islands),
        dispatcher_(dispatcher),
        line_(line),
        nominal_hz_(nominal_hz) {}

  /// Call it once for each sample. Returns true if the line may close now.
  bool match_phase(const Dynamics& dynamics, const DynamicsOutputs& state);

  void remove_bias() { set_bias(0); }

 private:
  double sum_kinetic_energy_mw_s(BusId bus) const;
  void set_bias(double bias_mw);

  const Grid& grid_;
  const Islands& islands_;
  Dispatcher& dispatcher_;
  Line line_;
  double nominal_hz_;
  double integral_hz_ = 0;
  double bias_mw_ = 0;  ///< Added at `from_bus`, and subtracted at `to_bus`.
};

}  // namespace zomara
