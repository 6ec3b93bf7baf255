#include "concentrator/reports/shard.hpp"

#include <limits>

#include "common/protocol/routing.hpp"

namespace zomara {
namespace {

/// The newest reading wins, so one dated further ahead would hide the true ones that follow.
constexpr Duration max_clock_lead = 200ms;

void update_breaker(ServedFeeder& feeder, GridTime read_time, const BreakerState& state) {
  if (read_time > feeder.breaker_read_time) {
    feeder.breaker_read_time = read_time;
    feeder.breaker = state;
  }
}

}  // namespace

Shard::Shard(const Grid& grid, std::uint32_t concentrator_index, std::uint32_t concentrator_count)
    : grid_(grid),
      substations_(list_served_substations(grid, {Role::concentrator, concentrator_index},
                                           concentrator_count)),
      slots_(grid.feeders.size(), std::numeric_limits<std::uint32_t>::max()),
      confirmed_times_(grid.substations.size(), GridTime::min()),
      breaker_counts_(grid.substations.size()) {
  for (const SubstationId substation : substations_) {
    breaker_counts_[to_index(substation)] = grid[substation].feeders.size();
    for (const FeederId feeder : grid[substation].feeders) {
      slots_[to_index(feeder)] = feeders_.size();
      feeders_.emplace_back().report.feeder = feeder;
    }
  }
}

ServedFeeder* Shard::find_feeder(std::uint32_t feeder_index) {
  if (feeder_index >= slots_.size() || slots_[feeder_index] >= feeders_.size()) {
    return nullptr;
  }
  return &feeders_[slots_[feeder_index]];
}

ServedFeeder* Shard::add_report(GridTime now, const Report& report) {
  ServedFeeder* feeder = find_feeder(to_index(report.feeder));
  if (feeder == nullptr || feeder->has_reported_since(report.sample_time) ||
      report.sample_time > now + max_clock_lead) {
    return nullptr;
  }
  feeder->report = report;
  if (report.breaker) {
    update_breaker(*feeder, report.sample_time, *report.breaker);
  }
  if (report.movement_count) {
    confirm_readings(grid_[report.feeder].substation, report.sample_time, *report.movement_count);
  }
  return feeder;
}

/// Counts only rise, so if older readings have the same sum, no breaker has moved since.
void Shard::confirm_readings(SubstationId substation, GridTime read_time,
                             std::uint16_t movement_count) {
  GridTime& confirmed_time = confirmed_times_[to_index(substation)];
  if (read_time <= confirmed_time) {
    return;
  }
  const std::span<ServedFeeder> feeders =
      get_feeders(substation).first(breaker_counts_[to_index(substation)]);
  std::uint16_t known_count = 0;
  for (const ServedFeeder& feeder : feeders) {
    if (feeder.breaker_read_time > read_time) {
      return;
    }
    known_count += count_movements(feeder.breaker);
  }
  if (known_count == movement_count) {
    confirmed_time = read_time;
    for (ServedFeeder& feeder : feeders) {
      feeder.breaker_read_time = read_time;
    }
  }
}

bool Shard::add_status(GridTime now, FeederId sender, const wire::RelayStatus& status) {
  const std::span<ServedFeeder> feeders = get_feeders(grid_[sender].substation);
  const GridTime read_time = to_grid_time(status.read_ns());
  if (read_time > now + max_clock_lead) {
    return false;
  }
  // While a feeder is being added, relays list fewer or more breakers than this node does.
  const int breaker_count =
      std::min(status.operation_counts_size(), static_cast<int>(feeders.size()));
  breaker_counts_[to_index(grid_[sender].substation)] = breaker_count;
  for (int index = 0; index < breaker_count; ++index) {
    if ((status.synced_mask() >> index & 1) != 0) {
      update_breaker(feeders[index], read_time,
                     {status.operation_counts(index), (status.open_mask() >> index & 1) != 0});
    }
  }
  return true;
}

std::span<ServedFeeder> Shard::get_feeders(SubstationId substation) {
  const std::vector<FeederId>& ids = grid_[substation].feeders;
  return std::span(feeders_).subspan(slots_[to_index(ids.front())], ids.size());
}

}  // namespace zomara
