// The part of DeficitEstimator that finds faults, and follows them until they clear.

#include "concentrator/estimation/deficit_estimator.hpp"
#include "concentrator/estimation/network_check.hpp"

namespace zomara {
namespace {

using Kind = PowerStep::Kind;

// The errors of the lines' reactances leave up to these shares of a step and of the grid's load as
// Mvar.
constexpr double max_step_mvar_share = 0.18;
constexpr double max_load_mvar_share = 0.015;

/// The error of a modelled unit's change of Mvar.
constexpr double model_mvar_error_share = 0.5;

/// Within its jump, the loss of the whole load would lower the mean voltage by at most this much.
constexpr double max_dip_pu_per_load = 0.4;

/// Trips explain a deeper dip only if their Mvar is within this share of its usual uncertainty.
constexpr double dip_mvar_share = 0.1;

/// The loss of the largest unit leaves its bus more than this share of its voltage.
constexpr double max_fault_voltage_ratio = 0.8;

/// A fault that draws less of the load than this leaves the playback within its usual error.
constexpr double min_upsetting_load_share = 0.03;

/// A clearing reverses more of its fault than this. The swing of a tripped unit's model does not.
constexpr double min_reversed_share = 0.7;

/// A fault has cleared once its bus has regained this share of its dip in two samples. Units that
/// trip at the clearing withhold the rest.
constexpr double cleared_share = 0.3;

/// Losses, trips and switched lines stay under 1.7. Phasors with a larger misfit obey no network.
constexpr double max_network_misfit = 1.9;

/// The errors that a whole fault leaves stay under this, and nine sags in ten pass it.
constexpr double certain_network_misfit = 3;

/// Modelled rotors leave their buses by all of their change of speed after a jump of phase that
/// moves no power, and by none of it after a loss.
constexpr double max_slip_share = 0.5;

/// Exciters and swings raise a voltage by less than this in two samples.
constexpr double min_clearing_rise_pu = 2 * min_dip_pu;

/// Stalled motors and tripped units leave a smaller dip after a clearing.
constexpr double max_recovery_dip_pu = 0.7;

/// The history must still hold the samples before a series of faults when it ends.
constexpr int max_fault_series_count = FleetTrace::max_frame_count * 3 / 4;

/// The swing of a loss that the lines can carry rarely takes a bus under this voltage.
constexpr double collapsing_voltage_pu = 0.85;

/// A sag shows within this many samples after its jump. A later one is another step.
constexpr int max_sag_age = 3;

/// The playback of a fault is repeated at this many samples after its clearing.
constexpr int max_replay_age = 3;

/// One clean sample sizes a step with about half of this error.
constexpr double max_size_error_share = 0.2;

}  // namespace

/// Whether `step`, with the trips that have been inferred for it, draws power as only a fault does.
bool DeficitEstimator::is_fault(const PowerStep& step, const BusResiduals& residuals) const {
  const double moved_mw = sum_moved_mw(step);
  double unknown_mvar = model_mvar_error_share * residuals.modelled_mvar;
  for (const TrippedUnit& trip : trips_) {
    if (trip.index > step.before_index - schedule_.jump_count) {
      // A trip that explains all the MW is believed for any Mvar that its unit can give.
      const double rating_share = step.is_explained ? 0.5 : 0.25;
      unknown_mvar += trip.is_inferred ? rating_share * grid_->units[trip.unit].rating_mva : 0;
    }
  }
  const double load_mw = swing_model_->get_load_mw();
  // An error of one bus's voltage moves Mvar only between it and its neighbours.
  Eigen::VectorXd absorbed_mvar = residuals.drawn_mva.imag();
  for (const LineNetwork::Branch& branch : recorder_.get_context().network.get_branches()) {
    const auto from = static_cast<Eigen::Index>(residuals.zones[branch.from_bus]);
    const auto to = static_cast<Eigen::Index>(residuals.zones[branch.to_bus]);
    if (from != to) {
      absorbed_mvar[from] += std::min(0.0, residuals.drawn_mva[to].imag());
      absorbed_mvar[to] += std::min(0.0, residuals.drawn_mva[from].imag());
    }
  }
  const double drawn_mvar = absorbed_mvar.maxCoeff();
  const bool absorbs_mvar =
      drawn_mvar > max_step_mvar_share * moved_mw + max_load_mvar_share * load_mw + unknown_mvar;
  // On a small grid, a fault lowers every voltage alike. So do trips that leave few machines.
  const Trace& means = get_trace().get_means();
  const bool explains_dip =
      step.has_trip && step.has_pickup && step.is_explained &&
      drawn_mvar < max_load_mvar_share * load_mw + dip_mvar_share * unknown_mvar;
  // A surplus lowers no voltage.
  const double lost_mw =
      step.has_trip && !step.has_pickup ? 0 : moved_mw + std::min(step.size.mean_mw, 0.0);
  const bool has_dip = !explains_dip && means.get_point(step.before_index).voltage_pu -
                                                means.get_point(step.last_index + 1).voltage_pu >
                                            min_dip_pu + max_dip_pu_per_load * lost_mw / load_mw;
  // A resistive fault absorbs few Mvar, but draws more than any source gave, at a low voltage.
  const Eigen::VectorXd ratios =
      find_by_index(recorder_.get_history(), step.last_index + 1)
          ->voltages_pu.cwiseQuotient(
              find_by_index(recorder_.get_history(), step.before_index)->voltages_pu);
  return absorbs_mvar || has_dip ||
         (ratios.minCoeff() < max_fault_voltage_ratio &&
          (step.has_trip ? !step.has_pickup : step.size.mean_mw > step.supply_mw));
}

/// A shallow sag with a jump of phase absorbs few Mvar, and to the playback it is a loss or several
/// trips. Returns whether `step`, which is the newest, has become a fault.
bool DeficitEstimator::detect_sag(PowerStep& step, const BusResiduals& residuals) {
  const BalanceHistory& history = recorder_.get_history();
  const SampleIndex newest = get_newest_index();
  const SampleIndex age = newest - step.last_index;
  const std::optional<double> misfit = measure_network_misfit(
      recorder_.get_context(), step.before_index, step.last_index + 1, newest);
  const double opened_mw =
      find_by_index(history, step.before_index)->tabled_mw - history.back().tabled_mw;
  const double dip_pu =
      -compute_phasor_changes(history, step.before_index, newest).real().minCoeff();
  if (step.kind == Kind::cleared) {
    // Openings, a loss or the end of another sag may have raised the voltage.
    const SampleIndex duration = newest - step.first_index;
    const bool is_low = get_trace().get_sustained_deviation_hz() < -schedule_.low_fall_hz;
    const bool is_distorted =
        duration < ShedSchedule::max_fault_count
            ? misfit >
                  (opened_mw > get_resolution_mw() ? max_network_misfit : certain_network_misfit)
            : dip_pu > 1 - options_.undervoltage_pu && (misfit > max_network_misfit || !is_low);
    // Nothing can be sized meanwhile, so the wait is long only while frequency needs no shed.
    const bool continues =
        duration < (is_low ? ShedSchedule::lasting_loss_count : max_fault_series_count) &&
        (is_distorted || dip_pu > max_recovery_dip_pu);
    if (continues) {
      step.kind = Kind::fault;
      step.last_index = newest;
    }
    return continues;
  }
  const bool upsets_playback =
      std::abs(residuals.pickup_mw) > min_upsetting_load_share * swing_model_->get_load_mw();
  // On a grid with few buses, only the frequency after the jump shows that it moved no power.
  const double pickup_hz =
      -residuals.pickup_mw * to_seconds(age * sample_period) / swing_model_->get_inertia(newest);
  // A model that has missed the jump of its own bus slips too.
  const bool has_lost_readings =
      residuals.zones != get_trace().get_graph().list_zones(history.back().is_missing) ||
      find_by_index(history, step.before_index)->is_missing != history.back().is_missing;
  const bool is_sag =
      age <= max_sag_age &&
      (misfit ? *misfit > max_network_misfit && (upsets_playback || dip_pu > min_dip_pu)
              : age > 1 && upsets_playback && !has_lost_readings &&
                    std::abs(opened_mw) < std::abs(residuals.pickup_mw) / 10 &&
                    measure_slip_hz(recorder_.get_context(), step.before_index) / pickup_hz >
                        max_slip_share);
  if (is_sag) {
    begin_fault();
  }
  return is_sag;
}

/// A shallow fault may show only by its clearing, which reverses it. It has upset the playback like
/// any other, so the steps since its onset become one. Returns whether the newest step is such a
/// clearing, and has been removed.
bool DeficitEstimator::merge_reversed_steps() {
  const PowerStep& newest = steps_.back();
  const BalanceHistory& history = recorder_.get_history();
  const auto measure_rise_pu = [&](const PowerStep& step) {
    return compute_phasor_changes(history, step.before_index, step.last_index + 1).real().mean();
  };
  if (newest.kind == Kind::cleared) {
    return false;
  }
  // A loss that came with the fault stays, but the voltage returns. Openings raise it too.
  const bool has_opened =
      find_by_index(history, newest.before_index)->tabled_mw - history.back().tabled_mw >
      get_resolution_mw();
  const auto is_dip_reversed = [&](const PowerStep& step) {
    const double dip_pu = -measure_rise_pu(step);
    return !has_opened && dip_pu > min_dip_pu &&
           measure_rise_pu(newest) > min_reversed_share * dip_pu;
  };
  const auto onset = std::find_if(steps_.begin(), steps_.end() - 1, [&](const PowerStep& step) {
    double mw = step.size.mean_mw;
    for (const TrippedUnit& trip : trips_) {
      mw += trip.is_inferred && trip.index == step.first_index ? trip.output.mean_mw : 0;
    }
    // More than any source gave was a fault, and a unit may have tripped at its clearing.
    const bool is_unsupplied = step.size.mean_mw > step.supply_mw + step.size.sigma_mw &&
                               !has_opened &&
                               std::abs(newest.size.mean_mw) > 3 * newest.size.sigma_mw;
    return newest.first_index - step.first_index <= ShedSchedule::max_fault_count &&
           (step.kind == Kind::located || step.kind == Kind::unlocated) && !step.has_certain_trip &&
           mw > min_upsetting_load_share * swing_model_->get_load_mw() &&
           ((measure_rise_pu(newest) > 0 && -newest.size.mean_mw > min_reversed_share * mw) ||
            is_dip_reversed(step) || is_unsupplied);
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
  steps_.back().has_certain_trip = steps_.back().is_gradual = false;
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
  Eigen::VectorXcd changes = compute_phasor_changes(history, newest - 2, newest);
  // A voltage that becomes too low to read is replaced by that of the neighbours.
  for (Eigen::Index bus = 0; bus < changes.size(); ++bus) {
    changes[bus] *= history.back().is_missing[bus] && !history.end()[-3].is_missing[bus] ? 0 : 1;
  }
  const Eigen::VectorXd dips_pu =
      (-compute_phasor_changes(history, step.before_index, newest - 2).real()).cwiseMax(0);
  const bool has_recovered = changes.real().dot(dips_pu) > cleared_share * dips_pu.squaredNorm();
  // A loss can lower the voltage more than a shallow sag does.
  const bool is_reversed = newest - step.first_index > schedule_.jump_count &&
                           changes.real().sum() > 0 &&
                           measure_network_misfit(recorder_.get_context(), newest - 2, newest,
                                                  newest) > max_network_misfit;
  // Units that trip at the clearing withhold most of the rise, but no fault changes so abruptly.
  Eigen::Index bus = 0;
  dips_pu.maxCoeff(&bus);
  const double earlier_rise_pu =
      std::max(0.0, compute_phasor_changes(history, newest - 4, newest - 2)[bus].real());
  const bool has_jumped =
      changes[bus].real() - earlier_rise_pu > min_clearing_rise_pu &&
      history.back().tabled_mw > history.end()[-3].tabled_mw - get_resolution_mw();
  step.last_index = newest;
  if ((changes.real().maxCoeff() > min_dip_pu / 2 &&
       (has_recovered || is_reversed || has_jumped)) ||
      newest - step.first_index > ShedSchedule::max_fault_count) {
    step.kind = Kind::cleared;
    step.last_index = newest + schedule_.jump_count - 2;
    clearing_index_ = newest;
  }
}

/// The few upset samples between two steps can size neither, while their sum is well known. The
/// later step then takes over the earlier one.
void DeficitEstimator::merge_unresolved_steps() {
  const auto is_upset = [](const PowerStep& step) {
    return step.follows_fault && !step.is_final && !step.has_trip && step.kind <= Kind::cleared &&
           step.kind != Kind::fault;
  };
  const auto is_unresolved = [](const PowerStep& step) {
    return step.size.sigma_mw > max_size_error_share * std::abs(step.size.mean_mw);
  };
  for (std::size_t index = 1; index < steps_.size(); ++index) {
    const PowerStep& earlier = steps_[index - 1];
    PowerStep& later = steps_[index];
    const bool are_losses =
        earlier.size.mean_mw > get_resolution_mw() && later.size.mean_mw > get_resolution_mw();
    if (is_upset(earlier) && is_upset(later) &&
        (are_losses ? is_unresolved(earlier) || is_unresolved(later)
                    : is_unresolved(earlier) && is_unresolved(later)) &&
        get_newest_index() - later.last_index > ShedSchedule::max_fault_count &&
        sum_steps(index - 1, index + 1).sigma_mw <
            std::max(earlier.size.sigma_mw, later.size.sigma_mw)) {
      later.before_index = earlier.before_index;
      later.kind = Kind::cleared;
      later.is_gradual = false;
      steps_.erase(steps_.begin() + static_cast<std::ptrdiff_t>(index) - 1);
      return fit_steps();
    }
  }
}

bool DeficitEstimator::is_voltage_recovering(const PowerStep& step) const {
  const double dip_pu =
      -compute_phasor_changes(recorder_.get_history(), step.before_index, get_newest_index())
           .real()
           .minCoeff();
  return dip_pu >
         min_dip_pu + 2 * max_dip_pu_per_load * step.size.mean_mw / swing_model_->get_load_mw();
}

bool DeficitEstimator::is_voltage_collapsing() const {
  const BalanceHistory& history = recorder_.get_history();
  const SampleIndex first = history.back().index - schedule_.jump_count;
  Eigen::Index bus = 0;
  // A trip in the slide passes for a fault, whose own voltages are steady after its onset.
  const SampleIndex jump_end = steps_.empty()  ? 0
                               : is_in_fault() ? steps_.back().first_index + schedule_.jump_count
                                               : steps_.back().last_index;
  return jump_end < first && history.back().voltages_pu.minCoeff(&bus) < collapsing_voltage_pu &&
         compute_phasor_changes(history, first, history.back().index)[bus].real() < -min_dip_pu / 2;
}

/// Each of the first samples after a clearing measures its edge better.
void DeficitEstimator::replay_fault() {
  if (steps_.empty() || steps_.back().kind != Kind::cleared) {
    return;
  }
  const PowerStep& step = steps_.back();
  const BalanceSample& newest = recorder_.get_history().back();
  const SampleIndex age = newest.index - step.last_index;
  // Phasors that are still distorted cannot test a replay.
  if (age > 0 && age <= max_replay_age &&
      measure_network_misfit(recorder_.get_context(), step.before_index, newest.index,
                             newest.index) < max_network_misfit) {
    if (!step.has_certain_trip) {
      erase_inferred_trips(step.first_index);
      steps_.back().has_trip = false;
    }
    recorder_.replay_fault(step.before_index, clearing_index_);
  }
}

}  // namespace zomara
