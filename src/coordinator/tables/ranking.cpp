#include "coordinator/tables/ranking.hpp"

#include <algorithm>
#include <map>

namespace zomara {
namespace {

/// Returns the fractional part of `index` over the golden ratio. Any run of indexes covers [0, 1)
/// evenly.
double get_golden_fraction(std::uint64_t index) {
  return static_cast<double>(index * 0x9e3779b97f4a7c15 >> 11) * 0x1p-53;
}

std::map<double, std::vector<FeederId>> group_by_price(const Grid& grid,
                                                       const stored::Settings& settings) {
  std::vector<double> prices;
  prices.reserve(grid.feeders.size());
  for (const Feeder& feeder : grid.feeders) {
    prices.push_back(feeder.continuity_price);
  }
  for (const stored::FeederSettings& feeder : settings.feeders()) {
    if (feeder.has_continuity_price()) {
      prices[feeder.feeder()] = feeder.continuity_price();
    }
  }
  std::map<double, std::vector<FeederId>> groups;
  for (std::size_t index = 0; index < prices.size(); ++index) {
    groups[prices[index]].push_back(to_id<FeederId>(index));
  }
  return groups;
}

void interleave_substations(const Grid& grid, std::vector<FeederId>& feeders) {
  std::map<SubstationId, std::vector<FeederId>> groups;
  for (const FeederId feeder : feeders) {
    groups[grid[feeder].substation].push_back(feeder);
  }
  std::vector<std::pair<double, FeederId>> positions;
  for (const auto& [substation, members] : groups) {
    const double offset = get_golden_fraction(to_index(substation) + 1);
    for (std::size_t index = 0; index < members.size(); ++index) {
      positions.emplace_back((index + offset) / members.size(), members[index]);
    }
  }
  std::ranges::sort(positions);
  std::ranges::transform(positions, feeders.begin(), &std::pair<double, FeederId>::second);
}

}  // namespace

std::uint64_t get_rotation(const stored::Settings& settings, GridTime time) {
  const std::chrono::seconds period(settings.rotation_period_s());
  return settings.rotation_count() + (period == 0s ? 0 : time.time_since_epoch() / period);
}

const stored::FeederSettings& get_overrides(const stored::Settings& settings, FeederId feeder) {
  const auto& entries = settings.feeders();
  const auto entry = std::partition_point(entries.begin(), entries.end(), [&](const auto& other) {
    return other.feeder() < to_index(feeder);
  });
  return entry != entries.end() && entry->feeder() == to_index(feeder)
             ? *entry
             : stored::FeederSettings::default_instance();
}

std::vector<std::uint32_t> list_blocked_feeders(const stored::Settings& settings, GridTime time) {
  std::vector<std::uint32_t> feeders;
  for (const stored::FeederSettings& feeder : settings.feeders()) {
    if (feeder.is_protected() || to_grid_time(feeder.inhibited_until_ns()) > time) {
      feeders.push_back(feeder.feeder());
    }
  }
  return feeders;
}

stored::Order compute_order(const Grid& grid, const stored::Settings& settings, GridTime time) {
  stored::Order order;
  order.set_activation_ns(to_nanoseconds(time));
  const double rotated_share = get_golden_fraction(get_rotation(settings, time));
  for (auto& [price, feeders] : group_by_price(grid, settings)) {
    interleave_substations(grid, feeders);
    const auto offset = static_cast<std::ptrdiff_t>(rotated_share * feeders.size());
    std::rotate(feeders.begin(), feeders.begin() + offset, feeders.end());
    for (const FeederId feeder : feeders) {
      order.add_feeders(to_index(feeder));
    }
    stored::PriceLevel& level = *order.add_price_levels();
    level.set_continuity_price(price);
    level.set_feeder_count(feeders.size());
  }
  for (const std::uint32_t feeder : list_blocked_feeders(settings, time)) {
    order.add_blocked_feeders(feeder);
  }
  return order;
}

}  // namespace zomara
