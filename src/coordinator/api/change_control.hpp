#pragma once

#include <span>

#include <nlohmann/json_fwd.hpp>

#include "coordinator/api/route.hpp"

namespace zomara::api {

/// Once any of `accounts` is an engineer, only an engineer may send a controlled change. Once any
/// is an approver, such a change becomes a proposal. Either makes its note mandatory. Throws status
/// 403 or `InputError`.
void apply_change_control(std::span<const Account> accounts, Access role, OperatorCommand& command);

nlohmann::json encode_changes(const Grid& grid, const stored::AuditEntry& entry);

HttpResponse list_proposals(const ApiRequest& request);

}  // namespace zomara::api
