#pragma once

#include "sim/verdict/record_index.hpp"

namespace zomara {

/// What the batteries of the incident's island deliver at `time_s`, less that at its start.
double get_battery_relief_mw(const RecordIndex& run, const RecordedIncident& incident,
                             double time_s);

/// Just before the incident ends, or its batteries begin to hand their output back.
double get_settled_time_s(const RecordedIncident& incident);

/// What the batteries of the incident's island could add at its start, by their true energy. With
/// `is_dependable`, only those count whose unit, meter and link have no fault in the incident.
double sum_battery_headroom_mw(const RecordIndex& run, const RecordedIncident& incident,
                               bool is_dependable);

/// Whether a battery in the island of `bus` has just given up relief because it is nearly empty or
/// has a fault. Feeders may replace that outside of an incident.
bool is_battery_giving_up(const RecordIndex& run, BusId bus, double time_s);

}  // namespace zomara
