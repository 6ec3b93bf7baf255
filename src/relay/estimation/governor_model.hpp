#pragma once

#include <vector>

#include "relay/estimation/onset_detector.hpp"
#include "relay/estimation/operating_point.hpp"

namespace zomara {

/// The units' primary response to the frequency that this relay measures.
class GovernorModel {
 public:
  GovernorModel(const OperatingPoint& point, const Baseline& baseline);

  void advance_sample(double deviation_hz);

  /// The change of output since the start.
  double get_response_mw() const { return total_mw_; }

  double get_unit_response_mw(std::size_t unit) const { return governors_[unit].turbine_mw; }

 private:
  struct Governor {
    double gain_mw_per_hz = 0;
    double min_mw = 0;
    double max_mw = 0;
    double servo_gain = 0;
    double turbine_gain = 0;
    double servo_mw = 0;
    double turbine_mw = 0;

    double compute_demand_mw(double error_hz) const {
      return std::clamp(error_hz * gain_mw_per_hz, min_mw, max_mw);
    }
  };

  std::vector<Governor> governors_;
  double initial_error_hz_;
  double total_mw_ = 0;
};

}  // namespace zomara
