#include "concentrator/incident/deficit_tracker.hpp"

#include <algorithm>
#include <numeric>

#include "concentrator/incident/shard_roster.hpp"

namespace zomara {
namespace {

constexpr std::size_t max_model_count = 3;

/// Secondary control has absorbed a loss of load by then, so its return is a deficit.
constexpr int retention_count = count_samples(60s);

/// After its first half second, a size is fitted at this interval.
constexpr int fit_period_count = count_samples(100ms);

/// Without a jump, the mean frequency rises by at most this in one sample.
constexpr double max_swing_hz = 0.026;

/// No swing bends one bus's voltage or frequency this much in a sample, and nor does a tap changer.
constexpr double min_clearing_pu = 0.025;
constexpr double min_bus_jump_hz = 0.06;

/// Whether `later` is the clearing of a fault that passed for the step `earlier`.
bool undoes_step(const Disturbance& earlier, const Disturbance& later) {
  return earlier.location && later.location && !earlier.round_index &&
         later.first_index - earlier.first_index <= ShedSchedule::max_fault_count &&
         earlier.location->overlaps(*later.location) &&
         std::abs(earlier.location->flow_mw + later.location->flow_mw) <
             std::abs(earlier.location->flow_mw) / 2;
}

/// A fault at a power station can pass for its unit's trip, but frequency does not fall until the
/// next jump, at `index`.
bool was_fault_onset(const Disturbance& disturbance, SampleIndex index) {
  return disturbance.is_unit_trip() && !disturbance.is_reported && !disturbance.round_index &&
         disturbance.size && disturbance.size->mean_mw == 0 &&
         index - disturbance.first_index <= ShedSchedule::max_fault_count;
}

/// Whether a jump just after `disturbance` is no clearing of a fault. The playback then stays
/// valid, and can name every unit that has tripped.
bool may_be_further_trip(const Disturbance& disturbance, const Trace& means,
                         const ShedSchedule& schedule) {
  const Location& location = disturbance.get_location();
  if (!disturbance.is_single_jump() || !location.output) {
    return false;
  }
  // Frequency returns after the phase jump of a fault, and rises when that fault clears.
  const float limit_hz =
      means.get_point(disturbance.get_before_index()).deviation_hz - schedule.surplus_hz / 2;
  bool has_fallen = true;
  for (SampleIndex index = disturbance.first_index + 1; index <= means.get_newest_index();
       ++index) {
    has_fallen = has_fallen && means.get_point(index).deviation_hz < limit_hz;
  }
  return (has_fallen || disturbance.is_evident_trip()) &&
         location.absorbed_mvar < (location.flow_mw + (has_fallen ? location.rival_mw : 0)) / 3;
}

/// A trip from sample `first` on that only telemetry has shown.
Disturbance make_reported_trip(std::uint32_t unit, const PowerEstimate& output, SampleIndex first,
                               SampleIndex last) {
  return {.first_index = first,
          .last_index = last,
          .location = Location{.units = {unit}, .output = output},
          .is_over = true,
          .size = output,
          .is_reported = true,
          .is_tabled = true,
          .is_final = true};
}

}  // namespace

DeficitTracker::DeficitTracker(const Grid& grid, const SystemOptions& options)
    : grid_(&grid),
      options_(options),
      schedule_(options),
      trace_(grid, options),
      playback_(grid, options),
      votes_(grid),
      breakers_(grid.units.size()) {}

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
  unmetered_.add_header(header);
  if (!is_ready()) {
    return;
  }
  const UnitStates previous = units_;
  units_.apply_header(models_.front(), header);
  const SampleIndex telemetry_index = to_sample_index(units_.get_earliest_time());
  playback_.set_outputs(units_);
  for (Disturbance& disturbance : disturbances_) {
    const auto is_running = [this](std::uint32_t unit) {
      return units_.get_states()[unit].is_online;
    };
    // An undated scan can be of any age.
    const bool is_refutable = !(header.is_telemetry_undated() && disturbance.is_certain_trip());
    // A scan can fall between the trips of one jump.
    const SampleIndex last_trip_index = disturbance.get_location().units.size() > 1
                                            ? disturbance.get_settled_index(schedule_)
                                            : disturbance.last_index;
    if (!disturbance.is_final && is_refutable && disturbance.location &&
        last_trip_index < telemetry_index &&
        std::ranges::any_of(disturbance.location->units, is_running)) {
      Location location = *disturbance.location;
      for (const std::uint32_t unit : location.units) {
        if (location.output && is_running(unit)) {
          location.output->mean_mw -= units_.get_states()[unit].output_mw;
        }
      }
      std::erase_if(location.units, is_running);
      disturbance.is_reported |= !location.units.empty();
      if (location.units.empty()) {
        location.clear_trips();
      }
      set_location(disturbance, location);
    }
  }
  bool has_new_unit = false;
  for (std::uint32_t unit = 0; unit < previous.get_states().size(); ++unit) {
    if (units_.get_states()[unit].is_online && !previous.get_states()[unit].is_online) {
      has_new_unit = true;
      add_started_unit(unit);
    }
    if (previous.get_states()[unit].is_online && !units_.get_states()[unit].is_online) {
      deferred_trips_.emplace_back(unit, previous);
    }
  }
  confirm_deferred_trips();
  // While governors respond, the units' outputs are not their setpoints.
  const Trace& means = trace_.get_means();
  const SampleIndex now = means.get_newest_index();
  const double deviation_hz =
      means.find_median(&TracePoint::deviation_hz, now - max_balance_count, now).value_or(0);
  const bool is_steady =
      std::abs(deviation_hz) < (options_.nominal_hz - options_.steady_minimum_hz) / 4;
  if (!swing_model_ ||
      (std::ranges::all_of(disturbances_, &Disturbance::is_final) && deferred_trips_.empty() &&
       (is_steady || has_new_unit || now - model_index_ > retention_count))) {
    rebuild_models();
  }
}

void DeficitTracker::rebuild_models() {
  const std::optional<SwingModel> previous =
      std::exchange(swing_model_, SwingModel(models_.front(), units_, options_, header_.load_mw()));
  // Telemetry can be down for longer than a trip's disturbance is retained.
  const SampleIndex telemetry_index = to_sample_index(units_.get_earliest_time());
  for (std::size_t unit = 0; previous && unit < grid_->units.size(); ++unit) {
    if (previous->is_online(unit, telemetry_index) &&
        !previous->is_online(unit, get_newest_index())) {
      swing_model_->set_trip(unit, telemetry_index + 1);
    }
  }
  model_index_ = to_sample_index(to_grid_time(header_.planned_ns()));
  for (const Disturbance& disturbance : disturbances_) {
    if (disturbance.location &&
        to_sample_time(disturbance.last_index) >= units_.get_earliest_time()) {
      for (const std::uint32_t unit : disturbance.location->units) {
        swing_model_->set_trip(unit, disturbance.first_index);
      }
    }
  }
  update_weights();
}

void DeficitTracker::update_weights() {
  std::vector<bool> is_running;
  for (std::size_t unit = 0; unit < grid_->units.size(); ++unit) {
    is_running.push_back(is_online(unit, std::numeric_limits<SampleIndex>::max() - 1));
  }
  if (std::pair key(models_.front().id(), is_running); std::exchange(weights_key_, key) != key) {
    trace_.set_weights(models_.front(), is_running);
    playback_.set_model(models_.front(), is_running);
  }
}

void DeficitTracker::set_trip(std::uint32_t unit, std::optional<SampleIndex> index) {
  swing_model_->set_trip(unit, index);
  update_weights();
}

/// Telemetry is late, so a loss at the unit's bus since then is probably its trip.
void DeficitTracker::add_started_unit(std::uint32_t unit) {
  set_trip(unit, std::nullopt);
  for (Disturbance& item : disturbances_) {
    if (to_sample_time(item.first_index) > units_.get_earliest_time() && item.is_located() &&
        !item.is_unit_trip() && item.location->flow_mw > 0 &&
        item.location->bus == to_index(grid_->units[unit].bus)) {
      item.location->units = {unit};
      return set_trip(unit, item.first_index);
    }
  }
}

/// No jump showed this trip. Telemetry alone opens nothing, so frequency must have fallen.
void DeficitTracker::add_unseen_trip(std::uint32_t unit, const PowerEstimate& output,
                                     SampleIndex first) {
  const std::optional<double> earlier_hz =
      trace_.get_means().find_median(&TracePoint::deviation_hz, first - baseline_count, first);
  const double expected_hz = output.mean_mw / swing_model_->get_inertia(first) *
                             to_seconds(baseline_count * sample_period);
  if (earlier_hz && *earlier_hz - trace_.get_sustained_deviation_hz() > expected_hz / 2 &&
      first > cleared_index_ && get_last_shed_index() < first &&
      std::ranges::all_of(disturbances_, [first](const Disturbance& item) {
        return item.is_final && item.first_index < first;
      })) {
    disturbances_.push_back(make_reported_trip(unit, output, first, first));
  }
}

/// The trip may have been shed by openings that the gap hid. So it counts only if the known
/// openings and the present imbalance add up to its output.
void DeficitTracker::add_trip_in_gap(std::uint32_t unit, const PowerEstimate& output,
                                     SampleIndex first) {
  if (std::ranges::any_of(disturbances_, [](const Disturbance& item) {
        return !item.size || item.is_certain_trip() || item.is_independent_step();
      })) {
    return;
  }
  // The steps since the gap were sized without the trip, and may be parts of it or of its shed.
  std::deque<Disturbance> steps =
      std::exchange(disturbances_, {make_reported_trip(unit, output, first, cleared_index_)});
  const std::optional<PowerEstimate> measured = measure_deficit(first);
  if (!measured ||
      ShedSchedule::max_shed_ratio * (measured->mean_mw + measured->sigma_mw) < output.mean_mw) {
    disturbances_ = std::move(steps);
    return;
  }
  for (Disturbance& step : steps) {
    set_location(step, std::nullopt);
  }
}

/// The unit tripped between two readings. The earlier one may be newer than what sized the trip.
void DeficitTracker::confirm_trip(std::uint32_t unit, const UnitStates& previous) {
  const double reading_mw = previous.get_states()[unit].output_mw;
  const SampleIndex first = to_sample_index(previous.get_earliest_time()) - schedule_.jump_count;
  const SampleIndex last = to_sample_index(units_.get_telemetry_time()) + schedule_.jump_count;
  // A jump far smaller than the unit's output was not its trip, unless flows confirm it in time.
  for (Disturbance& item : disturbances_) {
    if (Location location = item.get_location(); (!item.is_confirmed || item.first_index > last) &&
                                                 item.get_magnitude_mw() < reading_mw / 3 &&
                                                 std::erase(location.units, unit) > 0) {
      location.output.reset();
      set_location(item, location);
    }
  }
  constexpr double no_match = std::numeric_limits<double>::max();
  const auto compute_mismatch_mw = [&](const Disturbance& item) {
    if (item.location && std::ranges::count(item.location->units, unit) > 0) {
      return -1.0 - item.first_index;
    }
    return item.first_index <= last && item.last_index >= first && !item.is_certain_trip() &&
                   !item.is_final &&
                   (first > cleared_index_ || item.get_magnitude_mw() > reading_mw / 2) &&
                   !(item.is_confirmed && item.is_single_jump() &&
                     (item.location->flow_mw < 0 ||
                      item.location->flow_mw > 2 * reading_mw + get_resolution_mw()))
               ? std::abs(std::max(item.size.value_or(PowerEstimate()).mean_mw,
                                   item.get_location().flow_mw) -
                          reading_mw)
               : no_match;
  };
  const auto match = std::ranges::min_element(disturbances_, {}, compute_mismatch_mw);
  if (match != disturbances_.end() && compute_mismatch_mw(*match) < no_match) {
    // One of several trips may be a fault, so telemetry must show each.
    match->is_reported = match->get_location().units.size() < 2 ||
                         std::ranges::none_of(match->location->units, [this](std::uint32_t other) {
                           return units_.get_states()[other].is_online;
                         });
    if (Location location = match->get_location(); location.units.size() < 2) {
      location.units = {unit};
      location.output = previous.predict_output(unit, to_sample_time(match->first_index));
      location.add_other_to_output();
      set_location(*match, location);
    }
    return;
  }
  set_trip(unit, (first + last) / 2);
  const std::optional<PowerEstimate> output =
      previous.predict_output(unit, previous.get_telemetry_time());
  if (first <= cleared_index_) {
    cleared_step_ = {last, std::max(reading_mw, find_largest_step_mw())};
    if (output) {
      add_trip_in_gap(unit, *output, first);
    }
    return;
  }
  // Its jump was lost in the swings of an earlier step.
  const auto host =
      std::find_if(disturbances_.rbegin(), disturbances_.rend(), [&](const Disturbance& item) {
        return item.first_index <= last && item.size && item.get_magnitude_mw() > reading_mw / 2;
      });
  if (host != disturbances_.rend() && output && first - host->last_index < max_balance_count) {
    // The size of that step may include some or all of it.
    const double missing_mw = std::max(0.0, output->mean_mw - host->growth_mw);
    const double unexplained_mw =
        host->present_mw - host->hidden_mw - (host->size->mean_mw - host->growth_mw);
    const bool is_later = first - host->last_index > full_balance_count - baseline_count;
    host->hidden_mw += is_later || unexplained_mw > output->mean_mw / 4 ? missing_mw : 0;
    host->is_low = true;
  } else if (output) {
    add_unseen_trip(unit, *output, first);
  }
}

void DeficitTracker::add_vote(BusId bus, const wire::LossVote& vote) {
  votes_.add_vote(bus, vote);
  has_new_evidence_ = true;
}

void DeficitTracker::add_meter_reading(UnitId unit, const wire::MeterReading& reading) {
  breakers_.add_reading(unit, reading);
  has_new_evidence_ |= !reading.is_online();
}

bool DeficitTracker::has_opening_near(SampleIndex index) const {
  return openings_.lower_bound(index - schedule_.jump_count) != openings_.upper_bound(index + 1);
}

/// The size of the earlier steps from which the grid still swings at `index`.
double DeficitTracker::measure_activity_mw(SampleIndex index) const {
  double activity_mw = 0;
  for (const Disturbance& item : disturbances_) {
    const double age = index - item.last_index;
    activity_mw += age > 0 ? item.get_magnitude_mw() * std::exp(-age / full_balance_count) : 0;
  }
  return activity_mw;
}

/// Whether a jump that has no source is small enough to be a swing. If it hides a loss, the size of
/// the earlier step drifts by as much.
bool DeficitTracker::is_swing(const Disturbance& disturbance) const {
  return disturbance.location && disturbance.is_single_jump() &&
         disturbance.location->flow_mw < 4 * disturbance.location->rival_mw + get_resolution_mw() &&
         std::max(std::abs(disturbance.location->residual_mw),
                  disturbance.location->absorbed_mvar / 2) <
             measure_activity_mw(disturbance.first_index) / 4;
}

/// Openings only unload the machines, so among their jumps a loss shows as a sudden rise of power.
bool DeficitTracker::has_hidden_jump() const {
  const SampleIndex now = get_newest_index();
  static const Disturbance none;
  const Disturbance& newest = disturbances_.empty() ? none : disturbances_.back();
  // After an outage the playback's rotors swing from a wrong angle.
  if (now - get_last_shed_index() > ShedSchedule::max_fault_count ||
      now - newest.last_index <= (newest.is_outage ? baseline_count : schedule_.jump_count + 1) ||
      trace_.find_frame(now - 2) == nullptr) {
    return false;
  }
  const double load_mw = swing_model_->get_load_mw();
  const double rise_mw = make_row(now - 2, now, load_mw).get_typical_mw() -
                         make_row(now - 2, now - 2, load_mw).get_typical_mw();
  const double swing_share = newest.is_outage ? 0.5 : newest.is_single_jump() ? 0.1 : 0.2;
  return rise_mw >
         get_resolution_mw() + swing_share * std::max(sum_automatic_mw(now - signature_length),
                                                      measure_activity_mw(now));
}

bool DeficitTracker::is_shedding() const {
  return get_newest_index() <= round_index_ + schedule_.get_settling_count() ||
         sum_automatic_mw(get_newest_index() - 2 * schedule_.jump_count) > 0;
}

/// A fault's clearing can be lost in the jump of a loss, or among openings, but its rise of voltage
/// cannot.
bool DeficitTracker::has_fault_cleared() const {
  if (disturbances_.empty() || disturbances_.back().is_over) {
    return false;
  }
  const Disturbance& newest = disturbances_.back();
  const SampleIndex now = get_newest_index();
  return now - newest.last_index >= schedule_.jump_count - 1 &&
         (!is_shedding() ||
          newest.get_location().absorbed_mvar > std::abs(newest.get_location().flow_mw) / 3) &&
         trace_.measure_bus_jump().rise_pu > min_clearing_pu;
}

/// The jumps of a fault raise the threshold of the next, so a loss just after them shows only at
/// its own bus.
bool DeficitTracker::has_step_after_jumps() const {
  return !disturbances_.empty() && !disturbances_.back().is_over &&
         !disturbances_.back().is_single_jump() &&
         get_newest_index() - disturbances_.back().last_index >= schedule_.jump_count + 2 &&
         trace_.measure_bus_jump().curvature_hz > min_bus_jump_hz;
}

void DeficitTracker::add_frame(BusFrame frame) {
  const SampleIndex index = frame.index;
  const SampleIndex earliest_index = trace_.get_means().get_newest_index() + 1;
  if (!trace_.add_frame(std::move(frame))) {
    return;
  }
  playback_.add_frame(trace_);
  has_new_evidence_ = true;
  while (!disturbances_.empty() && index - disturbances_.front().last_index > retention_count) {
    disturbances_.pop_front();
  }
  const bool ends_outage = track_outage(earliest_index);
  confirm_deferred_trips();
  if (ends_outage) {
    return;
  }
  // With no headroom, a small loss takes frequency out of the band after its size is final.
  if (!disturbances_.empty() && disturbances_.back().is_final &&
      index - disturbances_.back().first_index < ShedSchedule::incident_count) {
    disturbances_.back().is_low |= is_frequency_low();
  }
  const Trace& means = trace_.get_means();
  const bool is_rising =
      means.get_point(index).deviation_hz > means.get_point(index - 1).deviation_hz;
  const bool is_own_jump =
      is_shedding() || (is_rising && index <= get_last_shed_index() + schedule_.jump_count);
  // Relays that open alone after a gap act on a loss in it. A later onset would omit their load.
  const int ignored_count = is_shedding() && disturbances_.empty() ? ShedSchedule::standalone_count
                                                                   : schedule_.confirmation_count;
  // The end of a gap is a jump too.
  const bool is_jump = means.get_point(index).is_jump || has_step_after_jumps();
  if (((is_jump && !is_own_jump) || has_hidden_jump() || has_fault_cleared()) &&
      index - cleared_index_ >= ignored_count) {
    add_jump(earliest_index);
  } else if (!disturbances_.empty() && !disturbances_.back().is_single_jump()) {
    restart_after_jumps(disturbances_.back());
  }
}

/// A loss just after a fault clears extends the last jump. The machines have then restarted at a
/// frequency from inside that jump, which shows as a rise in the next samples.
void DeficitTracker::restart_after_jumps(Disturbance& disturbance) {
  const Trace& means = trace_.get_means();
  const SampleIndex now = get_newest_index();
  const SampleIndex settled = disturbance.get_settled_index(schedule_);
  const double rise_hz = means.get_point(now).deviation_hz - means.get_point(now - 1).deviation_hz;
  if (now > settled && now - disturbance.last_index <= 2 * schedule_.jump_count &&
      !disturbance.is_over && rise_hz > max_swing_hz) {
    disturbance.tail_count += static_cast<int>(now - settled);
  }
  if (now == disturbance.get_settled_index(schedule_)) {
    restart_playback(disturbance);
  }
}

void DeficitTracker::add_jump(SampleIndex earliest_index) {
  const Trace& means = trace_.get_means();
  const SampleIndex index = get_newest_index();
  if (!disturbances_.empty() && was_fault_onset(disturbances_.back(), index)) {
    Disturbance& fault = disturbances_.back();
    set_location(fault, std::nullopt);
    fault.is_over = fault.is_confirmed = fault.is_tabled = false;
    fault.size.reset();
  }
  if (!disturbances_.empty() && !disturbances_.back().is_over) {
    Disturbance& newest = disturbances_.back();
    if (index - newest.first_index > ShedSchedule::max_fault_count + schedule_.jump_count) {
      newest.is_over = true;
    } else if (is_swing(newest) ||
               (trace_.is_undisturbed(newest.get_before_index(), index - 1) &&
                !(newest.is_located() && newest.location->flow_mw > get_resolution_mw()))) {
      set_location(newest, std::nullopt);
      disturbances_.pop_back();
    } else if (!has_fault_cleared() && may_be_further_trip(newest, means, schedule_)) {
      // If the flows show the further step already, this is the end of its jump.
      newest.tail_count = static_cast<int>(index - newest.first_index) -
                          (newest.is_located() ? 0 : schedule_.jump_count - 1);
      return;
    } else {
      record_fault(newest);
      // Only the net effect of a fault matters.
      newest.last_index = index;
      newest.tail_count = 0;
      return;
    }
  }
  double swing_mw = 0;
  if (!disturbances_.empty() &&
      (earliest_index - disturbances_.back().last_index < baseline_count ||
       earliest_index - get_last_shed_index() < ShedSchedule::max_fault_count)) {
    swing_mw = std::max(measure_activity_mw(earliest_index),
                        sum_automatic_mw(earliest_index - baseline_count));
  }
  disturbances_.push_back({earliest_index, index});
  Disturbance& added = disturbances_.back();
  added.swing_mw = swing_mw;
  added.unmetered_mw = unmetered_.get_max_mw();
  if (const OscillationFilter& oscillation = trace_.get_oscillation(); oscillation.is_uncertain()) {
    added.oscillation_mw = oscillation.get_rocof_hz_per_s() * swing_model_->get_inertia(index);
  }
  added.follows_surplus = means.get_point(earliest_index - 2).deviation_hz > schedule_.surplus_hz &&
                          sum_automatic_mw(index - ShedSchedule::overshoot_count) == 0;
  if (added.follows_surplus) {
    added.surplus_mw = -make_row(added.get_before_index(), added.get_before_index(), get_load_mw())
                            .get_typical_mw();
  }
}

double DeficitTracker::find_largest_step_mw() const {
  const SampleIndex first = get_newest_index() - 2 * ShedSchedule::incident_count;
  double largest_mw = cleared_step_.first > first ? cleared_step_.second : 0;
  for (const Disturbance& item : disturbances_) {
    if (item.size && item.first_index > first && (item.is_confirmed || item.is_reported)) {
      largest_mw = std::max(largest_mw, std::abs(item.size->mean_mw - item.growth_mw));
    }
  }
  return largest_mw;
}

void DeficitTracker::clear_disturbances() {
  if (const double step_mw = find_largest_step_mw(); !disturbances_.empty()) {
    cleared_step_ = {disturbances_.back().first_index, step_mw};
  }
  disturbances_.clear();
  outage_.reset();
  cleared_index_ = trace_.get_means().get_newest_index();
}

void DeficitTracker::add_load(SampleIndex now, const FleetLoad& load) {
  openings_ = load.get_openings();
  for (Disturbance& disturbance : disturbances_) {
    if (!disturbance.is_final) {
      disturbance.unobserved_mw = load.sum_unobserved_mw(disturbance.round_rank);
      disturbance.shed_mw = sum_automatic_mw(disturbance.first_index) -
                            sum_automatic_mw(disturbance.round_index.value_or(now) +
                                             schedule_.get_visible_count() + 1);
    }
  }
}

void DeficitTracker::add_round(const wire::ShedRound& round) {
  covered_rank_ = {
      round.order_id(),
      std::max(round.rank(), covered_rank_.first == round.order_id() ? get_covered_rank() : 0)};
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

double DeficitTracker::sum_manual_mw() const {
  return std::transform_reduce(
      openings_.begin(), openings_.end(), 0.0, std::plus(),
      [](const auto& entry) { return std::max(0.0, entry.second.manual_mw); });
}

bool DeficitTracker::is_frequency_low() const {
  const double margin_hz = -trace_.get_sustained_deviation_hz() - schedule_.low_fall_hz;
  // One wrong reading at a power station moves the mean, but not the median.
  return margin_hz > 0 &&
         trace_.find_frame(get_newest_index())->median_hz < -schedule_.low_fall_hz / 2 &&
         (get_newest_index() - get_last_shed_index() < ShedSchedule::incident_count ||
          margin_hz > trace_.measure_oscillation_hz());
}

SampleIndex DeficitTracker::get_last_shed_index() const {
  const SampleIndex expected_index = round_index_ + schedule_.max_breaker_count;
  return openings_.empty() ? expected_index : std::max(expected_index, openings_.rbegin()->first);
}

/// Cut-off relays act on an identified loss once they have seen the fleet's openings or their
/// absence, and on any other when it has lasted.
SampleIndex DeficitTracker::get_cut_off_deadline(const Disturbance& disturbance) const {
  const SampleIndex round_index = disturbance.round_index.value_or(get_newest_index());
  // A relay may count from any jump of a fault.
  SampleIndex decision_index = disturbance.last_index + ShedSchedule::standalone_count;
  const bool is_interrupted = std::ranges::any_of(disturbances_, [&](const Disturbance& item) {
    return item.first_index > disturbance.first_index &&
           item.first_index - disturbance.first_index < signature_length && !is_swing(item);
  });
  if (disturbance.size && disturbance.is_single_jump() && !is_interrupted &&
      round_index - disturbance.first_index < signature_length) {
    const bool is_visible = disturbance.shed_mw > 0.8 * disturbance.size->mean_mw;
    decision_index = std::max(
        round_index + schedule_.jump_count + schedule_.get_visible_count() + 1,
        disturbance.first_index + (is_visible ? 0 : signature_length + schedule_.jump_count));
  }
  return decision_index + schedule_.max_breaker_count;
}

void DeficitTracker::update_sizes() {
  const auto first_open = std::ranges::find(disturbances_, false, &Disturbance::is_final);
  if (first_open == disturbances_.end() || !std::exchange(has_new_evidence_, false)) {
    return;
  }
  Disturbance& newest = disturbances_.back();
  const SampleIndex now = get_newest_index();
  const SampleIndex age = now - newest.get_settled_index(schedule_);
  if (age < 0) {
    return;
  }
  if (now != fitted_index_ && !newest.is_outage &&
      age < (newest.is_confirmed && !(newest.is_single_jump() && newest.is_unit_trip() &&
                                      !newest.is_certain_trip())
                 ? schedule_.confirmation_count
                 : ShedSchedule::max_fault_count)) {
    locate_disturbance(newest);
  }
  if (first_open + 1 != disturbances_.end() && age > 0 && !newest.is_over &&
      undoes_step(disturbances_.end()[-2], newest)) {
    set_location(newest, std::nullopt);
    disturbances_.pop_back();
    Disturbance& fault = disturbances_.back();
    record_fault(fault);
    fault = {.first_index = fault.first_index,
             .last_index = now - schedule_.jump_count,
             .swing_mw = fault.swing_mw,
             .unmetered_mw = fault.unmetered_mw,
             .fault_mva = fault.fault_mva,
             .has_drawn_power = true};
    return restart_playback(fault);
  }
  const bool is_newly_confirmed = confirm_step(newest);
  if (!newest.is_over && now - newest.last_index + 1 >= schedule_.confirmation_count &&
      is_swing(newest)) {
    set_location(newest, std::nullopt);
    return disturbances_.pop_back();
  }
  newest.is_over |=
      newest.is_confirmed || (now - newest.last_index + 1 >= schedule_.confirmation_count &&
                              now - newest.first_index > ShedSchedule::max_fault_count);
  if (newest.is_over && !newest.size &&
      !(newest.is_confirmed && (newest.is_single_jump() || newest.precedes_fault()))) {
    newest.may_reverse |= trace_.has_fault(
        newest.first_index, newest.is_single_jump() ? now : newest.get_settled_index(schedule_),
        newest.is_confirmed ? std::optional(newest.location->bus) : std::nullopt);
  }
  if (is_newly_confirmed ||
      now - fitted_index_ >= (age < ShedSchedule::max_fault_count ? 1 : fit_period_count)) {
    fitted_index_ = now;
    if (newest.is_over || now - first_open->last_index > max_balance_count) {
      fit_sizes(first_open - disturbances_.begin());
    }
  }
}

}  // namespace zomara
