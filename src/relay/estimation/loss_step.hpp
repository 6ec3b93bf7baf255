#pragma once

#include "relay/estimation/hypothesis.hpp"

namespace zomara {

/// What a sample says about a new loss.
struct LossStep {
  Gaussian coupled_mw;  ///< Its size.
  /// False if it is found by its ramp, at an unknown time after a step that noise hid.
  bool has_step = true;
};

/// Adds a loss from any source to `hypothesis`. `earlier` is `estimate_sources` of its losses so
/// far.
void apply_loss(const SampleContext& context, const LossStep& step, const SourceList& earlier,
                Hypothesis& hypothesis);

}  // namespace zomara
