#pragma once

#include <vector>

#include "estimation/hypothesis.hpp"

namespace zomara {

// Each function appends other explanations of a sample that is not routine. `parent` has been
// predicted to that sample. The children have their step applied and await the frequency update.

/// The start or end of a sag: at most two children.
void add_level_changes(const SampleContext& context, const Hypothesis& parent,
                       std::vector<Hypothesis>& children);

/// A loss, unexpected shed load or a measurement artefact: up to dozens of children.
void add_branches(const SampleContext& context, const Hypothesis& parent,
                  std::vector<Hypothesis>& children);

/// The start of a sag hides any step of power in the same period, but that step's recovery shows in
/// the next voltage. Appends the explanations that `add_branches` could not know a sample earlier.
void add_revised_edge(const SampleContext& context, const Hypothesis& parent,
                      double next_voltage_pu, std::vector<Hypothesis>& children);

}  // namespace zomara
