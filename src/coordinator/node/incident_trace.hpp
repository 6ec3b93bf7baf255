#pragma once

#include <optional>

#include "common/core/time.hpp"
#include "coordinator/state/stored.pb.h"

namespace zomara {

/// Returns the last sample before the first sharp fall of frequency in `trace`, or nothing.
std::optional<GridTime> find_onset(const wire::FrequencyTrace& trace);

/// Adds the samples of `trace` that `incident` lacks, and updates its nadir and peak.
void add_samples(const wire::FrequencyTrace& trace, stored::Incident& incident);

/// Keeps the largest command of each unit, and its newest response. One with no command only
/// updates a unit that `incident` lists.
void merge_unit_action(const stored::UnitAction& action, stored::Incident& incident);

/// Combines two coordinators' records of one incident in `incident`.
void merge_incident(const stored::Incident& other, stored::Incident& incident);

}  // namespace zomara
