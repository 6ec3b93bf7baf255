#pragma once

#include <memory>

#include "common/protocol/incident.pb.h"
#include "model/signatures/unit_states.hpp"
#include "model/trace/trace.hpp"
#include "relay/estimation/loss_posterior.hpp"

namespace zomara {

/// A jump that may be a loss, and the noise before it.
struct Onset {
  SampleIndex index = 0;
  double frequency_sigma_hz = 0;
  double voltage_sigma_pu = 0;
  int skipped_count = 0;  ///< Samples of local switching between the baseline and the onset.
};

/// The factor by which the loss of `source` lowers frequency faster than `model` simulated, because
/// other units have tripped since.
double compute_rocof_ratio(const wire::GridModel& model, const UnitStates& units,
                           const wire::Hypothesis& source);

/// Scores the trace that follows one onset against every signature of the bus.
class SignatureScorer {
 public:
  /// `trace` has at least one baseline sample before `onset`.
  SignatureScorer(std::shared_ptr<const ResponseModel> model, const UnitStates& units,
                  const SystemOptions& options, const Trace& trace, const Onset& onset);
  ~SignatureScorer();

  /// Reads the samples that `trace` has gained, up to the length of a signature.
  void score_samples(const Trace& trace);

  LossPosterior compute_posterior() const;

  /// Returns false unless the undisturbed trace resembles a loss.
  bool write_vote(wire::LossVote& vote) const;

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zomara
