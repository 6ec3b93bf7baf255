#pragma once

#include "relay/local/rule_context.hpp"

namespace zomara {

// The rules that size a fall of frequency by the power balance alone, and need no explanation.

/// Acts when frequency leaves no time to wait.
std::optional<RuleResult> apply_emergency_rule(const RuleContext& context);

/// Acts at the end of the fleet's hold, on a fall that has lasted.
std::optional<RuleResult> apply_fall_rule(const RuleContext& context);

}  // namespace zomara
