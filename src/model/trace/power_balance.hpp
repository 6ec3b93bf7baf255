#pragma once

#include "model/trace/swing_model.hpp"

namespace zomara {

/// A lasting change of the deficit, somewhere from `first` to `last`.
struct PowerStep {
  SampleIndex first = 0;
  SampleIndex last = 0;
  PowerEstimate prior;
  double max_lost_inertia = 0;  ///< It may have removed up to this much that the model still has.
};

/// What is known of one sample besides its frequency and voltage.
struct BalanceTerms {
  float shed_mw = 0;
  /// The change of line losses, if resistance equalled reactance.
  float line_loss_mw = 0;
  bool is_transient = false;  ///< A breaker has just opened.
};

struct BalanceWindow {
  SampleIndex first = 0;            ///< It ends at the newest sample.
  std::vector<BalanceTerms> terms;  ///< For each sample, or empty.
  std::vector<PowerStep> steps;
  double disturbance_mw = 0;  ///< The size of recent events, to which model error is proportional.
};

/// After a step, machines' damper windings distort the frequency of their buses for this long.
inline constexpr int transient_count = count_samples(160ms);

/// Sizes each step by fitting the integral of the swing equation to the window. Inertia, the load's
/// dependence on voltage and frequency, the governors and line resistance are fitted too, so their
/// uncertainty is in the result.
std::vector<PowerEstimate> fit_power_balance(const Trace& trace, const SwingModel& model,
                                             const BalanceWindow& window);

}  // namespace zomara
