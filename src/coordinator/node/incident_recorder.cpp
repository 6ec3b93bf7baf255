#include "coordinator/node/incident_recorder.hpp"

#include <algorithm>
#include <cmath>

namespace zomara {
namespace {

constexpr Duration lead_duration = 5s;
constexpr Duration tail_duration = 10s;
constexpr Duration max_duration = 60s;
/// The time for the last samples to arrive.
constexpr Duration trace_delay = 500ms;
constexpr std::size_t max_finished_count = 8;

/// A unit that goes offline below this output was shut down.
constexpr double min_loss_mw = 1;
constexpr double onset_fall_hz = 0.02;
constexpr int onset_sample_count = 5;

/// Returns the last sample before frequency first falls by `onset_fall_hz` within
/// `onset_sample_count` samples, or `trigger_time` if that is earlier.
GridTime find_onset(const wire::FrequencyTrace& trace, GridTime trigger_time) {
  for (int index = onset_sample_count; index < trace.mean_hz_size(); ++index) {
    if (trace.mean_hz(index - onset_sample_count) - trace.mean_hz(index) > onset_fall_hz) {
      return std::min(trigger_time,
                      to_grid_time(trace.first_sample_ns()) + (index - 1) * sample_period);
    }
  }
  return trigger_time;
}

/// Returns the running medians of `values`, which are free of the 40 ms phase spikes.
std::vector<float> remove_spikes(const google::protobuf::RepeatedField<float>& values) {
  std::array<float, 7> window{};
  std::vector<float> medians;
  std::size_t count = 0;
  for (const float value : values) {
    if (std::isfinite(value)) {
      window[count++ % window.size()] = value;
    }
    if (count >= window.size()) {
      auto sorted = window;
      std::ranges::sort(sorted);
      medians.push_back(sorted[window.size() / 2]);
    }
  }
  return medians;
}

}  // namespace

void IncidentRecorder::advance_time(GridTime now, const FrequencyMonitor& frequency,
                                    const UnitState& units, const CommittedState& state) {
  if (current_ && now > to_grid_time(current_->end_ns()) + trace_delay) {
    finish_incident(frequency, state.tables);
  }
  if (const std::optional<GridTime> excursion = frequency.get_last_excursion()) {
    add_trigger(now, *excursion);
  }
  const std::vector<LogEntry>& entries = state.log.get_entries();
  for (std::size_t index = next_log_index_; index < entries.size(); ++index) {
    const wire::OpeningCause cause = entries[index].record.cause();
    if (cause == wire::CAUSE_ADAPTIVE || cause == wire::CAUSE_FALLBACK) {
      add_trigger(now, to_grid_time(entries[index].record.opened_ns()));
    }
  }
  next_log_index_ = entries.size();
  if (units.measured_time != previous_units_.measured_time) {
    add_unit_losses(now, units);
    previous_units_ = units;
  }
}

bool IncidentRecorder::add_trigger(GridTime now, GridTime time) {
  const std::int64_t time_ns = to_nanoseconds(time);
  if (now - time > tail_duration || (!finished_.empty() && time_ns <= finished_.back().end_ns())) {
    return false;
  }
  if (!current_) {
    current_.emplace().set_onset_ns(time_ns);
  }
  current_->set_onset_ns(std::min(current_->onset_ns(), time_ns));
  const GridTime end_time =
      std::min(time + tail_duration, to_grid_time(current_->onset_ns()) + max_duration);
  current_->set_end_ns(std::max(current_->end_ns(), to_nanoseconds(end_time)));
  return true;
}

void IncidentRecorder::add_unit_losses(GridTime now, const UnitState& units) {
  for (std::size_t unit = 0; unit < previous_units_.output_mw.size(); ++unit) {
    if (previous_units_.output_mw[unit] >= min_loss_mw &&
        !contains_unit(units.online_units, unit) && add_trigger(now, units.measured_time)) {
      stored::UnitLoss& loss = *current_->add_losses();
      loss.set_unit(unit);
      loss.set_output_mw(static_cast<float>(previous_units_.output_mw[unit]));
      loss.set_reported_ns(to_nanoseconds(units.measured_time));
    }
  }
}

void IncidentRecorder::finish_incident(const FrequencyMonitor& frequency,
                                       const TableArchive& tables) {
  stored::Incident incident = *std::exchange(current_, std::nullopt);
  const GridTime trigger_time = to_grid_time(incident.onset_ns());
  *incident.mutable_trace() =
      frequency.get_trace(trigger_time - lead_duration, to_grid_time(incident.end_ns()));
  const std::vector<float> minimums_hz = remove_spikes(incident.trace().min_hz());
  if (minimums_hz.empty()) {
    return;  // This node heard no concentrator. The event log still has the openings.
  }
  incident.set_nadir_hz(std::ranges::min(minimums_hz));
  incident.set_peak_hz(std::ranges::max(remove_spikes(incident.trace().max_hz())));
  const GridTime onset = find_onset(incident.trace(), trigger_time);
  incident.set_onset_ns(
      std::max(to_nanoseconds(onset), finished_.empty() ? 0 : finished_.back().end_ns() + 1));
  incident.set_table_version(to_index(tables.find_version(onset)));
  finished_.push_back(std::move(incident));
  if (finished_.size() > max_finished_count) {
    finished_.pop_front();
  }
}

std::optional<stored::Incident> IncidentRecorder::find_uncommitted(
    const CommittedState& state) const {
  const stored::Incident& last =
      state.incidents.empty() ? stored::Incident::default_instance() : state.incidents.back();
  for (const stored::Incident& finished : finished_) {
    if (finished.onset_ns() > last.end_ns()) {
      stored::Incident incident = finished;
      incident.set_id(last.id() + 1);
      return incident;
    }
  }
  return std::nullopt;
}

}  // namespace zomara
