#include "coordinator/node/proposals.hpp"

#include <boost/algorithm/string/predicate.hpp>

#include "coordinator/node/settings.hpp"
#include "coordinator/switching/repeated_field.hpp"

namespace zomara {
namespace {

constexpr Duration max_operator_inhibit = 24h;

void encode_change(const SettingsChange& change, stored::Proposal& proposal) {
  const auto copy_field = [&](const auto& value, auto set_field) {
    if (value) {
      (proposal.*set_field)(*value);
    }
  };
  copy_field(change.continuity_price, &stored::Proposal::set_continuity_price);
  copy_field(change.is_protected, &stored::Proposal::set_is_protected);
  copy_field(change.inhibit_duration_s, &stored::Proposal::set_inhibit_duration_s);
  copy_field(change.rotation_period_s, &stored::Proposal::set_rotation_period_s);
  copy_field(change.reserve_credit, &stored::Proposal::set_reserve_credit);
  copy_field(change.is_armed, &stored::Proposal::set_is_armed);
  proposal.mutable_units()->Assign(change.units.begin(), change.units.end());
  proposal.set_should_rotate(change.should_rotate);
  proposal.set_should_reset_price(change.should_reset_price);
}

template <typename Value>
std::optional<Value> decode_field(bool has_value, Value value) {
  return has_value ? std::optional(value) : std::nullopt;
}

/// An inhibit ends at the time that its proposal shows. Returns 0 for one that it removes.
double get_remaining_inhibit_s(const stored::Proposal& proposal, GridTime now) {
  const Duration age = std::max(now - to_grid_time(proposal.entry().time_ns()), Duration::zero());
  return proposal.inhibit_duration_s() > 0 ? proposal.inhibit_duration_s() - to_seconds(age) : 0;
}

}  // namespace

bool is_controlled_change(const CommandAction& action) {
  const auto* change = std::get_if<SettingsChange>(&action);
  if (change == nullptr) {
    return std::holds_alternative<ShadowCommand>(action);
  }
  return change->continuity_price || change->should_reset_price || change->is_protected ||
         change->is_armed || change->should_rotate || change->rotation_period_s ||
         change->reserve_credit || change->inhibit_duration_s > to_seconds(max_operator_inhibit);
}

std::uint64_t add_proposal(const CommandAction& action, const stored::AuditEntry& entry,
                           stored::Settings& settings) {
  // An id follows the time, so that a delayed approval never meets a later proposal.
  std::uint64_t id = Duration(entry.time_ns()) / 1ms;
  for (const stored::Proposal& other : settings.proposals()) {
    id = std::max(id, other.id() + 1);
  }
  stored::Proposal& proposal = *settings.add_proposals();
  proposal.set_id(id);
  *proposal.mutable_entry() = entry;
  if (const auto* change = std::get_if<SettingsChange>(&action)) {
    encode_change(*change, proposal);
  } else {
    proposal.set_is_shadowed(std::get<ShadowCommand>(action).is_shadowed);
  }
  return id;
}

bool has_expired_inhibit(const stored::Proposal& proposal, GridTime now) {
  return proposal.inhibit_duration_s() > 0 && get_remaining_inhibit_s(proposal, now) < min_period_s;
}

CommandAction decode_proposal(const stored::Proposal& proposal, GridTime now) {
  std::vector<FeederId> feeders;
  for (const std::uint32_t index : proposal.entry().feeders()) {
    feeders.push_back(FeederId{index});
  }
  if (proposal.has_is_shadowed()) {
    return ShadowCommand{std::move(feeders), proposal.is_shadowed()};
  }
  return SettingsChange{
      .feeders = std::move(feeders),
      .continuity_price =
          decode_field(proposal.has_continuity_price(), proposal.continuity_price()),
      .is_protected = decode_field(proposal.has_is_protected(), proposal.is_protected()),
      .inhibit_duration_s =
          decode_field(proposal.has_inhibit_duration_s(), get_remaining_inhibit_s(proposal, now)),
      .should_rotate = proposal.should_rotate(),
      .rotation_period_s =
          decode_field(proposal.has_rotation_period_s(), proposal.rotation_period_s()),
      .reserve_credit = decode_field(proposal.has_reserve_credit(), proposal.reserve_credit()),
      .should_reset_price = proposal.should_reset_price(),
      .units = {proposal.units().begin(), proposal.units().end()},
      .is_armed = decode_field(proposal.has_is_armed(), proposal.is_armed())};
}

void remove_proposals(GridTime now, stored::Settings& settings, std::uint64_t id) {
  erase_elements_if(*settings.mutable_proposals(), [&](const stored::Proposal& proposal) {
    return proposal.id() == id || get_expiry_time(proposal) <= now;
  });
}

bool is_same_person(const stored::AuditEntry& first, const stored::AuditEntry& second) {
  // The provider's subject survives a change of name. A local account has only its name.
  return !first.operator_subject().empty() && !second.operator_subject().empty()
             ? first.operator_subject() == second.operator_subject()
             : boost::algorithm::iequals(first.operator_name(), second.operator_name());
}

bool have_same_old_values(const stored::AuditEntry& first, const stored::AuditEntry& second) {
  return std::ranges::equal(
      first.changes(), second.changes(), [](const auto& one, const auto& other) {
        return one.setting() == other.setting() && one.old_value() == other.old_value() &&
               std::ranges::equal(one.feeders(), other.feeders());
      });
}

}  // namespace zomara
