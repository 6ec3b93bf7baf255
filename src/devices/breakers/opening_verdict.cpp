#include "devices/breakers/opening_verdict.hpp"

#include "devices/breakers/state_machine.hpp"

namespace zomara {

OpeningVerdict::OpeningVerdict(const CounterRecord& saved)
    : is_explained_(saved.is_opening_explained) {
  if (saved.is_unobserved) {
    phase_ = Unobserved{};
  }
}

void OpeningVerdict::apply_event(const Event& event) {
  const EventHandlers handlers{
      [&](const OpeningRead& opening) {
        is_explained_ = opening.is_explained;
        is_timed_ = opening.is_timed;
        if (opening.unconfirmed_interval && !is_unobserved()) {
          phase_ = AwaitingLoad{*opening.unconfirmed_interval};
        }
      },
      [&](const OpeningMissed& /*opening*/) { is_explained_ = is_timed_ = false; },
      [&](const LoadStopped& load) {
        if (const auto* awaiting = std::get_if<AwaitingLoad>(&phase_)) {
          const bool is_in_time = load.last_load_time >= awaiting->interval.write_time &&
                                  load.time <= awaiting->interval.deadline;
          phase_ = is_in_time ? decltype(phase_)(Observed{}) : Unobserved{};
        }
      },
      [&](const ObservationLost& /*loss*/) { phase_ = Unobserved{}; },
      [&](const ClosingRead& /*closing*/) { phase_ = Observed{}; }};
  std::visit(handlers, event);
}

}  // namespace zomara
