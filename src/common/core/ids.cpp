#include "common/core/ids.hpp"

#include <algorithm>
#include <array>
#include <charconv>

#include <fmt/core.h>

namespace zomara {
namespace {

constexpr std::array<std::string_view, role_count> role_names = {
    "relay", "concentrator", "coordinator", "store", "plant", "bus", "devices", "meter"};

}  // namespace

std::string_view to_string(Role role) { return role_names.at(to_index(role)); }

std::string to_string(NodeId node) {
  return fmt::format("{}:{}", to_string(node.role), node.index);
}

std::optional<Role> parse_role(std::string_view text) {
  const auto* match = std::find(role_names.begin(), role_names.end(), text);
  if (match == role_names.end()) {
    return std::nullopt;
  }
  return to_id<Role>(match - role_names.begin());
}

std::optional<NodeId> parse_node_id(std::string_view text) {
  const std::size_t separator = text.find(':');
  const std::optional<Role> role = parse_role(text.substr(0, separator));
  if (!role || separator == std::string_view::npos) {
    return std::nullopt;
  }
  NodeId node{*role};
  const auto [end, error] = std::from_chars(text.begin() + separator + 1, text.end(), node.index);
  if (error != std::errc() || end != text.end()) {
    return std::nullopt;
  }
  return node;
}

}  // namespace zomara
