#include "relay/estimation/first_step.hpp"

#include "common/protocol/incident.pb.h"

namespace zomara {

void FirstStep::record_sample(GridTime time, const Hypothesis& best, const StepLaw& law) {
  constexpr double max_relative_sigma = 0.01;
  constexpr int verification_sample_count = 2;
  if (!best.loss || !law.is_trusted) {
    own_mw_ = 0;
    return;
  }
  const Loss& loss = *best.loss;
  const auto sample_count = (time - loss.first_onset) / sample_period;
  if (sample_count > verification_sample_count) {
    own_mw_ = loss.first_onset == onset_ ? own_mw_ : 0;
    return;
  }
  // From the period before the step, since an edge there leaves the voltage's level uncertain.
  const std::uint32_t recent_periods = (4U << sample_count) - 1;
  const Gaussian step_mw = best.filter.get_marginal(SwingFilter::onset_coupled_mw);
  const bool is_precise = loss.count == 1 && loss.has_step && loss.extra_age_sigma_s == 0 &&
                          (best.edge_history & recent_periods) == 0 &&
                          best.event_free_count == sample_count &&
                          step_mw.get_sigma() < max_relative_sigma * step_mw.mean;
  if (onset_ != loss.first_onset) {
    *this = {};
    onset_ = loss.first_onset;
  }
  own_mw_ = is_precise ? step_mw.mean : 0;
  is_verified_ = sample_count == verification_sample_count;
}

bool FirstStep::add_fleet_step(const wire::FleetStep& step) {
  if (to_grid_time(step.onset_ns()) != onset_ || !std::isfinite(step.coupled_mw())) {
    return false;
  }
  // Two concentrators hear overlapping sets of buses, so their counts do not add up.
  const bool is_new = step.coupled_mw() > fleet_mw_ || step.bus_count() > bus_count_;
  fleet_mw_ = std::max<double>(fleet_mw_, step.coupled_mw());
  bus_count_ = std::max(bus_count_, step.bus_count());
  return is_new;
}

std::optional<Gaussian> FirstStep::compute_mw_per_coupled_mw() const {
  // A feeder may have closed in the same period.
  constexpr double switching_sigma_mw = 1.5;
  // The gap's distribution is nearly exponential. Its lower side matters, which is the shorter.
  constexpr double gap_sigma_ratio = 0.7;
  if (own_mw_ == 0 || !is_verified_ || fleet_mw_ < max_switching_mw) {
    return std::nullopt;
  }
  // The mean gap between the largest of that many uniform couplings and their upper limit.
  const double gap = (StepLaw::max_coupling - StepLaw::min_coupling) / (bus_count_ + 1.0);
  const double loss_mw = fleet_mw_ / (StepLaw::max_coupling - gap);
  return Gaussian{loss_mw, square(gap_sigma_ratio * gap * loss_mw) + square(switching_sigma_mw)}
      .multiply_by({1 / own_mw_, 0});
}

}  // namespace zomara
