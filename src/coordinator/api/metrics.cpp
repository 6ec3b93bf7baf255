#include <algorithm>

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include "coordinator/api/handlers.hpp"
#include "coordinator/api/system_summary.hpp"

namespace zomara::api {
namespace {

/// The metrics of one scrape. The coordinator owns the values, so nothing outlives the request.
class Scrape {
 public:
  template <typename Value>
  void add_gauge(const std::string& name, const std::string& help, Value value,
                 const prometheus::Labels& labels = {}) {
    auto& family = prometheus::BuildGauge().Name("zomara_" + name).Help(help).Register(registry_);
    family.Add(labels).Set(static_cast<double>(value));
  }

  void add_counter(const std::string& name, const std::string& help, std::uint64_t count,
                   const prometheus::Labels& labels) {
    auto& family = prometheus::BuildCounter().Name("zomara_" + name).Help(help).Register(registry_);
    family.Add(labels).Increment(static_cast<double>(count));
  }

  void add_counters(NodeId node, const std::map<std::string, std::uint64_t>& counters) {
    for (const auto& [name, count] : counters) {
      add_counter("events_total", "Events that a node has counted since it started.", count,
                  {{"node", to_string(node)}, {"event", name}});
    }
  }

  std::string serialize_text() const {
    return prometheus::TextSerializer().Serialize(registry_.Collect());
  }

 private:
  prometheus::Registry registry_;
};

void add_fleet_metrics(const SystemSummary& summary, GridTime now, Scrape& scrape) {
  const FleetTotals& fleet = summary.fleet;
  scrape.add_gauge("view_age_seconds", "Age of the oldest reading in the view.",
                   to_seconds(now - *summary.view_time));
  for (const auto& [state, count] :
       {std::pair<const char*, std::size_t>{"armed", fleet.armed_count - fleet.shadowed_count},
        {"shadowed", fleet.shadowed_count},
        {"fallback", fleet.reporting_count - fleet.armed_count},
        {"unreachable", fleet.feeder_count - fleet.reporting_count}}) {
    scrape.add_gauge("relays", "Relays by state.", count, {{"state", state}});
  }
  for (const auto& [position, count] :
       {std::pair<const char*, std::size_t>{"open", fleet.open_count},
        {"unknown", fleet.unknown_count},
        {"closed", fleet.feeder_count - fleet.open_count - fleet.unknown_count}}) {
    scrape.add_gauge("breakers", "Breakers by position.", count, {{"position", position}});
  }
  scrape.add_gauge("connected_load_watts", "Load of closed feeders.", fleet.connected_mw * 1e6);
  scrape.add_gauge("shed_load_watts", "Load that open feeders carried.", fleet.shed_mw * 1e6);
  scrape.add_gauge("shed_customers", "Customers on open feeders.", fleet.shed_customer_count);
  scrape.add_gauge("dark_customers", "Customers on open feeders or in dead substations.",
                   fleet.dark_customer_count);
  scrape.add_gauge(
      "islands", "Live islands.",
      std::ranges::count(summary.context.islands.islands, false, &GridIsland::is_dead));
  scrape.add_gauge("log_complete", "1 if the event log is confirmed complete.",
                   summary.is_log_complete);
}

void add_table_metrics(const ApiRequest& request, const stored::TableRecord& table,
                       Scrape& scrape) {
  const wire::OrderHeader& order = get_active_order(table.header(), request.now.grid);
  scrape.add_gauge("table_version", "The table version in force.", order.version());
  scrape.add_gauge("table_age_seconds", "Time since the newest table was committed.",
                   to_seconds(request.now.grid - to_grid_time(table.committed_ns())));
  scrape.add_gauge("sheddable_load_watts", "Armed and silent load.", order.sheddable_mw() * 1e6);
  scrape.add_gauge("kinetic_energy_joules", "Estimated kinetic energy of online units.",
                   table.header().kinetic_energy_mw_s() * 1e6);
  for (const UnitCoverage& unit : request.get_summary().coverage) {
    const prometheus::Labels labels = {{"unit", request.grid[unit.unit].name}};
    scrape.add_gauge("unit_output_watts", "Output of an online unit.", unit.output_mw * 1e6,
                     labels);
    scrape.add_gauge("unit_covered", "1 if a current simulation shows the unit's trip covered.",
                     unit.is_covered(), labels);
    scrape.add_gauge("unit_trip_nadir_hertz", "Predicted nadir after the unit's trip.",
                     unit.nadir_hz.value_or(NAN), labels);
  }
}

void add_node_counters(const ApiRequest& request, Scrape& scrape) {
  const NodeId self{Role::coordinator, request.coordinator.get_config().index};
  scrape.add_counters(self, request.coordinator.get_counters());
  if (request.settings.get_daemon_counters) {
    scrape.add_counters(self, request.settings.get_daemon_counters());
  }
  for (const auto& [status, count] : request.response_counts) {
    scrape.add_counter("api_responses_total", "API responses by HTTP status.", count,
                       {{"status", std::to_string(status)}});
  }
  for (const auto& [node, counts] : request.coordinator.get_devices().get_event_counts()) {
    scrape.add_counters(node, counts);
  }
  std::uint32_t index = 0;
  for (const auto& concentrator : request.coordinator.get_fleet().get_concentrators()) {
    scrape.add_counters({Role::concentrator, index++}, concentrator.counters);
  }
}

}  // namespace

HttpResponse get_metrics(const ApiRequest& request) {
  const SystemSummary& summary = request.get_summary();
  const CoordinatorStatus status = request.coordinator.get_status(request.now);
  Scrape scrape;
  scrape.add_gauge("coordinator_leader", "1 on the leader.", status.is_leader);
  scrape.add_gauge("coordinator_synchronized",
                   "1 if this coordinator has caught up with the store.", status.is_synchronized);
  scrape.add_gauge("view_available", "1 if this coordinator has a current view.",
                   summary.view_time.has_value());
  // A value that this coordinator cannot vouch for is absent, not stale.
  if (status.is_loaded) {
    scrape.add_gauge("log_entries", "Openings in the event log.",
                     request.coordinator.get_state().log.get_entries().size());
  }
  if (summary.view_time) {
    add_fleet_metrics(summary, request.now.grid, scrape);
  }
  if (summary.frequency_hz) {
    scrape.add_gauge("frequency_hertz", "Mean measured frequency.", *summary.frequency_hz);
  }
  if (const stored::TableRecord* table = find_newest_table(request.coordinator, request.now)) {
    add_table_metrics(request, *table, scrape);
  }
  for (const Alarm& alarm : request.coordinator.get_alarms()) {
    scrape.add_gauge("alarm_active", "1 for each active alarm.", 1,
                     {{"alarm", alarm.id}, {"severity", std::string(to_string(alarm.severity))}});
  }
  for (const auto& [unit, health] : request.coordinator.get_meter_health(request.now)) {
    scrape.add_gauge(
        "meter_health", "1 for the state of each unit's meter.", 1,
        {{"unit", request.grid[unit].name}, {"state", std::string(to_string(health))}});
  }
  add_node_counters(request, scrape);
  return {.body = scrape.serialize_text(),
          .content_type = "text/plain; version=0.0.4; charset=utf-8"};
}

}  // namespace zomara::api
