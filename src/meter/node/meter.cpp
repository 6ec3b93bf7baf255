#include "meter/node/meter.hpp"

#include <algorithm>
#include <cmath>

namespace zomara {

Meter::Meter(double max_mva, std::uint32_t concentrator_count)
    : max_mva_(max_mva),
      concentrators_(list_node_ids(Role::concentrator, concentrator_count)),
      commands_(concentrator_count) {}

/// A concentrator would reject every reading whose history has a value out of range.
float Meter::limit_value(float value) const {
  return std::abs(value) <= max_mva_ ? value : std::numeric_limits<float>::quiet_NaN();
}

void Meter::handle_sample(GridTime time, const UnitSample& sample, Outbox& outbox) {
  const std::int64_t sample_index = time.time_since_epoch() / sample_period;
  if (sample.status == UnitStatus::missing || sample_index <= sample_index_) {
    return;
  }
  const auto shift_count = std::min<std::int64_t>(
      sample_index - std::exchange(sample_index_, sample_index), meter_history_length);
  std::shift_right(history_.begin(), history_.end(), shift_count);
  std::fill_n(history_.begin(), shift_count, UnitSample{});
  if (sample.status != UnitStatus::unknown) {
    is_online_ = sample.status == UnitStatus::online;
    history_.front() = sample;
  }
  if (!is_online_.has_value()) {
    return;
  }
  auto message = std::make_shared<wire::Message>();
  wire::MeterReading& reading = *message->mutable_meter_reading();
  reading.set_sample_index(sample_index);
  reading.set_is_online(*is_online_);
  reading.set_offset_mw(sample.offset_mw);
  reading.set_has_trip_command(sample.has_trip_command);
  if (std::isfinite(sample.energy_mwh)) {
    reading.set_energy_mwh(sample.energy_mwh);
  }
  for (const UnitSample& entry : history_) {
    reading.add_output_mw(limit_value(entry.output_mw));
    reading.add_output_mvar(limit_value(entry.output_mvar));
  }
  send_to_each(concentrators_, message, outbox);
}

std::optional<UnitCommand> Meter::handle_command(GridTime now, NodeId sender,
                                                 const wire::UnitCommand& command) {
  const GridTime expiry = to_grid_time(command.expiry_ns());
  if (sender.role != Role::concentrator || sender.index >= commands_.size() || expiry < now ||
      expiry > now + 2 * unit_command_lifetime || expiry < commands_[sender.index].expiry ||
      !std::isfinite(command.offset_mw() + command.held_mw())) {
    return std::nullopt;
  }
  UnitCommand merged = commands_[sender.index] = {UnitId{command.unit()}, command.is_trip(),
                                                  command.offset_mw(), command.held_mw(), expiry};
  const auto is_smaller = [](float left, float right) { return std::abs(left) < std::abs(right); };
  for (const UnitCommand& other : commands_) {
    if (now <= other.expiry) {
      merged.expiry = is_smaller(merged.offset_mw, other.offset_mw) ? other.expiry : merged.expiry;
      merged.offset_mw = std::max(merged.offset_mw, other.offset_mw, is_smaller);
      merged.held_mw = std::max(merged.held_mw, other.held_mw, is_smaller);
      merged.is_trip |= other.is_trip;
    }
  }
  return merged;
}

}  // namespace zomara
