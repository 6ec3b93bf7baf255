#include "coordinator/tables/shadow_settings.hpp"

#include <algorithm>
#include <set>
#include <utility>

namespace zomara {
namespace {

/// An order's activation takes 35 s, plus any failover.
constexpr Duration max_arming_delay = 60s;

}  // namespace

void set_shadow_mode(const std::vector<FeederId>& feeders, bool is_shadowed,
                     stored::Settings& settings) {
  std::set<std::uint32_t> shadowed(settings.shadowed_feeders().begin(),
                                   settings.shadowed_feeders().end());
  std::set<std::uint32_t> armed(settings.armed_feeders().begin(), settings.armed_feeders().end());
  for (const FeederId feeder : feeders) {
    (is_shadowed ? shadowed : armed).insert(to_index(feeder));
    (is_shadowed ? armed : shadowed).erase(to_index(feeder));
  }
  settings.mutable_shadowed_feeders()->Assign(shadowed.begin(), shadowed.end());
  settings.mutable_armed_feeders()->Assign(armed.begin(), armed.end());
  settings.set_revision(settings.revision() + 1);
}

bool is_shadow_mode_requested(const SystemOptions& options, const stored::Settings& settings,
                              std::uint32_t feeder) {
  return options.start_in_shadow ? !std::ranges::binary_search(settings.armed_feeders(), feeder)
                                 : std::ranges::binary_search(settings.shadowed_feeders(), feeder);
}

void add_shadowed_feeders(const SystemOptions& options, const stored::Settings& settings,
                          stored::Order& order) {
  const std::uint32_t feeder_count = order.feeders_size();
  for (std::uint32_t feeder = 0; feeder < feeder_count; ++feeder) {
    if (is_shadow_mode_requested(options, settings, feeder)) {
      order.add_shadowed_feeders(feeder);
    }
  }
}

std::vector<FeederId> list_shadowed_feeders(const TableArchive& tables, GridTime time) {
  std::vector<FeederId> feeders;
  if (tables.rows.empty()) {
    return feeders;
  }
  const wire::OrderHeader& active = get_active_order(tables.rows.back().header(), time);
  if (const stored::Order* order = tables.find_order(active.order_id())) {
    std::ranges::transform(order->shadowed_feeders(), std::back_inserter(feeders), to_id<FeederId>);
  }
  return feeders;
}

bool has_unrequested_mode(const Grid& grid, const SystemOptions& options,
                          const CommittedState& state, bool has_reports, GridTime time) {
  if (!options.start_in_shadow) {
    return false;
  }
  const stored::Settings& settings = state.settings;
  const std::vector<FeederId> shadowed_feeders = list_shadowed_feeders(state.tables, time);
  if (shadowed_feeders.empty()) {
    // With no such command, the order is from a simulation that used this store.
    return settings.armed_feeders().empty() && settings.shadowed_feeders().empty();
  }
  const double armed_mw = get_active_order(state.tables.rows.back().header(), time).sheddable_mw();
  if (std::ranges::all_of(grid.units, [&](const Unit& unit) { return unit.max_mw <= armed_mw; })) {
    return false;
  }
  // The store may have lost the fleet's arming, and a new one takes time to become active.
  const auto is_being_armed = [&](FeederId feeder) {
    return std::ranges::binary_search(settings.armed_feeders(), to_index(feeder));
  };
  return state.is_rolled_back() || !has_reports ||
         (time - to_grid_time(state.rollback.acknowledged_ns()) < max_arming_delay &&
          std::ranges::any_of(shadowed_feeders, is_being_armed));
}

std::vector<FeederId> list_effective_shadowed_feeders(const Grid& grid,
                                                      const SystemOptions& options,
                                                      const CommittedState& state, GridTime time) {
  return has_unrequested_mode(grid, options, state, true, time)
             ? std::vector<FeederId>()
             : list_shadowed_feeders(state.tables, time);
}

}  // namespace zomara
