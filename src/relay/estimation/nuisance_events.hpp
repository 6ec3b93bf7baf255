#pragma once

#include "relay/estimation/hypothesis.hpp"

namespace zomara {

// Each function applies, to the newest period, an event that is neither a loss nor shed load. Where
// the scale of an event follows what the sample shows, its prior is in effect heavy-tailed.

/// A line fault changes the voltage's level and the phase, and moves no power. `whole` is the
/// sample's innovation before any event of this period.
void apply_sag_edge(const SampleContext& context, const Innovation& whole, Hypothesis& hypothesis);

/// The level and the phase return to their values before the sag.
void apply_sag_end(const SampleContext& context, Hypothesis& hypothesis);

/// About `removed_mw` of coupled load is switched off, or on if it is negative.
void apply_switching(const SampleContext& context, double removed_mw, Hypothesis& hypothesis);

/// A step of power inside an earlier edge was taken for a change of level.
void apply_level_correction(const SampleContext& context, Hypothesis& hypothesis);

/// Dispatch, secondary control and starting units move power and excite the modes with no step.
void apply_background_change(const SampleContext& context, Hypothesis& hypothesis);

/// A lasting offset of the frequency reading.
void apply_frequency_jump(const SampleContext& context, Hypothesis& hypothesis);

}  // namespace zomara
