#include "coordinator/iec104/telemetry_scan.hpp"

#include <algorithm>

namespace zomara::iec104 {
namespace {

/// The API takes a scan without `measured_s` to be at most this old.
constexpr Duration max_undated_age = 3s;

}  // namespace

void TelemetryScan::set_value(Now now, const Point& point, const Request& request) {
  if (point.signal == Signal::unit_output_mw) {
    units_[point.subject].output = {request.value,
                                    request.time_tag ? request.time_tag->time : now.grid,
                                    request.time_tag.has_value()};
  } else {
    units_[point.subject].is_online = request.value != 0;
  }
  write_time_ = now.monotonic;
  const bool is_complete = std::ranges::all_of(units_, [](const UnitValues& unit) {
    return unit.is_online && (unit.output || !*unit.is_online);
  });
  completion_time_ =
      is_complete ? std::optional(completion_time_.value_or(now.monotonic)) : std::nullopt;
}

std::optional<api::Json> TelemetryScan::take_body(Now now) {
  if (!completion_time_ ||
      now.monotonic < std::min(write_time_ + idle_duration, *completion_time_ + max_delay)) {
    return std::nullopt;
  }
  completion_time_.reset();
  api::Json body;
  GridTime oldest_time = now.grid;
  bool has_time_tags = true;
  for (std::size_t index = 0; index < units_.size(); ++index) {
    const std::optional<Output> output = std::exchange(units_[index].output, {});
    const bool is_online = *units_[index].is_online;
    if (is_online) {
      oldest_time = std::min(oldest_time, output->time);
      has_time_tags = has_time_tags && output->has_time_tag;
    }
    body["units"].push_back({{"unit", grid_->units[index].name},
                             {"is_online", is_online},
                             {"output_mw", is_online ? output->mw : 0}});
  }
  if (has_time_tags || now.grid - oldest_time > max_undated_age) {
    body["measured_s"] = api::encode_time(oldest_time);
  }
  return body;
}

}  // namespace zomara::iec104
