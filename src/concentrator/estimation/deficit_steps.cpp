// The part of DeficitEstimator that detects steps, and tells losses from faults.

#include "concentrator/estimation/deficit_estimator.hpp"

namespace zomara {
namespace {

using Kind = PowerStep::Kind;

/// Noise passes this about once in a day of samples.
constexpr double detection_sigmas = 5.3;

/// A sample with a larger innovation belongs to the step that follows it.
constexpr double onset_sigmas = 2.5;

/// Three times the step of a tap changer.
constexpr double min_dip_pu = 0.03;

// The lines' reactances are wrong by up to a third. So the flows give between these shares of a
// step at its own bus, and up to the last share at any other.
constexpr double min_flow_share = 0.55;
constexpr double max_flow_share = 1.6;
constexpr double max_other_flow_share = 0.5;

// The same errors leave up to these shares of a step and of the grid's load as Mvar.
constexpr double max_step_mvar_share = 0.18;
constexpr double max_load_mvar_share = 0.015;

/// The error of a modelled unit's change of Mvar.
constexpr double model_mvar_error_share = 0.5;

/// Within its jump, the loss of the whole load would lower the mean voltage by at most this much.
constexpr double max_dip_pu_per_load = 0.4;

/// Trips explain a deeper dip only if their Mvar is within this share of its usual uncertainty.
constexpr double dip_mvar_share = 0.1;

/// Falling voltage relieves at most two thirds of a step, and the rotors give the rest.
constexpr double min_pickup_share = 0.2;

/// The loss of the largest unit leaves its bus more than this share of its voltage.
constexpr double max_fault_voltage_ratio = 0.8;

/// A fault that draws less of the load than this leaves the playback within its usual error.
constexpr double min_upsetting_load_share = 0.03;

/// A clearing reverses more of its fault than this. The swing of a tripped unit's model does not.
constexpr double min_reversed_share = 0.7;

/// A fault has cleared once its bus has regained this share of its dip in two samples. Units that
/// trip at the clearing withhold the rest.
constexpr double cleared_share = 0.3;

/// Losses, trips and switched lines stay under 1.2. Phasors with a larger misfit obey no network.
constexpr double max_passive_misfit = 1.7;

/// Modelled rotors leave their buses by all of their change of speed after a jump of phase that
/// moves no power, and by none of it after a loss.
constexpr double max_slip_share = 0.5;

/// A clearing changes the buses in nearly the pattern of its onset.
constexpr double min_clearing_cosine = 0.7;

/// The playback of a fault is repeated at this many samples after its clearing.
constexpr int max_replay_age = 3;

/// One clean sample sizes a step with about half of this error.
constexpr double max_size_error_share = 0.2;

/// Two switchings can add up to a small step, so its own bus must show nearly the resolution.
constexpr double min_small_flow_share = 0.9;

/// By bus: the change of the voltage, and j times that of the angle. A missing sample is replaced
/// by the next.
Eigen::VectorXcd compute_phasor_changes(const BalanceHistory& history, SampleIndex from,
                                        SampleIndex to) {
  const BalanceSample& start = *std::ranges::lower_bound(history, from, {}, &BalanceSample::index);
  const BalanceSample& end = *std::ranges::lower_bound(history, to, {}, &BalanceSample::index);
  return (end.voltages_pu - start.voltages_pu) +
         std::complex(0.0, 1.0) * (end.angles_rad - start.angles_rad);
}

/// During `step`, in its zone or, if it has none, at any bus.
double find_lowest_voltage_pu(const BalanceHistory& history, const PowerStep& step) {
  double lowest_pu = 1;
  for (SampleIndex index = step.first_index; index <= step.last_index + 1; ++index) {
    if (const BalanceSample* sample = find_by_index(history, index)) {
      lowest_pu =
          std::min(lowest_pu, step.zone.empty() ? sample->voltages_pu.minCoeff()
                                                : sample->voltages_pu(step.zone).minCoeff());
    }
  }
  return lowest_pu;
}

}  // namespace

void DeficitEstimator::begin_step(Kind kind, SampleIndex first_index) {
  const BalanceHistory& history = recorder_.get_history();
  // The sample before the first can hold a part of the step that is within its noise.
  const auto after = std::ranges::lower_bound(history, first_index - 1, {}, &BalanceSample::index);
  SampleIndex before_index = after == history.begin() ? after->index : std::prev(after)->index;
  if (!steps_.empty()) {
    before_index = std::max(before_index, steps_.back().last_index + 1);
    first_index = std::max(first_index, before_index + 1);
  }
  const bool follows_fault = std::ranges::any_of(steps_, [&](const PowerStep& step) {
    return step.kind == Kind::cleared &&
           first_index - step.last_index < ShedSchedule::lasting_loss_count;
  });
  steps_.push_back({.kind = kind,
                    .before_index = before_index,
                    .first_index = first_index,
                    .last_index = first_index + schedule_.jump_count - 2,
                    .follows_fault = follows_fault});
}

/// A step shows as innovations of one sign in the newest samples, or as a dip of some voltage.
/// Returns its first sample.
std::optional<SampleIndex> DeficitEstimator::detect_step() const {
  const BalanceHistory& history = recorder_.get_history();
  const SampleIndex newest = history.back().index;
  const std::vector<double>& innovations = result_.fit.innovations;
  const SampleIndex settled = steps_.empty() ? history.front().index : steps_.back().last_index + 1;
  const auto max_count =
      std::min<SampleIndex>({schedule_.jump_count, newest - settled, std::ssize(innovations)});
  double sum = 0;
  bool is_detected = false;
  int onset_age = 0;
  for (int count = 1; count <= max_count; ++count) {
    const double innovation = innovations.end()[-count];
    sum += innovation;
    is_detected |= std::abs(sum) > detection_sigmas * std::sqrt(count);
    if (onset_age == count - 2 && std::copysign(1.0, sum) * innovation > onset_sigmas) {
      ++onset_age;
    }
  }
  for (int age = 1; !is_detected && age <= std::min<SampleIndex>(max_count, 2); ++age) {
    const BalanceSample* earlier = find_by_index(history, newest - age);
    const BalanceSample* earliest = find_by_index(history, newest - 2 * age);
    for (Eigen::Index bus = 0;
         earlier != nullptr && earliest != nullptr && bus < earlier->voltages_pu.size(); ++bus) {
      const double decline_pu =
          std::max(0.0, earliest->voltages_pu[bus] - earlier->voltages_pu[bus]);
      if (!earlier->is_missing[bus] && !history.back().is_missing[bus] &&
          earlier->voltages_pu[bus] - history.back().voltages_pu[bus] > min_dip_pu + decline_pu) {
        is_detected = true;
        onset_age = age - 1;
      }
    }
  }
  return is_detected ? std::optional(newest - onset_age) : std::nullopt;
}

void DeficitEstimator::classify_step(PowerStep& step) {
  const auto read_residuals = [&] {
    return compute_residuals(recorder_.get_context(), step.before_index, step.last_index + 1,
                             get_newest_index());
  };
  remove_inferred_trips(step.first_index);
  std::optional<BusResiduals> residuals = read_residuals();
  if (!residuals) {
    return;
  }
  if (residuals->modelled_mvar > 0) {
    if (merge_reversed_steps()) {
      return;
    }
    if (residuals->passive_misfit > max_passive_misfit) {
      if (step.kind != Kind::cleared) {
        return begin_fault();
      }
      // Openings have raised the voltage, and the fault goes on.
      if (find_by_index(recorder_.get_history(), step.before_index)->tabled_mw -
                  recorder_.get_history().back().tabled_mw >
              get_resolution_mw() &&
          get_newest_index() - step.first_index < ShedSchedule::max_fault_count) {
        step.kind = Kind::fault;
        step.last_index = get_newest_index();
        return;
      }
    }
  }
  step.has_pickup = residuals->pickup_mw > min_pickup_share * step.size.mean_mw;
  find_candidates(step, *residuals);
  infer_trips(step);
  residuals = read_residuals();
  double moved_mw = std::abs(step.size.mean_mw);
  double unknown_mvar = model_mvar_error_share * residuals->modelled_mvar;
  for (const TrippedUnit& trip : trips_) {
    if (trip.index > step.before_index - schedule_.jump_count) {
      moved_mw += std::abs(trip.output.mean_mw);
      unknown_mvar += trip.is_inferred ? grid_->units[trip.unit].rating_mva / 2 : 0;
    }
  }
  Eigen::Index bus = 0;
  const double load_mw = swing_model_->get_load_mw();
  const double drawn_mvar = residuals->drawn_mva.imag().maxCoeff();
  const bool absorbs_mvar =
      drawn_mvar > max_step_mvar_share * moved_mw + max_load_mvar_share * load_mw + unknown_mvar;
  // On a small grid, a fault lowers every voltage alike. So do trips that leave few machines.
  const Trace& means = get_trace().get_means();
  const bool explains_dip =
      step.has_trip && step.is_explained &&
      drawn_mvar < max_load_mvar_share * load_mw + dip_mvar_share * unknown_mvar;
  const bool has_dip = !explains_dip && means.get_point(step.before_index).voltage_pu -
                                                means.get_point(step.last_index + 1).voltage_pu >
                                            min_dip_pu + max_dip_pu_per_load * moved_mw / load_mw;
  if (step.kind != Kind::cleared && (absorbs_mvar || has_dip || is_phase_jump(step, *residuals))) {
    return begin_fault();
  }
  // A resistive fault absorbs few Mvar, but draws more than any source gave, at a low voltage.
  const Eigen::VectorXd ratios =
      find_by_index(recorder_.get_history(), step.last_index + 1)
          ->voltages_pu.cwiseQuotient(
              find_by_index(recorder_.get_history(), step.before_index)->voltages_pu);
  if (step.kind != Kind::cleared && ratios.minCoeff() < max_fault_voltage_ratio &&
      (step.has_trip ? !step.has_pickup : step.size.mean_mw > step.supply_mw)) {
    return begin_fault();
  }
  const double size_mw = std::abs(step.size.mean_mw);
  Eigen::VectorXd flows_mw = std::copysign(1.0, step.size.mean_mw) * residuals->drawn_mva.real();
  const double flow_mw = flows_mw.maxCoeff(&bus);
  flows_mw[bus] = 0;
  const bool is_located =
      flow_mw > min_flow_share * size_mw &&
      (flow_mw > min_small_flow_share * get_resolution_mw() || size_mw < get_resolution_mw()) &&
      flow_mw < max_flow_share * size_mw &&
      flows_mw.maxCoeff() < max_other_flow_share * (flow_mw + moved_mw - size_mw);
  if (flow_mw > min_flow_share / 2 * size_mw) {
    step.likely_bus = bus;
  }
  step.may_be_trip = false;
  for (std::size_t unit = 0; is_located && unit < grid_->units.size(); ++unit) {
    step.may_be_trip |= std::cmp_equal(residuals->zones[to_index(grid_->units[unit].bus)], bus) &&
                        !recorder_.get_units().is_metered(recorder_.get_history().back(), unit);
  }
  step.zone = is_located ? residuals->list_zone(bus) : std::vector<std::size_t>();
  if (step.kind != Kind::cleared) {
    step.kind = is_located ? Kind::located : Kind::unlocated;
  }
  step.may_return = find_lowest_voltage_pu(recorder_.get_history(), step) < fault_voltage_ratio;
}

/// A jump of phase that moves no power turns the modelled rotors, while their buses keep their
/// frequency. After a real step the buses move at least as far as the rotors.
bool DeficitEstimator::is_phase_jump(const PowerStep& step, const BusResiduals& residuals) const {
  const BalanceSample& newest = recorder_.get_history().back();
  const double load_change_mw =
      newest.tabled_mw - find_by_index(recorder_.get_history(), step.before_index)->tabled_mw;
  const double elapsed_s = to_seconds((newest.index - step.last_index) * sample_period);
  const double pickup_hz =
      -residuals.pickup_mw * elapsed_s / swing_model_->get_inertia(newest.index);
  return newest.index - step.last_index > 1 &&
         std::abs(residuals.pickup_mw) > min_upsetting_load_share * swing_model_->get_load_mw() &&
         std::abs(load_change_mw) < std::abs(residuals.pickup_mw) / 10 &&
         (residuals.rotor_change_hz - residuals.bus_change_hz) / pickup_hz > max_slip_share;
}

/// A shallow fault may show only by its clearing, which reverses it. It has upset the playback like
/// any other, so the steps since its onset become one. Returns whether the newest step is such a
/// clearing, and has been removed.
bool DeficitEstimator::merge_reversed_steps() {
  const PowerStep& newest = steps_.back();
  if (newest.kind == Kind::cleared ||
      compute_phasor_changes(recorder_.get_history(), newest.before_index, newest.last_index + 1)
              .real()
              .sum() < 0) {
    return false;
  }
  const auto onset = std::find_if(steps_.begin(), steps_.end() - 1, [&](const PowerStep& step) {
    double mw = step.size.mean_mw;
    for (const TrippedUnit& trip : trips_) {
      mw += trip.is_inferred && trip.index == step.first_index ? trip.output.mean_mw : 0;
    }
    return newest.first_index - step.first_index <= ShedSchedule::max_fault_count &&
           (step.kind == Kind::located || step.kind == Kind::unlocated) && !step.has_certain_trip &&
           mw > min_upsetting_load_share * swing_model_->get_load_mw() &&
           -newest.size.mean_mw > min_reversed_share * mw;
  });
  if (onset == steps_.end() - 1) {
    return false;
  }
  for (auto step = onset; step != steps_.end(); ++step) {
    erase_inferred_trips(step->first_index);
  }
  clearing_index_ = newest.first_index;
  *onset = {.kind = Kind::cleared,
            .before_index = onset->before_index,
            .first_index = onset->first_index,
            .last_index = get_newest_index(),
            .follows_fault = true};
  steps_.erase(onset + 1, steps_.end());
  return true;
}

/// The newest step is a fault. It may have spoiled the few samples of the step before, unless those
/// have placed and sized it.
void DeficitEstimator::begin_fault() {
  const BalanceHistory& history = recorder_.get_history();
  fault_pattern_ =
      compute_phasor_changes(history, steps_.back().before_index, steps_.back().last_index + 1);
  remove_inferred_trips(steps_.back().first_index);
  if (steps_.size() > 1) {
    const PowerStep& previous = steps_.end()[-2];
    const bool is_sized = previous.has_trip ||
                          (previous.kind == Kind::located &&
                           previous.size.sigma_mw < max_size_error_share * previous.size.mean_mw);
    if (!is_sized && steps_.back().before_index - previous.last_index < schedule_.jump_count) {
      steps_.pop_back();
    }
  }
  steps_.back().has_certain_trip = false;
  steps_.back().kind = Kind::fault;
  steps_.back().follows_fault = true;
  steps_.back().last_index = get_newest_index();
  steps_.back().zone.clear();
  steps_.back().candidates.clear();
}

/// Extends the fault's step until its clearing has left the phasor filter.
void DeficitEstimator::track_fault(PowerStep& step) {
  const BalanceHistory& history = recorder_.get_history();
  const SampleIndex newest = history.back().index;
  const Eigen::VectorXcd changes = compute_phasor_changes(history, newest - 2, newest);
  const Eigen::VectorXd dips_pu =
      (-compute_phasor_changes(history, step.before_index, newest - 2).real()).cwiseMax(0);
  const bool has_recovered = changes.real().maxCoeff() > min_dip_pu / 2 &&
                             changes.real().dot(dips_pu) > cleared_share * dips_pu.squaredNorm();
  // A loss can lower the voltage more than a shallow fault does.
  const double reversal = -changes.dot(fault_pattern_).real();
  const bool is_reversed = changes.real().sum() > 0 &&
                           reversal > cleared_share * fault_pattern_.squaredNorm() &&
                           reversal > min_clearing_cosine * changes.norm() * fault_pattern_.norm();
  step.last_index = newest;
  if (has_recovered || is_reversed || newest - step.first_index > ShedSchedule::max_fault_count) {
    step.kind = Kind::cleared;
    step.last_index = newest + schedule_.jump_count - 2;
    clearing_index_ = newest;
  }
}

/// Each of the first samples after a clearing measures its edge better.
void DeficitEstimator::replay_fault() {
  if (steps_.empty() || steps_.back().kind != Kind::cleared) {
    return;
  }
  const PowerStep& step = steps_.back();
  const BalanceSample& newest = recorder_.get_history().back();
  const SampleIndex age = newest.index - step.last_index;
  if (age > 0 && age <= max_replay_age && recorder_.get_units().has_models(newest)) {
    if (!step.has_certain_trip) {
      erase_inferred_trips(step.first_index);
      steps_.back().has_trip = false;
    }
    recorder_.replay_fault(step.before_index, clearing_index_);
  }
}

}  // namespace zomara
