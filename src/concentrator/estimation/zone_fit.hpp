#pragma once

#include <map>

#include "concentrator/estimation/bus_residuals.hpp"
#include "concentrator/estimation/power_step.hpp"

namespace zomara {

/// Tests which units of a zone run, by how its export changes after a step. A running machine
/// answers every movement of its bus, and the bus of a tripped one only passes power through. The
/// test ignores the size of the step, which a fault or a lost source can imitate.
class ZoneFit {
 public:
  /// Reads the samples after `step`, other than those in which one of `steps` jumps, in the zones
  /// of `step.candidates`. `context` must outlive the fit.
  ZoneFit(const BalanceContext& context, const std::deque<PowerStep>& steps, const PowerStep& step);

  /// For the units that `context` now has online, up to a constant.
  double compute_log_likelihood() const;

  bool are_in_one_zone(std::size_t first_unit, std::size_t second_unit) const;

 private:
  /// A zone at one sample. Each power is divided by the square of the zone's voltage, which makes
  /// that of a fault constant.
  struct Point {
    const BalanceSample* sample = nullptr;
    double scale = 1;           ///< The inverse of that square.
    double load_mw = 0;         ///< Of the zone's feeders.
    double estimated_mw = 0;    ///< The part of it that has no reading.
    double export_mw = 0;       ///< By the lines' nameplate data.
    Eigen::VectorXd errors_mw;  ///< The change of `export_mw` by each standard error of those data.
    Eigen::VectorXcd flows_mva;  ///< By line that leaves the zone.
  };

  /// What the zones share. The vectors after the first are by bus.
  struct Window {
    std::vector<const BalanceSample*> samples;  ///< The first is from before the step.
    std::vector<std::size_t> zone_ids;
    std::vector<bool> has_lost_angle;
    Eigen::VectorXd offsets_rad;  ///< From the measured angles to those of the power flow.
    bool follows_fault = false;
  };

  struct Zone {
    std::vector<std::size_t> units;
    std::vector<Point> points;  ///< The first is from before the step.
    double noise_mw = 0;
    /// That of one sample's export of Mvar. It is not set if those cannot test the zone's machines.
    std::optional<double> noise_mvar;
    double mw_per_rad = 0;  ///< Of the lines that leave it.
    /// The results so far, by the trip index of each of `units`.
    mutable std::map<std::vector<SampleIndex>, double> log_likelihoods;
  };

  /// What may be wrong with the inputs.
  enum class Defect : std::uint8_t {
    none,
    excess_error,  ///< An upset model is much better than its stated error.
    model,   ///< A model that is upset or interpolated is useless, and its machine swings freely.
    source,  ///< The unmetered generation is in the zone, and keeps its power as voltage falls.
    sensor   ///< The frequency of one bus is biased, or drifts.
  };

  Zone read_zone(const Window& window, Eigen::Index unit_bus) const;
  static void reduce_errors(std::vector<Point>& points);
  double fit_zone(const Zone& zone, Defect defect) const;
  double fit_mvar(const Zone& zone) const;

  const BalanceContext* context_;
  double supply_mw_;
  std::vector<Zone> zones_;
};

}  // namespace zomara
