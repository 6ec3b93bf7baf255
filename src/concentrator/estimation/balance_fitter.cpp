#include "concentrator/estimation/balance_fitter.hpp"

#include "concentrator/estimation/oscillation_fit.hpp"

namespace zomara {
namespace {

/// The level before a step is the mean of this many samples.
constexpr int baseline_count = count_samples(600ms);

/// An oscillation needs this many.
constexpr int oscillation_baseline_count = count_samples(4s);

/// The logarithm of the odds against an oscillation.
constexpr double oscillation_log_odds = 8;

// Standard errors, each as a share of the quantity that it names.
constexpr double meter_noise_share = 0.005;
constexpr double line_loss_error_share = 0.4;  // R/X is between 0.05 and 0.25.
constexpr double single_line_error_share = 0.2;
constexpr double governor_error_share = 0.1;
// What the coefficients leave of a unit's swing: gain and timing for a meter; its own reactance for
// a model; and for a model at a bus with no reading, the interpolation too.
constexpr double metered_swing_error_share = 0.015;
constexpr double modelled_swing_error_share = 0.08;
constexpr double interpolated_swing_error_share = 0.4;
/// Switching in a substation moves a modelled unit by up to this share of its rating.
constexpr double model_noise_share = 0.005;

// The level drifts, with each sample, by these shares of the load and of the modelled output.
// Dispatch follows a ramp of the load seconds before telemetry shows it.
constexpr double ambient_drift_share = 5e-5;
constexpr double modelled_drift_share = 2e-4;

/// A phase jump has left the phasor filter after this many samples.
constexpr int jump_count = 3;

/// What remains of a step that a trip explains: the errors of its telemetry.
constexpr double explained_jump_mw = 2;

/// If the balance contradicts that by this many standard deviations, the remainder may be any size.
constexpr double remainder_sigmas = 4;

/// The logarithm of the odds against a second event at the time of a trip.
constexpr double remainder_log_odds = 3;

/// The steps of a ramp are at most this far apart, and this large.
constexpr int max_ramp_interval_count = count_samples(2s);
constexpr double max_ramp_step_mw = 2 * ShedSchedule::min_loss_mw;

/// A unit's noise moves the line losses by less than this share of the balance's noise.
constexpr double max_loss_noise_share = 0.5;

/// A search among a dozen candidates tests a few hundred sets of trips.
constexpr std::size_t max_series_count = 512;

/// The prior must be much wider than any loss, or it would shrink an uncertain size.
double get_prior_sigma_mw(const PowerStep& step) {
  return std::max(unbounded_jump_mw, step.supply_mw);
}

/// Sources that differ by this much in all have the same line losses, within the noise of the
/// balance. It is 0 on a grid of up to 7,500 MW, where no loss that matters is that small.
double get_source_tolerance_mw(double load_mw) {
  constexpr double load_share = 1e-3;
  return std::max(0.0, load_share * load_mw - ShedSchedule::min_loss_mw);
}

/// A ramp shows as a series of small steps, between which the level goes on moving.
bool is_ramp(const PowerStep& step, const PowerStep& next) {
  const auto is_small = [](const PowerStep& item) {
    return (item.kind == PowerStep::Kind::unlocated || item.kind == PowerStep::Kind::located) &&
           !item.has_trip && std::abs(item.size.mean_mw) < max_ramp_step_mw;
  };
  return is_small(step) && is_small(next) && step.size.mean_mw * next.size.mean_mw > 0 &&
         (step.zone.empty() || next.zone.empty()) &&
         next.first_index - step.first_index < max_ramp_interval_count;
}

/// Replaces the prior of the line losses' coefficient by its product with the newest measurement.
void apply_resistance(const std::deque<PowerStep>& steps, std::size_t first_step,
                      std::span<BalanceEquation> equations) {
  const auto end = steps.rend() - static_cast<std::ptrdiff_t>(first_step);
  const auto step = std::find_if(steps.rbegin(), end, [](const PowerStep& item) {
    return item.resistance && !item.follows_fault;
  });
  if (step == end) {
    return;
  }
  const auto [ratio, sigma] = step->resistance.value();
  const double prior_weight = std::pow(sigma / std::hypot(sigma, line_loss_error_share), 2);
  const double coefficient = std::clamp((1 - prior_weight) * (ratio - 1) / line_loss_error_share,
                                        -max_loss_sigmas, max_loss_sigmas);
  for (BalanceEquation& equation : equations) {
    double& term_mw = equation.terms_mw[BalanceEquation::line_loss];
    equation.surplus_mw -= coefficient * term_mw;
    term_mw *= std::sqrt(prior_weight);
  }
}

}  // namespace

void BalanceFitter::set_unread_load(SampleIndex index, const UnreadLoad& load) {
  if (unread_drifts_mw_.empty() || unread_drifts_mw_.back().first < index) {
    unread_drifts_mw_.emplace_back(index, load.drift_mw);
  }
  double total_mw = 0;
  for (const auto& [bus, mw] : load.bus_mw) {
    total_mw += mw;
  }
  if (total_mw > 0) {
    unread_shares_.clear();
    for (const auto& [bus, mw] : load.bus_mw) {
      unread_shares_[bus] = mw / total_mw;
    }
  }
}

bool BalanceFitter::are_similar(std::span<const Source> sources, std::span<const Source> earlier,
                                double tolerance_mw) {
  double excess_mw = 0;
  return std::ranges::equal(sources, earlier, [&](const Source& left, const Source& right) {
    const double change_mw = std::abs(left.mw - right.mw);
    const bool is_close = change_mw < source_change_share * std::abs(right.mw);
    excess_mw += is_close ? 0 : change_mw;
    return left.bus == right.bus && left.first == right.first && left.end == right.end &&
           (is_close || excess_mw < tolerance_mw);
  });
}

/// Returns whether they have changed.
bool BalanceFitter::update_sources(const std::deque<PowerStep>& steps, std::size_t first_step,
                                   double max_mw, double tolerance_mw) {
  std::vector<Source> sources;
  // The newest step has measured the sources that outlast the others.
  const auto end = steps.rend() - static_cast<std::ptrdiff_t>(first_step);
  const auto site = std::find_if(steps.rbegin(), end, [](const PowerStep& step) {
    return step.site_mw != 0 && step.likely_bus && !step.has_trip;
  });
  if (site != end && std::abs(site->site_mw) > ShedSchedule::min_loss_mw) {
    sources.push_back({static_cast<Eigen::Index>(*site->likely_bus), site->site_mw, 0,
                       std::numeric_limits<SampleIndex>::max()});
  }
  for (std::size_t step_index = first_step; step_index < steps.size(); ++step_index) {
    const PowerStep& step = steps[step_index];
    const double mw = std::clamp(step.size.mean_mw, -max_mw, max_mw);
    if (step.kind == PowerStep::Kind::unread && mw < -ShedSchedule::min_loss_mw) {
      for (const auto& [bus, share] : unread_shares_) {
        sources.push_back({static_cast<Eigen::Index>(bus), -share * mw, step.first_index,
                           std::numeric_limits<SampleIndex>::max()});
      }
    }
    if (!step.likely_bus || (step.zone.empty() && !(mw > 0 && mw <= step.supply_mw)) ||
        step.has_trip || step.kind == PowerStep::Kind::fault ||
        std::abs(mw) < ShedSchedule::min_loss_mw) {
      continue;
    }
    if (step.zone.empty() && !step.source_shares.empty()) {
      for (const auto& [bus, share] : step.source_shares) {
        sources.push_back({static_cast<Eigen::Index>(bus), share * mw, 0, step.first_index});
      }
      continue;
    }
    const auto bus = static_cast<Eigen::Index>(*step.likely_bus);
    sources.push_back(
        mw > 0 && mw <= step.supply_mw
            ? Source{bus, mw, 0, step.first_index}
            : Source{bus, -mw, step.first_index, std::numeric_limits<SampleIndex>::max()});
  }
  if (are_similar(sources, sources_, tolerance_mw)) {
    return false;
  }
  sources_ = std::move(sources);
  return true;
}

/// Each set of trips sizes the sources anew. With a tolerance, it continues an earlier series whose
/// sources are similar, and adopts those.
void BalanceFitter::replace_series(Hypothesis hypothesis, double tolerance_mw) {
  earlier_series_.push_back(std::move(series_));
  std::erase_if(earlier_series_, [&](const EquationSeries& series) {
    return !series.hypothesis || series.hypothesis->first_index != hypothesis.first_index ||
           series.hypothesis->units.history_revision != hypothesis.units.history_revision;
  });
  const auto match = std::ranges::find_if(earlier_series_, [&](const EquationSeries& item) {
    const Hypothesis& earlier = item.hypothesis.value();
    return earlier.earliest_index == hypothesis.earliest_index &&
           earlier.network_revision == hypothesis.network_revision &&
           earlier.units == hypothesis.units &&
           (tolerance_mw > 0 ? are_similar(hypothesis.sources, earlier.sources, tolerance_mw)
                             : hypothesis.sources == earlier.sources);
  });
  if (match != earlier_series_.end()) {
    series_ = std::move(*match);
    sources_ = series_.hypothesis.value().sources;
    earlier_series_.erase(match);
    return;
  }
  series_ = EquationSeries{std::move(hypothesis)};
  if (earlier_series_.size() > max_series_count) {
    earlier_series_.pop_front();
  }
}

/// Appends the equations of the samples from `first_index` on.
void BalanceFitter::extend_series(const BalanceContext& context, SampleIndex first_index) {
  const BalanceHistory& history = context.history;
  auto first = std::ranges::lower_bound(history, first_index, {}, &BalanceSample::index);
  while (first != history.end()) {
    const auto count =
        std::min<std::ptrdiff_t>(history.end() - first, LineNetwork::flow_batch_size);
    std::vector<LineNetwork::FlowInput> inputs;
    std::vector<double> surpluses_mw;
    for (auto sample = first; sample != first + count; ++sample) {
      Eigen::VectorXcd injections_mva = sum_injections_mva(context, *sample);
      surpluses_mw.push_back(injections_mva.real().sum());
      for (const Source& source : sources_) {
        injections_mva[source.bus] +=
            sample->index >= source.first && sample->index < source.end ? source.mw : 0;
      }
      inputs.push_back({std::move(injections_mva), &sample->loads_mw, &sample->voltages_pu});
    }
    for (std::size_t index = 0; LineNetwork::Flow & flow : context.network.solve_flows(inputs)) {
      // A source at an unknown bus adds to the losses in proportion to that bus's change of angle.
      flow.angles_rad.array() -= flow.angles_rad.mean();
      if (series_.equations.empty()) {
        series_.first_angles_rad = flow.angles_rad;
        series_.unplaced_mw =
            std::max(0.0, flow.losses_mw - inputs[index].injections_mva.real().sum());
      }
      series_.equations.push_back({first->index, flow.losses_mw,
                                   build_equation(context, *first, surpluses_mw[index++], flow)});
      ++first;
    }
  }
}

/// `surplus_mw` is that of the units over the feeders.
BalanceEquation BalanceFitter::build_equation(const BalanceContext& context,
                                              const BalanceSample& sample, double surplus_mw,
                                              const LineNetwork::Flow& flow) const {
  BalanceEquation equation{.is_valid = true};
  double noise_variance = std::pow(sample.load_noise_mw, 2);
  double model_variance = std::pow(sample.load_error_mw, 2);
  const BalanceSample& earlier = *std::ranges::lower_bound(
      context.history, sample.index - jump_count, {}, &BalanceSample::index);
  const double load_change_mw = std::abs((sample.loads_mw - earlier.loads_mw).sum()) / 3;
  double swing_variance = 0;
  double swing_mw = 0;
  double modelled_mw = 0;
  double upset_mw = 0;
  double energy_mw_s = 1e-9;
  for (std::size_t unit = 0; unit < sample.units.size(); ++unit) {
    const UnitValues& values = sample.units[unit];
    const UnitOutput output = context.units.get_output(sample, unit);
    // A swing that no feeder explains must first show as a step.
    const double unit_swing_mw =
        std::min<double>(values.swing_mw, earlier.units[unit].swing_mw + load_change_mw);
    swing_mw += context.units.is_online(unit, sample.index) ? unit_swing_mw : 0;
    const double unit_energy_mw_s = context.grid.units[unit].get_kinetic_energy_mw_s();
    energy_mw_s += unit_energy_mw_s;
    equation.modelled_share += output.source > UnitOutput::Source::meter ? unit_energy_mw_s : 0;
    if (output.source == UnitOutput::Source::meter) {
      noise_variance += std::pow(meter_noise_share * output.mva.real(), 2);
    } else if (output.source == UnitOutput::Source::bus_frequency) {
      upset_mw += values.rigid_error_mw;
      equation.terms_mw[to_index(MachineError::inertia)] +=
          inertia_relative_sigma * values.rigid_mw;
      modelled_mw += std::abs(values.model.setpoint_mw);
    } else if (output.source == UnitOutput::Source::model) {
      upset_mw += values.upset_mw;
      const Unit& data = context.grid.units[unit];
      const bool is_interpolated = sample.is_missing[to_index(data.bus)];
      model_variance += std::pow(model_noise_share * data.rating_mva, 2);
      swing_variance +=
          std::pow((is_interpolated ? interpolated_swing_error_share : modelled_swing_error_share) *
                       unit_swing_mw,
                   2);
      equation.terms_mw.head<machine_error_count>() +=
          Eigen::Vector<float, machine_error_count>::Map(values.model.errors_mw.data())
              .cast<double>();
      equation.terms_mw[BalanceEquation::governor] +=
          governor_error_share * values.model.governor_mw;
      modelled_mw += std::abs(values.model.setpoint_mw);
    }
  }
  equation.modelled_share /= energy_mw_s;
  const auto& [angles_rad, losses_mw] = flow;
  equation.terms_mw[BalanceEquation::unknown_flow] =
      2 * typical_resistance_ratio * series_.unplaced_mw *
      (angles_rad - series_.first_angles_rad).norm() / std::sqrt(angles_rad.size());
  equation.surplus_mw = surplus_mw - losses_mw;
  const double load_mw = sample.loads_mw.sum();
  equation.noise_mw = std::sqrt(noise_variance + upset_mw * upset_mw +
                                std::pow(model_noise_share * modelled_mw / 10, 2));
  // The noise of a unit's power is in both the surplus and the losses, and would raise their
  // coefficient with every sample. So the term has the noise of an earlier sample instead.
  const double max_change_mw = max_loss_noise_share * equation.noise_mw;
  const double earlier_losses_mw = std::ssize(series_.equations) < jump_count
                                       ? losses_mw
                                       : series_.equations.end()[-jump_count].losses_mw;
  equation.terms_mw[BalanceEquation::line_loss] =
      line_loss_error_share *
      std::clamp(earlier_losses_mw, losses_mw - max_change_mw, losses_mw + max_change_mw);
  equation.model_error_mw =
      std::sqrt(model_variance + std::pow(metered_swing_error_share * swing_mw, 2));
  equation.swing_error_mw = std::sqrt(swing_variance + upset_mw * upset_mw / 2);
  equation.drift_mw = std::hypot(ambient_drift_share * load_mw, modelled_drift_share * modelled_mw);
  return equation;
}

BalanceFitter::Result BalanceFitter::fit_steps(const BalanceContext& context,
                                               const std::deque<PowerStep>& steps) {
  const BalanceHistory& history = context.history;
  const auto open_step = std::ranges::find(steps, false, &PowerStep::is_final);
  const SampleIndex newest = history.back().index;
  const bool may_oscillate =
      oscillation_ ||
      std::any_of(open_step, steps.end(), std::mem_fn(&PowerStep::may_be_oscillation));
  const SampleIndex first =
      std::max((open_step == steps.end() ? newest : open_step->before_index) -
                   (may_oscillate ? oscillation_baseline_count : baseline_count),
               history.front().index);
  const std::size_t first_step =
      std::ranges::lower_bound(steps, first, {}, &PowerStep::last_index) - steps.begin();
  const std::size_t step_count = steps.end() - open_step;
  const double tolerance_mw = get_source_tolerance_mw(history.back().tabled_mw);
  const bool has_new_sources =
      update_sources(steps, first_step, history.back().tabled_mw / 2, tolerance_mw);
  Hypothesis hypothesis{first, std::max(first - jump_count, history.front().index),
                        context.network_revision, sources_, context.units.get_assumptions()};
  if (std::exchange(unit_revision_, context.units.get_revision()) != unit_revision_ ||
      has_new_sources || step_count != std::exchange(step_count_, step_count) ||
      (!series_.equations.empty() && series_.equations.front().index > first)) {
    replace_series(std::move(hypothesis), tolerance_mw);
  } else if (series_.hypothesis != hypothesis) {
    series_.hypothesis.reset();
  }
  // A step that is detected now began a few samples ago.
  while (!series_.equations.empty() && series_.equations.front().index < first - baseline_count) {
    series_.equations.pop_front();
  }
  extend_series(context, series_.equations.empty() ? first : series_.equations.back().index + 1);

  std::vector<BalanceEquation> equations(newest - first + 1);
  for (const auto& [index, losses_mw, equation] : series_.equations) {
    if (index >= first) {
      equations[index - first] = equation;
    }
  }
  std::erase_if(unread_drifts_mw_,
                [&](const auto& entry) { return entry.first < first - baseline_count; });
  for (const auto& [index, mw] : unread_drifts_mw_) {
    if (index >= first && index <= newest) {
      equations[index - first].unread_drift_mw = mw;
    }
  }
  // The ramp of a step before the fit is in that step's size, so it must not enter the next one.
  for (std::size_t next = std::max<std::size_t>(first_step, 1); next < steps.size(); ++next) {
    const PowerStep& step = steps[next - 1];
    const SampleIndex ramp_end = is_ramp(step, steps[next]) ? steps[next].before_index : 0;
    for (SampleIndex index = std::max(step.last_index + 1, first); index <= ramp_end; ++index) {
      equations[index - first].unread_drift_mw +=
          ShedSchedule::min_loss_mw / 2 / std::sqrt(ramp_end - step.last_index);
    }
  }
  const auto get_losses_mw = [&](SampleIndex index) {
    return equations[index - first].terms_mw[BalanceEquation::line_loss] / line_loss_error_share;
  };
  std::vector<double> loss_falls_mw;
  std::vector<LevelJump> jumps;
  for (std::size_t step_index = first_step; step_index < steps.size(); ++step_index) {
    const PowerStep& step = steps[step_index];
    loss_falls_mw.push_back(
        step.likely_bus && !step.has_trip && step.before_index >= first && step.last_index < newest
            ? get_losses_mw(step.before_index) - get_losses_mw(step.last_index + 1)
            : 0);
    for (SampleIndex index = std::max(step.before_index + 1, first);
         index <= std::min(step.last_index, newest); ++index) {
      equations[index - first].is_valid = false;
    }
    const bool starts_ramp = step_index + 1 < steps.size() && is_ramp(step, steps[step_index + 1]);
    const bool is_gradual = starts_ramp || step.kind == PowerStep::Kind::unread;
    const bool has_jump = step.last_index > step.before_index;
    jumps.push_back(
        {static_cast<int>(step.before_index + 1 - first),
         step.has_trip
             ? std::hypot(explained_jump_mw, context.units.sum_output_sigmas_mw(step.first_index))
             : (has_jump ? get_prior_sigma_mw(step) : 0),
         is_gradual});
  }
  apply_resistance(steps, first_step, equations);
  Result result{fit_levels(equations, jumps, oscillation_), first_step};
  // Another loss may have come with a trip, or hidden in its swing.
  int remainder_count = 0;
  for (Eigen::Index index = 0; index < std::ssize(jumps); ++index) {
    const double learned_variance =
        std::pow(jumps[index].sigma_mw, 2) - result.fit.covariance(index, index);
    if (steps[first_step + index].has_trip &&
        std::abs(result.fit.jumps_mw[index]) >
            remainder_sigmas * std::sqrt(std::max(learned_variance, 0.0))) {
      jumps[index].sigma_mw = get_prior_sigma_mw(steps[first_step + index]);
      ++remainder_count;
    }
  }
  for (const LevelJump& jump : jumps) {
    result.prior_sigmas_mw.push_back(jump.sigma_mw);
  }
  if (remainder_count > 0) {
    result.fit = fit_levels(equations, jumps, oscillation_);
    result.fit.log_likelihood -= remainder_log_odds * remainder_count;
  }
  // One coefficient fits the losses of all lines, and not those of the few that a source has
  // loaded.
  for (Eigen::Index index = 0; index < std::ssize(jumps); ++index) {
    result.fit.covariance(index, index) +=
        std::pow(single_line_error_share * loss_falls_mw[index], 2);
  }
  result.loss_falls_mw = std::move(loss_falls_mw);
  problem_ = {first, first_step, std::move(equations), std::move(jumps)};
  return result;
}

std::optional<SampleIndex> BalanceFitter::update_oscillation(const BalanceContext& context,
                                                             const std::deque<PowerStep>& steps) {
  auto [first, first_step, equations, jumps] = problem_;
  std::vector<LevelJump> sharp_jumps;
  for (std::size_t index = 0; index < jumps.size(); ++index) {
    const PowerStep& step = steps[first_step + index];
    if (!step.may_be_oscillation()) {
      sharp_jumps.push_back(jumps[index]);
      continue;
    }
    for (SampleIndex sample = std::max(step.before_index + 1, first); sample <= step.last_index;
         ++sample) {
      equations[sample - first].is_valid = find_by_index(context.history, sample) != nullptr;
    }
  }
  if (!oscillation_ && sharp_jumps.size() == jumps.size()) {
    return std::nullopt;
  }
  const double steady_log_likelihood = fit_levels(equations, jumps).log_likelihood;
  if (oscillation_ && fit_levels(equations, jumps, oscillation_).log_likelihood <
                          steady_log_likelihood - oscillation_log_odds) {
    oscillation_.reset();
  }
  const double min_log_likelihood =
      oscillation_ ? fit_levels(equations, jumps, oscillation_).log_likelihood - 1e-6
                   : steady_log_likelihood + oscillation_log_odds;
  const std::optional<Oscillation> oscillation = fit_oscillation(
      equations, sharp_jumps, context.history.back().tabled_mw, oscillation_, min_log_likelihood);
  oscillation_ = oscillation ? oscillation : oscillation_;
  return oscillation ? std::optional(first) : std::nullopt;
}

}  // namespace zomara
