#include "coordinator/api/system_summary.hpp"

#include "coordinator/switching/interlocks.hpp"

namespace zomara::api {

void FleetTotals::add_feeder(const Coordinator& coordinator, FeederId feeder, GridTime now) {
  const CoordinatorConfig& config = coordinator.get_config();
  const FeederStatus& status = coordinator.get_fleet()[feeder];
  ++feeder_count;
  if (status.is_reporting(now)) {
    const bool is_armed = config.options.scheme == Scheme::fixed_stages
                              ? status.table_version != TableVersion{}
                              : status.mode == wire::RELAY_ADAPTIVE;
    ++reporting_count;
    armed_count += is_armed ? 1 : 0;
  }
  if (!status.is_known(now)) {
    ++unknown_count;
  } else if (status.breaker.is_open) {
    ++open_count;
    // A coordinator that started after the opening has never received the feeder's load.
    const LogEntry* entry =
        coordinator.get_state().log.find_entry(feeder, status.breaker.operation_count);
    shed_mw +=
        entry != nullptr && entry->record.has_load_mw() ? entry->record.load_mw() : status.load_mw;
    shed_customer_count += (*config.grid)[feeder].customer_count;
  } else {
    connected_mw += status.load_mw;
  }
}

SystemSummary summarize_system(const Coordinator& coordinator, Now now) {
  const SwitchingContext context = coordinator.make_switching_context(now);
  SystemSummary summary{.status = coordinator.get_status(now),
                        .steady_duration = get_steady_duration(context)};
  if (const std::optional<BreakerView> view = coordinator.get_fleet().get_view(now.grid)) {
    summary.view_time = view->as_of;
    summary.is_log_complete =
        check_log_complete(context, coordinator.get_switching_state()).is_satisfied;
  }
  for (std::size_t index = 0; index < context.feeders.size(); ++index) {
    summary.fleet.add_feeder(coordinator, to_id<FeederId>(index), now.grid);
  }
  if (context.steady_since) {
    summary.frequency_hz = context.frequency_hz;
  }
  if (const auto& records = coordinator.get_state().tables.records;
      summary.status.is_loaded && !records.empty()) {
    summary.table = &records.back();
  }
  return summary;
}

}  // namespace zomara::api
