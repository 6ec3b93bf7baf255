#include "coordinator/tables/shadow_settings.hpp"

#include <algorithm>
#include <set>
#include <utility>

namespace zomara {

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

bool has_unrequested_mode(const SystemOptions& options, const CommittedState& state,
                          bool has_reports, GridTime time) {
  if (!options.start_in_shadow || !state.settings.shadowed_feeders().empty()) {
    return false;
  }
  const bool has_arming = !state.settings.armed_feeders().empty();
  const std::size_t shadowed_count = list_shadowed_feeders(state.tables, time).size();
  if (shadowed_count == 0) {
    return !has_arming;  // The order is from a simulation that used this store.
  }
  // The store may have lost the fleet's arming, and a new one takes time to become active.
  return std::cmp_greater_equal(shadowed_count, state.tables.rows.back().rows_size()) &&
         (state.is_rolled_back() || !has_reports ||
          (has_arming && state.rollback.acknowledged_version() != 0));
}

}  // namespace zomara
