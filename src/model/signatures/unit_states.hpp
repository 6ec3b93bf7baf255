#pragma once

#include <optional>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/time.hpp"
#include "common/protocol/table.pb.h"
#include "model/signatures/response_model.pb.h"

namespace zomara {

/// A normal distribution of power.
struct PowerEstimate {
  double mean_mw = 0;
  double sigma_mw = 0;
};

/// The earliest time at which the units of `header` may have been measured. A unit that is online
/// in it may have tripped since.
GridTime get_earliest_scan_time(const wire::TableHeader& header);

/// What a relay or a concentrator knows of the units: their state in the response model, updated by
/// the telemetry in each table slice.
class UnitStates {
 public:
  struct State {
    bool is_online = false;
    double output_mw = 0;
    /// Between the last two readings, or 0 if that is noise. Absent for a unit that just started.
    std::optional<double> ramp_mw_per_s = 0;
  };

  void apply_header(const wire::GridModel& model, const wire::TableHeader& header);

  /// Marks `unit` offline until the next telemetry.
  void record_trip(std::size_t unit) { states_.at(unit) = {}; }

  /// By unit. Empty before the first `apply_header`.
  const std::vector<State>& get_states() const { return states_; }
  GridTime get_telemetry_time() const { return telemetry_time_; }
  /// As `get_earliest_scan_time`.
  GridTime get_earliest_time() const { return earliest_time_; }

  /// Returns nothing for a unit that is offline, has just started or that no header has listed.
  std::optional<PowerEstimate> predict_output(std::size_t unit, GridTime time) const;

 private:
  std::vector<State> states_;
  GridTime telemetry_time_;
  GridTime earliest_time_;
  double overdue_s_ = 0;  ///< How much older than usual it was in the newest table.
};

}  // namespace zomara
