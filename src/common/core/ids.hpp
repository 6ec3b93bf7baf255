#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>

namespace zomara {

// Each id is an index into the matching vector of `Grid`. A relay has the id of its feeder.
enum class FeederId : std::uint32_t {};
enum class SubstationId : std::uint32_t {};
enum class BusId : std::uint32_t {};
enum class UnitId : std::uint32_t {};

/// Committed versions start at 1; 0 means no table.
enum class TableVersion : std::uint64_t {};

/// Drawn at random each time a node's process starts.
enum class BootId : std::uint64_t {};

template <typename Id>
constexpr std::underlying_type_t<Id> to_index(Id id) {
  return static_cast<std::underlying_type_t<Id>>(id);
}

template <typename Id>
constexpr Id to_id(std::size_t index) {
  return static_cast<Id>(index);
}

/// `plant` is the source of samples and unit telemetry. `bus` is one host's end of the process
/// bus, and its index is the host's.
/// Without a plant, each host has one `devices` node, which is its source of samples and time.
/// A `meter` has the index of its unit.
enum class Role : std::uint8_t {
  relay,
  concentrator,
  coordinator,
  store,
  plant,
  bus,
  devices,
  meter
};

inline constexpr std::size_t role_count = to_index(Role::meter) + 1;

struct NodeId {
  Role role = Role::relay;
  std::uint32_t index = 0;

  auto operator<=>(const NodeId&) const = default;  // NOLINT(modernize-use-nullptr)
};

constexpr NodeId to_node(FeederId feeder) { return {Role::relay, to_index(feeder)}; }

constexpr NodeId to_node(UnitId unit) { return {Role::meter, to_index(unit)}; }

std::string_view to_string(Role role);

/// Returns "ROLE:INDEX".
std::string to_string(NodeId node);

std::optional<Role> parse_role(std::string_view text);

/// Parses "ROLE:INDEX".
std::optional<NodeId> parse_node_id(std::string_view text);

}  // namespace zomara
