// The part of DeficitEstimator that checks the trips and jumps that meters report.

#include "concentrator/estimation/deficit_estimator.hpp"

namespace zomara {
namespace {

/// The flows must show more than this share of the fall that a meter reports.
constexpr double min_confirmed_share = 0.45;

/// The fall must be this many times the noise of the flows, and this share of the output.
constexpr double min_fall_sigmas = 5;
constexpr double min_fall_share = 0.04;

/// The flows must differ from those of a running unit by this many of their standard errors.
constexpr double min_flow_sigmas = 2.5;

/// The noise of a meter and of the balance keeps a false jump within this share of its step.
constexpr double max_jump_misfit_share = 0.35;

}  // namespace

bool DeficitEstimator::are_flows_hidden(const TripClaim& claim) const {
  return is_in_fault() || follows_split(claim.index, schedule_.jump_count);
}

/// The second signal is the flow out of the unit's bus, by the relays' angles. Where a fault or a
/// split hides that, it is the fall of frequency, or the balance after the clearing.
DeficitEstimator::ClaimResult DeficitEstimator::test_claim(const TripClaim& claim) const {
  const BalanceHistory& history = recorder_.get_history();
  const SampleIndex newest = history.back().index;
  const SampleIndex age = newest - claim.index;
  const auto after = std::ranges::lower_bound(history, claim.index - 1, {}, &BalanceSample::index);
  const BalanceSample& before = *(after - (after == history.begin() ? 0 : 1));
  const double output_mw = before.units[claim.unit].get_mechanical_mw();
  const PowerEstimate loss = measure_claimed_loss(claim, output_mw);
  const double fall_mw =
      swing_model_->get_inertia(newest) *
      get_trace().get_means().find_fall_hz_per_s(claim.index + 2, newest).value_or(0);
  const bool has_fallen =
      age >= schedule_.confirmation_count && fall_mw > min_confirmed_share * output_mw;
  // Machines that slip poles leave their buses unreadable and the balance useless, and then trip.
  if (!(loss.sigma_mw < output_mw && std::isfinite(loss.mean_mw)) && has_fallen &&
      get_trace().get_sustained_deviation_hz() < -schedule_.low_fall_hz) {
    return ClaimResult::confirmed;
  }
  if (recorder_.get_units().is_metered(history.back(), claim.unit)) {
    if (std::abs(predict_output(states_, claim.unit, before).mean_mw) < get_resolution_mw() / 2) {
      return ClaimResult::confirmed;
    }
    if (const ClaimResult result = test_claimed_flow(claim, before); result != ClaimResult::open) {
      return result;
    }
    // A step that has not been classified yet may be a fault.
    const bool is_classified = steps_.empty() || steps_.back().last_index + 1 < newest;
    if (are_flows_hidden(claim)
            ? has_fallen
            : age >= schedule_.jump_count && is_classified &&
                  (loss.mean_mw - 2 * loss.sigma_mw) / output_mw > min_confirmed_share) {
      return ClaimResult::confirmed;
    }
  }
  const bool is_refuted =
      age > ShedSchedule::lasting_loss_count ||
      (age >= schedule_.jump_count &&
       (loss.mean_mw + 2 * loss.sigma_mw) / output_mw < 1 - min_confirmed_share);
  return is_refuted ? ClaimResult::refuted : ClaimResult::open;
}

/// After a trip, the unit's zone draws nothing that its meter does not explain. After a false fall,
/// it seems to supply that fall.
DeficitEstimator::ClaimResult DeficitEstimator::test_claimed_flow(
    const TripClaim& claim, const BalanceSample& before) const {
  const BalanceSample& newest = recorder_.get_history().back();
  const BusId bus = grid_->units[claim.unit].bus;
  const auto read_residuals = [&](SampleIndex before_index) {
    return compute_residuals(recorder_.get_context(), before_index, newest.index, newest.index);
  };
  const MeterSample& earlier = before.units[claim.unit].meter;
  const MeterSample& meter = newest.units[claim.unit].meter;
  const std::complex<double> fall_mva(earlier.mw - meter.mw, earlier.mvar - meter.mvar);
  const double output_mw = std::abs(before.units[claim.unit].get_mechanical_mw());
  const double min_fall_mw =
      std::clamp(min_fall_sigmas * get_trace().estimate_export_noise_mw(to_index(bus)),
                 min_fall_share * output_mw, output_mw / 2);
  const double fall_mw = std::abs(fall_mva.real());
  const std::optional<BusResiduals> residuals = read_residuals(before.index);
  if (!(fall_mw > min_fall_mw) || !residuals) {
    return ClaimResult::open;
  }
  const std::complex<double> drawn_mva = residuals->get_drawn_mva(bus);
  // A fault nearby moves the flows so far that their errors can hide the whole output.
  const double error_mw = estimate_flow_errors_mw(
      recorder_.get_context(), get_trace(), *residuals, before.index,
      newest.index)[static_cast<Eigen::Index>(residuals->zones[to_index(bus)])];
  // A line that has opened at the bus spoils its flows. The end of an export advances its phase,
  // which no loss of supply does, unless another trip's jump retards the other buses meanwhile.
  const auto bus_index = static_cast<Eigen::Index>(to_index(bus));
  const double advance_rad = newest.angles_rad[bus_index] - before.angles_rad[bus_index];
  const bool overlaps_trip =
      !trips_.empty() && trips_.back().index + schedule_.jump_count > before.index;
  if ((overlaps_trip || advance_rad * fall_mva.real() <= 0) &&
      std::abs(drawn_mva) < (1 - min_confirmed_share) * fall_mw &&
      std::abs(drawn_mva.real() + fall_mva.real()) > min_flow_sigmas * error_mw) {
    return ClaimResult::confirmed;
  }
  // A recent step may have been a fault, whose clearing at the trip supplies what it drew.
  const auto step = std::ranges::lower_bound(steps_, before.index - ShedSchedule::max_fault_count,
                                             {}, &PowerStep::last_index);
  const double trip_misfit_mva =
      std::abs(read_residuals(
                   std::min(step == steps_.end() ? before.index : step->before_index, before.index))
                   .value_or(*residuals)
                   .get_drawn_mva(bus));
  // The balance confirms any claim beside another loss, so with no fault the nearer case decides.
  const SampleIndex age = newest.index - claim.index;
  const bool is_plain =
      age >= schedule_.jump_count && std::none_of(step, steps_.end(), [](const PowerStep& item) {
        return item.follows_fault || item.kind == PowerStep::Kind::gap;
      });
  const double misfit_mva = std::abs(drawn_mva + fall_mva);
  const bool is_refuted = !are_flows_hidden(claim) && age >= schedule_.jump_count - 1 &&
                          misfit_mva < trip_misfit_mva &&
                          (misfit_mva < min_confirmed_share * fall_mw ||
                           (is_plain && misfit_mva < std::abs(drawn_mva)));
  return is_refuted ? ClaimResult::refuted : ClaimResult::open;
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
/// The unit's own ramp makes steps too, but those have no jump of phase or are a surplus.
SampleIndex DeficitEstimator::find_trip_index(std::uint32_t unit) const {
  const BalanceHistory& history = recorder_.get_history();
  const auto online = std::find_if(
      history.rbegin(), history.rend(),
      [unit](const BalanceSample& sample) { return sample.units[unit].meter.is_online == true; });
  const auto step = std::ranges::find_if(steps_, [&](const PowerStep& item) {
    return online != history.rend() && item.first_index > online->index && !item.is_final &&
           !item.is_gradual && (item.follows_fault || item.size.mean_mw > -item.size.sigma_mw);
  });
  return step == steps_.end() ? history.back().index
                              : std::min(step->first_index, history.back().index);
}

/// A real change of a unit's output leaves the balance as it is, and a real step moves the unit's
/// model too. So a step of the size by which one meter has left its model is that meter's error.
const PowerStep* DeficitEstimator::find_false_jump(std::size_t unit) const {
  const BalanceHistory& history = recorder_.get_history();
  const BalanceSample& newest = history.back();
  const UnitSources& units = recorder_.get_units();
  if (!units.is_metered(newest, unit) || units.get_status(newest, unit) == false) {
    return nullptr;
  }
  for (auto step = steps_.rbegin();
       step != steps_.rend() && newest.index - step->last_index <= location_count; ++step) {
    const BalanceSample* before = find_by_index(history, step->before_index);
    if ((step->kind != PowerStep::Kind::located && step->kind != PowerStep::Kind::unlocated) ||
        step->last_index >= newest.index || step->has_trip || before == nullptr ||
        !units.is_metered(*before, unit)) {
      continue;
    }
    const double jump_mw = measure_meter_offset_mw(history, unit, *before, step->last_index + 1);
    // A model that lags a ramp had left its meter before the step.
    const double lag_mw = before->units[unit].meter.mw - before->units[unit].get_model_mw();
    if (std::abs(jump_mw) > estimate_model_error_mw(newest, *grid_, unit) &&
        std::abs(jump_mw - lag_mw) > (1 - max_jump_misfit_share) * std::abs(jump_mw) &&
        std::abs(step->size.mean_mw - jump_mw) < max_jump_misfit_share * std::abs(jump_mw)) {
      return &*step;
    }
  }
  return nullptr;
}

void DeficitEstimator::reject_false_jumps() {
  for (std::size_t unit = 0; unit < grid_->units.size(); ++unit) {
    const PowerStep* step = find_false_jump(unit);
    if (step != nullptr && get_newest_index() - step->last_index == location_count) {
      recorder_.reject_meter(unit, step->before_index + 1);
      fit_steps();
    }
  }
}

void DeficitEstimator::check_claims() {
  reject_false_jumps();
  const BalanceSample& sample = recorder_.get_history().back();
  UnitSources& units = recorder_.get_units();
  for (std::uint32_t unit = 0; unit < sample.units.size(); ++unit) {
    if (units.get_status(sample, unit) == false && units.is_online(unit, sample.index) &&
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
  // A meter that is heard again confirms an inferred trip, or refutes it.
  for (TrippedUnit& trip : trips_) {
    if (units.get_status(sample, trip.unit) == false) {
      trip.is_inferred = false;
      trip.is_certain = true;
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
    const ClaimResult result = test_claim(claim);
    if (result == ClaimResult::confirmed) {
      add_trip(states_, claim.unit, claim.index, claim.index - 2, false);
      // The step corrects an output that no meter has read.
      const auto step = std::ranges::find(steps_, claim.index, &PowerStep::first_index);
      if (step != steps_.end() && units.get_output_sigma_mw(claim.unit) > 0) {
        step->has_trip = true;
        fit_steps();
      }
    } else if (result == ClaimResult::refuted) {
      recorder_.reject_meter(claim.unit, claim.index - 1);
      fit_steps();
    }
    return result != ClaimResult::open;
  });
}

}  // namespace zomara
