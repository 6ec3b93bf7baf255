#include "concentrator/reports/meter_statistics.hpp"

#include <cmath>

namespace zomara {
namespace {

/// With its tag and length.
constexpr std::size_t max_range_size = 44;
constexpr int max_range_count = max_message_size / max_range_size - 1;

}  // namespace

void MeterStatistics::add_reading(UnitId unit, const wire::MeterReading& reading) {
  wire::MeterRange& range = ranges_[to_index(unit)];
  if (!std::isnan(reading.output_mw(0) + reading.output_mvar(0))) {
    wire::MeterRange sample;
    sample.set_unit(to_index(unit));
    sample.set_was_online(reading.is_online());
    sample.set_was_offline(!reading.is_online());
    sample.set_min_mw(reading.output_mw(0));
    sample.set_max_mw(reading.output_mw(0));
    sample.set_min_mvar(reading.output_mvar(0));
    sample.set_max_mvar(reading.output_mvar(0));
    sample.set_offset_mw(reading.offset_mw());
    sample.set_has_trip_command(reading.has_trip_command());
    if (reading.has_energy_mwh()) {
      sample.set_energy_mwh(reading.energy_mwh());
    }
    merge_range(sample, range);
  }
}

void MeterStatistics::send_summary(GridTime now, std::span<const NodeId> coordinators,
                                   Outbox& outbox) {
  const std::int64_t interval_index = timer_.get_interval_index();
  if (!timer_.poll_expiry(now)) {
    return;
  }
  std::shared_ptr<wire::Message> message;
  for (wire::MeterRange& range : ranges_) {
    if (interval_index >= 0 && has_reading(range)) {
      if (!message || message->meter_summary().ranges_size() == max_range_count) {
        message = std::make_shared<wire::Message>();
        message->mutable_meter_summary()->set_interval_index(interval_index);
        send_to_each(coordinators, message, outbox);
      }
      *message->mutable_meter_summary()->add_ranges() = range;
    }
    range.Clear();
  }
}

}  // namespace zomara
