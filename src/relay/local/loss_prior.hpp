#pragma once

#include <memory>

#include "relay/local/loss_belief.hpp"

namespace zomara {

/// What is known before a disturbance.
struct LossPrior {
  std::shared_ptr<const ResponseModel> model;
  UnitStates units;
  double load_mw = 0;
  double shed_mw = 0;       ///< Of that, since the table.
  double unmetered_mw = 0;  ///< The generation that is no unit, with the typical line losses.
  double frequency_sigma_hz = 0;
  double voltage_sigma_pu = 0;
};

/// One simulated event at one size.
struct EventSource {
  const wire::Hypothesis* hypothesis = nullptr;
  const IncidentResponse* response = nullptr;
  /// The unit that trips. The hypothesis is a region's if the model has no response of that unit.
  std::optional<std::uint32_t> unit;
  PowerEstimate size;    ///< It is negative for the closing of a line.
  float gain = 1;        ///< Multiplies the response, because units have tripped or started since.
  float gain_sigma = 0;  ///< Its relative error.
  float spread = 1;      ///< Multiplies the response's variation, because the grid has changed.
  double log_prior = 0;  ///< Of an onset at one sample near a jump.
};

/// The events that may begin at `time`. They point into `prior.model`.
std::vector<EventSource> list_event_sources(const LossPrior& prior, GridTime time);

/// Sizes of a loss with no unit are uniform up to this.
double get_size_range_mw(const LossPrior& prior);

/// Applies the unmetered generation to `loss`. Each probability is a factor on that of a uniform
/// size. It returns nothing for a size that is no loss.
std::vector<LossExplanation> weigh_sizes(const LossPrior& prior, LossExplanation loss);

/// The logarithm of the sum of those factors for `source` at `size`. It is 0 unless the source is a
/// loss with no unit.
double compute_log_size_weight(const LossPrior& prior, const EventSource& source,
                               const PowerEstimate& size);

}  // namespace zomara
