#include "devices/breakers/movement_ledger.hpp"

#include <algorithm>

#include "common/protocol/report.hpp"
#include "devices/breakers/state_machine.hpp"
#include "devices/points/device_fault.hpp"

namespace zomara {
namespace {

std::uint32_t move_to_position(std::uint32_t movement_count, bool is_open) {
  return movement_count + ((movement_count % 2 == 1) == is_open ? 0 : 1);
}

BreakerState to_breaker_state(std::uint32_t movement_count) {
  return {(movement_count + 1) / 2, movement_count % 2 == 1};
}

}  // namespace

MovementLedger::MovementLedger(std::uint32_t saved_count)
    : phase_(Loaded{saved_count}),
      count_(saved_count),
      saved_count_(saved_count),
      previous_count_(saved_count) {}

void MovementLedger::apply_event(const Event& event) {
  const EventHandlers handlers{
      [&](const PositionRead& position) {
        count_ = move_to_position(count_, position.is_open);
        if (const auto* loaded = std::get_if<Loaded>(&phase_)) {
          phase_ = Provisional{loaded->initial_count, count_};
        }
      },
      [&](const CyclesFound& cycles) { count_ += 2 * cycles.count; },
      [&](const MovementPolled& movement) {
        previous_count_ = movement.previous_count;
        previous_time_ = movement.previous_time;
        movement_time_ = movement.time;
      },
      [&](const MovementMeasured& movement) { movement_time_ = movement.time; },
      [&](const FleetStateReceived& fleet) {
        const std::uint32_t fleet_count = count_movements(fleet.state);
        if (fleet_count > find_initial_count().value_or(fleet_count)) {
          const auto* provisional = std::get_if<Provisional>(&phase_);
          count_ = provisional != nullptr
                       ? move_to_position(fleet_count, provisional->first_read_count % 2 == 1) +
                             (count_ - provisional->first_read_count)
                       : fleet_count;
          previous_count_ = count_;
          saved_count_ = std::max(saved_count_, fleet.is_saved ? fleet_count : 0);
        }
        phase_ = Confirmed{};
      },
      [&](const CountSaved& saved) { saved_count_ = std::max(saved_count_, saved.count); }};
  std::visit(handlers, event);
}

std::optional<std::uint32_t> MovementLedger::find_initial_count() const {
  if (const auto* loaded = std::get_if<Loaded>(&phase_)) {
    return loaded->initial_count;
  }
  const auto* provisional = std::get_if<Provisional>(&phase_);
  return provisional != nullptr ? std::optional(provisional->initial_count) : std::nullopt;
}

BreakerState MovementLedger::get_state() const { return to_breaker_state(count_); }

bool MovementLedger::is_superseded_by(const BreakerState& fleet_state) const {
  return find_initial_count() == count_ && count_movements(fleet_state) > count_;
}

std::uint32_t MovementLedger::get_count_at(GridTime sample_time) const {
  return sample_time > previous_time_ ? count_ : previous_count_;
}

BreakerStatus MovementLedger::get_status(GridTime sample_time, GridTime now) const {
  const std::uint32_t count = get_count_at(sample_time);
  // A closing is withheld until it is saved. Otherwise a trip and a crash could follow it, and the
  // restarted tracker would take the open breaker for the previous opening. If the disk fails,
  // the breaker must still trip, and `FleetStateReceived` recovers the closing.
  const std::uint32_t visible_count =
      now - movement_time_ > device_timeout ? count : std::min(count, saved_count_ | 1);
  return {.state = to_breaker_state(visible_count),
          .is_saved = is_confirmed() && visible_count <= saved_count_,
          .is_known = is_confirmed() && visible_count == count};
}

}  // namespace zomara
