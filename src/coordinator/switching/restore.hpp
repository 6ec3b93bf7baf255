#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "coordinator/switching/interlocks.hpp"
#include "coordinator/switching/switching.hpp"

namespace zomara {

/// A restore must close its first breaker within 15 s. One that has closed none after this time
/// ends, and its last order expires within the remaining second.
inline constexpr Duration restore_start_timeout = 14s;

/// Why a restore leaves an open feeder open.
enum class RestoreExclusion : std::uint8_t {
  none,
  tagged,
  opened_externally,
  relay_unreachable,
  cause_unknown,  ///< An operator can still restore the feeder by name.
  shadowed,       ///< Its relay is in shadow mode, and refuses every order.
  unobserved,     ///< It may have been closed and opened locally. It can be restored by name.
  unsheddable,    ///< It was shed before `sheddable` became false, which removes its close coil.
};

/// Indexed by `RestoreExclusion`.
inline constexpr std::array<std::string_view, 8> restore_exclusion_names = {
    "none",          "tagged",   "opened_externally", "relay_unreachable",
    "cause_unknown", "shadowed", "unobserved",        "unsheddable"};

RestoreExclusion find_exclusion(FeederId id, const SwitchingContext& context,
                                const wire::SwitchingState& state);

constexpr bool is_closing_forbidden(RestoreExclusion exclusion) {
  return exclusion == RestoreExclusion::tagged ||
         exclusion == RestoreExclusion::opened_externally ||
         exclusion == RestoreExclusion::unsheddable || exclusion == RestoreExclusion::shadowed;
}

/// True if `program` may order the feeder closed now. For a cause that is only presumed, the order
/// leaves the decision to the relay's own record.
bool may_order_closing(FeederId id, const wire::SwitchingProgram& program,
                       const SwitchingContext& context, const wire::SwitchingState& state);

struct OpenFeeder {
  FeederId feeder{};
  RestoreExclusion exclusion = RestoreExclusion::none;
};

/// Returns the open feeders in the order of restoration: protected and inhibited ones first, and
/// then the highest price first.
std::vector<OpenFeeder> list_open_feeders(const SwitchingContext& context,
                                          const wire::SwitchingState& state);

/// Returns every condition for closing a feeder that carried `next_load_mw`.
std::vector<Interlock> check_restore_interlocks(const SwitchingContext& context,
                                                const wire::SwitchingState& state,
                                                double next_load_mw);

/// True if the breaker has not operated since the opening `target`.
bool is_still_open(const wire::SwitchTarget& target, const SwitchingContext& context);

/// The feeders that a restore has yet to close, each list in the order of restoration.
struct OutstandingFeeders {
  std::vector<FeederId> all;
  std::vector<FeederId> available;  ///< Expected to obey an order.
  /// Worth an order once none is available: a stuck breaker may have been freed, and a relay that
  /// is not heard may still receive. Some relay reads each of these breakers.
  std::vector<FeederId> retryable;
};

OutstandingFeeders list_outstanding_feeders(const wire::SwitchingProgram& program,
                                            const SwitchingContext& context,
                                            const wire::SwitchingState& state);

}  // namespace zomara
