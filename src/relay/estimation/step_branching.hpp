#pragma once

#include "relay/estimation/child_factory.hpp"

namespace zomara {

/// Adds a child of `base` for each step of power that explains what it leaves of the sample.
void add_power_steps(const SampleContext& context, const Hypothesis& base, ChildFactory& children);

}  // namespace zomara
