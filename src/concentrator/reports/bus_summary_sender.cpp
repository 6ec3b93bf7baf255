#include "concentrator/reports/bus_summary_sender.hpp"

#include "common/core/dead_bus.hpp"
#include "common/core/median.hpp"
#include "common/protocol/arena_message.hpp"
#include "common/protocol/report.hpp"

namespace zomara {
namespace {

constexpr Duration max_report_age = 500ms;

/// Longer than a short circuit with backup clearing.
constexpr Duration min_outage_duration = max_load_age;

/// An upper bound on a serialized `BusStatus`, with its tag and length.
constexpr std::size_t max_status_size = 50;
constexpr int max_status_count = max_message_size / max_status_size - 1;

constexpr std::size_t max_island_bus_count = max_message_size - max_status_size;

std::shared_ptr<wire::Message> make_summary(GridTime now) {
  auto message = make_arena_message<wire::Message>();
  message->mutable_bus_summary()->set_sent_ns(to_nanoseconds(now));
  return message;
}

}  // namespace

BusSummarySender::BusSummarySender(const Grid& grid, const SystemOptions& options)
    : grid_(grid),
      buses_(grid.buses.size(), {SteadyMonitor(options)}),
      bus_reports_(grid.buses.size()) {}

void BusSummarySender::add_frequency(BusId bus, GridTime time, float frequency_hz) {
  BusState& state = buses_[to_index(bus)];
  state.monitor.add_sample(time, frequency_hz, frequency_hz);
  state.frequency_hz = frequency_hz;
}

void BusSummarySender::add_reports(BusReports& reports, BusState& bus) {
  if (2 * reports.dead_count <= reports.steady_times.size()) {
    const GridTime steady_since = select_median<GridTime>(reports.steady_times);
    // The bus may have stayed dead for a part of a gap in its reports.
    if (bus.dead_time > bus.voltage_time) {
      bus.dead_time = std::clamp(steady_since, bus.dead_time,
                                 std::max(bus.dead_time, reports.sample_time - 1ns));
    }
    bus.voltage_time = reports.sample_time;
    bus.outage_start.reset();
    bus.monitor.add_witness(steady_since, reports.sample_time);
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
    division->mutable_bus_summary()->set_bus_islands(
        bus_islands.substr(first, max_island_bus_count));
    send_to_each(coordinators, division, outbox);
  }
  for (BusReports& reports : bus_reports_) {
    reports.sample_time = {};
    reports.dead_count = 0;
    reports.steady_times.clear();
    reports.frequencies_hz.clear();
  }
  for (const ServedFeeder& feeder : shard.get_feeders()) {
    const Report& report = feeder.report;
    if (feeder.has_reported_since(now - max_report_age) &&
        (report.alarms & wire::RELAY_ALARM_VOLTAGE_MISSING) == 0) {
      BusReports& reports = bus_reports_[to_index(grid_[report.feeder].bus)];
      reports.sample_time = std::max(reports.sample_time, report.sample_time);
      reports.dead_count += report.voltage_pu < dead_bus_voltage_pu ? 1 : 0;
      reports.steady_times.push_back(report.sample_time - report.steady_ms * 1ms);
      reports.frequencies_hz.push_back(report.frequency_hz);
    }
  }
  std::shared_ptr<wire::Message> message = make_summary(now);
  for (std::size_t index = 0; index < buses_.size(); ++index) {
    if (bus_reports_[index].steady_times.empty()) {
      continue;
    }
    if (message->bus_summary().buses_size() == max_status_count) {
      send_to_each(coordinators, std::exchange(message, make_summary(now)), outbox);
    }
    BusState& bus = buses_[index];
    add_reports(bus_reports_[index], bus);
    wire::BusStatus& status = *message->mutable_bus_summary()->add_buses();
    status.set_bus(index);
    status.set_voltage_ns(to_nanoseconds(bus.voltage_time));
    status.set_dead_ns(to_nanoseconds(bus.dead_time));
    status.set_excursion_ns(to_nanoseconds(bus.monitor.get_last_excursion().value_or(GridTime())));
    if (const std::optional<GridTime> steady_since = bus.monitor.get_steady_since(now)) {
      status.set_steady_since_ns(to_nanoseconds(*steady_since));
      status.set_frequency_hz(bus.frequency_hz);
    } else if (BusReports& reports = bus_reports_[index]; !bus.outage_start) {
      status.set_steady_since_ns(to_nanoseconds(select_median<GridTime>(reports.steady_times)));
      status.set_frequency_hz(select_median<float>(reports.frequencies_hz));
      status.set_is_unconfirmed(true);
    }
  }
  if (!message->bus_summary().buses().empty()) {
    send_to_each(coordinators, message, outbox);
  }
}

}  // namespace zomara
