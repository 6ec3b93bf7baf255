#include "coordinator/node/switching_rewind.hpp"

#include "coordinator/switching/repeated_field.hpp"
#include "coordinator/tables/fleet_state.hpp"

namespace zomara {
namespace {

class Rewinder {
 public:
  explicit Rewinder(GridTime now) : now_(now) {}

  bool has_changed() const { return has_changed_; }

  /// Replaces a misdated `time_ns` by the present.
  void rewind_time(std::int64_t time_ns, const auto& set_time_ns) {
    if (is_misdated(to_grid_time(time_ns), now_)) {
      set_time_ns(to_nanoseconds(now_));
      has_changed_ = true;
    }
  }

  void rewind_program(wire::SwitchingProgram& program) {
    rewind_time(program.started_ns(), [&](std::int64_t now_ns) {
      program.set_started_ns(now_ns);
      program.set_deadline_ns(std::min(program.deadline_ns(), now_ns));
    });
  }

  void rewind_outage(wire::OutagePlan& plan) {
    rewind_time(plan.confirmed_ns(), [&](std::int64_t now_ns) { plan.set_confirmed_ns(now_ns); });
    rewind_time(plan.split_ns(), [&](std::int64_t now_ns) { plan.set_split_ns(now_ns); });
    for (wire::HeldOpening& opening : *plan.mutable_held_openings()) {
      rewind_time(opening.opened_ns(), [&](std::int64_t now_ns) { opening.set_opened_ns(now_ns); });
    }
  }

 private:
  GridTime now_;
  bool has_changed_ = false;
};

bool discard_future_confirmations(GridTime now, wire::SwitchingState& state) {
  const std::int64_t limit_ns = to_nanoseconds(now + max_clock_skew);
  const int check_count = state.field_checks_size();
  erase_elements_if(*state.mutable_field_checks(),
                    [&](const wire::FieldCheck& check) { return check.checked_ns() > limit_ns; });
  if (state.log_confirmed_ns() > limit_ns) {
    state.clear_log_confirmed_ns();
    return true;
  }
  return state.field_checks_size() != check_count;
}

}  // namespace

bool rewind_switching_state(GridTime now, wire::SwitchingState& state) {
  Rewinder rewinder(now);
  rewinder.rewind_time(state.last_step_ns(),
                       [&](std::int64_t now_ns) { state.set_last_step_ns(now_ns); });
  rewinder.rewind_time(state.last_closing_ns(),
                       [&](std::int64_t now_ns) { state.set_last_closing_ns(now_ns); });
  rewinder.rewind_time(state.outage_release_ns(),
                       [&](std::int64_t now_ns) { state.set_outage_release_ns(now_ns); });
  for (wire::RecentPickup& pickup : *state.mutable_recent_pickups()) {
    rewinder.rewind_time(pickup.time_ns(),
                         [&](std::int64_t now_ns) { pickup.set_time_ns(now_ns); });
  }
  for (wire::BreakerOrder& order : *state.mutable_orders()) {
    rewinder.rewind_time(order.started_ns(), [&](std::int64_t now_ns) {
      order.set_started_ns(now_ns);
      order.set_expiry_ns(now_ns);
      order.set_phase(std::max(order.phase(), wire::ORDER_WITHDRAWN));
    });
  }
  if (state.has_restore()) {
    rewinder.rewind_program(*state.mutable_restore());
  }
  if (state.has_manual_shed()) {
    rewinder.rewind_program(*state.mutable_manual_shed());
  }
  if (state.has_dead_area_opening()) {
    rewinder.rewind_program(*state.mutable_dead_area_opening());
  }
  if (state.has_rotating_outage()) {
    rewinder.rewind_outage(*state.mutable_rotating_outage()->mutable_outage_plan());
  }
  return discard_future_confirmations(now, state) || rewinder.has_changed();
}

}  // namespace zomara
