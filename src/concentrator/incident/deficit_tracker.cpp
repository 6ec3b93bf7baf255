#include "concentrator/incident/deficit_tracker.hpp"

#include <algorithm>
#include <numeric>

#include "concentrator/incident/loss_locator.hpp"
#include "concentrator/incident/shard_roster.hpp"

namespace zomara {
namespace {

constexpr std::size_t max_model_count = 3;

/// Secondary control has absorbed a loss of load by then, so its return is a deficit.
constexpr int retention_count = count_samples(60s);

/// The power balance needs this long before a disturbance, and at least and at most this long
/// after.
constexpr int baseline_count = count_samples(1500ms);
constexpr int min_balance_count = count_samples(600ms);
constexpr int full_balance_count = count_samples(2600ms);
constexpr int max_balance_count = count_samples(4s);
constexpr int fit_period_count = count_samples(100ms);

/// The phase jump of a step moves frequency at least as far as its RoCoF does in this time.
constexpr double min_drop_s = 0.05;

/// Voltage relief can hide all but this share of a loss.
constexpr double min_fall_share = 0.2;

/// With voltage relief, a loss is rarely more than this many times the power that inertia gives.
constexpr double max_relief_ratio = 2.5;

/// The error of a loss that is computed from bus angles and nameplate reactances.
constexpr double flow_relative_sigma = 0.14;

/// The votes name a unit before its turn only if nothing smaller is nearly as likely.
constexpr double max_early_relative_sigma = 0.025;

// No trace gives a size better than the inertia is known, or than load wanders meanwhile.
constexpr double min_relative_sigma = 0.035;
constexpr double wander_share = 0.0012;

/// The weight of the size filter against the pooled votes, from their errors and their correlation.
constexpr double size_filter_weight = 0.7;

}  // namespace

DeficitTracker::DeficitTracker(const Grid& grid, const SystemOptions& options)
    : grid_(&grid), options_(options), schedule_(options), trace_(grid, options), votes_(grid) {}

void DeficitTracker::set_model(const wire::GridModel& model) {
  if (model.units_size() != std::ssize(grid_->units) ||
      model.bus_load_mw_size() != std::ssize(grid_->buses) ||
      std::ranges::count(models_, model.id(), &wire::GridModel::id) > 0) {
    return;
  }
  models_.push_front(model);
  models_.resize(std::min(models_.size(), max_model_count));
  if (is_ready() && !swing_model_) {
    set_header(wire::TableHeader(header_));
  }
}

void DeficitTracker::set_header(const wire::TableHeader& header) {
  header_ = header;
  if (!is_ready()) {
    return;
  }
  const UnitStates previous = units_;
  units_.apply_header(models_.front(), header);
  const SampleIndex telemetry_index = to_sample_index(units_.get_telemetry_time());
  for (Disturbance& disturbance : disturbances_) {
    std::optional<Explanation>& explanation = disturbance.explanation;
    if (!disturbance.is_final && explanation && explanation->unit &&
        disturbance.last_index < telemetry_index &&
        units_.get_states()[*explanation->unit].is_online) {
      set_trip(*explanation->unit, std::nullopt);
      explanation.reset();
    }
  }
  bool has_new_unit = false;
  for (std::uint32_t unit = 0; unit < previous.get_states().size(); ++unit) {
    has_new_unit |= units_.get_states()[unit].is_online && !is_online_[unit];
    if (previous.get_states()[unit].is_online && !units_.get_states()[unit].is_online) {
      confirm_trip(unit, previous);
    }
  }
  // While governors respond, the units' outputs are not their setpoints.
  const Trace& means = trace_.get_means();
  const SampleIndex now = means.get_newest_index();
  const double deviation_hz =
      means.find_median(&TracePoint::deviation_hz, now - max_balance_count, now).value_or(0);
  const bool is_steady =
      std::abs(deviation_hz) < (options_.nominal_hz - options_.steady_minimum_hz) / 4;
  if (!swing_model_ || (std::ranges::all_of(disturbances_, &Disturbance::is_final) &&
                        (is_steady || has_new_unit || now - model_index_ > retention_count))) {
    rebuild_models();
  }
}

void DeficitTracker::rebuild_models() {
  swing_model_.emplace(models_.front(), units_, options_, header_.load_mw());
  model_index_ = to_sample_index(to_grid_time(header_.planned_ns()));
  is_online_.clear();
  for (const UnitStates::State& state : units_.get_states()) {
    is_online_.push_back(state.is_online);
  }
  trace_.set_weights(models_.front(), is_online_);
  for (const Disturbance& disturbance : disturbances_) {
    if (disturbance.explanation && disturbance.explanation->unit &&
        to_sample_time(disturbance.last_index) >= units_.get_telemetry_time()) {
      set_trip(*disturbance.explanation->unit, disturbance.first_index);
    }
  }
}

void DeficitTracker::set_trip(std::uint32_t unit, std::optional<SampleIndex> index) {
  swing_model_->set_trip(unit, index);
  is_online_[unit] = !index;
  trace_.set_weights(models_.front(), is_online_);
}

/// The unit tripped between two readings. It is the disturbance of that time that fits it best.
void DeficitTracker::confirm_trip(std::uint32_t unit, const UnitStates& previous) {
  const double reading_mw = previous.get_states()[unit].output_mw;
  const auto compute_mismatch = [&](const Disturbance& disturbance) {
    if (to_sample_time(disturbance.first_index - schedule_.jump_count) >
            units_.get_telemetry_time() ||
        to_sample_time(disturbance.last_index + 2 * signature_length) <
            previous.get_telemetry_time()) {
      return std::numeric_limits<double>::infinity();
    }
    if (disturbance.explanation && disturbance.explanation->unit == unit) {
      return -1.0;
    }
    const double size_mw = disturbance.size ? disturbance.size->mean_mw : reading_mw / 2;
    return std::min(1.0, std::abs(size_mw / reading_mw - 1)) + (disturbance.explanation ? 0.5 : 0);
  };
  const auto match = std::ranges::min_element(disturbances_, {}, compute_mismatch);
  if (match == disturbances_.end() || std::isinf(compute_mismatch(*match))) {
    return add_hidden_trip(unit, previous);
  }
  set_trip(unit, match->first_index);
  const std::optional<PowerEstimate> output =
      previous.predict_output(unit, to_sample_time(match->first_index));
  if (!output || match->is_final || output->sigma_mw > output->mean_mw / 5) {
    return;
  }
  std::optional<Explanation>& explanation = match->explanation;
  const bool is_consistent =
      match->balance &&
      std::abs(match->balance->mean_mw - output->mean_mw) <
          std::min(3 * match->balance->sigma_mw + output->mean_mw / 10, output->mean_mw / 2);
  const double other_mw = explanation && explanation->unit != unit ? explanation->size.mean_mw : 0;
  if (other_mw > 0 &&
      (explanation->unit ||
       (match->balance && match->balance->mean_mw > output->mean_mw + other_mw / 2))) {
    // The trip was hidden by the openings for another loss.
    explanation->size = {explanation->size.mean_mw + output->mean_mw,
                         std::hypot(explanation->size.sigma_mw, output->sigma_mw)};
  } else if (explanation
                 ? explanation->unit != unit || output->sigma_mw < explanation->size.sigma_mw
                 : is_consistent) {
    explanation = {*output, unit};
  }
}

/// The jump of a small trip can be lost among those of openings. The power balance then checks it.
void DeficitTracker::add_hidden_trip(std::uint32_t unit, const UnitStates& previous) {
  const SampleIndex telemetry_index = to_sample_index(units_.get_telemetry_time());
  const auto later = openings_.upper_bound(telemetry_index);
  const SampleIndex index = later == openings_.begin() ? 0 : std::prev(later)->first;
  const bool is_hidden = !disturbances_.empty() && index > disturbances_.back().last_index &&
                         to_sample_time(index + transient_count) > previous.get_telemetry_time();
  const std::optional<PowerEstimate> output = previous.predict_output(unit, to_sample_time(index));
  set_trip(unit, is_hidden ? index : telemetry_index);
  if (is_hidden && output && output->sigma_mw < output->mean_mw / 5) {
    disturbances_.push_back({index, index, Explanation{*output, unit}});
  }
}

void DeficitTracker::add_vote(BusId bus, const wire::LossVote& vote) {
  votes_.add_vote(bus, vote);
  has_new_evidence_ = true;
}

/// Openings only raise frequency, so among their jumps a loss shows as a sudden new minimum.
bool DeficitTracker::has_dropped(SampleIndex index) const {
  if (index - get_last_shed_index() > transient_count || disturbances_.empty() ||
      index - disturbances_.back().last_index <= transient_count + schedule_.jump_count) {
    return false;
  }
  const Trace& means = trace_.get_means();
  const double fall_hz =
      std::max(0.0, means.find_fall_hz_per_s(index - transient_count, index - 1).value_or(0)) *
      to_seconds(sample_period);
  const double threshold_hz =
      min_drop_s *
      std::max(sum_automatic_mw(index - transient_count), 2 * ShedSchedule::min_loss_mw) /
      swing_model_->get_inertia(index);
  for (int age = 1; age <= transient_count; ++age) {
    if (!(means.get_point(index).deviation_hz <
          means.get_point(index - age).deviation_hz - age * fall_hz - threshold_hz)) {
      return false;
    }
  }
  return true;
}

void DeficitTracker::add_frame(BusFrame frame) {
  const SampleIndex index = frame.index;
  const SampleIndex earliest_index = trace_.get_means().get_newest_index() + 1;
  if (!trace_.add_frame(std::move(frame))) {
    return;
  }
  has_new_evidence_ = true;
  while (!disturbances_.empty() && index - disturbances_.front().last_index > retention_count) {
    disturbances_.pop_front();
  }
  if (index - earliest_index > ShedSchedule::max_fault_count) {
    return clear_disturbances();
  }
  const Trace& means = trace_.get_means();
  const bool is_shedding = index <= round_index_ + schedule_.get_settling_count() ||
                           sum_automatic_mw(index - 2 * schedule_.jump_count) > 0;
  const bool is_rising =
      means.get_point(index).deviation_hz > means.get_point(index - 1).deviation_hz;
  const bool is_own_jump =
      is_shedding || (is_rising && index <= get_last_shed_index() + schedule_.jump_count);
  if ((!means.get_point(index).is_jump || is_own_jump) && !has_dropped(index)) {
    return;
  }
  // The end of a gap is a jump too.
  if (index - cleared_index_ < transient_count) {
    return;
  }
  if (!disturbances_.empty() && !disturbances_.back().explanation) {
    Disturbance& newest = disturbances_.back();
    const bool is_recent = index - newest.last_index < ShedSchedule::max_fault_count;
    const bool is_held =
        !newest.round_index && index - newest.first_index <= ShedSchedule::lasting_loss_count;
    if (is_held && trace_.is_undisturbed(newest.first_index - 1, index - 1) &&
        index - newest.last_index > schedule_.jump_count) {
      disturbances_.pop_back();
    } else if (is_recent || (is_held && !(newest.balance &&
                                          newest.balance->mean_mw > 2 * ShedSchedule::min_loss_mw &&
                                          !trace_.has_fault(newest.first_index - 2, index - 1)))) {
      // Until an unexplained disturbance is sized, only its net effect matters.
      newest.first_index = std::max(newest.first_index, index - max_balance_count);
      newest.last_index = index;
      newest.size.reset();
      newest.is_inertia_known = false;
      return;
    }
  }
  disturbances_.push_back({earliest_index, index});
  disturbances_.back().may_reverse =
      means.get_point(earliest_index - 2).deviation_hz > schedule_.surplus_hz &&
      sum_automatic_mw(index - ShedSchedule::overshoot_count) == 0;
}

void DeficitTracker::clear_disturbances() {
  disturbances_.clear();
  cleared_index_ = trace_.get_means().get_newest_index();
}

void DeficitTracker::add_load(SampleIndex now, const FleetLoad& load) {
  // The shards' lists begin up to a few samples apart.
  const SampleIndex first = now - listed_opening_count + 4;
  openings_.erase(openings_.lower_bound(first), openings_.end());
  openings_.erase(openings_.begin(), openings_.lower_bound(now - retention_count));
  openings_.insert(load.get_openings().lower_bound(first), load.get_openings().end());
  for (Disturbance& disturbance : disturbances_) {
    if (!disturbance.is_final) {
      disturbance.unobserved_mw = load.sum_unobserved_mw(disturbance.round_rank);
      disturbance.shed_mw = sum_automatic_mw(disturbance.first_index) -
                            sum_automatic_mw(disturbance.round_index.value_or(now) +
                                             schedule_.get_visible_count() + 1);
      disturbance.restored_mw = std::transform_reduce(
          openings_.lower_bound(disturbance.first_index - transient_count),
          openings_.upper_bound(disturbance.last_index + transient_count), 0.0, std::plus(),
          [](const auto& entry) { return std::max(0.0, -entry.second.manual_mw); });
    }
  }
}

void DeficitTracker::add_round(const wire::ShedRound& round) {
  round_index_ = to_sample_index(to_grid_time(round.issued_ns()));
  const SampleIndex onset = to_sample_index(to_grid_time(round.onset_ns()));
  for (Disturbance& disturbance : disturbances_) {
    if (!disturbance.round_index &&
        std::abs(disturbance.first_index - onset) <= schedule_.jump_count) {
      disturbance.round_index = round_index_;
      disturbance.round_rank = round.rank();
    }
  }
}

double DeficitTracker::sum_automatic_mw(SampleIndex first) const {
  return std::transform_reduce(openings_.lower_bound(first), openings_.end(), 0.0, std::plus(),
                               [](const auto& entry) { return entry.second.automatic_mw; });
}

SampleIndex DeficitTracker::get_last_shed_index() const {
  const SampleIndex expected_index = round_index_ + schedule_.max_breaker_count;
  return openings_.empty() ? expected_index : std::max(expected_index, openings_.rbegin()->first);
}

void DeficitTracker::update_sizes() {
  const auto first_open = std::ranges::find(disturbances_, false, &Disturbance::is_final);
  if (first_open == disturbances_.end() || !std::exchange(has_new_evidence_, false)) {
    return;
  }
  Disturbance& newest = disturbances_.back();
  explain_by_votes(newest, newest.last_index);
  if (newest.first_index < newest.last_index) {
    explain_by_votes(newest, newest.first_index);
  }
  explain_by_angles(newest);
  const SampleIndex now = trace_.get_means().get_newest_index();
  if (now - fitted_index_ >= fit_period_count &&
      now - first_open->last_index >= min_balance_count) {
    fitted_index_ = now;
    fit_sizes(first_open - disturbances_.begin());
  }
}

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
