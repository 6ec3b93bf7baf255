// The part of DeficitTracker that carries an incident across an outage of the samples.

#include <algorithm>

#include "concentrator/incident/deficit_tracker.hpp"

namespace zomara {
namespace {

/// Load switching moves the mean frequency by less within a second.
constexpr double min_change_hz = 0.02;

}  // namespace

/// Call it for each frame. `earliest_index` follows the previous frame. Returns whether the frame
/// belongs to the end of an outage, whose jump is no disturbance of its own.
bool DeficitTracker::track_outage(SampleIndex earliest_index) {
  const SampleIndex now = get_newest_index();
  const SampleIndex missing_count = now - earliest_index;
  // A fault that blocks most buses keeps their angles, and is located as usual.
  const bool has_angles = !trace_.find_frame(now)->advances_hz.empty();
  if (missing_count > (has_angles ? ShedSchedule::max_fault_count : max_outage_count)) {
    clear_disturbances();
    return true;
  }
  if (missing_count >= ShedSchedule::min_outage_count && !has_angles) {
    const bool is_continued = outage_ && earliest_index - outage_->second < baseline_count &&
                              now - outage_->first <= max_outage_count;
    outage_ = {is_continued ? outage_->first : earliest_index, now};
  }
  const bool is_jump = trace_.get_means().get_point(now).is_jump;
  if (outage_) {
    const auto [first, last] = *outage_;
    if (now - last > baseline_count ||
        (!disturbances_.empty() && disturbances_.back().first_index > last)) {
      outage_.reset();
      return false;
    }
    // A later jump has enough frames before it to be located.
    const bool is_near = now - last <= onset_margin_count;
    if ((is_jump && !is_near) || !has_changed_since(first - 1)) {
      return is_near;
    }
    add_outage(first, now);
    return true;
  }
  // The balance needs some samples between two steps to tell them apart.
  if (disturbances_.empty() || !disturbances_.back().is_outage || disturbances_.back().size ||
      now - disturbances_.back().last_index >= schedule_.confirmation_count) {
    return false;
  }
  Disturbance& newest = disturbances_.back();
  newest.last_index = is_jump && !is_shedding() ? now : newest.last_index;
  restart_after_jumps(newest);
  return true;
}

bool DeficitTracker::has_changed_since(SampleIndex before) const {
  const Trace& means = trace_.get_means();
  // Repeated outages of a quiet grid must not keep it disturbed.
  const Disturbance* newest = disturbances_.empty() ? nullptr : &disturbances_.back();
  return (newest != nullptr && !newest->is_final &&
          (!newest->size || newest->get_magnitude_mw() > get_resolution_mw())) ||
         get_last_shed_index() > before - ShedSchedule::incident_count ||
         std::abs(means.get_point(get_newest_index()).deviation_hz -
                  means.get_point(before).deviation_hz) > min_change_hz;
}

/// An outage hides the time and the bus of any step in it, as a line fault does. The balance and
/// telemetry give its net effect, and the earlier losses keep their sizes.
void DeficitTracker::add_outage(SampleIndex first, SampleIndex last) {
  outage_.reset();
  if (!disturbances_.empty() && !disturbances_.back().is_over) {
    first = disturbances_.back().first_index;
    set_location(disturbances_.back(), std::nullopt);
    disturbances_.pop_back();
  }
  disturbances_.push_back(
      {.first_index = first, .last_index = last, .is_outage = true, .is_over = true});
}

/// A trip that is newer than every frame may be in an outage, which is a disturbance only once it
/// has ended.
void DeficitTracker::confirm_deferred_trips() {
  if (to_sample_index(units_.get_earliest_time()) > get_newest_index() &&
      to_sample_index(units_.get_earliest_time()) - get_newest_index() <= max_outage_count) {
    return;
  }
  for (const auto& [unit, previous] : std::exchange(deferred_trips_, {})) {
    confirm_trip(unit, previous);
  }
}

}  // namespace zomara
