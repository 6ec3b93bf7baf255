// The part of DeficitTracker that names a loss in its first samples.

#include <algorithm>

#include "concentrator/incident/deficit_tracker.hpp"
#include "concentrator/incident/loss_locator.hpp"

namespace zomara {
namespace {

/// With voltage relief, a loss is rarely more than this many times the power that inertia gives.
constexpr double max_relief_ratio = 2.5;

/// The error of a loss that is computed from bus angles and nameplate reactances.
constexpr double flow_relative_sigma = 0.14;

/// The votes name a unit before its turn only if nothing smaller is nearly as likely.
constexpr double max_early_relative_sigma = 0.025;

/// The weight of the size filter against the pooled votes, from their errors and their correlation.
constexpr double size_filter_weight = 0.7;

}  // namespace

/// Whether a loss of load came before the last jump, so that the net deficit is less than any loss.
bool DeficitTracker::has_risen(const Disturbance& disturbance) const {
  const Trace& means = trace_.get_means();
  const double rise_hz_per_s =
      -means
           .find_fall_hz_per_s(disturbance.first_index + schedule_.jump_count,
                               disturbance.last_index - 1)
           .value_or(0);
  return rise_hz_per_s > ShedSchedule::safe_surplus_share * schedule_.urgent_hz_per_s / 2;
}

void DeficitTracker::explain_by_votes(Disturbance& disturbance, SampleIndex onset) {
  const auto sample_count = static_cast<int>(trace_.get_means().get_newest_index() - onset + 1);
  if (disturbance.explanation || sample_count < schedule_.jump_count ||
      sample_count > signature_length) {
    return;
  }
  const auto model = std::ranges::find(models_, votes_.find_model_id(onset), &wire::GridModel::id);
  std::optional<PooledLoss> loss = model == models_.end()
                                       ? std::nullopt
                                       : votes_.pool_votes(*model, units_, onset, sample_count);
  // Generation that stops in a fault may return, and the fault distorts its size. A unit does
  // neither.
  const bool follows_fault = disturbance.first_index < onset;
  if (!loss || (follows_fault && (!loss->is_tabled || has_risen(disturbance)))) {
    return;
  }
  const wire::Hypothesis& hypothesis = model->hypotheses(loss->hypothesis_index);
  if (hypothesis.has_unit() && loss->is_tabled && !is_online_[hypothesis.unit()]) {
    return;
  }
  PowerEstimate& size = loss->size;
  const double rocof_hz_per_s =
      size.mean_mw * compute_rocof_per_mw(*model, units_, hypothesis, options_.nominal_hz);
  const bool is_certain =
      loss->is_tabled && size.sigma_mw < max_early_relative_sigma * size.mean_mw;
  // Outside the simulated sizes a signature is extrapolated, and the power balance is better.
  const bool is_in_range = size.mean_mw > get_min_explained_mw() &&
                           size.mean_mw < 1.15 * swing_model_->get_largest_rating_mw();
  const bool may_be_load = disturbance.may_reverse && !follows_fault &&
                           !(is_certain && rocof_hz_per_s > schedule_.urgent_hz_per_s);
  if (sample_count < schedule_.get_fleet_sample(rocof_hz_per_s, is_certain) || !is_in_range ||
      may_be_load) {
    return;
  }
  if (!(trace_.measure_fall_hz(onset) >
        min_fall_share * rocof_hz_per_s *
            to_seconds(std::min(sample_count - 1, schedule_.jump_count) * sample_period))) {
    return;
  }
  const double ambient_mw = measure_ambient_mw(disturbance);
  const double inertial_mw = sample_count > schedule_.jump_count || follows_fault
                                 ? measure_inertial_mw({disturbance.first_index, onset})
                                 : 2 * min_fall_share * size.mean_mw;
  if (!(inertial_mw > min_fall_share * size.mean_mw + ambient_mw) ||
      size.mean_mw < 2 * ambient_mw) {
    return;
  }
  // The angles overrule votes that name another source, or a size far below the flows of a fault.
  const LocatedLoss located = follows_fault ? LocatedLoss()
                                            : locate_loss(*grid_, trace_, units_, onset - 2,
                                                          onset + schedule_.jump_count - 1);
  const bool is_other_unit = sample_count > size_filter_length && located.unit &&
                             to_index(grid_->units[*located.unit].bus) != hypothesis.bus();
  if (is_other_unit || located.rough_mw > 2 * (size.mean_mw + ShedSchedule::min_loss_mw)) {
    return;
  }
  if (const auto output_mw =
          hypothesis.has_unit() ? std::nullopt : trace_.apply_size_filter(*model, onset)) {
    const double filtered_mw = hypothesis.size_offset_mw() + hypothesis.size_gain() * *output_mw;
    if (std::abs(filtered_mw - size.mean_mw) > size.mean_mw / 3) {
      return;
    }
    size = {std::lerp(size.mean_mw, filtered_mw, size_filter_weight),
            std::max(model->size_relative_sigma() * filtered_mw,
                     std::abs(filtered_mw - size.mean_mw) / 3)};
  }
  if (!loss->is_tabled) {
    // A trace gives the loss relative to the inertia, which may have changed since the simulations.
    double simulated_inertia = 0;
    for (const wire::ModelUnit& unit : model->units()) {
      simulated_inertia +=
          unit.is_online() ? 2 * unit.kinetic_energy_mw_s() / options_.nominal_hz : 0;
    }
    const double ratio = swing_model_->get_inertia(onset) / simulated_inertia;
    if (!hypothesis.has_unit() || ratio < 1) {
      size = {size.mean_mw * std::lerp(1.0, ratio, 0.8),
              std::hypot(size.sigma_mw, 0.25 * (ratio - 1) * size.mean_mw)};
    }
  }
  if (!loss->is_tabled) {
    size.sigma_mw = std::hypot(std::max(size.sigma_mw, min_relative_sigma * size.mean_mw),
                               wander_share * header_.load_mw());
  }
  disturbance.size = size;
  disturbance.explanation = {size};
  disturbance.last_index = onset;
  if (hypothesis.has_unit()) {
    disturbance.explanation->unit = hypothesis.unit();
    set_trip(hypothesis.unit(), onset);
  }
}

/// The mean power that inertia has given since the last jump, if frequency was steady until then.
double DeficitTracker::measure_inertial_mw(const Disturbance& disturbance) const {
  const Trace& means = trace_.get_means();
  const SampleIndex now = means.get_newest_index();
  // The phase jump of an opening raises a few samples.
  float start_hz = means.get_point(disturbance.first_index - 2).deviation_hz;
  if (disturbance.first_index - get_last_shed_index() < transient_count) {
    for (int age = 3; age <= transient_count; ++age) {
      start_hz = std::fmin(start_hz, means.get_point(disturbance.first_index - age).deviation_hz);
    }
  }
  const double fall_hz = start_hz - means.get_point(now).deviation_hz;
  return swing_model_->get_inertia(now) * fall_hz /
         to_seconds((now - disturbance.last_index) * sample_period);
}

/// The power that inertia gave in the swings before a disturbance. After a shed, those are
/// expected.
double DeficitTracker::measure_ambient_mw(const Disturbance& disturbance) const {
  const SampleIndex end = disturbance.first_index - 2;
  if (end - round_index_ < ShedSchedule::overshoot_count) {
    return 0;
  }
  double fall_hz_per_s = 0;
  for (SampleIndex last = end; last > end - baseline_count; last -= fit_period_count) {
    fall_hz_per_s =
        std::max(fall_hz_per_s,
                 trace_.get_means().find_fall_hz_per_s(last - signature_length, last).value_or(0));
  }
  return swing_model_->get_inertia(end) * fall_hz_per_s;
}

void DeficitTracker::explain_by_angles(Disturbance& disturbance) {
  const Trace& means = trace_.get_means();
  const SampleIndex now = means.get_newest_index();
  const SampleIndex age = now - disturbance.last_index;
  if (disturbance.explanation || age < size_filter_length + 1 || age > min_balance_count) {
    return;
  }
  const LocatedLoss loss = locate_loss(*grid_, trace_, units_, disturbance.first_index - 2,
                                       disturbance.last_index + schedule_.jump_count);
  // A phase jump that has not been undone moves angles too, but not frequency.
  const double inertia = swing_model_->get_inertia(now);
  const double inertial_mw = measure_inertial_mw(disturbance);
  const bool is_real =
      inertial_mw > min_fall_share * loss.rough_mw + measure_ambient_mw(disturbance);
  if (age == size_filter_length + 1 || age == signature_length) {
    disturbance.largest_step_mw = std::max(disturbance.largest_step_mw, loss.rough_mw);
  }
  // Until the power balance is ready, the flows give a rough size to a loss that cannot wait for
  // it.
  const double rough_mw = std::min(
      {loss.rough_mw, max_relief_ratio * inertial_mw,
       2 * max_relief_ratio * inertia *
           means.find_fall_hz_per_s(disturbance.last_index + schedule_.jump_count, now).value_or(0),
       swing_model_->get_largest_rating_mw()});
  if (is_real && loss.is_located && !disturbance.balance && age > size_filter_length + 2 &&
      rough_mw > 1.5 * schedule_.urgent_hz_per_s * inertia) {
    disturbance.size = {rough_mw, flow_relative_sigma * rough_mw};
    disturbance.may_reverse |= trace_.has_fault(disturbance.first_index - 2, now);
  }
  disturbance.is_inertia_known |= is_real && loss.is_unitless;
  const bool is_due = disturbance.first_index < disturbance.last_index ||
                      age + 1 >= schedule_.get_fleet_sample(1.3 * loss.rough_mw / inertia, false);
  const bool may_be_load =
      disturbance.may_reverse && !trace_.has_fault(disturbance.first_index - 2, now);
  if (!is_real || !is_due || may_be_load || !loss.unit || !is_online_[*loss.unit] ||
      loss.rough_mw < get_min_explained_mw()) {
    return;
  }
  const std::optional<PowerEstimate> output =
      units_.predict_output(*loss.unit, to_sample_time(now));
  if (output && output->sigma_mw < output->mean_mw / 5 && !has_risen(disturbance)) {
    disturbance.size = output;
    disturbance.explanation = {*output, loss.unit};
    set_trip(*loss.unit, disturbance.first_index);
  }
}

/// Smaller losses are hard to tell from load switching, and the power balance sizes them better.
double DeficitTracker::get_min_explained_mw() const {
  return ShedSchedule::min_loss_mw +
         std::min(1.3 * ShedSchedule::min_loss_mw, header_.load_mw() / 50.0);
}

}  // namespace zomara
