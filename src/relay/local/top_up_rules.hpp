#pragma once

#include "relay/local/rule_context.hpp"

namespace zomara {

// The rules that close the loop after the first step.

/// Sheds a part of the measured remainder, once in each `check_count` samples from the onset.
std::optional<RuleResult> apply_top_up_rule(const RuleContext& context);

/// Damps a swing of the governors that would leave the steady band near the end of the incident.
std::optional<RuleResult> apply_recovery_rule(const RuleContext& context);

}  // namespace zomara
