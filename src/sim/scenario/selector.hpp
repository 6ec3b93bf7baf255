#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"

namespace zomara {

/// The value of an event's `relays` key.
struct RelaySelector {
  enum class Kind : std::uint8_t { listed, random, rank };

  std::string text;  ///< As in the file; empty if the event has no `relays`.
  Kind kind = Kind::listed;
  std::vector<FeederId> feeders;  ///< For `listed`, in ascending order.
  std::size_t count = 0;          ///< For `random` and `rank`.
  std::size_t first_rank = 0;     ///< For `rank`, from 1.
};

/// One entry of an event's `nodes` key.
struct NodeSelector {
  enum class Kind : std::uint8_t { index, all, leader };

  Role role = Role::store;
  Kind kind = Kind::index;
  std::uint32_t index = 0;
};

// Both parsers throw `InputError` with the cause; the caller adds the file and line.
RelaySelector parse_relay_selector(std::string_view text, const Grid& grid);
NodeSelector parse_node_selector(std::string_view text, const ServerCounts& counts);

/// Returns `name` as an item of a selector's list.
std::string escape_selector_name(const std::string& name);

std::string to_string(const NodeSelector& selector);

/// Returns 0 if `role` is not a server role.
std::uint32_t get_server_count(const ServerCounts& counts, Role role);

}  // namespace zomara
