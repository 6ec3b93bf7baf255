#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace zomara {

/// An account's role, and the role that an API route requires.
enum class Access : std::uint8_t { viewer, operator_role, scada, anonymous };

/// Indexed by `Access`. No account is anonymous.
inline constexpr std::array<std::string_view, 3> account_role_names = {"viewer", "operator",
                                                                       "scada"};

constexpr bool grants_access(Access role, Access required) {
  return required == Access::anonymous || role == required ||
         (role == Access::operator_role && required == Access::viewer);
}

/// A person or a system that uses the API. Only its holder has the token.
struct Account {
  std::string name;
  Access role = Access::anonymous;
  std::array<std::uint8_t, 32> token_hash{};
};

Account make_account(std::string name, Access role, std::string_view token);

/// Returns the account of `token`, or an anonymous one without a name.
Account authenticate_token(std::span<const Account> accounts, std::string_view token);

}  // namespace zomara
