#pragma once

#include <optional>

#include "model/signatures/unit_states.hpp"

// An under-shed can be corrected and an over-shed cannot. So load that is open or may open stays
// within the tolerance of a lower bound of the deficit, which only measurement raises.

namespace zomara {

/// The lower bound is this many standard deviations under the estimate.
inline constexpr double bound_sigmas = 3;

/// The swing equation raises the bound once it exceeds that by this many standard deviations.
inline constexpr double proof_sigmas = 1.5;

/// How the samples that sized a step relate to a fault.
enum class FaultExposure : std::uint8_t {
  in_or_after,  ///< They are in a fault, or in the swing that it has left.
  possible,     ///< They show no fault, but a resistive one may not have cleared yet.
  none          ///< The step has outlasted the longest fault.
};

/// What is known of one step of the deficit.
struct StepEvidence {
  double size_mw = 0;  ///< By any fit.
  /// The telemetered output of the units whose trip two independent signals show.
  double tripped_mw = 0;
  double unmetered_mw = 0;  ///< By `UnmeteredGeneration`, before the step.
  FaultExposure exposure = FaultExposure::in_or_after;
  /// The telemetered output of the units whose trip only the fit shows.
  double suspected_mw = 0;
  /// Frequency is so low that the nadir cannot wait for the swing equation.
  bool is_urgent = false;
};

/// Whether `size` is beyond load switching.
bool is_significant(const PowerEstimate& size);

/// The part of the step's size that needs no further measurement. It is at least 0.
double bound_step_mw(const StepEvidence& step);

/// The part of `claimed_mw` that may be shed. `proven_mw` is the sum of `bound_step_mw` over its
/// steps. `swing` is the deficit by the swing equation, on samples that are clear of faults. It
/// counts only if it exceeds `proven_mw` by more than its own error, and is no load switching.
double bound_deficit_mw(double claimed_mw, double proven_mw,
                        const std::optional<PowerEstimate>& swing);

/// Whether a fall leaves no time to wait for a fault's clearing: frequency would pass `minimum_hz`
/// before a further `delay_s` has passed. Both frequencies are deviations from nominal.
bool is_nadir_at_risk(double deviation_hz, double fall_hz_per_s, double delay_s, double minimum_hz);

}  // namespace zomara
