#include "model/trace/swing_evidence.hpp"

namespace zomara {
namespace {

/// The load's exponent of voltage is about 0.9. These overstate the imbalance in a dip and in an
/// overvoltage.
constexpr double dip_exponent = 1.3;
constexpr double overvoltage_exponent = 0.5;

/// The phase jump of a loss lowers frequency as much as about 200 ms of its fall. The first sample
/// may hold only a twentieth of that.
constexpr double min_jump_time_s = 0.01;

double find_level_hz(const Trace& trace, SampleIndex index, int jump_count) {
  return trace.get_point(index).is_valid()
             ? *trace.find_median(&TracePoint::deviation_hz, index - jump_count, index + jump_count)
             : NAN;
}

}  // namespace

SwingEvidence::SwingEvidence(const Trace& trace, SampleIndex first_index, const SwingScale& scale)
    : first_index_(first_index), jump_count_(scale.jump_count) {
  double sum_mw = 0;
  for (SampleIndex index = first_index; index <= trace.get_newest_index(); ++index) {
    levels_hz_.push_back(find_level_hz(trace, index, jump_count_));
    if (const TracePoint& point = trace.get_point(index); point.is_valid()) {
      const double dip_share = 1 - point.voltage_pu / scale.usual_voltage_pu;
      sum_mw += scale.load_mw * (dip_share * (dip_share > 0 ? dip_exponent : overvoltage_exponent) -
                                 levels_hz_.back() / scale.nominal_hz);
      sum_mw +=
          scale.governors_mw.empty() ? 0 : scale.governors_mw[index - trace.get_oldest_index()];
    }
    response_sums_mw_.push_back(sum_mw);
  }
}

double SwingEvidence::measure_imbalance_mw(SampleIndex last, int count, double last_hz,
                                           double inertia) const {
  const SampleIndex offset = last - first_index_;
  return inertia * (get_level_hz(last - count) - last_hz) / to_seconds(count * sample_period) +
         (response_sums_mw_[offset] - response_sums_mw_[offset - count]) / count;
}

double bound_jump_mw(const Trace& trace, SampleIndex onset, int jump_count, double inertia) {
  double jump_hz = 0;
  for (SampleIndex index = onset; index <= onset + jump_count; ++index) {
    jump_hz = std::fmax(jump_hz, std::abs(find_level_hz(trace, index - jump_count, jump_count) -
                                          trace.get_point(index).deviation_hz));
  }
  return inertia * jump_hz / min_jump_time_s;
}

}  // namespace zomara
