#pragma once

#include <span>

#include "concentrator/decision/incident_account.hpp"
#include "concentrator/facts/shed_ledger.hpp"

// The rules that differ in the incident with which an island began, whose inertia can be a fortieth
// of the whole grid's.
namespace zomara {

bool begins_with_split(const DeficitEstimator& estimator, const IncidentDeficit& incident);

/// A smaller import is shed only as far as frequency needs it.
double get_min_import_mw(const DeficitEstimator& estimator, const ShedSchedule& schedule);

/// Governors and the load's damping stop this surplus before the units' own protection does.
double get_survivable_surplus_mw(const DeficitEstimator& estimator, const ShedSchedule& schedule);

/// Whether frequency still falls after the cut, towards the units' own protection. The overvoltage
/// after a large shed does that for about a second, and the survivable surplus is then spent on it.
bool threatens_collapse(const DeficitEstimator& estimator, const IncidentDeficit& incident,
                        std::span<const LedgerEntry> entries, const ShedSchedule& schedule);

/// Whether the silent load in `entries` must stay reserved, although frequency has no margin or its
/// time has passed. That is so if the island would not survive its being shed twice, until the
/// swing equation shows that its relays have not opened it.
bool is_replacement_unsafe(const DeficitEstimator& estimator, const IncidentDeficit& incident,
                           std::span<const LedgerEntry> entries, const ShedSchedule& schedule);

}  // namespace zomara
