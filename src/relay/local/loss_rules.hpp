#pragma once

#include "relay/local/rule_context.hpp"

namespace zomara {

/// The rules *whole* and *share*, which act on the belief about the candidate.
std::optional<RuleResult> apply_loss_rules(const RuleContext& context);

/// The position for `belief` under `rule`, which is one of those two. It returns nothing for an
/// empty belief, or while load that has dropped may explain it.
std::optional<RuleResult> size_loss(const RuleContext& context, const LossBelief& belief,
                                    LocalRule rule);

/// The same for the candidate, which must exist.
std::optional<RuleResult> size_candidate(const RuleContext& context, LocalRule rule);

}  // namespace zomara
