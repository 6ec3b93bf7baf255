#pragma once

#include "sim/sweep/scenario_draft.hpp"

// Events that the plant's network solves, and the failures that accompany them.

namespace zomara {

/// Adds a bolted, resistive or remote fault of any phases, with normal or backup clearing. The
/// reference is valid until the next event is added.
ScenarioEvent& add_short_circuit(ScenarioDraft& draft, double at_s, BusId bus);

/// Adds a short circuit at one end of `line`, which opens to clear it. Returns the time of that.
double add_faulted_line(ScenarioDraft& draft, double at_s, std::size_t line);

/// Leaves the relays connected, or cuts off a tenth of them or all, around an event at `event_s`
/// that needs a cut of `cut_mw`. It appends its choice to the scenario's family.
void add_wide_area_conditions(ScenarioDraft& draft, double event_s, double cut_mw);

/// In 30% of the draws, fails one unit's meter around `event_s`: often that of a unit that trips.
void add_meter_fault(ScenarioDraft& draft, double event_s);

}  // namespace zomara
