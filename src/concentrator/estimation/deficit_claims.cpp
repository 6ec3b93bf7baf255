// The part of DeficitEstimator that checks the trips that meters report.

#include "concentrator/estimation/deficit_estimator.hpp"

namespace zomara {
namespace {

/// The flows must show more than this share of the fall that a meter reports.
constexpr double min_confirmed_share = 0.45;

/// The fall must be this many times the noise of the flows, and this share of the output.
constexpr double min_fall_sigmas = 5;
constexpr double min_fall_share = 0.04;

}  // namespace

/// The second signal is the flow out of the unit's bus, by the relays' angles. Where a fault or a
/// split hides that, it is the fall of frequency, or the balance after the clearing.
bool DeficitEstimator::is_claim_confirmed(const TripClaim& claim) const {
  const BalanceHistory& history = recorder_.get_history();
  const SampleIndex newest = history.back().index;
  const auto after = std::ranges::lower_bound(history, claim.index - 1, {}, &BalanceSample::index);
  const BalanceSample& before = *(after - (after == history.begin() ? 0 : 1));
  const double output_mw = before.units[claim.unit].get_mechanical_mw();
  if (std::abs(output_mw) < get_resolution_mw() / 2) {
    return true;
  }
  const BusId bus = grid_->units[claim.unit].bus;
  const double fall_mw =
      std::abs(before.units[claim.unit].meter.mw - history.back().units[claim.unit].meter.mw);
  const double min_fall_mw =
      std::clamp(min_fall_sigmas * get_trace().estimate_export_noise_mw(to_index(bus)),
                 min_fall_share * std::abs(output_mw), std::abs(output_mw) / 2);
  if (const auto residuals =
          compute_residuals(recorder_.get_context(), before.index, newest, newest);
      residuals && fall_mw > min_fall_mw &&
      std::abs(residuals->get_drawn_mva(bus)) < (1 - min_confirmed_share) * fall_mw) {
    return true;
  }
  if (newest - claim.index < schedule_.jump_count) {
    return false;
  }
  if (is_in_fault() || follows_split(claim.index, schedule_.jump_count)) {
    const double fall_hz_per_s =
        get_trace().get_means().find_fall_hz_per_s(claim.index + 2, newest).value_or(0);
    return newest - claim.index >= schedule_.confirmation_count &&
           swing_model_->get_inertia(newest) * fall_hz_per_s > min_confirmed_share * output_mw;
  }
  const PowerEstimate loss = measure_claimed_loss(claim, output_mw);
  return (loss.mean_mw - 2 * loss.sigma_mw) / output_mw > min_confirmed_share;
}

PowerEstimate DeficitEstimator::sum_recent_steps(SampleIndex index) const {
  const auto first = std::ranges::lower_bound(steps_, index - ShedSchedule::max_fault_count, {},
                                              &PowerStep::last_index);
  return sum_steps(first - steps_.begin(), steps_.size());
}

/// What the balance has lost of `output_mw`. A meter that falls falsely leaves its fall as a
/// surplus, beside what a fault before it has drawn, and a false status leaves no fall.
PowerEstimate DeficitEstimator::measure_claimed_loss(const TripClaim& claim,
                                                     double output_mw) const {
  PowerEstimate loss = sum_recent_steps(claim.index - 2);
  loss.mean_mw += output_mw - recorder_.get_history().back().units[claim.unit].meter.mw;
  return loss;
}

/// If the meter has missed samples, its unit has tripped at the first step since its last reading.
SampleIndex DeficitEstimator::find_trip_index(std::uint32_t unit) const {
  const BalanceHistory& history = recorder_.get_history();
  const auto online = std::find_if(
      history.rbegin(), history.rend(),
      [unit](const BalanceSample& sample) { return sample.units[unit].meter.is_online == true; });
  const auto step = std::ranges::find_if(steps_, [&](const PowerStep& item) {
    return online != history.rend() && item.first_index > online->index && !item.is_final;
  });
  return step == steps_.end() ? history.back().index
                              : std::min(step->first_index, history.back().index);
}

void DeficitEstimator::check_claims() {
  const BalanceSample& sample = recorder_.get_history().back();
  UnitSources& units = recorder_.get_units();
  for (std::uint32_t unit = 0; unit < sample.units.size(); ++unit) {
    if (units.is_metered(sample, unit) && sample.units[unit].meter.is_online == false &&
        units.is_online(unit, sample.index) &&
        std::ranges::count(claims_, unit, &TripClaim::unit) == 0) {
      // With no earlier sample, neither the trip's time nor what has been shed for it is known.
      if (recorder_.get_history().front().index + schedule_.jump_count < sample.index) {
        claims_.push_back({unit, find_trip_index(unit)});
      } else {
        units.set_trip(unit, recorder_.get_history().front().index);
        swing_model_->set_trip(unit, 0);
      }
    }
  }
  for (const TrippedUnit& trip : std::vector(trips_.begin(), trips_.end())) {
    if (trip.is_inferred && units.is_metered(sample, trip.unit) &&
        sample.units[trip.unit].meter.is_online == true) {
      remove_inferred_trips(trip.index);
    }
  }
  std::erase_if(claims_, [&](const TripClaim& claim) {
    if (sample.units[claim.unit].meter.is_online == true ||
        !units.is_online(claim.unit, sample.index)) {
      return true;
    }
    if (units.is_metered(sample, claim.unit) && is_claim_confirmed(claim)) {
      add_trip(states_, claim.unit, claim.index, claim.index - 2, false);
      return true;
    }
    const double output_mw = sample.units[claim.unit].get_mechanical_mw();
    const PowerEstimate loss = measure_claimed_loss(claim, output_mw);
    const bool is_refuted =
        sample.index - claim.index > ShedSchedule::lasting_loss_count ||
        (sample.index - claim.index >= schedule_.jump_count &&
         (loss.mean_mw + 2 * loss.sigma_mw) / output_mw < 1 - min_confirmed_share);
    if (is_refuted) {
      recorder_.reject_meter(claim.unit, claim.index - 1);
      fit_steps();
    }
    return is_refuted;
  });
}

}  // namespace zomara
