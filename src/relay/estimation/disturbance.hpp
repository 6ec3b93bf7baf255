#pragma once

#include "relay/estimation/band_exit_detector.hpp"
#include "relay/estimation/first_step.hpp"
#include "relay/estimation/hypothesis_bank.hpp"
#include "relay/estimation/posterior.hpp"
#include "relay/estimation/ramp_detector.hpp"
#include "relay/estimation/shed_knowledge.hpp"
#include "relay/estimation/step_sums.hpp"

namespace zomara {

/// The analysis of one departure from the baseline, from its first sample until it is dismissed or
/// its incident ends.
class Disturbance {
 public:
  /// A longer gap can hold both a loss and the load shed for it, which look like a smaller loss.
  static constexpr Duration max_gap_with_loss = 60ms;

  /// `baseline` is as of the sample before `first`. Pass `first` to `process_sample` as well.
  Disturbance(const SystemOptions& options, OperatingPoint point, const Baseline& baseline,
              const Observation& first);

  void process_sample(const Observation& observation);

  void set_expected_shed(double expected_mw) { shed_.set_expected_shed(expected_mw); }
  void set_confirmed_shed(GridTime as_of, double shed_mw, double unseen_mw);
  void set_fleet_step(const wire::FleetStep& step);

  /// Computes the posteriors if they are out of date.
  const DeficitEstimate& get_estimate();

  const IncidentOnsets& get_onsets() const { return estimate_; }
  bool is_finished() const;
  /// True if it finished because it lost track of the events. The grid may not be quiet.
  bool has_failed() const { return has_failed_; }

  /// A fall with no voltage step counts as dispatch at work, until it leaves the steady band at
  /// speed. The caller then starts a new analysis that does not rely on the voltage.
  bool has_unexplained_fall() const { return band_exit_.has_exit(); }

  /// Subtracts a confirmed incident from a table that was measured before it.
  void correct_table(TableSummary& table);

  /// Where the onset detector resumes.
  Baseline compute_baseline() const;

 private:
  SampleContext advance_context(const SampleEvidence& evidence);
  void update_bank(const SampleEvidence& evidence);
  Duration get_refresh_period() const;
  void check_step_law();

  const Posterior& get_posterior();
  double get_coi_hz() const;
  GridTime get_end_time() const;

  /// Several switching steps are not a loss, unless together they take frequency out of its band.
  bool counts_sum_of_steps() const { return get_coi_hz() < steady_minimum_hz_; }
  void update_confirmation(const SampleContext& context);
  void update_onsets();

  OperatingPoint point_;
  SwingDynamics dynamics_;
  GovernorModel governors_;
  HypothesisBank bank_;
  Posterior posterior_;
  ShedKnowledge shed_;
  RampDetector ramp_;
  StepSums steps_;
  FirstStep first_step_;

  Baseline initial_baseline_;
  /// The first samples, which are analysed again if the voltage does not follow `StepLaw`.
  std::vector<SampleEvidence> history_;
  bool is_law_verified_ = false;

  double steady_minimum_hz_;
  BandExitDetector band_exit_;

  GridTime start_time_;
  Observation newest_;
  DeficitEstimate estimate_;
  bool is_posterior_current_ = false;
  bool is_estimate_current_ = false;
  bool has_failed_ = false;
};

}  // namespace zomara
