#include "concentrator/phasor/streams.hpp"

#include <algorithm>
#include <limits>
#include <numeric>

#include <fmt/core.h>

#include "common/protocol/field.pb.h"

namespace zomara {
namespace {

template <typename Item>
std::span<const Item> select_stream(const std::vector<Item>& stations, std::uint16_t stream_id) {
  const auto rest = std::span(stations).subspan((stream_id - 1) * max_stations_per_stream);
  return rest.first(std::min(rest.size(), max_stations_per_stream));
}

/// Returns a line for each station whose label is not its name.
std::string list_full_names(std::span<const Station> stations) {
  constexpr std::size_t max_name_size = 300;  // A whole stream's names then fit one frame.
  std::string text;
  for (const Station& station : stations) {
    if (station.get_label() != station.name) {
      text += fmt::format("\n{} = {}", station.get_label(), station.name.substr(0, max_name_size));
    }
  }
  return text;
}

std::size_t get_frame_index(GridTime time) {
  return time.time_since_epoch() / PhasorStreams::frame_period;
}

}  // namespace

PhasorStreams::PhasorStreams(const Grid& grid, const std::vector<SubstationId>& substations,
                             double nominal_hz)
    : nominal_hz_(nominal_hz) {
  for (const SubstationId substation : substations) {
    for (const FeederId feeder : grid[substation].feeders) {
      station_indexes_[feeder] = stations_.size();
      stations_.push_back({grid[feeder].name, to_index(feeder)});
    }
  }
  histories_.resize(stations_.size());
}

std::size_t PhasorStreams::get_stream_count() const {
  return (stations_.size() + max_stations_per_stream - 1) / max_stations_per_stream;
}

void PhasorStreams::add_report(const Report& report) {
  // A relay reports a value that it could not measure as 0.
  if (!report.protection.is_sample_valid && report.frequency_hz == 0) {
    return;
  }
  if (const auto item = station_indexes_.find(report.feeder); item != station_indexes_.end()) {
    History& history = histories_[item->second];
    history[get_frame_index(report.sample_time) % history.size()] = report;
  }
}

std::string PhasorStreams::make_response(const PhasorCommand& command, GridTime now) const {
  switch (command.request) {
    case PhasorRequest::send_header:
      return encode_header_frame(
          command.stream_id, now,
          fmt::format("Zomara concentrator, stream {} of {}{}", command.stream_id,
                      get_stream_count(),
                      list_full_names(select_stream(stations_, command.stream_id))));
    case PhasorRequest::send_configuration_1:
    case PhasorRequest::send_configuration_2:
      return encode_configuration_frame(command, now, select_stream(stations_, command.stream_id),
                                        nominal_hz_, frame_period);
    default:
      return {};
  }
}

std::string PhasorStreams::make_data_frame(std::uint16_t stream_id, GridTime time) const {
  std::vector<std::optional<StationReading>> readings;
  for (const History& history : select_stream(histories_, stream_id)) {
    readings.push_back(read_station(history, time));
  }
  return encode_data_frame(stream_id, time, readings);
}

const Report* PhasorStreams::find_report(const History& history, GridTime time) {
  const Report& report = history[get_frame_index(time) % history.size()];
  return report.sample_time == time ? &report : nullptr;
}

std::optional<StationReading> PhasorStreams::read_station(const History& history, GridTime time) {
  // Half of the relays report the samples just before and after each frame.
  const Report* exact = find_report(history, time);
  const Report* last = exact != nullptr ? exact : find_report(history, time + sample_period);
  if (last == nullptr) {
    return std::nullopt;
  }
  const Report* previous = find_report(history, last->sample_time - frame_period);
  const Report* first = exact != nullptr ? exact : previous;
  if (first == nullptr) {
    return std::nullopt;
  }
  const float change_hz = previous != nullptr ? last->frequency_hz - previous->frequency_hz
                                              : std::numeric_limits<float>::quiet_NaN();
  return StationReading{
      .frequency_hz = std::midpoint(first->frequency_hz, last->frequency_hz),
      .rocof_hz_per_s = static_cast<float>(change_hz / to_seconds(frame_period)),
      .voltage_pu = std::midpoint(first->voltage_pu, last->voltage_pu),
      .load_mw = first->breaker && first->breaker->is_open
                     ? 0
                     : std::midpoint(first->sampled_load_mw, last->sampled_load_mw),
      .is_breaker_open = first->breaker ? std::optional(first->breaker->is_open) : std::nullopt,
      .is_adaptive = first->is_adaptive,
      .has_alarm = (first->alarms &
                    ~(wire::RELAY_ALARM_BREAKER_UNOBSERVED | wire::RELAY_ALARM_NEIGHBOUR_STOPPED |
                      wire::RELAY_ALARM_TABLE_REJECTED)) != 0,
      .is_interpolated = exact == nullptr,
  };
}

}  // namespace zomara
