#include "coordinator/tables/fleet_state.hpp"

#include <algorithm>
#include <cmath>

#include "common/protocol/load_limits.hpp"
#include "common/protocol/report.hpp"

namespace zomara {
namespace {

/// Concentrators send a summary every 100 ms.
constexpr Duration max_summary_gap = 600ms;
constexpr Duration warm_up_duration = 500ms;
constexpr Duration max_view_age = 2s;
/// From a trip command to its log record: breaker travel, a sample, a sync and one resend.
constexpr Duration opening_report_timeout = 300ms;

/// A filtered load passes through plausible values as it recovers.
constexpr Duration load_recovery_time = 3s;

constexpr std::size_t max_counter_count = 128;
/// Counters arrive once a second, and one message may be lost.
constexpr Duration slice_timeout = 2200ms;

void add_reading(FeederStatus& feeder, GridTime read_time, const BreakerState& breaker) {
  if (read_time <= feeder.read_time) {
    return;
  }
  if (breaker.operation_count != feeder.breaker.operation_count) {
    feeder.inferred_opening_time = std::min(read_time, feeder.read_time + reading_timeout);
  }
  if (feeder.breaker.is_open && !breaker.is_open) {
    feeder.closing_time = read_time;
  }
  feeder.read_time = read_time;
  feeder.breaker = breaker;
}

void discard_load(FeederStatus& feeder) {
  feeder.load_mw = 0;
  feeder.load_age = load_recovery_time;
}

}  // namespace

FleetState::FleetState(const Grid& grid, std::size_t concentrator_count)
    : feeders_(grid.feeders.size()), concentrators_(concentrator_count) {
  for (std::uint32_t index = 0; index < feeders_.size(); ++index) {
    peak_loads_mw_.push_back(grid.feeders[index].peak_mw);
    if (grid.feeders[index].is_retired) {
      retired_feeders_.push_back(index);
    }
  }
}

bool FleetState::is_retired(std::uint32_t feeder) const {
  return std::ranges::binary_search(retired_feeders_, feeder);
}

bool FleetState::add_summary(GridTime now, std::uint32_t concentrator,
                             const wire::FleetSummary& summary) {
  if (!is_valid_timestamp(summary.sent_ns(), now)) {
    return false;
  }
  // The sender's time, unlike the arrival time, exposes a socket queue that filled during a pause.
  const GridTime sent_time = to_grid_time(summary.sent_ns());
  if (sent_time - newest_summary_time_ > max_summary_gap) {
    continuous_since_ = sent_time;
  }
  newest_summary_time_ = std::max(newest_summary_time_, sent_time);
  GridTime& summary_time = concentrators_.at(concentrator).summary_time;
  summary_time = std::max(summary_time, sent_time);
  for (const std::uint32_t feeder : retired_feeders_) {
    feeders_[feeder].read_time = newest_summary_time_;
  }

  bool is_valid = true;
  for (const wire::RelaySummary& relay : summary.relays()) {
    is_valid &= add_relay(now, relay);
  }
  for (const wire::BreakerSummary& breaker : summary.breakers()) {
    is_valid &= add_breaker(now, breaker);
  }
  if (summary.has_reopening()) {
    last_trip_time_ = std::max(last_trip_time_, sent_time);
  }
  return is_valid;
}

bool FleetState::is_reopening_breaker(GridTime now) const {
  return now - last_trip_time_ < opening_report_timeout &&
         std::ranges::any_of(feeders_, [now](const FeederStatus& feeder) {
           return !feeder.breaker.is_open && now - feeder.closing_time < max_view_age;
         });
}

bool FleetState::add_relay(GridTime now, const wire::RelaySummary& relay) {
  if (relay.feeder() >= feeders_.size() || !is_valid_timestamp(relay.sample_ns(), now) ||
      !std::isfinite(relay.load_mw())) {
    return false;
  }
  FeederStatus& feeder = feeders_[relay.feeder()];
  if (to_grid_time(relay.sample_ns()) > feeder.report_time) {
    feeder.report_time = to_grid_time(relay.sample_ns());
    feeder.boot_id = BootId{relay.boot_id()};
    feeder.relay_time = to_monotonic_time(relay.monotonic_ns());
    if (relay.load_mw() != 0 || !feeder.breaker.is_open) {
      feeder.reported_load_mw = relay.load_mw();
    }
    feeder.load_mw = feeder.reported_load_mw;
    feeder.load_age = std::chrono::milliseconds(relay.load_age_ms());
    if (!is_plausible_load(relay.load_mw(), peak_loads_mw_[relay.feeder()])) {
      distrust_load(FeederId{relay.feeder()});
    } else if (feeder.has_implausible_load()) {
      discard_load(feeder);
    }
    const bool has_table = relay.table_age_ms() != saved_table_age_ms;
    feeder.last_held_version = TableVersion{relay.table_version()};
    feeder.table_version = has_table ? feeder.last_held_version : TableVersion{};
    feeder.table_age = std::chrono::milliseconds(has_table ? relay.table_age_ms() : 0);
    feeder.mode = relay.mode();
    feeder.alarms = relay.alarms();
  }
  return true;
}

bool FleetState::add_breaker(GridTime now, const wire::BreakerSummary& breaker) {
  if (breaker.feeder() >= feeders_.size() || !is_valid_timestamp(breaker.read_ns(), now)) {
    return false;
  }
  if (is_retired(breaker.feeder())) {
    return true;
  }
  add_reading(feeders_[breaker.feeder()], to_grid_time(breaker.read_ns()),
              {breaker.operation_count(), breaker.is_open()});
  return true;
}

void FleetState::add_opening(const wire::LogRecord& record) {
  if (is_retired(record.feeder())) {
    return;
  }
  add_reading(feeders_[record.feeder()], to_grid_time(record.opened_ns()),
              {record.operation_count(), true});
  last_trip_time_ = std::max(last_trip_time_, to_grid_time(record.opened_ns()));
}

void FleetState::distrust_load(FeederId feeder) {
  FeederStatus& status = feeders_[to_index(feeder)];
  status.load_distrust_end = status.report_time + load_recovery_time;
  discard_load(status);
}

void FleetState::set_counters(GridTime now, std::uint32_t concentrator,
                              const wire::NodeCounters& counters) {
  auto& values = concentrators_.at(concentrator).counters;
  for (const auto& [name, value] : counters.counters()) {
    if (name == "table_slices_received" && values.contains(name) && value > values[name]) {
      concentrators_[concentrator].slice_time = now;
    }
    if (values.size() < max_counter_count || values.contains(name)) {
      values[name] = value;
    }
  }
}

bool FleetState::is_current(GridTime now) const {
  return now - newest_summary_time_ <= max_summary_gap &&
         newest_summary_time_ - continuous_since_ >= warm_up_duration;
}

bool FleetState::has_concentrator_majority(GridTime now, Duration timeout) const {
  const auto is_reachable = [=](const ConcentratorStatus& concentrator) {
    return now - concentrator.summary_time <= timeout;
  };
  return 2 * std::ranges::count_if(concentrators_, is_reachable) > std::ssize(concentrators_);
}

bool FleetState::do_concentrators_receive_tables(GridTime now) const {
  return std::ranges::count_if(concentrators_, [now](const ConcentratorStatus& concentrator) {
           return now - concentrator.slice_time > slice_timeout;
         }) <= 1;
}

double FleetState::sum_measured_load_mw(GridTime now) const {
  double load_mw = 0;
  for (const FeederStatus& status : feeders_) {
    load_mw += status.is_measured(now) ? status.load_mw : 0;
  }
  return load_mw;
}

std::optional<BreakerView> FleetState::get_view(GridTime now) const {
  if (!is_current(now)) {
    return std::nullopt;
  }
  BreakerView view{.as_of = std::min(now, newest_summary_time_)};
  for (std::size_t index = 0; index < feeders_.size(); ++index) {
    const FeederStatus& feeder = feeders_[index];
    if (!feeder.is_known(now) || is_retired(index)) {
      view.unknown.push_back(to_id<FeederId>(index));
      continue;
    }
    view.as_of = std::min(view.as_of, feeder.read_time);
    if (feeder.breaker.is_open) {
      view.open.push_back(to_id<FeederId>(index));
    }
  }
  return view;
}

}  // namespace zomara
