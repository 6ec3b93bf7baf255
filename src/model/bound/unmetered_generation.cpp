#include "model/bound/unmetered_generation.hpp"

#include <algorithm>

#include "model/signatures/shed_schedule.hpp"

namespace zomara {
namespace {

/// Lines lose less than this share of the load.
constexpr double max_line_loss_share = 0.05;

/// During an incident, a header's loads and its telemetry are of different times. The largest
/// reading of this time includes one from before it.
constexpr Duration retention = ShedSchedule::incident_count * sample_period;

double compute_max_mw(const wire::TableHeader& header) {
  double unsupplied_mw = header.load_mw();
  for (std::uint64_t online_bits = header.online_units();
       const float output_mw : header.unit_output_mw()) {
    unsupplied_mw -= (online_bits & 1) != 0 ? output_mw : 0;
    online_bits >>= 1;
  }
  return unsupplied_mw > 0 ? unsupplied_mw + max_line_loss_share * header.load_mw() : 0;
}

}  // namespace

void UnmeteredGeneration::add_header(const wire::TableHeader& header) {
  const GridTime time = to_grid_time(header.planned_ns());
  if (!readings_.empty() && time <= readings_.back().time) {
    return;
  }
  readings_.push_back({time, compute_max_mw(header)});
  while (time - readings_.front().time > retention) {
    readings_.pop_front();
  }
}

double UnmeteredGeneration::get_max_mw() const {
  return readings_.empty() ? 0 : std::ranges::max(readings_, {}, &Reading::max_mw).max_mw;
}

}  // namespace zomara
