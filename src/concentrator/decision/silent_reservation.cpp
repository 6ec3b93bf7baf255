#include "concentrator/decision/silent_reservation.hpp"

#include "concentrator/decision/rank_selection.hpp"
#include "model/signatures/cut_off_contract.hpp"

namespace zomara {
namespace {

using Contract = CutOffContract;

/// A surplus beyond this many standard deviations shows that unread breakers have opened.
constexpr double opened_sigmas = 2;

/// What the ledger shows of the relays that follow no round.
struct SilentBlock {
  double opened_mw = 0;     ///< What they have opened by themselves.
  double reserved_mw = 0;   ///< Silent and closed, within the reach.
  double unread_mw = 0;     ///< The part of that whose breakers nobody reads.
  bool is_running = false;  ///< One of those relays reports, or one has opened by itself.
};

SilentBlock describe_block(std::span<const LedgerEntry> entries, double reach_mw) {
  SilentBlock block;
  visit_cut(entries, reach_mw, [&](const LedgerEntry& entry, bool is_reserved) {
    block.opened_mw += entry.has_acted_alone ? entry.load_mw : 0;
    block.reserved_mw += is_reserved ? entry.load_mw : 0;
    block.unread_mw += is_reserved && entry.is_unread ? entry.load_mw : 0;
    block.is_running |= entry.has_acted_alone || (is_reserved && entry.is_reporting);
  });
  return block;
}

}  // namespace

SilentReservation reserve_silent_load(SampleIndex now, double load_mw,
                                      const IncidentDeficit& incident,
                                      std::span<const LedgerEntry> entries,
                                      const ShedSchedule& schedule) {
  const double standalone_mw = schedule.get_standalone_mw(load_mw);
  // A relay opens for a small loss only if it oversizes it, and then keeps no prompt schedule.
  const double reach_mw =
      Contract::reach_share *
      std::max(incident.released_mw, ShedSchedule::undersized_share * standalone_mw);
  const SilentBlock block = describe_block(entries, reach_mw);
  const double opened_mw = incident.read_net.mean_mw - incident.net.mean_mw;
  const bool is_running = block.is_running || opened_mw > opened_sigmas * incident.net.sigma_mw;
  const bool is_large =
      block.reserved_mw + block.opened_mw > (1 - Contract::prompt_share) * incident.released_mw;
  int deadline_count = incident.is_clear ? Contract::clear_count : Contract::held_count;
  if (is_large && is_running) {
    deadline_count = Contract::first_check_count;
  } else if (is_large && incident.is_clear && incident.released_mw > standalone_mw &&
             block.unread_mw < block.reserved_mw / 2) {
    // Relays on different buses decide independently, and those of one substation do not.
    deadline_count = Contract::prompt_count;
  }
  const bool has_expired =
      now - incident.last_index > deadline_count + schedule.get_settling_count();
  // A relay that sees too little of the fleet's shed, or sees it late, opens within the whole loss.
  const SampleIndex overdue_index = incident.last_index + Contract::urgent_overdue_count;
  double prompt_mw = 0;
  for (const LedgerEntry& entry : entries) {
    const bool will_open =
        entry.state == FeederState::opening || entry.state == FeederState::available;
    const bool is_prompt = entry.opening_index
                               ? *entry.opening_index < overdue_index
                               : will_open && now + schedule.max_breaker_count < overdue_index;
    prompt_mw += is_prompt && !entry.has_acted_alone ? entry.load_mw : 0;
  }
  const bool is_overdue = is_large || prompt_mw < Contract::prompt_share * incident.released_mw;
  const double whole_mw = is_overdue ? incident.released_mw : 0;
  return {has_expired ? std::nullopt : std::optional(std::max(reach_mw, whole_mw)),
          is_large && is_running};
}

}  // namespace zomara
