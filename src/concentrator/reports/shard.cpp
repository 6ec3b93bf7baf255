#include "concentrator/reports/shard.hpp"

#include <limits>

#include "common/core/prefetch.hpp"
#include "common/protocol/routing.hpp"

namespace zomara {
namespace {

/// The newest reading wins, so one dated further ahead would hide the true ones that follow.
constexpr Duration max_clock_lead = 200ms;

void update_breaker(BreakerReading& reading, GridTime read_time, const BreakerState& state) {
  if (read_time > reading.read_time) {
    reading = {state, read_time};
  }
}

}  // namespace

Shard::Shard(const Grid& grid, std::uint32_t concentrator_index, std::uint32_t concentrator_count)
    : grid_(grid),
      substations_(list_served_substations(grid, {Role::concentrator, concentrator_index},
                                           concentrator_count)),
      slots_(grid.feeders.size(), std::numeric_limits<std::uint32_t>::max()),
      records_(grid.substations.size()) {
  for (const SubstationId substation : substations_) {
    ServedSubstation& record = records_[to_index(substation)];
    record.first_slot = feeders_.size();
    record.feeder_count = record.breaker_count = grid[substation].feeders.size();
    for (const FeederId feeder : grid[substation].feeders) {
      slots_[to_index(feeder)] = feeders_.size();
      feeders_.emplace_back().report.feeder = feeder;
    }
  }
  breakers_.resize(feeders_.size());
}

void Shard::prefetch_feeder(FeederId feeder) const {
  if (const std::size_t index = to_index(feeder);
      index < slots_.size() && slots_[index] < feeders_.size()) {
    prefetch_object(feeders_[slots_[index]]);
    prefetch_object(breakers_[slots_[index]]);
    prefetch_object(grid_[feeder].bus);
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
    update_breaker(breakers_[feeder - feeders_.data()], report.sample_time, *report.breaker);
  }
  if (report.movement_count) {
    confirm_readings(grid_[report.feeder].substation, report.sample_time, *report.movement_count);
  }
  return feeder;
}

/// Counts only rise, so if older readings have the same sum, no breaker has moved since.
void Shard::confirm_readings(SubstationId substation, GridTime read_time,
                             std::uint16_t movement_count) {
  ServedSubstation& record = records_[to_index(substation)];
  if (read_time <= record.confirmed_time) {
    return;
  }
  const auto breakers = std::span(breakers_).subspan(record.first_slot, record.breaker_count);
  std::uint16_t known_count = 0;
  for (const BreakerReading& breaker : breakers) {
    if (breaker.read_time > read_time) {
      return;
    }
    known_count += count_movements(breaker.state);
  }
  if (known_count == movement_count) {
    record.confirmed_time = read_time;
    for (BreakerReading& breaker : breakers) {
      breaker.read_time = read_time;
    }
  }
}

bool Shard::add_status(GridTime now, FeederId sender, const wire::RelayStatus& status) {
  ServedSubstation& record = records_[to_index(grid_[sender].substation)];
  const GridTime read_time = to_grid_time(status.read_ns());
  if (read_time > now + max_clock_lead) {
    return false;
  }
  // While a feeder is being added, relays list fewer or more breakers than this node does.
  record.breaker_count = std::min<int>(status.operation_counts_size(), record.feeder_count);
  for (int index = 0; index < record.breaker_count; ++index) {
    if ((status.synced_mask() >> index & 1) != 0) {
      update_breaker(breakers_[record.first_slot + index], read_time,
                     {status.operation_counts(index), (status.open_mask() >> index & 1) != 0});
    }
  }
  return true;
}

std::span<ServedFeeder> Shard::get_feeders(SubstationId substation) {
  const ServedSubstation& record = records_[to_index(substation)];
  return std::span(feeders_).subspan(record.first_slot, record.feeder_count);
}

}  // namespace zomara
