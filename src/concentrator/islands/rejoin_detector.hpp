#pragma once

#include <map>

#include "model/signatures/shed_schedule.hpp"

namespace zomara {

/// Finds a closed line between two islands. Their loads wander apart, so only a closed line holds
/// the angle between them.
class RejoinDetector {
 public:
  /// `slip_hz` is the difference of the frequencies at the ends of `line`, or NaN. Returns whether
  /// the line is closed. `has_machines` means that each island has one.
  bool add_slip(std::size_t line, SampleIndex index, double slip_hz, bool has_machines);

 private:
  struct Tie {
    SampleIndex first_index = 0;
    SampleIndex last_index = 0;
    double angle_deg = 0;  ///< Since `first_index`.
  };

  std::map<std::size_t, Tie> ties_;  ///< By line.
};

}  // namespace zomara
