// The part of DeficitEstimator that detects steps, and finds their buses.

#include "concentrator/estimation/deficit_estimator.hpp"
#include "concentrator/estimation/line_resistance.hpp"
#include "concentrator/estimation/network_check.hpp"
#include "concentrator/estimation/source_location.hpp"

namespace zomara {
namespace {

using Kind = PowerStep::Kind;

/// Noise passes this about once in a day of samples.
constexpr double detection_sigmas = 5.3;

/// A sample with a larger innovation belongs to the step that follows it.
constexpr double onset_sigmas = 2.5;

// The lines' reactances are wrong by up to a third. So the flows give between these shares of a
// step at its own bus, and up to the last share at any other.
constexpr double min_flow_share = 0.55;
constexpr double max_flow_share = 1.6;
constexpr double max_other_flow_share = 0.5;

/// A bus with a smaller share of a loss is within those errors.
constexpr double min_source_share = 0.2;

/// Falling voltage relieves at most two thirds of a step, and the rotors give the rest.
constexpr double min_pickup_share = 0.2;

/// A bolted fault takes its neighbours under this voltage.
constexpr double max_bolted_voltage_pu = 0.5;

/// The false swing of an upset model has a third difference of less than this share of its error.
constexpr double upset_abruptness_share = 0.1;

/// An oscillation is fitted again at this interval.
constexpr int oscillation_period_count = count_samples(200ms);

/// Two switchings can add up to a small step, so its own bus must show nearly the resolution.
constexpr double min_small_flow_share = 0.9;

/// Line losses that change by less than this share of a step need no measured resistance.
constexpr double min_loss_fall_share = 0.025;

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

/// Whether a bolted fault in `step` was in a zone of several buses. The ends of a line are in one
/// zone if either has no reading, and the flows then cannot show that it has opened.
bool has_hidden_fault(const BalanceHistory& history, const PowerStep& step,
                      const BusResiduals& residuals) {
  PowerStep joined{.first_index = step.first_index, .last_index = step.last_index};
  for (std::size_t bus = 0; bus < residuals.zones.size(); ++bus) {
    if (residuals.zones[bus] != bus) {
      joined.zone.insert(joined.zone.end(), {bus, residuals.zones[bus]});
    }
  }
  return !joined.zone.empty() && find_lowest_voltage_pu(history, joined) < max_bolted_voltage_pu;
}

/// The buses whose `flows_mw` together account for a loss of `mw`, if there are several.
std::vector<std::pair<std::size_t, double>> list_source_shares(const Eigen::VectorXd& flows_mw,
                                                               double mw) {
  std::vector<std::pair<std::size_t, double>> shares;
  double sum_mw = 0;
  for (Eigen::Index bus = 0; bus < flows_mw.size(); ++bus) {
    if (flows_mw[bus] > std::max(min_source_share * mw, ShedSchedule::min_loss_mw)) {
      shares.emplace_back(bus, flows_mw[bus]);
      sum_mw += flows_mw[bus];
    }
  }
  if (shares.size() < 2 || sum_mw < min_flow_share * mw || sum_mw > max_flow_share * mw) {
    return {};
  }
  for (auto& [bus, share] : shares) {
    share /= sum_mw;
  }
  return shares;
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
    return (step.kind == Kind::cleared || step.kind == Kind::split) &&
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
  is_detected |= max_count >= schedule_.jump_count && has_hidden_jump();
  return is_detected ? std::optional(newest - onset_age) : std::nullopt;
}

void DeficitEstimator::classify_step(PowerStep& step) {
  if (step.kind == Kind::gap) {
    // Its bus serves only to compute the line losses. Swings can blur the later samples, which is
    // no evidence against the bus that an earlier one has shown.
    if (step.size.mean_mw > get_resolution_mw()) {
      const auto bus =
          locate_by_voltages(recorder_.get_context(), step.before_index, step.size.mean_mw);
      step.likely_bus = bus ? bus : step.likely_bus;
    }
    return;
  }
  const auto read_residuals = [&] {
    return compute_residuals(recorder_.get_context(), step.before_index, step.last_index + 1,
                             get_newest_index());
  };
  remove_inferred_trips(step.first_index);
  std::optional<BusResiduals> residuals = read_residuals();
  if (!residuals) {
    find_candidates_by_size(step);
    return infer_trips(step);
  }
  step.has_pickup = residuals->pickup_mw > min_pickup_share * step.size.mean_mw;
  step.is_gradual = step.kind != Kind::cleared && is_gradual(step);
  if (step.is_gradual) {
    step.candidates.clear();
    return locate_step(step, *residuals);
  }
  if (merge_reversed_steps() || detect_sag(step, *residuals)) {
    return;
  }
  find_candidates(step, *residuals);
  infer_trips(step);
  residuals = read_residuals();
  if (step.kind != Kind::cleared && is_fault(step, *residuals)) {
    return begin_fault();
  }
  // A source that loaded its lines heavily seems larger, unless the earlier flows include it.
  if (const double mw = step.size.mean_mw;
      !step.has_trip && mw > 2 * get_resolution_mw() && mw < step.supply_mw &&
      residuals->drawn_mva.real().maxCoeff() > max_flow_share * mw) {
    const BalanceContext context = recorder_.get_context();
    residuals =
        compute_residuals(context, step.before_index, step.last_index + 1, get_newest_index(),
                          place_source(context, step.before_index, *residuals, mw));
  }
  locate_step(step, *residuals);
}

/// Returns whether it has given the newest step a resistance. That takes half of a sample period on
/// a large grid, so it is measured only if the step's size depends on it: at once, and again when
/// the loads have settled from the jump.
bool DeficitEstimator::measure_resistance() {
  PowerStep& step = steps_.back();
  const bool is_due =
      !step.resistance || get_newest_index() == step.first_index + schedule_.jump_count + 1;
  if (!is_due || !step.likely_bus || step.follows_fault || step.is_gradual ||
      step.kind == Kind::gap || step.size.mean_mw < 2 * get_resolution_mw() ||
      std::abs(result_.loss_falls_mw.back()) < min_loss_fall_share * step.size.mean_mw) {
    return false;
  }
  const auto resistance = measure_line_resistance(recorder_.get_context(), step);
  step.resistance = resistance ? resistance : step.resistance;
  return resistance.has_value();
}

/// The size of `step`, and the outputs of the units that have tripped with it or since.
double DeficitEstimator::sum_moved_mw(const PowerStep& step) const {
  double moved_mw = std::abs(step.size.mean_mw);
  for (const TrippedUnit& trip : trips_) {
    if (trip.index > step.before_index - schedule_.jump_count) {
      moved_mw += std::abs(trip.output.mean_mw);
    }
  }
  return moved_mw;
}

void DeficitEstimator::locate_step(PowerStep& step, const BusResiduals& residuals) const {
  const double moved_mw = sum_moved_mw(step);
  Eigen::Index bus = 0;
  const double size_mw = std::abs(step.size.mean_mw);
  Eigen::VectorXd flows_mw = std::copysign(1.0, step.size.mean_mw) *
                             remove_open_line_flows(recorder_.get_context(), residuals,
                                                    step.before_index, step.last_index + 1);
  const double flow_mw = flows_mw.maxCoeff(&bus);
  const BalanceSample& before = *find_by_index(recorder_.get_history(), step.before_index);
  const bool may_hide_line =
      step.kind == Kind::cleared && has_hidden_fault(recorder_.get_history(), step, residuals);
  // A line that is open after a fault has probably cleared it, whatever it carried before.
  const Eigen::VectorXd line_flows_mw =
      step.kind == Kind::cleared ? residuals.drawn_mva.real() : flows_mw;
  step.has_switched_line =
      may_hide_line || (-line_flows_mw.minCoeff() >
                            std::max(moved_mw, max_other_flow_share * line_flows_mw.maxCoeff()) &&
                        line_flows_mw.maxCoeff() > max_flow_share * moved_mw);
  step.source_shares = list_source_shares(flows_mw, step.size.mean_mw);
  flows_mw[bus] = 0;
  const bool is_located =
      flow_mw > min_flow_share * size_mw &&
      (flow_mw > min_small_flow_share * get_resolution_mw() || size_mw < get_resolution_mw()) &&
      flow_mw < max_flow_share * size_mw &&
      flows_mw.maxCoeff() < max_other_flow_share * (flow_mw + moved_mw - size_mw);
  const auto source_bus = static_cast<Eigen::Index>(
      find_source_bus(recorder_.get_context(), step, residuals.list_zone(bus)));
  if (flow_mw > min_flow_share / 2 * size_mw) {
    step.likely_bus = source_bus;
  }
  // A trip has a jump of phase, and the drift of a model has none.
  step.may_be_trip = false;
  for (std::size_t unit = 0; is_located && !step.is_gradual && unit < grid_->units.size(); ++unit) {
    step.may_be_trip |= std::cmp_equal(residuals.zones[to_index(grid_->units[unit].bus)], bus) &&
                        !recorder_.get_units().is_metered(recorder_.get_history().back(), unit);
  }
  step.zone = is_located ? residuals.list_zone(bus) : std::vector<std::size_t>();
  if (step.kind != Kind::cleared) {
    step.kind = is_located ? Kind::located : Kind::unlocated;
  }
  const double other_supply_mw =
      -sum_injections_mva(recorder_.get_context(), before).real().sum() - size_mw;
  const bool is_source = !step.has_trip && step.size.mean_mw > 0 && flow_mw > get_resolution_mw() &&
                         flows_mw.maxCoeff() < max_other_flow_share * flow_mw;
  step.has_other_supply = other_supply_mw > get_resolution_mw();
  step.site_mw = is_source && step.has_other_supply
                     ? estimate_site_mw(recorder_.get_context(), step, source_bus,
                                        is_located ? size_mw : flow_mw, other_supply_mw)
                     : 0;
  step.source = is_source ? test_source_flows(recorder_.get_context(), step, source_bus)
                          : SourceEvidence::unknown;
  step.may_return = find_lowest_voltage_pu(recorder_.get_history(), step) < fault_voltage_ratio;
}

/// The third difference of the modelled rotors' power at sample `index`, or NaN after a gap. That
/// of a jump is about its own size, and that of an oscillation of 3 Hz is a fifteenth of its
/// amplitude.
double DeficitEstimator::measure_abruptness_mw(SampleIndex index) const {
  const int stride = std::max(1, schedule_.jump_count - 2);
  const SampleIndex first = index - 3 * stride;
  double sum_mw = 0;
  for (SampleIndex next = first; const int weight : {-1, 3, -3, 1}) {
    const BalanceSample* sample =
        find_by_index(recorder_.get_history(), std::exchange(next, next + stride));
    if (sample == nullptr) {
      return std::nan("");
    }
    for (std::size_t unit = 0; unit < sample->units.size(); ++unit) {
      if (recorder_.get_units().is_online(unit, first)) {
        sum_mw += weight * sample->units[unit].model.inertial_mw;
      }
    }
  }
  return std::abs(sum_mw);
}

/// A fault, a gap or an oscillation can leave the balance too uncertain to show a step, but a model
/// with a wrong state still answers a jump of phase.
bool DeficitEstimator::has_hidden_jump() const {
  const BalanceHistory& history = recorder_.get_history();
  const BalanceSample& newest = history.back();
  double upset_mw = 0;
  for (std::size_t unit = 0; unit < newest.units.size(); ++unit) {
    if (recorder_.get_units().get_output(newest, unit).source > UnitOutput::Source::meter) {
      upset_mw += newest.units[unit].upset_mw;
    }
  }
  const BalanceSample& earlier = *std::ranges::lower_bound(
      history, newest.index - 2 * schedule_.jump_count, {}, &BalanceSample::index);
  return (upset_mw > get_resolution_mw() / 2 || has_oscillation()) && !may_open_unread_ &&
         earlier.tabled_mw - newest.tabled_mw < get_resolution_mw() / 2 &&
         earlier.is_missing == newest.is_missing &&
         measure_abruptness_mw(newest.index) >
             get_resolution_mw() + upset_abruptness_share * upset_mw;
}

/// Only the playback oscillates, so a step that meters measure is never gradual.
bool DeficitEstimator::is_gradual(const PowerStep& step) const {
  const BalanceHistory& history = recorder_.get_history();
  const double min_size_mw = std::abs(step.size.mean_mw) - 2 * step.size.sigma_mw;
  // Two jumps in close succession are smooth too, but an oscillation moves by at most twice the
  // amplitude that it has had.
  double amplitude_mw = get_resolution_mw();
  for (const UnitValues& values : find_by_index(history, step.before_index)->units) {
    amplitude_mw += values.swing_mw;
  }
  if (min_size_mw > 2 * amplitude_mw) {
    return false;
  }
  for (SampleIndex index = step.first_index; index <= step.last_index + 1; ++index) {
    if (!(measure_abruptness_mw(index) < min_pickup_share * min_size_mw)) {
      return false;
    }
  }
  return recorder_.get_units().has_models(history.back()) &&
         compute_phasor_changes(history, step.before_index, step.last_index + 1)
                 .real()
                 .cwiseAbs()
                 .maxCoeff() < min_dip_pu;
}

/// The gradual steps that an oscillation explains were none.
void DeficitEstimator::review_oscillation() {
  const SampleIndex newest = get_newest_index();
  if (newest % oscillation_period_count != 0 ||
      (!steps_.empty() && !steps_.back().is_gradual &&
       newest - steps_.back().last_index <= location_count)) {
    return;
  }
  if (const std::optional<SampleIndex> first =
          fitter_.update_oscillation(recorder_.get_context(), steps_)) {
    std::erase_if(steps_, [&](const PowerStep& step) {
      return step.may_be_oscillation() && step.last_index >= *first;
    });
    fit_steps();
  }
}

}  // namespace zomara
