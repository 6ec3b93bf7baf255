#include "concentrator/incident/membership.hpp"

#include <algorithm>

#include "common/protocol/table_limits.hpp"

namespace zomara {
namespace {

/// Two missed tables. One reaches the concentrators at slightly different times.
constexpr Duration max_table_lag = 1500ms;

bool is_unheard(const wire::ShardLoad& load, std::uint32_t index) {
  return std::ranges::count(load.absent_concentrators(), index) >
         std::ranges::count(load.excluded_concentrators(), index);
}

}  // namespace

std::vector<std::uint32_t> list_excluded_concentrators(
    std::span<const wire::ShardLoad* const> loads) {
  std::vector<std::uint32_t> members;
  std::int64_t newest_ns = 0;
  for (std::uint32_t index = 0; index < loads.size(); ++index) {
    if (loads[index] != nullptr) {
      members.push_back(index);
      newest_ns = std::max(newest_ns, loads[index]->table_ns());
    }
  }
  const auto get_lag = [&](std::uint32_t index) {
    return Duration(loads[index]->table_ns() > 0 ? newest_ns - loads[index]->table_ns() : 0);
  };
  const auto count_failed_links = [&](std::uint32_t index) {
    return std::ranges::count_if(members, [&](std::uint32_t other) {
      return is_unheard(*loads[index], other) || is_unheard(*loads[other], index);
    });
  };
  std::vector<std::uint32_t> excluded;
  while (!members.empty()) {
    // With two absent some relays are uncounted, which is worse than a table that is still valid.
    const Duration max_lag = members.size() == loads.size() ? max_table_lag : table_max_age;
    std::uint32_t index = std::ranges::max(members, {}, get_lag);
    if (get_lag(index) <= max_lag) {
      index = std::ranges::max(members, {}, [&](std::uint32_t member) {
        return std::pair(count_failed_links(member), member);
      });
      if (count_failed_links(index) == 0) {
        break;
      }
    }
    excluded.push_back(index);
    std::erase(members, index);
  }
  return excluded;
}

std::uint32_t extend_history_s(std::uint32_t history_s, GridTime first, GridTime last) {
  constexpr std::int64_t max_history_s = 15;
  const std::chrono::seconds elapsed = std::chrono::floor<std::chrono::seconds>(last) -
                                       std::chrono::floor<std::chrono::seconds>(first);
  return std::clamp<std::int64_t>(history_s + elapsed.count(), 0, max_history_s);
}

}  // namespace zomara
