#pragma once

#include <span>

#include "concentrator/decision/incident_account.hpp"

namespace zomara {

/// No measurement of frequency's need reaches further back.
inline constexpr int max_need_window_count = count_samples(1200ms);

/// What has been shed, for the rule that closes the loop.
struct ShedSoFar {
  double mw = 0;            ///< In this incident.
  double shortfall_mw = 0;  ///< What the released deficit still lacks.
  /// With the openings of the last `max_need_window_count` samples, of any incident.
  std::span<const LedgerEntry> entries;
  /// Of a loss that preceded the first sample, and that only the swing equation has sized.
  std::optional<SampleIndex> unseen_onset;
};

/// If frequency was already falling at the first sample, returns when that fall left nominal.
std::optional<SampleIndex> find_unseen_onset(const FleetTrace& trace, const ShedSchedule& schedule);

/// How far above its minimum the decision keeps frequency, for the swing that follows a shed.
double get_safety_margin_hz(const SystemOptions& options);

/// How far the lowest bus would stay above that safety margin, if a
/// round stopped its fall now. `shed_mw` has opened in `incident`, or is opening. A voltage
/// collapse leaves no margin.
double forecast_margin_hz(const DeficitEstimator& estimator, const IncidentDeficit& incident,
                          double shed_mw, const SystemOptions& options);

/// How much more frequency needs than the released losses will give: for a ramp, for load, for a
/// loss with no baseline, and for recovery. It is measured after the last step, less the openings
/// that it has not seen, and is the least that suffices, within the tolerance or the swing
/// equation's bound.
double size_frequency_need_mw(const DeficitEstimator& estimator, const IncidentDeficit& incident,
                              const ShedSoFar& shed, const ShedSchedule& schedule);

}  // namespace zomara
