#pragma once

#include <nlohmann/json_fwd.hpp>

#include "coordinator/api/route.hpp"

namespace zomara::api {

/// Once an account or a grant has the engineer role, only an engineer may send a controlled change.
/// With the approver role, such a change becomes a proposal. Either makes its note mandatory.
/// Throws status 403 or `InputError`.
void apply_change_control(const ApiSettings& settings, Access role, OperatorCommand& command);

nlohmann::json encode_changes(const Grid& grid, const stored::AuditEntry& entry);

HttpResponse list_proposals(const ApiRequest& request);

}  // namespace zomara::api
