#pragma once

#include "model/signatures/unit_states.hpp"
#include "model/trace/trace.hpp"

namespace zomara {

/// Frequency is in the steady band from `deadline` until `horizon`, if that is later.
struct RecoveryGoal {
  SampleIndex deadline = 0;
  SampleIndex horizon = 0;
  std::optional<double> max_mw;  ///< The default is the imbalance.
  double margin_hz = 0;
  /// Until then a shed waits, if it would damp the governors' swing better later.
  SampleIndex last_shed_index = 0;
};

/// The goal for an incident whose last loss was at `onset`. A shed damps the governors' swing only
/// after its crest, so the goal looks no further than that, except at the end of the incident.
RecoveryGoal make_incident_goal(SampleIndex onset, SampleIndex now, double max_mw);

/// The grid as one machine with nameplate governors: 2 E / f0 * df/dt = generation - load.
class SwingModel {
 public:
  SwingModel(const wire::GridModel& model, const UnitStates& units, const SystemOptions& options,
             double load_mw);

  /// The unit gives no inertia and no response from `index` on. No value undoes that.
  void set_trip(std::size_t unit, std::optional<SampleIndex> index);

  std::size_t get_unit_count() const { return governors_.size(); }
  bool is_online(std::size_t unit, SampleIndex index) const {
    return index < governors_[unit].trip_index;
  }

  /// 2 E / f0, in MW for each Hz/s.
  double get_inertia(SampleIndex index) const;

  double get_largest_rating_mw() const { return largest_rating_mw_; }
  double get_load_mw() const { return load_mw_; }
  double get_nominal_hz() const { return options_.nominal_hz; }

  /// The governors' response to `trace`, for each sample from its oldest.
  std::vector<float> replay_governors(const Trace& trace) const;

  /// The least load to shed now so that frequency meets `goal`, from the imbalance after `first`.
  /// If no amount does, it is the one that comes nearest, with the rest shed at its best time.
  double compute_recovery_mw(const Trace& trace, SampleIndex first, const RecoveryGoal& goal) const;

 private:
  struct Governor {
    double output_mw = 0;
    double inertia = 0;
    double gain_mw_per_hz = 0;
    double min_mw = 0;
    double max_mw = 0;
    double servo_share = 0;  ///< How far each lag moves in one step.
    double turbine_share = 0;
    SampleIndex trip_index = std::numeric_limits<SampleIndex>::max();
    double servo_mw = 0;
    double turbine_mw = 0;
  };

  static double advance_governors(std::vector<Governor>& governors, SampleIndex index,
                                  double deviation_hz);
  static std::vector<float> replay_trace(std::vector<Governor>& governors, const Trace& trace);
  double get_damping_mw_per_hz() const { return load_mw_ / options_.nominal_hz; }
  /// The lowest frequency of `goal`, less any excess of the highest over its limit.
  double predict_minimum_hz(std::vector<Governor> governors, SampleIndex now, double deviation_hz,
                            double imbalance_mw, const RecoveryGoal& goal, double later_mw,
                            SampleIndex later_index) const;

  SystemOptions options_;
  double load_mw_;
  double largest_rating_mw_ = 0;
  std::vector<Governor> governors_;
};

}  // namespace zomara
