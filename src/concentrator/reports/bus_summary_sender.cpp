#include "concentrator/reports/bus_summary_sender.hpp"

#include "common/core/dead_bus.hpp"
#include "common/core/median.hpp"
#include "common/protocol/report.hpp"

namespace zomara {
namespace {

constexpr Duration max_report_age = 500ms;

/// Longer than a short circuit with backup clearing.
constexpr Duration min_outage_duration = max_load_age;

/// An upper bound on a serialized `BusStatus`, with its tag and length.
constexpr std::size_t max_status_size = 48;
constexpr int max_status_count = max_message_size / max_status_size - 1;

constexpr std::size_t max_island_bus_count = max_message_size - max_status_size;

std::shared_ptr<wire::Message> make_summary(GridTime now) {
  auto message = std::make_shared<wire::Message>();
  message->mutable_bus_summary()->set_sent_ns(to_nanoseconds(now));
  return message;
}

}  // namespace

BusSummarySender::BusSummarySender(const Grid& grid, const SystemOptions& options)
    : grid_(grid), buses_(grid.buses.size(), {SteadyMonitor(options)}) {}

void BusSummarySender::add_frequency(BusId bus, GridTime time, float frequency_hz) {
  BusState& state = buses_[to_index(bus)];
  state.monitor.add_sample(time, frequency_hz, frequency_hz);
  state.frequency_hz = frequency_hz;
}

void BusSummarySender::add_reports(BusReports& reports, BusState& bus) {
  if (2 * reports.dead_count <= reports.steady_times.size()) {
    bus.voltage_time = reports.sample_time;
    bus.outage_start.reset();
    bus.monitor.add_witness(select_median<GridTime>(reports.steady_times), reports.sample_time);
    return;
  }
  bus.outage_start = bus.outage_start.value_or(reports.sample_time);
  if (reports.sample_time - *bus.outage_start >= min_outage_duration) {
    bus.dead_time = reports.sample_time;
  }
}

void BusSummarySender::send_summary(GridTime now, const Shard& shard,
                                    const std::string& bus_islands,
                                    std::span<const NodeId> coordinators, Outbox& outbox) {
  for (std::size_t first = 0; first < bus_islands.size(); first += max_island_bus_count) {
    const std::shared_ptr<wire::Message> division = make_summary(now);
    division->mutable_bus_summary()->set_first_bus(first);
    division->mutable_bus_summary()->set_bus_islands(bus_islands.substr(first, max_island_bus_count));
    send_to_each(coordinators, division, outbox);
  }
  std::vector<BusReports> bus_reports(buses_.size());
  for (const ServedFeeder& feeder : shard.get_feeders()) {
    const Report& report = feeder.report;
    if (feeder.has_reported_since(now - max_report_age) &&
        (report.alarms & wire::RELAY_ALARM_VOLTAGE_MISSING) == 0) {
      BusReports& reports = bus_reports[to_index(grid_[report.feeder].bus)];
      reports.sample_time = std::max(reports.sample_time, report.sample_time);
      reports.dead_count += report.voltage_pu < dead_bus_voltage_pu ? 1 : 0;
      reports.steady_times.push_back(report.sample_time - report.steady_ms * 1ms);
    }
  }
  std::shared_ptr<wire::Message> message = make_summary(now);
  for (std::size_t index = 0; index < buses_.size(); ++index) {
    if (bus_reports[index].steady_times.empty()) {
      continue;
    }
    if (message->bus_summary().buses_size() == max_status_count) {
      send_to_each(coordinators, std::exchange(message, make_summary(now)), outbox);
    }
    BusState& bus = buses_[index];
    add_reports(bus_reports[index], bus);
    wire::BusStatus& status = *message->mutable_bus_summary()->add_buses();
    status.set_bus(index);
    status.set_voltage_ns(to_nanoseconds(bus.voltage_time));
    status.set_dead_ns(to_nanoseconds(bus.dead_time));
    status.set_excursion_ns(to_nanoseconds(bus.monitor.get_last_excursion().value_or(GridTime())));
    if (const std::optional<GridTime> steady_since = bus.monitor.get_steady_since(now)) {
      status.set_steady_since_ns(to_nanoseconds(*steady_since));
      status.set_frequency_hz(bus.frequency_hz);
    }
  }
  if (!message->bus_summary().buses().empty()) {
    send_to_each(coordinators, message, outbox);
  }
}

}  // namespace zomara
