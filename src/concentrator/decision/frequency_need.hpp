#pragma once

#include "concentrator/decision/incident_account.hpp"

namespace zomara {

/// What has been shed, for the rule that closes the loop.
struct ShedSoFar {
  double mw = 0;            ///< In this incident.
  double shortfall_mw = 0;  ///< What the released deficit still lacks.
  SampleIndex last_opening_index = 0;
};

/// How much more frequency needs than the released losses have given: for a ramp, for load, for a
/// loss with no baseline, and for recovery. It is measured after the last opening and the last
/// step, and is the least that suffices, within the tolerance or the swing equation's bound.
double size_frequency_need_mw(const DeficitEstimator& estimator, const IncidentDeficit& incident,
                              const ShedSoFar& shed, const ShedSchedule& schedule);

}  // namespace zomara
