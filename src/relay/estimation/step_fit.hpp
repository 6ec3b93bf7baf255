#pragma once

#include "model/trace/swing_model.hpp"
#include "relay/estimation/loss_identifier.hpp"

namespace zomara {

/// What is known of a fall of frequency besides its trace.
struct FallEvidence {
  SampleIndex first_onset_index = 0;
  SampleIndex last_onset_index = 0;
  std::optional<SampleIndex> opening_index;  ///< Of the first breaker of the substation to open.
  LossPosterior signature;                   ///< Empty if no signature has explained the fall.
  SampleIndex signature_onset_index = 0;
  bool has_undervoltage = false;  ///< It has blocked a sample since `first_onset_index`.
};

/// Explains the whole trace as the loss of one source, followed by a shed, by the source's return
/// or by nothing. It needs no jump at the onset, which a line fault may hide. It takes a few
/// milliseconds, and returns nothing if too few samples are valid.
std::optional<IdentifiedLoss> fit_steps(const LossIdentifier& identifier, const SwingModel& model,
                                        const ShedSchedule& schedule, const FallEvidence& evidence);

}  // namespace zomara
