#include "relay/local/power_balance.hpp"

#include <numeric>

#include "relay/local/load_relief.hpp"

namespace zomara {
namespace {

/// Motors that accelerate after a fault add up to this share. A larger change is switching.
constexpr double max_motor_share = 0.3;

/// The period of the usual swing between areas.
constexpr int swing_count = count_samples(800ms);

/// The means of the valid samples of an interval. They are NaN if there is none.
struct Means {
  double deviation_hz = 0;
  double voltage_pu = 0;
  double load_mw = 0;  ///< At nominal frequency, because the imbalance has the load's damping.
};

Means compute_means(const RuleContext& context, SampleIndex first, SampleIndex last) {
  Means sums;
  double count = 0;
  for (SampleIndex index = first; index <= last; ++index) {
    if (const TracePoint& point = context.bus.get_trace().get_point(index); point.is_valid()) {
      sums.deviation_hz += point.deviation_hz;
      sums.voltage_pu += point.voltage_pu;
      sums.load_mw +=
          point.load_mw / (1 + point.deviation_hz / context.incident.model.get_nominal_hz());
      ++count;
    }
  }
  return {sums.deviation_hz / count, sums.voltage_pu / count, sums.load_mw / count};
}

/// The imbalance by the fall from the first samples to the last. For a window of about one swing
/// that is more exact than a taper.
double measure_end_to_end_mw(const RuleContext& context, SampleIndex first, SampleIndex last) {
  const Trace& trace = context.bus.get_trace();
  const SwingModel& model = context.incident.model;
  const SampleIndex edge_count = std::min<SampleIndex>(2, (last - first) / 2);
  const auto find_hz = [&](SampleIndex from) {
    return trace.find_median(&TracePoint::deviation_hz, from, from + edge_count)
        .value_or(std::nan(""));
  };
  const double fall_hz_per_s = (find_hz(first) - find_hz(last - edge_count)) /
                               to_seconds((last - edge_count - first) * sample_period);
  if (std::isnan(fall_hz_per_s)) {
    return fall_hz_per_s;
  }
  const std::vector<float> responses_mw = model.replay_governors(trace);
  const auto end = responses_mw.end() - (context.now - last);
  const SampleIndex count = std::min(last - first + 1, end - responses_mw.begin());
  return model.get_inertia(last) * fall_hz_per_s + std::reduce(end - count, end, 0.0) / count -
         model.get_load_mw() * compute_means(context, first, last).deviation_hz /
             model.get_nominal_hz();
}

}  // namespace

double measure_relief_share(const RuleContext& context, SampleIndex onset, SampleIndex first,
                            SampleIndex last) {
  const Means before = compute_means(context, onset - ShedSchedule::max_fault_count,
                                     onset - context.schedule.jump_count);
  const Means after = compute_means(context, first, last);
  const double dip = 1 - after.voltage_pu / before.voltage_pu;
  const TypicalRelief typical(std::isnan(dip) ? 0 : dip);
  const double error = 1 - after.load_mw / before.load_mw - typical.mean;
  if (!(is_load_measured(context.bus.get_trace(), last) && std::abs(error) < max_motor_share)) {
    return typical.mean;
  }
  // The mean before the onset has wandered too.
  return typical.mean +
         error * typical.variance / (typical.variance + 2 * std::pow(load_wander_share, 2));
}

double compute_generation_share(const RuleContext& context, double imbalance_mw) {
  const SwingModel& model = context.incident.model;
  return imbalance_mw / model.get_load_mw() * model.get_inertia(context.incident.start_index - 1) /
         model.get_inertia(context.now);
}

double measure_deficit_mw(const RuleContext& context, const Disturbance& disturbance,
                          SampleIndex first, SampleIndex last) {
  // Generation times 1 + `inertial_share` supplies the closed load times 1 - `relief_share`.
  const double inertial_share =
      compute_generation_share(context, measure_end_to_end_mw(context, first, last));
  const double relief_share = measure_relief_share(context, disturbance.series_index, first, last);
  return context.get_closed_mw() * (inertial_share + relief_share) /
         (1 + std::max(inertial_share, 0.0));
}

double measure_peak_deficit_mw(const RuleContext& context, const Disturbance& disturbance) {
  const int jump_count = context.schedule.jump_count;
  // Motors and the load angle settle after a jump.
  const SampleIndex first = std::clamp(disturbance.clear_index + jump_count,
                                       context.now - check_count, context.now - jump_count);
  double peak_mw = 0;
  for (SampleIndex last = context.now; last == context.now || last - first >= swing_count;
       last -= SampleIndex{2} * jump_count) {
    peak_mw = std::fmax(peak_mw, measure_deficit_mw(context, disturbance, first, last));
  }
  return peak_mw;
}

}  // namespace zomara
