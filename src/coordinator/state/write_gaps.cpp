#include "coordinator/state/write_gaps.hpp"

#include "common/protocol/log_limits.hpp"

namespace zomara {
namespace {

/// The other half allows for the lag of the coordinator that a client reads, and for clock skew.
constexpr Duration min_gap_duration = min_trim_age / 2;
/// Only the gap at an archive's read matters, and its trim follows within seconds.
constexpr int max_gap_count = 4;

}  // namespace

void set_submission_time(GridTime now, stored::Head& head) {
  if (head.submitted_ns() != 0 && now - to_grid_time(head.submitted_ns()) > min_gap_duration) {
    if (head.write_gaps_size() >= max_gap_count) {
      head.mutable_write_gaps()->DeleteSubrange(0, 1);
    }
    stored::WriteGap& gap = *head.add_write_gaps();
    gap.set_start_ns(head.submitted_ns());
    gap.set_end_ns(to_nanoseconds(now));
  }
  head.set_submitted_ns(to_nanoseconds(now));
}

GridTime exclude_delayed_write(stored::Head head, GridTime before, GridTime now) {
  set_submission_time(now, head);  // The trim can be the write that ends a gap.
  for (const stored::WriteGap& gap : head.write_gaps()) {
    if (before + min_gap_duration < to_grid_time(gap.end_ns()) &&
        to_grid_time(gap.start_ns()) < before) {
      return to_grid_time(gap.start_ns());
    }
  }
  return before;
}

}  // namespace zomara
