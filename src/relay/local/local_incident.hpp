#pragma once

#include "model/trace/swing_model.hpp"
#include "relay/local/loss_belief.hpp"

namespace zomara {

/// What a relay knows of the rest of the fleet in an incident.
enum class FleetState : std::uint8_t {
  unknown,   ///< The relay has taken no step.
  shedding,  ///< Concentrators may complete the cut, so the position stays inside the loss.
  absent     ///< Nobody else will, so every relay completes it alike.
};

/// One relay's record of the losses of the last 10 s. Each amount is a position in its table.
struct LocalIncident {
  SampleIndex start_index = 0;  ///< The onset of the first loss.
  SampleIndex onset_index = 0;  ///< The onset of the last.
  SwingModel model;
  FleetState fleet = FleetState::unknown;
  double position_mw = 0;
  double fleet_mw = 0;     ///< The position of the rounds that have arrived.
  double earlier_mw = 0;   ///< The position before the last loss.
  double recovery_mw = 0;  ///< The part of the position that only keeps frequency in the band.

  // Of the last loss.
  LossBelief belief;      ///< Empty if nothing explains it.
  double sized_mw = 0;    ///< The size on which the position is based.
  double dropped_mw = 0;  ///< Load that dropped just before it, and offsets it.
};

}  // namespace zomara
