#include "coordinator/switching/stored_state.hpp"

#include <algorithm>

#include "coordinator/switching/index_validation.hpp"
#include "coordinator/switching/migration.hpp"
#include "coordinator/switching/restore_scope.hpp"

namespace zomara {
namespace {

constexpr std::uint32_t format_version = 3;

void validate_indexes(const wire::SwitchingState& state, const Grid& grid) {
  const auto validate_feeder = [&](const auto& message) {
    validate_index("feeder", message.feeder(), grid.feeders.size());
  };
  validate_feeders(state.restore().failed_feeders(), grid);
  validate_feeders(state.manual_shed().failed_feeders(), grid);
  validate_feeders(state.dead_area_opening().failed_feeders(), grid);
  validate_feeders(state.dead_area_opening().dead_area_plan().feeders(), grid);
  std::ranges::for_each(state.manual_shed().shed_plan().named_targets(), validate_feeder);
  std::ranges::for_each(state.manual_shed().shed_plan().deferred_targets(), validate_feeder);
  const wire::OutagePlan& outage = state.rotating_outage().outage_plan();
  validate_feeders(state.rotating_outage().failed_feeders(), grid);
  validate_feeders(outage.group(), grid);
  std::ranges::for_each(outage.members(), validate_feeder);
  std::ranges::for_each(outage.held_openings(), validate_feeder, &wire::HeldOpening::target);
  if (state.has_rotating_outage() && outage.slot_ns() <= 0) {
    throw InputError("the stored rotating outage has slot_ns = {}", outage.slot_ns());
  }
  for (const wire::ScopeEntry& entry : state.restore().restore_plan().scope()) {
    validate_feeder(entry.target());
  }
  for (const wire::RestoreRequest& request : state.requests()) {
    validate_feeders(request.refusal_feeders(), grid);
  }
  for (const wire::BreakerOrder& order : state.orders()) {
    validate_feeder(order.target());
  }
  for (const wire::RecentPickup& pickup : state.recent_pickups()) {
    validate_feeder(pickup);
  }
  for (const wire::DoNotCloseTag& tag : state.tags()) {
    validate_feeder(tag);
  }
  for (const wire::FieldCheck& check : state.field_checks()) {
    validate_index("substation", check.substation(), grid.substations.size());
    validate_feeders(check.open_feeders(), grid);
  }
}

/// Earlier releases keep one issue time for the whole restore, and may lead during an upgrade.
void add_missing_coverage(wire::SwitchingState& state) {
  if (state.restore().restore_plan().scope().empty()) {
    return;
  }
  wire::RestorePlan& plan = *state.mutable_restore()->mutable_restore_plan();
  const std::vector<std::uint64_t> waiting_ids = list_waiting_requests(state);
  for (wire::ScopeEntry& entry : *plan.mutable_scope()) {
    auto& ids = *entry.mutable_waiting_request_ids();
    if (entry.request_id() == 0 && !entry.has_issued_ns()) {
      entry.set_issued_ns(plan.issued_ns());
    } else if (entry.request_id() != 0 && std::ranges::count(ids, entry.request_id()) == 0) {
      ids.Assign(std::ranges::lower_bound(waiting_ids, entry.request_id()), waiting_ids.end());
    }
  }
}

}  // namespace

std::string serialize_switching_state(wire::SwitchingState state) {
  state.set_format_version(format_version);
  return state.SerializeAsString();
}

wire::SwitchingState parse_switching_state(std::string_view bytes, const Grid& grid,
                                           const std::vector<GridTime>& request_times) {
  const auto parse_into = [&](auto& message) {
    if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      throw InputError("the stored switching state is corrupt");
    }
  };
  wire::SwitchingState state;
  parse_into(state);
  if (state.format_version() < 1 || state.format_version() > format_version) {
    throw InputError("the stored switching state has format version {}; expected 1 to {}",
                     state.format_version(), format_version);
  }
  if (state.format_version() <= 2) {
    wire::format_2::SwitchingState old_state;
    parse_into(old_state);
    state = migrate_state(old_state, request_times);
  }
  add_missing_coverage(state);
  validate_indexes(state, grid);
  return state;
}

}  // namespace zomara
