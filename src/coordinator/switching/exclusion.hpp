#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/switching/context.hpp"
#include "coordinator/switching/switching.pb.h"

// The interlocks on closing one feeder.

namespace zomara {

/// Why a restore leaves an open feeder open.
enum class RestoreExclusion : std::uint8_t {
  none,
  tagged,
  opened_externally,
  relay_unreachable,
  cause_unknown,    ///< An operator can still restore the feeder by name.
  shadowed,         ///< Its relay is in shadow mode, and refuses every order.
  unobserved,       ///< It may have been closed and opened locally. It can be restored by name.
  unsheddable,      ///< It was shed before `sheddable` became false, which removes its close coil.
  no_supply,        ///< Its bus is dead, or was within `steady_hold_time`.
  rotating_outage,  ///< Only the rotating outage that opened it may close it.
};

/// Indexed by `RestoreExclusion`.
inline constexpr std::array<std::string_view, 10> restore_exclusion_names = {
    "none",     "tagged",     "opened_externally", "relay_unreachable", "cause_unknown",
    "shadowed", "unobserved", "unsheddable",       "no_supply",         "rotating_outage"};

/// `program_id` names the program that would close the feeder; 0 stands for any restore.
RestoreExclusion find_exclusion(FeederId id, const SwitchingContext& context,
                                const wire::SwitchingState& state, std::uint64_t program_id = 0);

constexpr bool is_closing_forbidden(RestoreExclusion exclusion) {
  return exclusion == RestoreExclusion::tagged ||
         exclusion == RestoreExclusion::opened_externally ||
         exclusion == RestoreExclusion::unsheddable || exclusion == RestoreExclusion::shadowed ||
         exclusion == RestoreExclusion::no_supply || exclusion == RestoreExclusion::rotating_outage;
}

/// True if the feeder may be ordered closed now. `is_named` means that an operator has named it.
/// For a cause that is only presumed, the order leaves the decision to the relay's own record.
bool may_close_feeder(FeederId id, bool is_named, const SwitchingContext& context,
                      const wire::SwitchingState& state, std::uint64_t program_id = 0);

/// Returns, for a message, why each of `feeders` is excluded: "F168 is tagged".
std::string describe_exclusions(const std::vector<FeederId>& feeders,
                                const SwitchingContext& context, const wire::SwitchingState& state);

struct OpenFeeder {
  FeederId feeder{};
  RestoreExclusion exclusion = RestoreExclusion::none;
};

/// Returns the open feeders in the order of restoration: protected and inhibited ones first, and
/// then the highest price first.
std::vector<OpenFeeder> list_open_feeders(const SwitchingContext& context,
                                          const wire::SwitchingState& state);

}  // namespace zomara
