#pragma once

#include "core/time.hpp"

namespace zomara {

/// Sending a report is a third of a relay's CPU time. A relay that runs late is on an overloaded
/// host, so it sends fewer, and the time goes to the fleet's trip decisions instead.
class ReportThrottle {
 public:
  static constexpr Duration max_sample_age = 15ms;
  /// An odd number of samples, so that the remaining reports still alternate between concentrators.
  static constexpr Duration late_report_period = 5 * sample_period;

  bool admit_report(GridTime now, GridTime sample_time) {
    if (now - sample_time > max_sample_age && sample_time - admitted_time_ < late_report_period) {
      return false;
    }
    admitted_time_ = sample_time;
    return true;
  }

 private:
  GridTime admitted_time_;
};

}  // namespace zomara
