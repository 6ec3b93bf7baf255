#include "sim/scenario/selector.hpp"

#include <charconv>
#include <map>

#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "common/core/error.hpp"

namespace zomara {
namespace {

/// Splits at the first `separator` and trims both parts.
std::pair<std::string, std::string> split_pair(std::string_view text, char separator) {
  const std::size_t index = text.find(separator);
  const std::string_view tail = index == std::string_view::npos ? "" : text.substr(index + 1);
  return {boost::trim_copy(std::string(text.substr(0, index))),
          boost::trim_copy(std::string(tail))};
}

std::size_t parse_integer(std::string_view text, std::string_view name, std::size_t minimum,
                          std::size_t maximum) {
  std::size_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end() || value < minimum || value > maximum) {
    throw InputError("{} must be an integer from {} to {}, got \"{}\"", name, minimum, maximum,
                     text);
  }
  return value;
}

/// In a split fleet, a feeder matches its own names and those of its original.
std::vector<std::string_view> get_feeder_labels(std::string_view kind, const Feeder& feeder,
                                                const Grid& grid) {
  if (kind == "substation") {
    return {grid[feeder.bus].name, grid[feeder.substation].name};
  }
  if (kind == "feeder") {
    return {feeder.original_name, feeder.name};
  }
  return {feeder.tariff};
}

/// Splits at each single comma. A doubled comma is part of a name.
std::vector<std::string> split_names(std::string_view list) {
  std::vector<std::string> names(1);
  while (!list.empty()) {
    const bool is_doubled = list.starts_with(",,");
    if (list.front() == ',' && !is_doubled) {
      names.emplace_back();
    } else {
      names.back() += list.front();
    }
    list.remove_prefix(is_doubled ? 2 : 1);
  }
  return names;
}

std::vector<FeederId> find_feeders(std::string_view kind, const std::string& list,
                                   const Grid& grid) {
  std::vector<std::string> names = split_names(list);
  std::map<std::string, bool> is_matched;
  for (std::string& name : names) {
    boost::trim(name);
    is_matched[to_lower_case(name)] = false;
  }
  std::vector<FeederId> feeders;
  for (std::size_t index = 0; index < grid.feeders.size(); ++index) {
    bool is_selected = false;
    for (const std::string_view label : get_feeder_labels(kind, grid.feeders[index], grid)) {
      if (const auto match = is_matched.find(to_lower_case(label)); match != is_matched.end()) {
        is_selected = match->second = true;
      }
    }
    if (is_selected) {
      feeders.push_back(to_id<FeederId>(index));
    }
  }
  for (const std::string& name : names) {
    if (!is_matched[to_lower_case(name)]) {
      throw kind == "substation" && find_by_name<BusId>(grid.buses, name)
          ? InputError("substation \"{}\" has no feeder", name)
          : InputError("unknown {} \"{}\"", kind, name);
    }
  }
  return feeders;
}

}  // namespace

RelaySelector parse_relay_selector(std::string_view text, const Grid& grid) {
  const auto [prefix, argument] = split_pair(text, ':');
  const std::string kind = to_lower_case(prefix);
  const std::size_t relay_count = grid.feeders.size();
  RelaySelector selector{.text = std::string(text)};
  if (kind == "all" && argument.empty()) {
    for (std::size_t index = 0; index < relay_count; ++index) {
      selector.feeders.push_back(to_id<FeederId>(index));
    }
  } else if (kind == "random") {
    selector.kind = RelaySelector::Kind::random;
    selector.count = parse_integer(argument, "the count of random relays", 1, relay_count);
  } else if (kind == "rank") {
    const auto [first, last] = split_pair(argument, '-');
    const bool is_range = argument.find('-') != std::string::npos;
    selector.kind = RelaySelector::Kind::rank;
    selector.first_rank = parse_integer(first, "the first rank", 1, relay_count);
    const std::size_t last_rank =
        parse_integer(is_range ? last : first, "the last rank", selector.first_rank, relay_count);
    selector.count = last_rank - selector.first_rank + 1;
  } else if (kind == "substation" || kind == "feeder" || kind == "tariff") {
    selector.feeders = find_feeders(kind, argument, grid);
  } else {
    throw InputError(
        "relays must be \"all\" or start with random:, rank:, substation:, tariff: or feeder:, "
        "got \"{}\"",
        text);
  }
  return selector;
}

NodeSelector parse_node_selector(std::string_view text, const ServerCounts& counts) {
  const auto [role_name, which] = split_pair(to_lower_case(text), ':');
  NodeSelector selector{parse_role(role_name).value_or(Role::relay)};
  const std::uint32_t count = get_server_count(counts, selector.role);
  if (count == 0) {
    throw InputError("a node's role must be store, coordinator or concentrator, got \"{}\"", text);
  }
  if (which == "all") {
    selector.kind = NodeSelector::Kind::all;
  } else if (which == "leader") {
    if (selector.role == Role::concentrator) {
      throw InputError("concentrators have no leader, got \"{}\"", text);
    }
    selector.kind = NodeSelector::Kind::leader;
  } else {
    selector.index = parse_integer(which, "the " + role_name + " index", 0, count - 1);
  }
  return selector;
}

std::string escape_selector_name(const std::string& name) {
  return boost::replace_all_copy(name, ",", ",,");
}

std::string to_string(const NodeSelector& selector) {
  if (selector.kind == NodeSelector::Kind::index) {
    return to_string(NodeId{selector.role, selector.index});
  }
  return fmt::format("{}:{}", to_string(selector.role),
                     selector.kind == NodeSelector::Kind::all ? "all" : "leader");
}

std::uint32_t get_server_count(const ServerCounts& counts, Role role) {
  switch (role) {
    case Role::concentrator:
      return counts.concentrator_count;
    case Role::coordinator:
      return counts.coordinator_count;
    case Role::store:
      return counts.store_count;
    default:
      return 0;
  }
}

}  // namespace zomara
