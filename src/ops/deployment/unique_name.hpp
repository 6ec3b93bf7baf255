#pragma once

#include <algorithm>
#include <cctype>

#include <fmt/core.h>

#include "common/core/grid.hpp"
#include "common/input/toml_table.hpp"

namespace zomara {

/// Reads the name of a host, an account or a master. It is usable as a file name.
template <typename Item>
std::string read_unique_name(const TomlTable& table, const std::vector<Item>& others) {
  std::string name = table.get_string("name");
  const bool has_valid_characters = std::ranges::all_of(name, [](unsigned char character) {
    return std::isalnum(character) != 0 || character >= 0x80 ||
           std::string_view("-_.@").find(static_cast<char>(character)) != std::string_view::npos;
  });
  if (name.empty() || name.size() > 64 || name[0] == '.' || !has_valid_characters) {
    table.throw_error("name", fmt::format("name must be 1 to 64 bytes of letters, digits, '-', "
                                          "'_', '@' and, after the first, '.', got \"{}\"",
                                          name));
  }
  if (find_by_name<std::size_t>(others, name)) {
    table.throw_error("name", fmt::format("name \"{}\" appears twice", name));
  }
  return name;
}

}  // namespace zomara
