#include "common/protocol/account.hpp"

#include <algorithm>

#include <sodium.h>

namespace zomara {
namespace {

/// A token has 192 random bits, so it needs no salt and no slow hash.
decltype(Account::token_hash) hash_token(std::string_view token) {
  decltype(Account::token_hash) hash;
  crypto_hash_sha256(hash.data(), reinterpret_cast<const unsigned char*>(token.data()),
                     token.size());
  return hash;
}

}  // namespace

Account make_account(std::string name, Access role, std::string_view token) {
  return {std::move(name), role, hash_token(token)};
}

Account authenticate_token(std::span<const Account> accounts, const std::string& token,
                           const AccountFinder& find_provider_account) {
  // The time that this takes depends on hashes, which reveal nothing about a token.
  const auto account = std::ranges::find(accounts, hash_token(token), &Account::token_hash);
  if (!token.empty() && account != accounts.end()) {
    return *account;
  }
  return find_provider_account ? find_provider_account(token) : Account();
}

}  // namespace zomara
