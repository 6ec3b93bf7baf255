#pragma once

#include "relay/local/rule_context.hpp"

namespace zomara {

/// The rules *whole* and *share*, which act on the belief about the candidate.
std::optional<RuleResult> apply_loss_rules(const RuleContext& context);

/// The position for the candidate under `rule`, which is one of those two. It returns nothing while
/// load that has dropped may explain the candidate.
std::optional<RuleResult> size_candidate(const RuleContext& context, LocalRule rule);

}  // namespace zomara
