#pragma once

#include <string>

#include "coordinator/switching/switching.hpp"

// What operators record about breakers: do-not-close tags and field checks.

namespace zomara {

/// Returns null if `feeder` has no tag.
const wire::DoNotCloseTag* find_tag(const wire::SwitchingState& state, FeederId feeder);

SwitchingResult apply_tags(const TagCommand& command, const std::string& operator_name,
                           const SwitchingContext& context, wire::SwitchingState& state);

SwitchingResult record_field_check(const FieldCheckCommand& command, const CommandOrigin& origin,
                                   const SwitchingContext& context, wire::SwitchingState& state);

}  // namespace zomara
