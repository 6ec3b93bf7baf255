#pragma once

#include "relay/estimation/fall_measures.hpp"
#include "relay/estimation/loss_posterior.hpp"
#include "relay/estimation/step_curve.hpp"

namespace zomara {

/// The step responses of one source.
struct SourceCurves {
  SourceCurves(const StepResponse& response, double source_mean_mw, int jump_count,
               double rocof_ratio);

  StepCurve loss;
  StepCurve shed;
  double mean_mw;
};

enum class LossOutcome : std::uint8_t { held, shed, returned };

/// A loss, and a second step that undoes it `delay_count` samples later unless it is held.
struct StepSequence {
  const SourceCurves* curves = nullptr;
  std::optional<PowerEstimate> size;  ///< Absent if only this trace shows it.
  SampleIndex onset_index = 0;
  LossOutcome outcome = LossOutcome::held;
  int delay_count = 0;
};

/// Scores step sequences against one trace. The model is linear in the factors of the responses, in
/// the baselines and in the voltage steps of a line fault and of local switching.
class StepLikelihood {
 public:
  /// Reads `trace` from shortly before `first_onset_index`, and removes the governors' effect.
  StepLikelihood(const Trace& trace, const SwingModel& model, SampleIndex first_onset_index,
                 int jump_count);
  ~StepLikelihood();

  struct Approximation {
    double squared_error = 0;
    double size_mw = 0;
  };

  /// Least squares on mean frequency alone, which is a hundred times faster than `fit_sequence`.
  Approximation approximate_sequence(const StepSequence& sequence) const;

  /// Each probability is a log-likelihood. A loss and its shed also step the voltage down and up,
  /// so the dip need not be a line fault.
  struct Fit {
    LossComponent without_fault;
    LossComponent with_fault;
  };

  /// `returned_mw` is the size of the second step, also if that is a shed.
  Fit fit_sequence(const StepSequence& sequence) const;

  const VoltageDip& get_dip() const { return dip_; }

  /// Whether a baseline and at least half of the later samples are valid.
  bool is_usable() const { return is_usable_; }

 private:
  struct Measurement;

  void add_frequencies(const Trace& trace, const SwingModel& model, SampleIndex first,
                       SampleIndex first_onset_index);
  void add_voltages(const Trace& trace, SampleIndex first, SampleIndex first_onset_index);

  int jump_count_;
  double max_loss_mw_;
  VoltageDip dip_;
  bool is_usable_ = false;
  std::vector<Measurement> measurements_;  ///< Frequencies first.
  std::size_t frequency_count_ = 0;
};

}  // namespace zomara
