#include "concentrator/reports/trace_builder.hpp"

#include <cmath>
#include <limits>

#include "common/core/median.hpp"
#include "common/core/prefetch.hpp"
#include "common/protocol/load_limits.hpp"

namespace zomara {
namespace {

/// A frame waits for delayed reports until this many later samples have started to arrive.
constexpr std::int64_t jitter_sample_count = 2;

/// Each sample is in three consecutive messages.
constexpr std::size_t points_per_message = 3 * (TraceBuilder::period / sample_period);

/// A larger `measured_buses` would not fit the datagram, and one bus then barely moves a mean.
constexpr std::size_t max_listed_bus_count = 320;

constexpr std::uint32_t min_robust_reading_count = 3;
constexpr int averaged_report_count = 500;
constexpr Duration max_report_age = 500ms;

/// Below this voltage a bus measures a fault or its motors' run-down, not the grid's frequency.
constexpr float min_energized_voltage_pu = 0.7F;

std::optional<GridTime> find_median_steady_since(GridTime now, const Shard& shard) {
  std::vector<GridTime> times;
  times.reserve(shard.get_feeders().size());
  for (const ServedFeeder& feeder : shard.get_feeders()) {
    if (feeder.has_reported_since(now - max_report_age)) {
      times.push_back(feeder.report.sample_time - feeder.report.steady_ms * 1ms);
    }
  }
  return times.empty() ? std::nullopt : std::optional(select_median<GridTime>(times));
}

float compute_load_relief_share(GridTime now, const Grid& grid, const Shard& shard) {
  double relief_mw = 0;
  double load_mw = 0;
  for (std::size_t index = 0; const ServedFeeder& feeder : shard.get_feeders()) {
    const Report& report = feeder.report;
    const bool is_open = shard.get_breakers()[index++].state.is_open;
    const double peak_mw = grid[report.feeder].peak_mw;
    if (feeder.has_reported_since(now - max_report_age) && !is_open &&
        is_plausible_load(report.load_mw, peak_mw) &&
        is_plausible_load(report.sampled_load_mw, peak_mw)) {
      relief_mw += report.load_mw - report.sampled_load_mw;
      load_mw += std::abs(report.load_mw);
    }
  }
  return load_mw > 0 ? static_cast<float>(relief_mw / load_mw) : 0;
}

}  // namespace

TraceBuilder::TraceBuilder(const Grid& grid, BusSummarySender* buses)
    : grid_(grid), buses_(buses), load_averages_(grid.feeders.size()) {}

void TraceBuilder::prefetch_feeder(FeederId feeder) const {
  if (to_index(feeder) < load_averages_.size()) {
    prefetch_line(&load_averages_[to_index(feeder)]);
    prefetch_line(&grid_[feeder].peak_mw);
  }
}

void TraceBuilder::add_report(const ServedFeeder& feeder) {
  const Report& report = feeder.report;
  const std::int64_t index = report.sample_time.time_since_epoch() / sample_period;
  if (index <= std::max(summarized_index_, newest_index_ - frame_count) ||
      feeder.has_wrong_frequency()) {
    return;
  }
  newest_index_ = std::max(newest_index_, index);
  Frame& frame = frames_[index % frame_count];
  if (frame.sample_index != index) {
    frame.sample_index = index;
    frame.buses.assign(grid_.buses.size(), {});
    frame.sampled_load_mw = frame.average_load_mw = 0;
  }
  BusReadings& bus = frame.buses[to_index(grid_[report.feeder].bus)];
  if (bus.count < readings_per_bus) {
    bus.frequency_hz[bus.count] = report.frequency_hz;
    bus.voltage_pu[bus.count++] = report.voltage_pu;
  }
  if (report.breaker && report.load_mw > 0 &&
      is_plausible_load(report.sampled_load_mw, grid_[report.feeder].peak_mw)) {
    add_load(report, report.breaker->is_open, frame);
  }
}

void TraceBuilder::add_load(const Report& report, bool is_open, Frame& frame) {
  LoadAverage& average = load_averages_[to_index(report.feeder)];
  total_peak_mw_ += average.report_count == 0 ? grid_[report.feeder].peak_mw : 0;
  average.report_count = std::min(average.report_count + 1, averaged_report_count);
  // An open feeder's average follows the closed ones, so that an opening does not move the ratio.
  const double load_mw = is_open ? average.load_mw * load_over_average_ : report.sampled_load_mw;
  const double change_mw = (load_mw - average.load_mw) / average.report_count;
  average.load_mw += change_mw;
  total_average_mw_ += change_mw;
  if (!is_open) {
    frame.sampled_load_mw += load_mw;
    frame.average_load_mw += average.load_mw;
  }
}

void TraceBuilder::send_trace(GridTime now, const Shard& shard,
                              std::span<const NodeId> coordinators, Outbox& outbox) {
  if (!timer_.poll_expiry(now)) {
    return;
  }
  steady_since_ = find_median_steady_since(now, shard);
  load_relief_share_ = compute_load_relief_share(now, grid_, shard);
  summarized_index_ = std::max(summarized_index_, newest_index_ - frame_count);
  while (summarized_index_ < newest_index_ - jitter_sample_count) {
    Frame& frame = frames_[++summarized_index_ % frame_count];
    if (frame.sample_index != summarized_index_) {
      continue;
    }
    if (!points_.empty() && points_.back().sample_index + 1 != frame.sample_index) {
      flush_points(coordinators, outbox);
      points_.clear();
    }
    points_.push_back(summarize_frame(frame));
    has_unsent_points_ = true;
  }
  flush_points(coordinators, outbox);
  while (points_.size() > points_per_message - period / sample_period) {
    points_.pop_front();
  }
}

TraceBuilder::Point TraceBuilder::summarize_frame(Frame& frame) {
  // A bus with too few readings to outvote a bad sensor counts only if no bus has more.
  std::uint32_t required_count = 1;
  for (const BusReadings& bus : frame.buses) {
    required_count = std::clamp(bus.count, required_count, min_robust_reading_count);
  }
  constexpr float infinity = std::numeric_limits<float>::infinity();
  Point point{.sample_index = frame.sample_index,
              .min_hz = infinity,
              .max_hz = -infinity,
              .min_voltage_pu = infinity,
              .measured_buses = std::string((frame.buses.size() + 7) / 8, 0)};
  int bus_count = 0;
  int energized_count = 0;
  for (BusReadings& bus : frame.buses) {
    if (bus.count < required_count) {
      continue;
    }
    const float frequency_hz = select_median(std::span(bus.frequency_hz).first(bus.count));
    const float voltage_pu = select_median(std::span(bus.voltage_pu).first(bus.count));
    point.mean_voltage_pu += voltage_pu;
    point.min_voltage_pu = std::min(point.min_voltage_pu, voltage_pu);
    ++bus_count;
    const std::size_t index = &bus - frame.buses.data();
    point.measured_buses[index / 8] |= static_cast<char>(1 << index % 8);
    if (voltage_pu >= min_energized_voltage_pu && frequency_hz > 0) {
      if (buses_ != nullptr) {
        buses_->add_frequency(to_id<BusId>(index), GridTime(frame.sample_index * sample_period),
                              frequency_hz);
      }
      point.mean_hz += frequency_hz;
      point.min_hz = std::min(point.min_hz, frequency_hz);
      point.max_hz = std::max(point.max_hz, frequency_hz);
      ++energized_count;
    }
  }
  if (energized_count > 0) {
    point.mean_hz /= energized_count;
  } else {
    point.min_hz = point.max_hz = 0;
  }
  point.mean_voltage_pu /= bus_count;
  if (frame.average_load_mw > 0 && total_peak_mw_ > 0) {
    // Each feeder is compared with its own average, so the ratio does not depend on which reported.
    load_over_average_ = frame.sampled_load_mw / frame.average_load_mw;
    point.load_ratio = load_over_average_ * total_average_mw_ / total_peak_mw_;
  }
  return point;
}

void TraceBuilder::flush_points(std::span<const NodeId> coordinators, Outbox& outbox) {
  if (!std::exchange(has_unsent_points_, false)) {
    return;
  }
  auto message = std::make_shared<wire::Message>();
  wire::FrequencyTrace& trace = *message->mutable_frequency_trace();
  trace.set_first_sample_ns((points_.front().sample_index * sample_period).count());
  for (const Point& point : points_) {
    trace.add_mean_hz(point.mean_hz);
    trace.add_min_hz(point.min_hz);
    trace.add_max_hz(point.max_hz);
    trace.add_mean_voltage_pu(point.mean_voltage_pu);
    trace.add_min_voltage_pu(point.min_voltage_pu);
    trace.add_load_ratio(point.load_ratio);
    if (grid_.buses.size() <= max_listed_bus_count) {
      trace.add_measured_buses(point.measured_buses);
    }
  }
  trace.set_load_relief_share(load_relief_share_);
  if (steady_since_) {
    trace.set_steady_since_ns(to_nanoseconds(*steady_since_));
  }
  send_to_each(coordinators, message, outbox);
}

}  // namespace zomara
