#pragma once

#include "relay/local/rule_context.hpp"

namespace zomara {

/// The distribution of a loss at `onset` by the swing equation and the units' telemetry, with no
/// trained response. It measures from `first` to `last`, so a shed before `last` makes it too
/// small. It is empty if frequency has not fallen, and its evidence is 0.
LossBelief infer_swing_belief(const RuleContext& context, SampleIndex onset, SampleIndex first,
                              SampleIndex last);

}  // namespace zomara
