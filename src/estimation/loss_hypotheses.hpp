#pragma once

#include <vector>

#include "estimation/hypothesis.hpp"

namespace zomara {

enum class OnsetTiming : std::uint8_t { newest_period, recent };

struct LossEvidence {
  std::optional<Gaussian> step_mw;  ///< Coupled MW, if the voltage measured it.
  OnsetTiming timing = OnsetTiming::recent;
};

/// Appends a child of `parent` for each source that a new loss could have:
/// a unit at its tabled output, a unit at another output, or no unit, by region and size.
void add_loss_hypotheses(const SampleContext& context, const Hypothesis& parent,
                         const LossEvidence& evidence, std::vector<Hypothesis>& children);

}  // namespace zomara
