#include "common/bus/subscriber.hpp"

#include <algorithm>

#include "common/bus/layout.hpp"

#include "common/core/missing_sample.hpp"

namespace zomara {
namespace {

/// Returns the newest reading up to `time`. A neighbour on a slower stream must not delay a relay.
std::optional<Reading> find_recent_reading(const BusLayout& layout, FeederId feeder,
                                           GridTime time) {
  for (int age = 0; age <= BusSubscriber::max_backlog_count; ++age) {
    if (const auto reading = layout.read_reading(feeder, time - age * sample_period)) {
      return reading;
    }
  }
  return std::nullopt;
}

}  // namespace

static_assert(BusSubscriber::max_backlog_count < BusLayout::ring_size);

BusSubscriber::BusSubscriber(const NodeConfig& config)
    : layout_(map_bus_layout(config.runtime_directory)),
      wake_tree_(&layout_->wake_trees.front()),
      feeder_(to_id<FeederId>(config.self.id.index)),
      substation_feeders_(config.substation_feeders),
      breakers_(substation_feeders_.size()) {
  layout_->allocate_relay_pages(feeder_);
}

std::optional<Sample> BusSubscriber::read_sample(GridTime now) {
  wake_tree_->propagate_wake(group_index_);
  constexpr Duration max_backlog = max_backlog_count * sample_period;
  const GridTime newest_time = to_grid_time(layout_->newest_sample_ns);
  if (newest_time - last_read_time_ > max_backlog) {
    // The newest sample is old too if its source has stopped.
    last_read_time_ = now - newest_time > max_backlog ? newest_time : newest_time - sample_period;
  }
  for (GridTime time = last_read_time_ + sample_period; time <= newest_time;
       time += sample_period) {
    if (std::optional<Sample> sample = read_sample_at(time)) {
      last_read_time_ = time;
      return sample;
    }
  }
  return std::nullopt;
}

std::optional<Sample> BusSubscriber::read_sample_at(GridTime time) {
  const std::optional<Reading> own = layout_->read_reading(feeder_, time);
  if (!own || own->frequency_hz == missing_sample_hz) {
    return std::nullopt;
  }
  Sample sample{time, own->frequency_hz, own->voltage_pu, own->load_mw, breakers_};
  for (std::size_t index = 0; index < breakers_.size(); ++index) {
    const auto reading = find_recent_reading(*layout_, substation_feeders_[index], time);
    if (!reading) {
      sample.unknown_breakers |= std::uint64_t{1} << index;
      continue;
    }
    breakers_[index] = unpack_breaker(reading->breaker);
    const auto get_mask = [&](std::uint32_t flag) {
      return std::uint64_t{(reading->breaker & flag) != 0} << index;
    };
    sample.unsaved_counters |= get_mask(unsaved_counter_flag);
    sample.unknown_breakers |= get_mask(unknown_breaker_flag);
    sample.unexplained_openings |= get_mask(unexplained_opening_flag);
    sample.untimed_openings |= get_mask(untimed_opening_flag);
    sample.interrupted_breakers |= get_mask(interrupted_breaker_flag);
    sample.unobserved_breakers |= get_mask(unobserved_breaker_flag);
  }
  return sample;
}

void BusSubscriber::send_command(const BreakerCommand& command, bool is_sample_decision) {
  PackedCommand packed = pack_command(command, last_read_time_);
  packed.is_sample_decision = is_sample_decision ? 1 : 0;
  layout_->post_command(packed);
}

void BusSubscriber::send_backup_commands(std::span<const BackupCommand> commands) {
  for (const BackupCommand& command : commands) {
    layout_->post_backup_command(command, std::ranges::find(substation_feeders_, command.feeder) -
                                              substation_feeders_.begin());
  }
  layout_->announce_backup_commands();
}

void BusSubscriber::reset_watchdog(GridTime now) {
  layout_->watchdog_times_ns.at(to_index(feeder_))
      .store(to_nanoseconds(now), std::memory_order_relaxed);
}

GridTime BusSubscriber::get_watchdog_time(FeederId feeder) const {
  return to_grid_time(
      layout_->watchdog_times_ns.at(to_index(feeder)).load(std::memory_order_relaxed));
}

Futex& BusSubscriber::join_wake_group(const WakeGroup& group) {
  wake_tree_ = &layout_->wake_trees.at(to_index(group.wake_class));
  group_index_ = to_index(feeder_);
  if (group.rank > 0) {
    layout_->rank_count = group.rank_count;
    group_index_ = WakeTree::get_rank_group(group.rank, group.rank_count);
  }
  group_index_ = WakeTree::merge_group(group_index_ % WakeTree::group_count, layout_->relay_count);
  return wake_tree_->join_group(group_index_);
}

std::uint32_t BusSubscriber::defer_samples(GridTime due_time) {
  due_time_ = due_time;
  std::uint32_t mask = sample_wake_mask;
  for (GridTime time = last_read_time_; time < due_time; time += sample_period) {
    mask &= ~get_wake_bit(time);
  }
  return mask;
}

Duration BusSubscriber::get_lag(MonotonicTime now) const {
  const GridTime due_time = std::max(due_time_, last_read_time_ + sample_period);
  Duration backlog = to_grid_time(layout_->newest_sample_ns) - due_time;
  // A sample that only a faster stream has delivered is not waiting for this relay.
  while (backlog >= 0s && backlog <= max_backlog_count * sample_period &&
         !layout_->read_reading(feeder_, due_time + backlog)) {
    backlog -= sample_period;
  }
  if (backlog < 0s || last_read_time_ == GridTime{}) {
    return {};
  }
  return backlog + (now - to_monotonic_time(layout_->announcement_ns));
}

Duration BusSubscriber::update_host_lag(MonotonicTime now) {
  constexpr std::int64_t averaged_sample_count = 1024;
  Duration mean_lag(layout_->mean_lag_ns.load(std::memory_order_relaxed));
  // The limit keeps one paused relay from looking like an overload.
  const Duration lag = std::min(get_lag(now), max_backlog_count * sample_period);
  if (lag > 0s) {
    const std::int64_t waiting_sample_count = 1 + lag / sample_period;
    mean_lag += (lag - mean_lag) * waiting_sample_count / averaged_sample_count;
    layout_->mean_lag_ns.store(mean_lag.count(), std::memory_order_relaxed);
  }
  return mean_lag;
}

}  // namespace zomara
