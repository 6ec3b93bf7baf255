#pragma once

#include <string>
#include <vector>

#include "coordinator/switching/command.hpp"
#include "coordinator/switching/context.hpp"
#include "coordinator/switching/result.hpp"
#include "coordinator/switching/switching.pb.h"

// What operators record about breakers: do-not-close tags and field checks.

namespace zomara {

/// Returns the oldest tag of `feeder`, or null.
const wire::DoNotCloseTag* find_tag(const wire::SwitchingState& state, FeederId feeder);

/// Gives the next id to each tag that has none.
void assign_tag_ids(wire::SwitchingState& state);

/// Advances the ids past those of every tag added before `time`, even if the store has lost it.
void skip_tag_ids(GridTime time, wire::SwitchingState& state);

SwitchingResult add_tags(const TagCommand& command, const CommandOrigin& origin,
                         const SwitchingContext& context, wire::SwitchingState& state);

SwitchingResult remove_tags(const TagCommand& command, const CommandOrigin& origin,
                            const SwitchingContext& context, wire::SwitchingState& state);

/// Replaces the substation's previous field check.
SwitchingResult record_field_check(const FieldCheckCommand& command, const CommandOrigin& origin,
                                   const SwitchingContext& context, wire::SwitchingState& state);

/// True if a field check has found `feeder` closed since a relay last read it.
bool is_found_closed(FeederId feeder, const SwitchingContext& context,
                     const wire::SwitchingState& state);

/// Returns the feeders that a field check found open and that a relay last read as closed. They
/// enter the log only once a relay reads their counters, because a field check can be corrected and
/// a log entry cannot.
std::vector<FeederId> list_unconfirmed_openings(const SwitchingContext& context,
                                                const wire::SwitchingState& state);

/// Returns the epoch if `substation` has no field check.
GridTime find_field_check_time(const wire::SwitchingState& state, SubstationId substation);

}  // namespace zomara
