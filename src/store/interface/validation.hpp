#pragma once

#include <optional>
#include <string>

#include "store/interface/transaction.hpp"

namespace zomara {

/// etcd's default limit on the encoded size of one request.
inline constexpr std::size_t max_transaction_bytes = 1536 * 1024;

/// Returns the reason why etcd would reject `request`, if there is one.
std::optional<std::string> find_request_error(const StoreRequest& request);

}  // namespace zomara
