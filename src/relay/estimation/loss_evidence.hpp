#pragma once

#include "model/bound/deficit_bound.hpp"
#include "model/trace/swing_model.hpp"
#include "relay/estimation/loss_identifier.hpp"

namespace zomara {

/// One bus sees a resistive fault and its clearing as a loss and its shed, and a line opening as
/// the start of a loss. So a fit opens nothing until `bound_step_mw` covers its size.
///
/// `has_second_signal` means that a breaker of the substation has opened since the onset, or that
/// the nadir cannot wait. The size must then only be within the generation.
bool is_loss_within_bound(const IdentifiedLoss& loss, const LossIdentifier& identifier,
                          const SwingModel& model, const ShedSchedule& schedule,
                          bool has_second_signal);

}  // namespace zomara
