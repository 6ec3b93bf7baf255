#pragma once

#include <optional>
#include <vector>

#include "coordinator/switching/command.hpp"
#include "coordinator/switching/interlocks.hpp"
#include "coordinator/switching/island_contexts.hpp"
#include "coordinator/switching/result.hpp"

// One restore serves any number of islands. An island that fails an interlock leaves its scope,
// and the others continue.

namespace zomara {

/// Returns, in ascending order, the feeders that every field of `command` selects.
std::vector<FeederId> list_requested_feeders(const RestoreCommand& command,
                                             const SwitchingContext& context);

std::vector<FeederId> list_scope_feeders(const wire::SwitchingProgram& program);

/// The context of the first island in the scope of the restore, for messages.
const SwitchingContext& get_restore_context(IslandContexts& contexts,
                                            const wire::SwitchingState& state);

/// Removes from the scope of the new `program` each island whose interlocks refuse it. Returns a
/// refusal if that is every island, or one in which `command` names a feeder.
std::optional<SwitchingResult> omit_refused_islands(const RestoreCommand& command,
                                                    const SwitchingContext& context,
                                                    const wire::SwitchingState& state,
                                                    wire::SwitchingProgram& program);

/// Removes from the scope of the running restore each island that has had an incident since it
/// entered the scope. Returns true if the restore must stop, because no other island is left.
bool omit_disturbed_islands(const SwitchingContext& context, wire::SwitchingState& state);

}  // namespace zomara
