#include "common/protocol/token.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

TEST(Token, MatchesOnlyTheWholeExpectedToken) {
  EXPECT_TRUE(is_valid_token("secret", "secret"));
  for (const char* token : {"", "secre", "secrets", "Secret"}) {
    EXPECT_FALSE(is_valid_token(token, "secret")) << token;
  }
}

TEST(Token, EmptyExpectedTokenMatchesNothing) { EXPECT_FALSE(is_valid_token("", "")); }

}  // namespace
}  // namespace zomara
