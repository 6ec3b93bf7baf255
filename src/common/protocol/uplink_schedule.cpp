#include "common/protocol/uplink_schedule.hpp"

#include <algorithm>

namespace zomara {
namespace {

/// The bus nodes' heartbeats to three coordinators.
constexpr double heartbeat_kbit_s = 10;
constexpr double max_link_share = 0.95;

/// With no leader, every relay of a substation repeats each of its openings.
constexpr double log_share = 0.1;

/// Log records may delay frames by this much at once.
constexpr Duration max_log_burst = 40ms;

GridTime load_time(const std::atomic<std::int64_t>& time_ns) { return to_grid_time(time_ns); }

void add_busy_time(GridTime now, Duration busy_time, std::atomic<std::int64_t>& idle_ns) {
  idle_ns = to_nanoseconds(std::max(now, load_time(idle_ns)) + busy_time);
}

}  // namespace

Duration estimate_frame_interval(std::size_t feeder_count, double kbit_s) {
  // Two datagrams with their first rows, a status and a meter's history, and a report of each
  // relay.
  const std::size_t fixed_size = 480 + 24 * feeder_count;
  // Each further sample adds three reports and a meter's row to both.
  constexpr double sample_kbit_s = 15;
  const double free_kbit_s =
      (max_link_share - log_share) * kbit_s - heartbeat_kbit_s - sample_kbit_s;
  return get_transmission_time(fixed_size, kbit_s > 0 ? free_kbit_s : 0);
}

GridTime UplinkSchedule::get_frame_time(std::span<const SourceProgress> sources) const {
  SourceProgress first;
  for (const SourceProgress& source : sources) {
    if (std::pair(source.sample_time, first.report_time) >
        std::pair(first.sample_time, source.report_time)) {
      first = source;
    }
  }
  const bool is_incomplete = std::ranges::count(sources, first.sample_time - sample_period,
                                                &SourceProgress::sample_time) > 0;
  return std::max(load_time(idle_ns_),
                  is_incomplete ? first.report_time + max_source_wait : GridTime());
}

void UplinkSchedule::add_datagram(GridTime now, double kbit_s, std::size_t size) {
  if (kbit_s > 0) {
    add_busy_time(now, get_transmission_time(size, max_link_share * kbit_s - heartbeat_kbit_s),
                  idle_ns_);
  }
}

bool UplinkSchedule::admit_datagram(GridTime now, double kbit_s, std::size_t size,
                                    bool has_log_records) {
  if (kbit_s > 0 && has_log_records) {
    if (to_seconds(load_time(log_idle_ns_) - now) * log_share > to_seconds(max_log_burst)) {
      return false;
    }
    add_busy_time(now, get_transmission_time(size, log_share * kbit_s), log_idle_ns_);
  }
  add_datagram(now, kbit_s, size);
  return true;
}

}  // namespace zomara
