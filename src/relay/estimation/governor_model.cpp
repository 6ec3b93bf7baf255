#include "relay/estimation/governor_model.hpp"

#include <algorithm>

#include "common/core/prefetch.hpp"
#include "model/dynamics/governor.hpp"

namespace zomara {
namespace {

double compute_lag_gain(double time_constant_s) {
  return std::min(1.0, sample_period_s / (time_constant_s + sample_period_s / 2));
}

}  // namespace

GovernorModel::GovernorModel(const OperatingPoint& point, const Baseline& baseline)
    : governors_(point.get_table().output_mw.size()),
      initial_error_hz_(compute_governor_error_hz(baseline.frequency_hz + baseline.governor_lag_hz -
                                                  point.get_nominal_hz())) {
  const double error_hz =
      compute_governor_error_hz(baseline.frequency_hz - point.get_nominal_hz()) - initial_error_hz_;
  const TableSummary& table = point.get_table();
  for (std::size_t index = 0; index < governors_.size(); ++index) {
    if (!contains_unit(table.online_units, index)) {
      continue;
    }
    const wire::UnitResponse& unit = point.get_response().units(index);
    const double limit_mw = unit.primary_response_mw();
    governors_[index] = {
        unit.governor_mw_per_hz(), -std::clamp(table.output_mw[index], 0.0, limit_mw),
        std::clamp(unit.max_mw() - table.output_mw[index], 0.0, limit_mw),
        compute_lag_gain(unit.servo_time_s()), compute_lag_gain(unit.turbine_time_s())};
    // The servo is fast, so only the turbine still lags.
    governors_[index].servo_mw = governors_[index].compute_demand_mw(error_hz);
  }
}

void GovernorModel::advance_sample(double deviation_hz) {
  const double error_hz = compute_governor_error_hz(deviation_hz) - initial_error_hz_;
  prefetch_range(governors_);
  total_mw_ = 0;
  for (Governor& governor : governors_) {
    governor.servo_mw +=
        governor.servo_gain * (governor.compute_demand_mw(error_hz) - governor.servo_mw);
    governor.turbine_mw += governor.turbine_gain * (governor.servo_mw - governor.turbine_mw);
    total_mw_ += governor.turbine_mw;
  }
}

}  // namespace zomara
