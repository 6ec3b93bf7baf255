#pragma once

#include <span>

#include "concentrator/facts/bus_frame.hpp"

namespace zomara {

/// The phasors of a fault as the machines saw them, if the fault changed only the measurements.
/// Such a sag multiplies each bus's phasor by a constant from its onset until its clearing.
///
/// `frames` are consecutive and have no missing value. The clearing is within one sample of
/// `clearing_index`, the onset is at or after `first_index`, and each disturbs `jump_count` samples
/// of frequency. A loss can coincide with either edge, so there is one result for the constants
/// that each edge gives. Each has the indexes of `frames`.
std::vector<std::vector<BusFrame>> remove_sag(std::span<const BusFrame> frames,
                                              SampleIndex first_index, SampleIndex clearing_index,
                                              int jump_count);

}  // namespace zomara
