#pragma once

#include "common/core/time.hpp"
#include "relay/estimation/mixture.hpp"

namespace zomara {

/// When one relay's own trace says that the losses of the present incident happened.
struct IncidentOnsets {
  /// The first sample after the first loss. Relays can differ by one sample, and by several for a
  /// loss near the noise. It can be revised until `is_loss_confirmed`.
  GridTime onset;
  GridTime last_onset;  ///< The same for the newest loss.
  int loss_count = 1;

  /// The frequency ramp, not only a phase spike, has shown a loss. Never open without it. It stays
  /// true until the incident ends.
  bool is_loss_confirmed = false;

  /// The voltage step at `onset` in coupled MW, for `StepPool`. 0 if it was not measured precisely.
  double step_mw = 0;
};

/// The same, with how large the losses were.
struct DeficitEstimate : IncidentOnsets {
  /// The probability that generation was lost, as against a line fault, switching or noise.
  double loss_probability = 0;
  /// False once the voltage has departed from `StepLaw`. The posteriors are then already widened.
  bool is_fit_consistent = true;

  Mixture total_mw;    ///< The sum of the incident's losses.
  Mixture missing_mw;  ///< `total_mw` less the load whose breakers have opened by this sample.
  double shed_mw = 0;  ///< The posterior mean of the load shed by the whole fleet so far.

  /// The shed load over the total. Coupling and inertia cancel in it, so relays agree on it
  /// closely.
  double shed_share = 0;
};

}  // namespace zomara
