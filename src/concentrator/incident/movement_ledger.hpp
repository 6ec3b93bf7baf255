#pragma once

#include <unordered_map>

#include "concentrator/incident/fleet_load.hpp"
#include "concentrator/incident/movement_list.hpp"

namespace zomara {

/// The movements that any concentrator has read. Each counts once, at its earliest date, however
/// many concentrators report it and however late.
class MovementLedger {
 public:
  void add_movements(GridTime now, const std::vector<Movement>& movements);

  const OpeningHistory& get_openings() const { return openings_; }

 private:
  void add_movement(const Movement& movement);
  void count_movement(const Movement& movement, double sign);

  std::unordered_map<FeederId, Movement> newest_movements_;
  OpeningHistory openings_;
};

}  // namespace zomara
