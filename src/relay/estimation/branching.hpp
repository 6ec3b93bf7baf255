#pragma once

#include <vector>

#include "relay/estimation/hypothesis.hpp"

namespace zomara {

// In each function `parent` has been predicted to the sample. The children have their event applied
// and await `fit_sample`, which allows for shed load in the same period.

/// True if `parent` explains the sample with no event and no shed load.
bool is_sample_event_free(const SampleContext& context, const Hypothesis& parent);

/// Appends the events that could explain a sample that is not event-free.
void add_events(const SampleContext& context, const Hypothesis& parent,
                std::vector<Hypothesis>& children);

/// Appends the edges that are worth a hypothesis even if other hypotheses predict the sample.
void add_candidate_edges(const SampleContext& context, const Hypothesis& parent,
                         std::vector<Hypothesis>& children);

/// The start of a sag hides any loss in the same period, until later samples show its recovery and
/// its ramp. Appends a child for each class of size.
void add_hidden_losses(const SampleContext& context, const Hypothesis& parent,
                       std::vector<Hypothesis>& children);

}  // namespace zomara
