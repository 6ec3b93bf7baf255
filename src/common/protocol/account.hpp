#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>

namespace zomara {

/// An account's role, and the role that an API route requires.
enum class Access : std::uint8_t { viewer, operator_role, scada, engineer, approver, anonymous };

/// Indexed by `Access`. No account is anonymous.
inline constexpr std::array<std::string_view, 5> account_role_names = {
    "viewer", "operator", "scada", "engineer", "approver"};

/// Change control can deny an operator what a route for engineers grants here.
constexpr bool grants_access(Access role, Access required) {
  return required == Access::anonymous || role == required ||
         (required == Access::viewer && role != Access::scada && role != Access::anonymous) ||
         (required == Access::engineer && role == Access::operator_role);
}

/// A person or a system that uses the API. Only its holder has the token.
struct Account {
  std::string name;
  Access role = Access::anonymous;
  std::array<std::uint8_t, 32> token_hash{};
  std::string subject;  ///< The identity provider's `sub`. Empty for a local account.
};

Account make_account(std::string name, Access role, std::string_view token);

/// Returns the account of a token that an identity provider vouches for, or an anonymous one.
using AccountFinder = std::function<Account(const std::string& token)>;

/// Returns the account of `token`, or an anonymous one without a name.
Account authenticate_token(std::span<const Account> accounts, const std::string& token,
                           const AccountFinder& find_provider_account = {});

}  // namespace zomara
