#include "coordinator/api/change_control.hpp"

#include <algorithm>

#include "common/core/error.hpp"
#include "coordinator/api/json.hpp"
#include "coordinator/node/proposals.hpp"

namespace zomara::api {

void apply_change_control(const ApiSettings& settings, Access role, OperatorCommand& command) {
  if (!is_controlled_change(command.action)) {
    return;
  }
  const auto has_role = [&](Access other) {
    return settings.provider_roles.contains(other) ||
           std::ranges::count(settings.accounts, other, &Account::role) > 0;
  };
  const bool has_engineer = has_role(Access::engineer);
  if (has_engineer && role != Access::engineer) {
    throw ApiError(403, "forbidden",
                   "This change needs an account with the engineer role. An operator can inhibit "
                   "feeders for up to 24 h.");
  }
  command.needs_approval = has_role(Access::approver);
  if ((has_engineer || command.needs_approval) &&
      command.note.find_first_not_of(' ') == std::string::npos) {
    throw InputError("this change needs a note that gives its reason");
  }
}

Json encode_changes(const Grid& grid, const stored::AuditEntry& entry) {
  return encode_array(entry.changes(), [&](const stored::ValueChange& change) -> Json {
    return {{"setting", change.setting()},
            {"old_value", change.old_value()},
            {"new_value", change.new_value()},
            {"feeders", encode_feeders(grid, change.feeders())}};
  });
}

HttpResponse list_proposals(const ApiRequest& request) {
  Json items = Json::array();
  for (const stored::Proposal& proposal : request.get_synchronized_state().settings.proposals()) {
    if (get_expiry_time(proposal) > request.now.grid) {
      const stored::AuditEntry& entry = proposal.entry();
      items.push_back({{"id", proposal.id()},
                       {"time_s", encode_time(entry.time_ns())},
                       {"operator", entry.operator_name()},
                       {"description", entry.description()},
                       {"note", entry.note()},
                       {"changes", encode_changes(request.grid, entry)}});
    }
  }
  return make_json_response({{"proposals", std::move(items)}});
}

}  // namespace zomara::api
