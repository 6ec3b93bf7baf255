#include "concentrator/estimation/deficit_estimator.hpp"

#include "common/core/promises.hpp"

namespace zomara {
namespace {

using Kind = PowerStep::Kind;

/// Telemetry has confirmed or refuted any trip by then.
constexpr int final_count = count_samples(4s);

/// Load that has dropped can return after this long.
constexpr int retention_count = count_samples(50s);

/// A smaller drift, as a share of the resolution, is within that of the level itself.
constexpr double min_unread_drift_share = 0.02;

/// Voltage relief and governors hide at most the rest of the fall that a loss causes.
constexpr double min_fall_share = 0.25;

/// The errors of inertia and of a size, and swings, add less than this to it.
constexpr double max_fall_share = 2;

/// Governors then take over, but until then the fall outgrows the wander of frequency.
constexpr double max_fall_time_s = 1.5;

/// By this many samples after a fault, a loss in it has lowered frequency.
constexpr int refutation_count = count_samples(2500ms);

/// The median slope of this many samples outlasts a jump of phase.
constexpr int fall_count = count_samples(240ms);

/// Each fit leaves under a third of the error of the one before, as `min_delivered_share` implies.
constexpr int max_fit_count = 3;

/// The unmetered generation is at most this many standard deviations above its estimate.
constexpr double supply_sigmas = 3;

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
  const UnitStates previous_states = states_;
  states_.apply_header(*model_, header_);
  const std::vector<UnitStates::State>& states = states_.get_states();
  if (!swing_model_ ||
      !std::ranges::equal(states, previous_states.get_states(), {}, &UnitStates::State::is_online,
                          &UnitStates::State::is_online)) {
    std::vector<bool> is_online;
    std::ranges::transform(states, std::back_inserter(is_online), &UnitStates::State::is_online);
    recorder_.set_model(*model_, is_online);
  }
  recorder_.apply_telemetry(states_);
  swing_model_.emplace(*model_, states_, options_, header_.load_mw());
  if (!recorder_.get_history().empty()) {
    apply_unit_status(previous_states);
  }
  for (std::uint32_t unit = 0; unit < states.size(); ++unit) {
    const SampleIndex trip_index = recorder_.get_units().get_trip_index(unit);
    if (states[unit].is_online && trip_index <= get_newest_index()) {
      swing_model_->set_trip(unit, trip_index);
    }
  }
}

bool DeficitEstimator::is_unit_armed(std::size_t unit) const {
  const Duration age = to_sample_time(get_newest_index()) - to_grid_time(header_.planned_ns());
  return to_seconds(age) < table_max_age_s &&
         std::ranges::binary_search(header_.armed_units(), unit);
}

double DeficitEstimator::get_resolution_mw() const {
  return std::min(ShedSchedule::min_loss_mw, swing_model_->get_largest_rating_mw() / 20);
}

/// The line losses of a fit follow from the sizes of the one before, so it is repeated until those
/// agree.
void DeficitEstimator::fit_steps() {
  for (int count = 1; !update_sizes() && count < max_fit_count; ++count) {
  }
}

/// Returns whether each step with a bus has kept its size.
bool DeficitEstimator::update_sizes() {
  result_ = fitter_.fit_steps(recorder_.get_context(), steps_);
  bool has_converged = true;
  for (std::size_t index = result_.first_step; index < steps_.size(); ++index) {
    PowerStep& step = steps_[index];
    const auto jump = static_cast<Eigen::Index>(index - result_.first_step);
    if (!step.is_final) {
      const double previous_mw = step.size.mean_mw;
      step.size = result_.fit.sum_jumps(jump, jump + 1);
      has_converged &= !step.likely_bus || step.has_trip ||
                       std::abs(step.size.mean_mw - previous_mw) <
                           std::max(get_resolution_mw(), source_change_share * previous_mw);
      correct_outputs(step, result_.prior_sigmas_mw[jump]);
    }
    // With a bus, the level includes the line losses of the step's own source. A bound from that
    // level would grow with the size that it is to bound.
    if (!step.is_final && !step.likely_bus) {
      const PowerEstimate& level = result_.fit.earlier_levels[jump];
      step.supply_mw = supply_sigmas * level.sigma_mw -
                       level.mean_mw / (level.mean_mw < 0 ? min_delivered_share : 1);
      if (follows_split(step.first_index, ShedSchedule::incident_count)) {
        step.supply_mw = std::min(step.supply_mw, steps_.front().supply_mw);
      }
      // Faults and pole slips spoil the level, and start no generation.
      std::size_t first = index;
      while (first > 0 && steps_[first].first_index - steps_[first - 1].last_index <
                              ShedSchedule::lasting_loss_count) {
        --first;
      }
      if (step.follows_fault) {
        step.supply_mw = std::min(step.supply_mw, steps_[first].supply_mw);
      }
    }
  }
  return has_converged;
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

double DeficitEstimator::measure_deviation_hz(SampleIndex last) const {
  return get_trace().get_means().find_median(&TracePoint::deviation_hz, last - 4, last).value_or(0);
}

/// A fault accelerates the machines, so a fall counts only from nominal frequency or below. A
/// resistive one slows them more than the loss would, and a fall then counts from its clearing.
bool DeficitEstimator::has_frequency_fallen(SampleIndex before_index, double mw,
                                            SampleIndex last) const {
  const double inertia = swing_model_->get_inertia(last);
  double highest_hz = schedule_.surplus_hz / 2;
  for (const PowerStep& step : steps_) {
    if (step.kind != Kind::cleared || step.last_index <= before_index || step.first_index > last) {
      continue;
    }
    highest_hz = 0;
    const SampleIndex end = std::min(step.last_index + schedule_.jump_count, last);
    if (inertia * (measure_deviation_hz(step.before_index) - measure_deviation_hz(end)) >
        max_fall_share * mw * to_seconds((end - step.before_index) * sample_period)) {
      before_index = end;
    }
  }
  const double elapsed_s =
      std::min(to_seconds((last - before_index - 2) * sample_period), max_fall_time_s);
  return elapsed_s > 0 && (std::min(measure_deviation_hz(before_index), highest_hz) -
                           get_trace().find_sustained_deviation_hz(last)) *
                                  inertia >
                              min_fall_share * mw * elapsed_s;
}

bool DeficitEstimator::has_imbalance(double mw) const {
  return measure_imbalance_mw(fall_count) > mw / 2;
}

/// Phasors that recover slowly from a fault leave a step that fades with no further jump. It would
/// stay in the account until frequency fell for another reason.
void DeficitEstimator::refute_steps() {
  const SampleIndex now = get_newest_index();
  for (PowerStep& step : steps_) {
    if (step.kind != Kind::cleared || step.has_trip || step.is_final ||
        now - step.last_index < refutation_count) {
      continue;
    }
    double lowest_hz = std::numeric_limits<double>::max();
    for (SampleIndex index = step.last_index + refutation_count; index > step.last_index + 4;
         index -= 5) {
      lowest_hz = std::min(lowest_hz, measure_deviation_hz(index));
    }
    // Generation that has returned has stopped the fall.
    const bool has_later_step = std::ranges::any_of(steps_, [&](const PowerStep& later) {
      return later.first_index > step.first_index &&
             later.first_index - step.last_index < ShedSchedule::lasting_loss_count &&
             later.size.mean_mw < -step.size.mean_mw / 4;
    });
    step.is_refuted =
        step.size.mean_mw > 0 && !has_later_step &&
        (measure_deviation_hz(step.before_index) - lowest_hz) * swing_model_->get_inertia(now) <
            min_fall_share * max_fall_time_s * step.size.mean_mw;
  }
}

bool DeficitEstimator::is_frequency_falling(double mw) const {
  const SampleIndex now = get_newest_index();
  return swing_model_->get_inertia(now) *
             get_trace().get_means().find_fall_hz_per_s(now - fall_count, now).value_or(0) >
         min_fall_share * mw;
}

void DeficitEstimator::set_unread_load(const UnreadLoad& load) {
  if (load.drift_mw < min_unread_drift_share * get_resolution_mw()) {
    may_open_unread_ = false;
    return;
  }
  const SampleIndex newest = get_newest_index();
  if (steps_.empty() || steps_.back().kind != Kind::unread || steps_.back().is_final) {
    // A round's first openings follow its step closely. A further step is classified first.
    if (!steps_.empty() &&
        newest - steps_.back().last_index < (may_open_unread_ ? location_count : 3)) {
      return;
    }
    begin_step(Kind::unread, newest + 1);
    steps_.back().last_index = steps_.back().before_index;
    fit_steps();
  }
  may_open_unread_ = true;
  fitter_.set_unread_load(newest + 1, load);
}

void DeficitEstimator::continue_from(const DeficitEstimator& parent,
                                     std::vector<GridFrame> frames) {
  const auto copy_units = [&] {
    for (std::size_t unit = 0; unit < grid_->units.size(); ++unit) {
      if (states_.get_states()[unit].is_online && parent.states_.get_states()[unit].is_online) {
        recorder_.get_units().copy_unit(parent.recorder_.get_units(), unit);
      }
    }
  };
  copy_units();
  for (GridFrame& frame : frames) {
    const bool is_upset = std::ranges::any_of(parent.steps_, [&](const PowerStep& step) {
      return (step.kind == Kind::fault || step.kind == Kind::cleared) &&
             step.first_index <= frame.buses.index && frame.buses.index <= step.last_index + 1;
    });
    recorder_.add_frame(std::move(frame), is_upset);
  }
  // The parent's findings had the whole context, so they replace any of the frames alone.
  copy_units();
  for (const TrippedUnit& trip : parent.trips_) {
    swing_model_->set_trip(trip.unit, trip.index);
  }
}

void DeficitEstimator::add_split(PowerStep step) {
  step.kind = Kind::split;
  // No earlier sample balances, because the tie lines were closed.
  step.before_index = recorder_.get_history().front().index - 1;
  step.last_index = get_newest_index() - 1;
  step.may_return = false;
  step.is_final = true;
  steps_.push_back(std::move(step));
  fit_steps();
}

bool DeficitEstimator::follows_split(SampleIndex index, int count) const {
  return !steps_.empty() && steps_.front().kind == Kind::split &&
         index - steps_.front().last_index <= count;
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
  std::ranges::copy(frame.rereads, std::back_inserter(rereads_));
  std::erase_if(rereads_,
                [&](const Reread& reread) { return newest - reread.index > retention_count; });
  // A split and its shed move a small island's machines as far as a fault does.
  const bool is_upset = follows_split(newest, ShedSchedule::lasting_loss_count) || is_in_fault() ||
                        (!steps_.empty() && steps_.back().kind == Kind::cleared &&
                         newest <= steps_.back().last_index + 1);
  if (!recorder_.add_frame(std::move(frame), is_upset)) {
    return;
  }
  while (!steps_.empty() && newest - steps_.front().first_index > retention_count) {
    steps_.pop_front();
  }
  std::erase_if(trips_,
                [&](const TrippedUnit& trip) { return newest - trip.index > retention_count; });
  // A step stays open with one that closely follows it, because their errors cancel.
  SampleIndex open_index = std::numeric_limits<SampleIndex>::max();
  for (auto step = steps_.rbegin(); step != steps_.rend(); ++step) {
    const SampleIndex age = newest - step->last_index;
    const bool is_linked = open_index - step->last_index < ShedSchedule::max_fault_count;
    step->is_final |= age > (is_linked ? 2 : 1) * final_count ||
                      step->before_index < history.front().index + schedule_.jump_count;
    open_index = step->is_final ? open_index : step->before_index;
  }
  const bool is_settled = steps_.empty() || steps_.back().last_index + 1 < newest - missing_count;
  if (is_in_fault()) {
    track_fault(steps_.back());
  } else if (missing_count >= ShedSchedule::min_outage_count) {
    if (is_settled) {
      begin_step(Kind::gap, newest - missing_count);
    }
    steps_.back().last_index = newest + schedule_.jump_count - 1;
    gap_end_index_ = newest;
  }
  if (!steps_.empty() && steps_.back().kind == Kind::gap &&
      newest == gap_end_index_ + schedule_.jump_count - 1) {
    recorder_.revise_gap(steps_.back().before_index, schedule_.jump_count - 1);
  }
  replay_fault();
  fit_steps();
  if (const std::optional<SampleIndex> onset = is_in_fault() ? std::nullopt : detect_step()) {
    // The few samples between a clearing and a step cannot size each of them.
    if (!steps_.empty() && steps_.back().kind == Kind::cleared &&
        *onset - clearing_index_ <= 2 * schedule_.jump_count) {
      steps_.back().last_index = *onset + schedule_.jump_count - 2;
      replay_fault();
    } else if (!steps_.empty() && steps_.back().kind == Kind::gap &&
               *onset - steps_.back().last_index <= 2) {
      steps_.back().last_index = *onset + schedule_.jump_count - 2;
    } else if (!extend_trip_step(*onset)) {
      begin_step(Kind::unlocated, *onset);
    }
    fit_steps();
  }
  check_claims();
  if (!steps_.empty()) {
    PowerStep& step = steps_.back();
    shorten_trip_step(step);
    const SampleIndex age = newest - step.last_index;
    if (age > 0 && age <= location_count && !step.has_certain_trip && step.kind != Kind::split &&
        step.kind != Kind::unread) {
      classify_step(step);
      fit_steps();
      if (measure_resistance()) {
        fit_steps();
      }
    }
  }
  review_trips();
  review_oscillation();
  merge_unresolved_steps();
  refute_steps();
}

}  // namespace zomara
