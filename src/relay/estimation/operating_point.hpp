#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "relay/estimation/response_model.hpp"
#include "relay/estimation/step_law.hpp"
#include "relay/estimation/unit_set.hpp"

namespace zomara {

namespace wire {
class TableHeader;
}

/// Load switching and restore steps are at most 5 MW by their tabled loads.
inline constexpr double max_switching_mw = 6;

/// The part of the newest table that the estimator uses.
struct TableSummary {
  GridTime telemetry_time;
  UnitSet online_units = 0;
  std::vector<double> output_mw;
  std::vector<double> ramp_mw_per_s;  ///< Between the two newest telemetry readings.
  double load_mw = 0;
  double openable_export_mw = 0;
  double kinetic_energy_mw_s = 0;
  double inertia_relative_sigma = 0;

  void read_header(const wire::TableHeader& header);
  bool is_usable() const;

  /// The age of the unit telemetry at `time`, limited to the life of a table.
  double get_age_s(GridTime time) const {
    return std::clamp(to_seconds(time - telemetry_time), 1.0, 30.0);
  }

  /// The smallest loss that is confirmed: between the largest load switching, 5 MW, and the
  /// smallest loss that must be shed, 10 MW. It is less on a grid for which that much is severe.
  double get_min_loss_mw() const {
    return load_mw > 0 ? std::min(max_switching_mw, 0.025 * load_mw) : max_switching_mw;
  }

  /// Allows for an incident that the table does not yet reflect.
  void subtract_incident(double lost_mw, double lost_inertia_share);
};

/// The table and the response model, latched at the start of a disturbance.
class OperatingPoint {
 public:
  /// The error of swing amplitudes when units with this share of the inertia are not as modelled.
  static constexpr double swing_sigma_per_inertia_share = 0.35;
  /// A change of less inertia than this makes no difference to the trace.
  static constexpr double min_inertia_share = 0.08;

  /// `model` may be null, or be for another commitment.
  OperatingPoint(const SystemOptions& options, TableSummary table,
                 std::shared_ptr<const ResponseModel> model);

  const TableSummary& get_table() const { return table_; }
  const wire::BusResponse& get_response() const { return model_->get_response(); }
  const StepLaw& get_step_law() const { return step_law_; }

  double get_nominal_hz() const { return nominal_hz_; }

  /// The centre-of-inertia RoCoF of 1 MW before any trip.
  double get_rocof_hz_per_mw_s() const { return nominal_hz_ / (2 * table_.kinetic_energy_mw_s); }

  double get_largest_unit_mw() const { return largest_unit_mw_; }

  /// A unit that may have been ramping up since its output was measured.
  struct StartingUnit {
    std::optional<UnitId> unit;  ///< Empty for any unit that is offline in the table.
    double max_mw = 0;
  };

  const std::vector<StartingUnit>& get_starting_units() const { return starting_units_; }

  /// The kinetic energy of `units` over that of the table's online units.
  double compute_inertia_share(UnitSet units) const;

  /// The error of swing amplitudes after `tripped_units`, because the model is for other units.
  double compute_commitment_sigma(UnitSet tripped_units) const;

 private:
  void find_starting_units();
  double sum_kinetic_energy_mw_s(UnitSet units) const;

  TableSummary table_;
  std::shared_ptr<const ResponseModel> model_;
  StepLaw step_law_;
  double nominal_hz_;
  double largest_unit_mw_ = 0;
  double nameplate_mw_s_ = 0;  ///< Of the table's online units.
  std::vector<StartingUnit> starting_units_;
};

}  // namespace zomara
