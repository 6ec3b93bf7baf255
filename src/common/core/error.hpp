#pragma once

#include <stdexcept>
#include <utility>

#include <fmt/core.h>

namespace zomara {

/// Bad input or a failed start. The message names the file, line and cause where they exist, and
/// the command line prints it and exits 2.
class InputError : public std::runtime_error {
 public:
  template <typename... Arguments>
  explicit InputError(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

}  // namespace zomara
