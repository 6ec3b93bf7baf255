#pragma once

#include <map>
#include <optional>
#include <span>

#include "concentrator/facts/bus_frame.hpp"

namespace zomara {

/// Whether the phase of most of `buses` has jumped back from `previous` to `frame`, as at a loss.
/// No open line passes such a jump on.
bool has_phase_fallen(const BusFrame& previous, const BusFrame& frame,
                      std::span<const std::size_t> buses);

/// Finds a closed line between two islands. Their loads wander apart, so only a closed line holds
/// the angle between them.
class RejoinDetector {
 public:
  /// `slip_hz` is the difference of the frequencies at the ends of `line`, or NaN. Returns whether
  /// the line is closed. `has_machines` means that each island has one.
  bool add_slip(std::size_t line, SampleIndex index, double slip_hz, bool has_machines);

  /// If the angle across `line` has held for long enough that a common phase jump proves it closed,
  /// returns the sample since which it has.
  std::optional<SampleIndex> find_probable_closing(std::size_t line) const;

 private:
  struct Tie {
    SampleIndex first_index = 0;
    SampleIndex last_index = 0;
    double angle_deg = 0;  ///< Since `first_index`.
  };

  std::map<std::size_t, Tie> ties_;  ///< By line.
};

}  // namespace zomara
