#pragma once

#include "coordinator/node/command.hpp"

// Changes that await a second person's approval.

namespace zomara {

inline constexpr int max_proposal_count = 10;
inline constexpr Duration proposal_lifetime = 24h;

using CommandAction = decltype(OperatorCommand::action);

/// True if `action` changes which feeders are shed for longer than a day. An operator's shorter
/// inhibit protects a crew or a customer, so it cannot wait for an engineer.
bool is_controlled_change(const CommandAction& action);

inline GridTime get_expiry_time(const stored::Proposal& proposal) {
  return to_grid_time(proposal.entry().time_ns()) + proposal_lifetime;
}

/// `action` is a controlled change, and `entry` its audit entry. Returns the proposal's id.
std::uint64_t add_proposal(const CommandAction& action, const stored::AuditEntry& entry,
                           stored::Settings& settings);

/// True if too little of the proposed inhibit remains for it to take effect.
bool has_expired_inhibit(const stored::Proposal& proposal, GridTime now);

CommandAction decode_proposal(const stored::Proposal& proposal, GridTime now);

/// Removes the proposals that have expired, and the one with `id`.
void remove_proposals(GridTime now, stored::Settings& settings, std::uint64_t id = 0);

/// True if both entries change the same settings of the same feeders from the same values.
bool have_same_old_values(const stored::AuditEntry& first, const stored::AuditEntry& second);

/// Returns true if one person sent the commands of both entries.
bool is_same_person(const stored::AuditEntry& first, const stored::AuditEntry& second);

}  // namespace zomara
