#pragma once

#include "protection/fleet_knowledge.hpp"
#include "protection/local_cut.hpp"
#include "protection/table_latch.hpp"

namespace zomara {

/// Sizes a cut on the fleet's load, as the newest status gives it.
class ConnectedCut {
 public:
  explicit ConnectedCut(const FleetKnowledge& fleet)
      : fleet_(fleet), load_(fleet.get_load()), load_time_(fleet.get_load_time()) {}

  /// Returns the size of the whole cut, if `policy` extends it through `position`.
  std::optional<double> find_cut_mw(GridTime now, const ShedPolicy& policy,
                                    const LocalCut& local_cut, const ArmedPosition& position) const;

  /// If the cut has stayed well short, the relays at its end cannot lead it. Returns the highest
  /// position below `position` that `policy` extends it through.
  std::optional<ArmedPosition> find_stalled_position(GridTime now, const ShedPolicy& policy,
                                                     const LocalCut& local_cut,
                                                     ArmedPosition position) const;

  /// As `find_cut_mw`, for a slow round that adds `step_mw`, and must not take the cut past
  /// `limit_mw`.
  std::optional<double> find_slow_cut_mw(GridTime now, double step_mw, double limit_mw,
                                         const ArmedPosition& position) const;

 private:
  /// The load that a cut through one feeder would add to what is confirmed open.
  CutSize get_pending_size(const ArmedPosition& position) const;
  /// The part of `silent` that may yet open by itself.
  double get_unsettled_mw(const wire::LoadProfile& silent, const ShedPolicy& policy,
                          const LocalCut& local_cut) const;

  const FleetKnowledge& fleet_;
  const wire::FleetLoad& load_;
  GridTime load_time_;
};

}  // namespace zomara
