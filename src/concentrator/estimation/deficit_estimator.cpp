#include "concentrator/estimation/deficit_estimator.hpp"

#include <ranges>

namespace zomara {
namespace {

using Kind = PowerStep::Kind;

/// Noise passes this about once in a day of samples.
constexpr double detection_sigmas = 5.3;

/// A sample with a larger innovation belongs to the step that follows it.
constexpr double onset_sigmas = 2.5;

/// Three times the step of a tap changer.
constexpr double min_dip_pu = 0.03;

/// Telemetry has confirmed or refuted any trip by then.
constexpr int final_count = count_samples(4s);

/// Load that has dropped can return after this long.
constexpr int retention_count = count_samples(50s);

/// The flows are read over this many samples after a jump. Later, swings dominate them.
constexpr int location_count = 6;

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

/// Falling voltage relieves at most two thirds of a step, and the rotors give the rest.
constexpr double min_pickup_share = 0.2;

/// Voltage relief and governors hide at most the rest of the fall that a loss causes.
constexpr double min_fall_share = 0.25;

/// A fault has cleared once its bus has regained this share of its dip.
constexpr double cleared_share = 0.5;

/// The unmetered generation is at most this many standard deviations above its estimate.
constexpr double supply_sigmas = 3;

/// The level shows a source less the line losses that it causes, which leave at least this share.
constexpr double min_delivered_share = 0.7;

}  // namespace

DeficitEstimator::DeficitEstimator(const Grid& grid, const SystemOptions& options)
    : grid_(&grid), options_(options), schedule_(options), recorder_(grid, options) {}

void DeficitEstimator::set_model(const wire::GridModel& model) {
  if (model.units_size() == std::ssize(grid_->units) &&
      model.bus_load_mw_size() == std::ssize(grid_->buses) &&
      (!model_ || model.id() != model_->id())) {
    model_ = model;
    swing_model_.reset();
    update_models();
  }
}

void DeficitEstimator::set_header(const wire::TableHeader& header) {
  header_ = header;
  update_models();
}

void DeficitEstimator::update_models() {
  if (!model_ || header_.orders_size() == 0) {
    return;
  }
  const std::vector<UnitStates::State> previous_states = states_.get_states();
  states_.apply_header(*model_, header_);
  const std::vector<UnitStates::State>& states = states_.get_states();
  if (!swing_model_ ||
      !std::ranges::equal(states, previous_states, {}, &UnitStates::State::is_online,
                          &UnitStates::State::is_online)) {
    std::vector<bool> is_online;
    std::ranges::transform(states, std::back_inserter(is_online), &UnitStates::State::is_online);
    recorder_.set_model(*model_, is_online);
  }
  recorder_.apply_telemetry(states_);
  swing_model_.emplace(*model_, states_, options_, header_.load_mw());
  if (!recorder_.get_history().empty()) {
    apply_unit_status();
  }
  for (const TrippedUnit& trip : trips_) {
    if (states[trip.unit].is_online &&
        !recorder_.get_units().is_online(trip.unit, get_newest_index())) {
      swing_model_->set_trip(trip.unit, trip.index);
    }
  }
}

double DeficitEstimator::get_resolution_mw() const {
  return std::min(ShedSchedule::min_loss_mw, swing_model_->get_largest_rating_mw() / 20);
}

void DeficitEstimator::fit_steps() {
  result_ = fitter_.fit_steps(recorder_.get_context(), steps_);
  for (std::size_t index = result_.first_step; index < steps_.size(); ++index) {
    PowerStep& step = steps_[index];
    const auto jump = static_cast<Eigen::Index>(index - result_.first_step);
    if (!step.is_final) {
      step.size = result_.fit.sum_jumps(jump, jump + 1);
      const PowerEstimate& level = result_.fit.earlier_levels[jump];
      step.supply_mw = supply_sigmas * level.sigma_mw -
                       level.mean_mw / (level.mean_mw < 0 ? min_delivered_share : 1);
    }
  }
}

PowerEstimate DeficitEstimator::sum_steps(std::size_t first, std::size_t end) const {
  PowerEstimate sum;
  for (; first < end && steps_[first].is_final; ++first) {
    sum = {sum.mean_mw + steps_[first].size.mean_mw,
           std::max(sum.sigma_mw, steps_[first].size.sigma_mw)};
  }
  const PowerEstimate rest =
      first < end ? result_.fit.sum_jumps(static_cast<Eigen::Index>(first - result_.first_step),
                                          static_cast<Eigen::Index>(end - result_.first_step))
                  : PowerEstimate{};
  return {sum.mean_mw + rest.mean_mw, std::hypot(sum.sigma_mw, rest.sigma_mw)};
}

/// The means over the `count` samples until `last`.
DeficitEstimator::Response DeficitEstimator::measure_response(SampleIndex last, int count) const {
  Response response;
  for (SampleIndex index = last - count + 1; index <= last; ++index) {
    const BalanceSample* sample = find_by_index(recorder_.get_history(), index);
    if (sample == nullptr) {
      continue;
    }
    response.relief_mw += (sample->tabled_mw - sample->loads_mw.sum()) / count;
    for (std::size_t unit = 0; unit < sample->units.size(); ++unit) {
      if (recorder_.get_units().is_online(unit, index)) {
        response.inertial_mw += sample->units[unit].get_inertial_mw() / count;
        response.governor_mw += sample->units[unit].model.governor_mw / count;
      }
    }
  }
  return response;
}

double DeficitEstimator::measure_earlier_imbalance_mw(SampleIndex index) const {
  const Response response = measure_response(index - schedule_.jump_count, count_samples(500ms));
  return response.inertial_mw + response.governor_mw;
}

/// Buses swing against the rotors, and a fault upsets the playback, so both must show the fall.
double DeficitEstimator::measure_imbalance_mw(int count) const {
  const SampleIndex now = get_newest_index();
  const Response response = measure_response(now, count);
  const double fall_mw = swing_model_->get_inertia(now) *
                         get_trace().get_means().find_fall_hz_per_s(now - count, now).value_or(0);
  const bool is_playback_valid =
      find_by_index(recorder_.get_history(), now - count - count_samples(1s)) != nullptr;
  return (is_playback_valid ? std::min(response.inertial_mw, fall_mw) : fall_mw) +
         response.governor_mw + response.relief_mw;
}

/// A fault accelerates the machines, so a fall counts only from nominal frequency or below.
bool DeficitEstimator::has_frequency_fallen(SampleIndex before_index, double mw) const {
  const SampleIndex now = get_newest_index();
  const double elapsed_s = std::min(to_seconds((now - before_index - 2) * sample_period), 1.0);
  const double earlier_hz =
      get_trace()
          .get_means()
          .find_median(&TracePoint::deviation_hz, before_index - 4, before_index)
          .value_or(0);
  return (std::min(earlier_hz, schedule_.surplus_hz / 2) -
          get_trace().get_sustained_deviation_hz()) *
             swing_model_->get_inertia(now) >
         min_fall_share * mw * elapsed_s;
}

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
bool DeficitEstimator::detect_step() {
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
  if (is_detected) {
    begin_step(Kind::unlocated, newest - onset_age);
  }
  return is_detected;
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
  step.has_pickup = residuals->pickup_mw > min_pickup_share * step.size.mean_mw;
  infer_trips(step, *residuals);
  residuals = step.has_trip ? read_residuals() : residuals;
  double moved_mw = std::abs(step.size.mean_mw);
  double unknown_mvar = model_mvar_error_share * residuals->modelled_mvar;
  for (const TrippedUnit& trip : trips_) {
    if (trip.index > step.before_index - schedule_.jump_count) {
      moved_mw += std::abs(trip.output.mean_mw);
      unknown_mvar += trip.is_inferred ? grid_->units[trip.unit].rating_mva / 4 : 0;
    }
  }
  Eigen::Index bus = 0;
  const double load_mw = swing_model_->get_load_mw();
  const bool absorbs_mvar =
      residuals->drawn_mva.imag().maxCoeff(&bus) >
      max_step_mvar_share * moved_mw + max_load_mvar_share * load_mw + unknown_mvar;
  // On a small grid, a fault lowers every voltage alike.
  const Trace& means = get_trace().get_means();
  const bool has_dip = means.get_point(step.before_index).voltage_pu -
                           means.get_point(step.last_index + 1).voltage_pu >
                       min_dip_pu + max_dip_pu_per_load * moved_mw / load_mw;
  if (step.kind != Kind::cleared && (absorbs_mvar || has_dip)) {
    return begin_fault(residuals->list_zone(bus));
  }
  const double size_mw = std::abs(step.size.mean_mw);
  Eigen::VectorXd flows_mw = std::copysign(1.0, step.size.mean_mw) * residuals->drawn_mva.real();
  const double flow_mw = flows_mw.maxCoeff(&bus);
  flows_mw[bus] = 0;
  const bool is_located =
      flow_mw > min_flow_share * size_mw &&
      (flow_mw > 0.9 * get_resolution_mw() || size_mw < get_resolution_mw()) &&
      flow_mw < max_flow_share * size_mw &&
      flows_mw.maxCoeff() < max_other_flow_share * (flow_mw + moved_mw - size_mw);
  if (flow_mw > min_flow_share / 2 * size_mw) {
    step.likely_bus = bus;
  }
  step.may_be_trip =
      is_located &&
      std::ranges::any_of(
          std::views::iota(std::size_t{0}, grid_->units.size()), [&](std::size_t unit) {
            return residuals->zones[to_index(grid_->units[unit].bus)] ==
                       static_cast<std::size_t>(bus) &&
                   !recorder_.get_units().is_metered(recorder_.get_history().back(), unit);
          });
  step.zone = is_located ? residuals->list_zone(bus) : std::vector<std::size_t>();
  if (step.kind != Kind::cleared) {
    step.kind = is_located ? Kind::located : Kind::unlocated;
  }
  double lowest_pu = 1;
  for (SampleIndex index = step.first_index; index <= step.last_index + 1; ++index) {
    const BalanceSample* sample = find_by_index(recorder_.get_history(), index);
    for (Eigen::Index member = 0; sample != nullptr && member < sample->voltages_pu.size();
         ++member) {
      if (!is_located || residuals->zones[member] == step.zone.front()) {
        lowest_pu = std::min(lowest_pu, sample->voltages_pu[member]);
      }
    }
  }
  step.may_return = lowest_pu < fault_voltage_ratio;
}

/// The newest step is a fault in `zone`. It may have spoiled the few samples of the step before.
void DeficitEstimator::begin_fault(std::vector<std::size_t> zone) {
  remove_inferred_trips(steps_.back().first_index);
  if (steps_.size() > 1 &&
      steps_.back().before_index - steps_.end()[-2].last_index < schedule_.jump_count) {
    steps_.pop_back();
  }
  steps_.back().kind = Kind::fault;
  steps_.back().follows_fault = true;
  steps_.back().last_index = get_newest_index();
  steps_.back().zone.clear();
  fault_zone_ = std::move(zone);
}

/// Extends the fault's step until its clearing has left the phasor filter.
void DeficitEstimator::track_fault(PowerStep& step) {
  const BalanceHistory& history = recorder_.get_history();
  const BalanceSample& newest = history.back();
  const auto get_voltage_pu = [&](SampleIndex index) {
    const BalanceSample* sample = find_by_index(history, index);
    double voltage_pu = sample == nullptr ? 0 : std::numeric_limits<double>::max();
    for (const std::size_t bus : fault_zone_) {
      voltage_pu = sample == nullptr
                       ? 0
                       : std::min(voltage_pu, sample->voltages_pu[static_cast<Eigen::Index>(bus)]);
    }
    return voltage_pu;
  };
  const double earlier_pu = get_voltage_pu(newest.index - 2);
  const double rise_pu = get_voltage_pu(newest.index) - earlier_pu;
  const double dip_pu = get_voltage_pu(step.before_index) - earlier_pu;
  step.last_index = newest.index;
  if ((rise_pu > min_dip_pu / 2 && rise_pu > cleared_share * dip_pu) ||
      newest.index - step.first_index > ShedSchedule::max_fault_count) {
    step.kind = Kind::cleared;
    step.last_index = newest.index + schedule_.jump_count - 2;
  }
}

void DeficitEstimator::set_unread_load(double mw) {
  const bool is_settled = !steps_.empty() && steps_.back().last_index + 2 < get_newest_index();
  if (mw > 0 && !may_open_unread_ && (steps_.empty() || is_settled)) {
    begin_step(Kind::unread, get_newest_index() + 1);
    steps_.back().last_index = steps_.back().before_index;
    fit_steps();
    may_open_unread_ = true;
  }
  may_open_unread_ &= mw > 0;
  if (may_open_unread_) {
    fitter_.set_unread_load(get_newest_index() + 1, mw);
  }
}

void DeficitEstimator::add_frame(GridFrame frame) {
  const BalanceHistory& history = recorder_.get_history();
  const SampleIndex newest = frame.buses.index;
  if (!history.empty() && newest - history.back().index > max_outage_count) {
    recorder_.clear_history();
    steps_.clear();
    trips_.clear();
    claims_.clear();
  }
  const SampleIndex missing_count = history.empty() ? 0 : newest - history.back().index - 1;
  const bool is_reread = std::abs(frame.reread_mw) > 0;
  const bool is_upset = is_in_fault() || (!steps_.empty() && steps_.back().kind == Kind::cleared &&
                                          newest <= steps_.back().last_index + 1);
  const bool has_undervoltage = std::ranges::any_of(
      frame.buses.voltages_pu,
      [this](float voltage_pu) { return voltage_pu < options_.undervoltage_pu; });
  if (!recorder_.add_frame(std::move(frame), is_upset)) {
    has_skipped_frame_ |= has_undervoltage;
    return;
  }
  const bool was_dark = std::exchange(has_skipped_frame_, false);
  while (!steps_.empty() && newest - steps_.front().first_index > retention_count) {
    steps_.pop_front();
  }
  std::erase_if(trips_,
                [&](const TrippedUnit& trip) { return newest - trip.index > retention_count; });
  for (PowerStep& step : steps_) {
    step.is_final |= newest - step.last_index > final_count ||
                     step.before_index < history.front().index + schedule_.jump_count;
  }
  const bool is_settled = steps_.empty() || steps_.back().last_index + 1 < newest - missing_count;
  if (is_in_fault()) {
    track_fault(steps_.back());
  } else if (missing_count >= ShedSchedule::min_outage_count || was_dark) {
    if (is_settled) {
      begin_step(Kind::gap, newest - missing_count);
    }
    steps_.back().kind = was_dark ? Kind::cleared : steps_.back().kind;
    steps_.back().follows_fault |= was_dark;
    steps_.back().last_index = newest + schedule_.jump_count - 1;
  } else if (is_reread && is_settled) {
    begin_step(Kind::unread, newest);
  }
  fit_steps();
  if (!is_in_fault() && detect_step()) {
    fit_steps();
  }
  check_claims();
  if (!steps_.empty()) {
    PowerStep& step = steps_.back();
    const SampleIndex age = newest - step.last_index;
    if (age > 0 && age <= location_count && !step.has_certain_trip && step.kind != Kind::gap &&
        step.kind != Kind::unread) {
      classify_step(step);
      fit_steps();
    }
  }
}

}  // namespace zomara
