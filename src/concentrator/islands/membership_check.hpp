#pragma once

#include <map>

namespace zomara {

/// Finds a bus that was assigned to the wrong island, as one that was silent at the split can be.
/// Its angle then holds against a neighbour in another island, and slips against its own.
class MembershipCheck {
 public:
  /// The slips are the frequency of `bus` less that of its neighbour `other_bus` and less that of
  /// its own island, or NaN. Returns whether `bus` belongs to the island of `other_bus`.
  bool add_slips(std::size_t bus, std::size_t other_bus, double other_slip_hz, double own_slip_hz);

  /// Call it when the islands change.
  void clear_angles() { angles_.clear(); }

 private:
  /// Since `other_deg` was last out of range.
  struct Angles {
    double other_deg = 0;
    double own_deg = 0;
  };

  std::map<std::pair<std::size_t, std::size_t>, Angles> angles_;  ///< By both buses.
};

}  // namespace zomara
