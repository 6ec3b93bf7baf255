#include "model/bound/deficit_bound.hpp"

#include <algorithm>

#include "model/signatures/shed_schedule.hpp"

namespace zomara {

bool is_significant(const PowerEstimate& size) {
  constexpr double min_loss_mw = ShedSchedule::min_loss_mw;
  // A surplus only prevents shedding, so it needs less proof than a deficit.
  return size.mean_mw > std::max(min_loss_mw, min_loss_mw / 1.5 + bound_sigmas * size.sigma_mw) ||
         -size.mean_mw > std::max(0.7 * min_loss_mw, size.sigma_mw);
}

double bound_step_mw(const StepEvidence& step) {
  double limit_mw = step.tripped_mw;
  if (step.exposure == FaultExposure::none) {
    limit_mw = step.size_mw;
  } else if (step.is_urgent) {
    limit_mw += step.suspected_mw + step.unmetered_mw;
  } else if (step.exposure == FaultExposure::possible) {
    limit_mw += step.unmetered_mw;
  }
  return std::max(0.0, std::min(step.size_mw, limit_mw));
}

double bound_deficit_mw(double claimed_mw, double proven_mw,
                        const std::optional<PowerEstimate>& swing) {
  const bool exceeds_proven = swing &&
                              swing->mean_mw - proof_sigmas * swing->sigma_mw > proven_mw &&
                              (proven_mw > 0 || is_significant(*swing));
  return std::min(claimed_mw, exceeds_proven ? std::max(proven_mw, swing->mean_mw) : proven_mw);
}

bool is_nadir_at_risk(double deviation_hz, double fall_hz_per_s, double delay_s,
                      double minimum_hz) {
  return deviation_hz - std::max(0.0, fall_hz_per_s) * delay_s < minimum_hz;
}

}  // namespace zomara
