#pragma once

#include <gmock/gmock.h>

#include "common/core/error.hpp"

/// Expects `statement` to throw an `InputError` whose message contains `text`.
#define EXPECT_INPUT_ERROR(statement, text) \
  EXPECT_THAT([&] { statement; },           \
              testing::ThrowsMessage<zomara::InputError>(testing::HasSubstr(text)))
