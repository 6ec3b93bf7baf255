#pragma once

#include "model/trace/swing_model.hpp"
#include "relay/local/loss_belief.hpp"

namespace zomara {

/// The rules of docs/local-decision.md.
enum class LocalRule : std::uint8_t { round, share, whole, top_up, emergency, recovery };

enum class LocalState : std::uint8_t {
  idle,
  watching,   ///< There may be a loss, and the relay has taken no step.
  following,  ///< Concentrators may complete the cut, so the position stays inside the loss.
  standalone  ///< Nobody else will, so every relay completes it alike.
};

enum class LocalEvent : std::uint8_t {
  disturbance,
  step,
  missed_shed,  ///< A fleet that works would have shed more by now.
  round
};

/// The only transition function. An incident also returns to `idle` 10 s after its last loss.
constexpr LocalState get_next_state(LocalState state, LocalEvent event) {
  switch (event) {
    case LocalEvent::disturbance:
      return std::max(state, LocalState::watching);
    case LocalEvent::step:
      return std::max(state, LocalState::following);
    case LocalEvent::missed_shed:
      return LocalState::standalone;
    default:
      return LocalState::following;
  }
}

/// The last loss of an incident.
struct LocalLoss {
  SampleIndex onset_index = 0;
  LossBelief belief;      ///< Empty if nothing explains it.
  double earlier_mw = 0;  ///< The position before it.
  double sized_mw = 0;    ///< The size on which the position is based.
  double dropped_mw = 0;  ///< Load that dropped just before it, and offsets it.
  /// The position that would leave no remainder, by the newest check or else the newest step.
  double exact_position_mw = 0;
};

/// One relay's record of the losses of the last 10 s. Each amount is a position in its table.
struct LocalIncident {
  SwingModel model;
  LocalState state = LocalState::idle;
  SampleIndex start_index = 0;  ///< The onset of the first loss.
  LocalLoss loss;
  double position_mw = 0;
  double fleet_mw = 0;  ///< The position of the rounds that have arrived.

  bool has_acted() const { return state >= LocalState::following; }

  /// Whether a loss at `onset` follows one for which the relay has taken a step.
  bool is_further_loss(SampleIndex onset) const;

  /// Removes `unit` from `model` at `onset`, unless it is absent or has tripped already.
  void record_trip(std::optional<std::uint32_t> unit, SampleIndex onset);
};

/// The inertia of `model` at `index`, if `unit` has tripped by then.
double predict_inertia(SwingModel model, std::optional<std::uint32_t> unit, SampleIndex index);

}  // namespace zomara
