#include "coordinator/node/setting_changes.hpp"

#include <algorithm>
#include <charconv>
#include <map>
#include <optional>
#include <tuple>

#include <fmt/format.h>

#include "common/core/time_format.hpp"
#include "coordinator/node/control_monitor.hpp"
#include "coordinator/tables/ranking.hpp"
#include "coordinator/tables/shadow_settings.hpp"

namespace zomara {
namespace {

constexpr const char* price_setting = "continuity_price";

using Values = std::map<std::string, std::string>;

template <typename Names>
std::string format_names(const Names& names) {
  return names.empty() ? "none" : fmt::format("{}", fmt::join(names, ", "));
}

Values list_system_values(const Grid& grid, const SystemOptions& options,
                          const stored::Settings& settings) {
  std::vector<std::string> armed_units;
  for (std::uint32_t unit = 0; unit < grid.units.size(); ++unit) {
    if (is_unit_armed(grid, options, settings, to_id<UnitId>(unit))) {
      armed_units.push_back(grid.units[unit].name);
    }
  }
  return {{"armed_units", format_names(armed_units)},
          {"rotation_count", fmt::to_string(settings.rotation_count())},
          {"rotation_period_s", fmt::to_string(settings.rotation_period_s())},
          {"reserve_credit", fmt::to_string(settings.reserve_credit())},
          {"lines_out_of_service", format_names(settings.marked_lines())}};
}

struct FeederValues {
  double continuity_price = 0;
  bool is_protected = false;
  GridTime inhibited_until;  ///< The epoch once it has expired.
  bool is_shadowed = false;

  bool operator==(const FeederValues&) const = default;

  Values format_values() const {
    return {
        {price_setting, fmt::to_string(continuity_price)},
        {"is_protected", fmt::to_string(is_protected)},
        {"inhibited_until", inhibited_until == GridTime() ? "none" : format_utc(inhibited_until)},
        {"is_shadowed", fmt::to_string(is_shadowed)}};
  }
};

}  // namespace

void record_setting_changes(const Grid& grid, const SystemOptions& options,
                            const stored::Settings& before, const stored::Settings& after,
                            stored::AuditEntry& entry) {
  const auto get_values = [&](const stored::Settings& settings, std::uint32_t feeder) {
    const stored::FeederSettings& overrides = get_overrides(settings, FeederId{feeder});
    return FeederValues{overrides.has_continuity_price() ? overrides.continuity_price()
                                                         : grid.feeders[feeder].continuity_price,
                        overrides.is_protected(),
                        to_grid_time(overrides.inhibited_until_ns() > entry.time_ns()
                                         ? overrides.inhibited_until_ns()
                                         : 0),
                        is_shadow_mode_requested(options, settings, feeder)};
  };
  std::map<std::tuple<std::string, std::string, std::string>, std::vector<std::uint32_t>> changes;
  const auto add_differences = [&](const Values& old_values, const Values& new_values,
                                   std::optional<std::uint32_t> feeder) {
    for (const auto& [setting, old_value] : old_values) {
      if (const std::string& new_value = new_values.at(setting); new_value != old_value) {
        std::vector<std::uint32_t>& feeders = changes[{setting, old_value, new_value}];
        feeders.insert(feeders.end(), feeder ? 1 : 0, feeder.value_or(0));
      }
    }
  };
  add_differences(list_system_values(grid, options, before),
                  list_system_values(grid, options, after), std::nullopt);
  for (std::uint32_t feeder = 0; feeder < grid.feeders.size(); ++feeder) {
    if (const auto old_values = get_values(before, feeder), new_values = get_values(after, feeder);
        old_values != new_values) {
      add_differences(old_values.format_values(), new_values.format_values(), feeder);
    }
  }
  for (const auto& [key, feeders] : changes) {
    stored::ValueChange& change = *entry.add_changes();
    std::tie(*change.mutable_setting(), *change.mutable_old_value(), *change.mutable_new_value()) =
        key;
    change.mutable_feeders()->Assign(feeders.begin(), feeders.end());
  }
}

std::optional<double> find_replaced_price(const std::deque<stored::AuditEntry>& audit,
                                          FeederId feeder, GridTime time) {
  std::optional<double> price;
  for (auto entry = audit.rbegin(); entry != audit.rend(); ++entry) {
    // A restore's entry has the time of its request, and is stored with its outcome.
    if (to_grid_time(entry->time_ns()) <= time && entry->kind() != stored::COMMAND_RESTORE) {
      break;
    }
    for (const stored::ValueChange& change : entry->changes()) {
      if (change.setting() == price_setting &&
          std::ranges::binary_search(change.feeders(), to_index(feeder))) {
        const std::string& text = change.old_value();
        std::from_chars(text.data(), text.data() + text.size(), price.emplace());
      }
    }
  }
  return price;
}

}  // namespace zomara
