#include "coordinator/node/incident_trace.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

namespace zomara {
namespace {

constexpr double onset_fall_hz = 0.02;
constexpr int onset_sample_count = 5;
constexpr float missing_value = std::numeric_limits<float>::quiet_NaN();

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

auto list_channels(wire::FrequencyTrace& trace) {
  return std::array{trace.mutable_mean_hz(), trace.mutable_min_hz(), trace.mutable_max_hz(),
                    trace.mutable_mean_voltage_pu(), trace.mutable_min_voltage_pu()};
}

wire::FrequencyTrace merge_traces(wire::FrequencyTrace first, wire::FrequencyTrace second) {
  if (first.mean_hz().empty() || second.mean_hz().empty()) {
    return first.mean_hz().empty() ? second : first;
  }
  if (second.first_sample_ns() < first.first_sample_ns()) {
    first.Swap(&second);
  }
  const auto offset = static_cast<int>(
      Duration(second.first_sample_ns() - first.first_sample_ns()) / sample_period);
  const auto sources = list_channels(second);
  const auto targets = list_channels(first);
  for (std::size_t channel = 0; channel < sources.size(); ++channel) {
    const auto& source = *sources.at(channel);
    auto& target = *targets.at(channel);
    target.Resize(std::max(target.size(), offset + source.size()), missing_value);
    for (int index = 0; index < source.size(); ++index) {
      if (!std::isfinite(target[offset + index])) {
        target[offset + index] = source[index];
      }
    }
  }
  return first;
}

/// A unit can restart and trip again. A source of telemetry that lags repeats the old output.
bool is_same_trip(const stored::UnitLoss& left, const stored::UnitLoss& right) {
  constexpr double output_tolerance = 0.02;
  return left.unit() == right.unit() &&
         ((left.online_ns() < right.reported_ns() && right.online_ns() < left.reported_ns()) ||
          std::abs(left.output_mw() - right.output_mw()) <= output_tolerance * left.output_mw());
}

}  // namespace

std::optional<GridTime> find_onset(const wire::FrequencyTrace& trace) {
  for (int index = onset_sample_count; index < trace.mean_hz_size(); ++index) {
    if (trace.mean_hz(index - onset_sample_count) - trace.mean_hz(index) > onset_fall_hz) {
      return to_grid_time(trace.first_sample_ns()) + (index - 1) * sample_period;
    }
  }
  return std::nullopt;
}

void add_samples(const wire::FrequencyTrace& trace, stored::Incident& incident) {
  *incident.mutable_trace() = merge_traces(trace, incident.trace());
  const std::vector<float> minimums_hz = remove_spikes(incident.trace().min_hz());
  const std::vector<float> maximums_hz = remove_spikes(incident.trace().max_hz());
  incident.set_nadir_hz(minimums_hz.empty() ? missing_value : std::ranges::min(minimums_hz));
  incident.set_peak_hz(maximums_hz.empty() ? missing_value : std::ranges::max(maximums_hz));
}

void merge_unit_action(const stored::UnitAction& action, stored::Incident& incident) {
  auto& actions = *incident.mutable_unit_actions();
  const auto known = std::ranges::find(actions, action.unit(), &stored::UnitAction::unit);
  if (known == actions.end()) {
    if (action.is_trip() || action.offset_mw() != 0) {
      *actions.Add() = action;
    }
    return;
  }
  if (std::abs(action.offset_mw()) > std::abs(known->offset_mw())) {
    known->set_offset_mw(action.offset_mw());
  }
  if (action.measured_ns() > known->measured_ns() && (action.is_trip() || !known->is_trip())) {
    known->set_measured_ns(action.measured_ns());
    known->set_delivered_mw(action.delivered_mw());
  }
  known->set_is_trip(known->is_trip() || action.is_trip());
}

void merge_incident(const stored::Incident& other, stored::Incident& incident) {
  if (other.onset_ns() <= incident.onset_ns()) {
    incident.set_onset_ns(other.onset_ns());
    incident.set_table_version(other.table_version());
  }
  incident.set_end_ns(std::max(incident.end_ns(), other.end_ns()));
  auto& losses = *incident.mutable_losses();
  for (const stored::UnitLoss& loss : other.losses()) {
    const auto match = std::ranges::find_if(
        losses, [&](const stored::UnitLoss& known) { return is_same_trip(known, loss); });
    (match == losses.end() ? *losses.Add() : *match) = loss;
  }
  std::stable_sort(losses.begin(), losses.end(), [](const auto& left, const auto& right) {
    return left.reported_ns() < right.reported_ns();
  });
  for (const stored::UnitAction& action : other.unit_actions()) {
    merge_unit_action(action, incident);
  }
  if (other.islands_size() > incident.islands_size()) {
    *incident.mutable_islands() = other.islands();
  }
  add_samples(other.trace(), incident);
}

}  // namespace zomara
