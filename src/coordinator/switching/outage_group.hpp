#pragma once

#include <vector>

#include "coordinator/switching/context.hpp"
#include "coordinator/switching/outage_schedule.hpp"

// Which feeders a rotating outage keeps open in the present slot.

namespace zomara {

/// The group of the notice list applies unchanged while its load is within this share of the
/// amount.
inline constexpr double outage_tolerance_share = 0.05;

/// True if the rotating outage has an order for `feeder` whose result is unknown.
bool has_unresolved_order(FeederId feeder, const wire::SwitchingState& state);

/// Returns the load that `feeder` had when `plan` opened it, or else its present load.
double get_member_load_mw(FeederId feeder, const wire::OutagePlan& plan,
                          const SwitchingContext& context);

/// Selects the group when a slot begins, and replaces a feeder that can no longer be part of it.
void update_outage_group(const SwitchingContext& context, wire::SwitchingState& state);

struct OutageNotice {
  FeederId feeder{};
  double load_mw = 0;
};

/// Returns the selected group for the present slot, and otherwise the scheduled one without the
/// feeders that have since been blocked.
std::vector<OutageNotice> list_notices(std::size_t slot_index, const OutageSchedule& schedule,
                                       const wire::OutagePlan& plan,
                                       const SwitchingContext& context);

}  // namespace zomara
