#include "concentrator/incident/deficit_tracker.hpp"

#include <algorithm>
#include <numeric>

#include "concentrator/incident/shard_roster.hpp"

namespace zomara {
namespace {

constexpr std::size_t max_model_count = 3;

/// Secondary control has absorbed a loss of load by then, so its return is a deficit.
constexpr int retention_count = count_samples(60s);

/// The phase jump of a step moves frequency at least as far as its RoCoF does in this time.
constexpr double min_drop_s = 0.05;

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

}  // namespace zomara
