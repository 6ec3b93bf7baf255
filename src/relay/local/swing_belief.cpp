#include "relay/local/swing_belief.hpp"

namespace zomara {
namespace {

/// Induction motors add about this share to the units' inertia.
constexpr double motor_inertia_share = 0.1;

/// Relief hides up to two thirds of a loss.
constexpr double max_relief_ratio = 2;

/// A dip that would remove more than this share of the load is local.
constexpr double max_relief_share = 0.09;

/// The relative error of the result at one bus, over at least 0.4 s.
constexpr double swing_sigma_share = 0.15;

/// The error of one source's surplus over the ranges of the plant.
constexpr double surplus_sigma_share = 0.025;

/// The share of losses that are a unit's trip.
constexpr double unit_loss_share = 0.75;

/// The surplus that an exact shed of `loss` leaves, over the model's sources of its kind.
PowerEstimate predict_surplus(const ResponseModel& model, const LossExplanation& loss) {
  double weight = 0;
  double sum = 0;
  double square_sum = 0;
  for (int index = 0; const wire::Hypothesis& source : model.grid.incident_sources()) {
    const double share = model.incident_responses[index++].surplus.mean;
    if (is_loss(source) && source.has_unit() == loss.is_unit() &&
        (!loss.unit || *loss.unit == source.unit())) {
      weight += 1;
      sum += share;
      square_sum += share * share;
    }
  }
  const double mean = sum / std::max(weight, 1.0);
  const double variance = square_sum / std::max(weight, 1.0) - mean * mean;
  return {mean * loss.get_mw(),
          std::sqrt(variance + std::pow(surplus_sigma_share, 2)) * loss.get_mw()};
}

}  // namespace

LossBelief infer_swing_belief(const RuleContext& context, SampleIndex onset, SampleIndex first,
                              SampleIndex last) {
  const LossPrior prior = context.make_prior(onset);
  const SwingModel& model = context.incident.model;
  const SampleIndex before = onset - ShedSchedule::max_fault_count;
  // The surplus of an earlier shed hides as much of the loss.
  const double inertial_mw =
      (1 + motor_inertia_share) * context.measure_imbalance_mw(first, last) -
      std::min(0.0, context.measure_imbalance_mw(before - check_count, before));
  if (!(inertial_mw > 0)) {
    return {};
  }
  const double relief_mw =
      std::clamp(context.bus.measure_relief_mw(model, onset, first, last), -inertial_mw,
                 std::min(max_relief_ratio * inertial_mw, max_relief_share * model.get_load_mw()));
  const double mw = inertial_mw + relief_mw;
  if (mw < ShedSchedule::min_loss_mw) {
    return {};
  }

  LossBelief belief{
      0, weigh_sizes(prior, {.onset_index = onset, .size = {mw, swing_sigma_share * mw}})};
  for (LossExplanation& loss : belief.explanations) {
    loss.probability *= (1 - unit_loss_share) / get_size_range_mw(prior);
  }
  const auto online_count =
      std::ranges::count(prior.units.get_states(), true, &UnitStates::State::is_online);
  for (std::uint32_t unit = 0; unit < model.get_unit_count(); ++unit) {
    const auto output = prior.units.predict_output(unit, to_sample_time(onset));
    if (output && output->mean_mw > ShedSchedule::min_loss_mw) {
      const double measured_mw =
          inertial_mw * predict_inertia(model, unit, last) / model.get_inertia(last) + relief_mw;
      const double density_per_mw = compute_density_per_mw(
          {output->mean_mw, swing_sigma_share * output->mean_mw}, measured_mw);
      belief.explanations.push_back(
          {unit_loss_share / online_count * density_per_mw, unit, onset, *output});
    }
  }
  const double total = belief.compute_mean([](const LossExplanation&) { return 1; });
  if (!(total > 0)) {
    return {};
  }
  for (LossExplanation& loss : belief.explanations) {
    loss.probability /= total;
    loss.surplus = predict_surplus(*prior.model, loss);
  }
  std::ranges::stable_sort(belief.explanations, std::greater(), &LossExplanation::probability);
  return belief;
}

}  // namespace zomara
