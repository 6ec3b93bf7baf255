#include "common/protocol/uplink_schedule.hpp"

#include <algorithm>

#include "common/core/link_capacity.hpp"

namespace zomara {
namespace {

/// Log records may delay frames by this much at once.
constexpr Duration max_log_burst = 40ms;

/// While no model arrives, every relay of a substation may repeat its request.
constexpr double request_share = 0.3;
constexpr Duration max_request_burst = 200ms;

GridTime load_time(const std::atomic<std::int64_t>& time_ns) { return to_grid_time(time_ns); }

void add_busy_time(GridTime now, Duration busy_time, std::atomic<std::int64_t>& idle_ns) {
  idle_ns = to_nanoseconds(std::max(now, load_time(idle_ns)) + busy_time);
}

}  // namespace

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
  if (kbit_s > 0) {
    std::atomic<std::int64_t>& idle_ns = has_log_records ? log_idle_ns_ : request_idle_ns_;
    const double share = has_log_records ? log_share : request_share;
    if (to_seconds(load_time(idle_ns) - now) * share >
        to_seconds(has_log_records ? max_log_burst : max_request_burst)) {
      return false;
    }
    add_busy_time(now, get_transmission_time(size, share * kbit_s), idle_ns);
  }
  add_datagram(now, kbit_s, size);
  return true;
}

}  // namespace zomara
