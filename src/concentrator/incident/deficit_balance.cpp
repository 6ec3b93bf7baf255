// The part of DeficitTracker that sizes disturbances from the power balance.

#include <algorithm>

#include "concentrator/incident/deficit_tracker.hpp"

namespace zomara {

BalanceWindow DeficitTracker::make_window(std::size_t first_open) const {
  const Trace& means = trace_.get_means();
  BalanceWindow window{
      std::max(means.get_oldest_index(), disturbances_[first_open].first_index - baseline_count)};
  window.terms.resize(means.get_newest_index() - window.first + 1);
  // A frequency sample lags the grid by half of its filter and half a period, and an opening is
  // first seen half a period after it.
  const int lag = (schedule_.jump_count - 1) / 2;
  for (auto entry = openings_.lower_bound(std::min(model_index_, window.first));
       entry != openings_.end(); ++entry) {
    const double mw = entry->second.automatic_mw +
                      std::max(0.0, entry->second.manual_mw);  // Dispatch follows a closing.
    const SampleIndex offset = entry->first - window.first;
    window.disturbance_mw += mw;
    for (SampleIndex index = std::max<SampleIndex>(offset, 0); index < std::ssize(window.terms);
         ++index) {
      window.terms[index].shed_mw += index < offset + lag ? 0 : index == offset + lag ? mw / 2 : mw;
      window.terms[index].is_transient |=
          index < offset + transient_count && mw > header_.load_mw() / 200;
    }
  }
  // A unit that has tripped unseen would make the flows, and so the losses, wrong.
  if (std::any_of(disturbances_.begin() + first_open, disturbances_.end(),
                  [this](const Disturbance& item) {
                    return !item.explanation && !item.is_inertia_known &&
                           to_sample_time(item.last_index) >= units_.get_telemetry_time();
                  })) {
    return window;
  }
  std::vector<double> injections_mw(grid_->buses.size());
  for (std::size_t unit = 0; unit < is_online_.size(); ++unit) {
    injections_mw[to_index(grid_->units[unit].bus)] +=
        is_online_[unit] ? units_.get_states()[unit].output_mw : 0;
  }
  trace_.add_line_losses(injections_mw, window.terms);
  return window;
}

void DeficitTracker::fit_sizes(std::size_t first_open) {
  const Trace& means = trace_.get_means();
  const SampleIndex now = means.get_newest_index();
  const SampleIndex telemetry_index = to_sample_index(units_.get_telemetry_time());
  BalanceWindow window = make_window(first_open);
  std::size_t first = first_open;
  while (first > 0 && disturbances_[first - 1].last_index + transient_count > window.first) {
    --first;
  }
  for (std::size_t index = first; index < disturbances_.size(); ++index) {
    const Disturbance& disturbance = disturbances_[index];
    window.steps.push_back({disturbance.first_index - 1,
                            disturbance.last_index,
                            {0, swing_model_->get_load_mw() / 2}});
  }
  // A first fit gives the scale of the model error, and of any unit that may have tripped.
  const std::vector<PowerEstimate> rough = fit_power_balance(means, *swing_model_, window);
  for (std::size_t step = 0; step < window.steps.size(); ++step) {
    const Disturbance& disturbance = disturbances_[first + step];
    const double size_mw = rough[step].mean_mw;
    window.disturbance_mw = std::max(window.disturbance_mw, std::abs(size_mw));
    if (!disturbance.explanation && !disturbance.is_inertia_known &&
        telemetry_index <= disturbance.last_index) {
      window.steps[step].max_lost_inertia = swing_model_->get_largest_unit_inertia(1.3 * size_mw);
    }
    if (disturbance.explanation) {
      // Unobserved relays are either dead or have opened their share of the loss.
      const double unseen_mw = disturbance.unobserved_mw * ShedSchedule::cut_off_share / 2;
      const PowerEstimate& size = disturbance.explanation->size;
      window.steps[step].prior = {size.mean_mw - unseen_mw,
                                  std::hypot(size.sigma_mw, 1.3 * unseen_mw)};
    }
  }
  const std::vector<PowerEstimate> fit = fit_power_balance(means, *swing_model_, window);
  for (std::size_t step = first_open - first; step < window.steps.size(); ++step) {
    Disturbance& disturbance = disturbances_[first + step];
    const SampleIndex age = now - disturbance.last_index;
    if (age < (disturbance.explanation ? 2 : 1) * min_balance_count) {
      break;
    }
    disturbance.may_reverse |=
        !disturbance.size && trace_.has_fault(disturbance.first_index - 2,
                                              disturbance.last_index + schedule_.jump_count);
    disturbance.size = fit[step];
    // A slow recovery of voltage after a fault looks like relief of load, so the fall must agree.
    if (disturbance.may_reverse && !disturbance.explanation &&
        now - round_index_ > ShedSchedule::overshoot_count &&
        trace_.has_fault(disturbance.first_index - 2, disturbance.last_index)) {
      disturbance.size->mean_mw = std::min(
          fit[step].mean_mw, std::max(0.0, measure_inertial_mw(disturbance)) / min_fall_share);
    }
    // The explanation may be wrong, or another step may be hidden in this one.
    const PowerEstimate prior =
        std::exchange(window.steps[step].prior, {0, swing_model_->get_load_mw() / 2});
    PowerEstimate measured = disturbance.explanation
                                 ? fit_power_balance(means, *swing_model_, window)[step]
                                 : *disturbance.size;
    window.steps[step].prior = prior;
    if (!disturbance.explanation && telemetry_index <= disturbance.last_index) {
      measured.sigma_mw = disturbance.size->sigma_mw =
          std::hypot(measured.sigma_mw, min_relative_sigma * measured.mean_mw);
    }
    disturbance.balance = measured;

    // Frequency that is above its earlier level refutes a larger deficit.
    const bool is_refuted = disturbance.explanation && measured.mean_mw > prior.mean_mw &&
                            means.get_point(now).deviation_hz >
                                means.get_point(disturbance.first_index - 2).deviation_hz;
    if (!is_refuted &&
        std::abs(measured.mean_mw - prior.mean_mw) >
            (disturbance.explanation && disturbance.explanation->unit ? 3.5 : 2.5) *
                std::hypot(measured.sigma_mw,
                           std::max(prior.sigma_mw, min_relative_sigma * prior.mean_mw))) {
      disturbance.size = {
          std::lerp(measured.mean_mw, prior.mean_mw,
                    measured.sigma_mw / std::abs(measured.mean_mw - prior.mean_mw) / 2),
          measured.sigma_mw};
    }
    disturbance.is_final =
        age >= (telemetry_index > disturbance.last_index ? full_balance_count : max_balance_count);
  }
}

}  // namespace zomara
