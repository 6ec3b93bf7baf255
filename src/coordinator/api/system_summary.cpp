#include "coordinator/api/system_summary.hpp"

#include "common/protocol/report.hpp"
#include "coordinator/state/incidents.hpp"
#include "coordinator/switching/interlocks.hpp"
#include "coordinator/switching/island_contexts.hpp"

namespace zomara::api {
namespace {

constexpr Duration max_summary_age = 100ms;

/// Without a report since this coordinator started, returns the load in the newest table.
double get_last_load_mw(const Coordinator& coordinator, FeederId feeder) {
  const FeederStatus& status = coordinator.get_fleet()[feeder];
  const auto& tables = coordinator.get_state().tables.rows;
  const auto index = static_cast<int>(to_index(feeder));
  return status.report_time != GridTime() || tables.empty() || index >= tables.back().rows_size()
             ? status.load_mw
             : decode_row(tables.back().rows(index)).load_mw;
}

struct ShedLoad {
  double mw = 0;
  bool is_estimated = true;
};

/// Returns the load before the last opening of `feeder` or, if no record has that, its peak.
ShedLoad get_shed_load(const Coordinator& coordinator, FeederId feeder) {
  const FeederStatus& status = coordinator.get_fleet()[feeder];
  const EventLog& log = coordinator.get_state().log;
  const LogEntry* entry = nullptr;
  if (status.breaker.is_open || status.read_time == GridTime()) {
    entry = log.find_entry(
        feeder, std::max(status.breaker.operation_count, log.get_contiguous_count(feeder)));
  }
  if (const auto load = entry != nullptr ? find_opening_load(coordinator.get_state().tables, *entry)
                                         : std::nullopt) {
    return {load->mw, load->is_estimated};
  }
  const double load_mw = get_last_load_mw(coordinator, feeder);
  return {load_mw != 0 ? load_mw : (*coordinator.get_config().grid)[feeder].peak_mw};
}

SystemSummary summarize_system(const Coordinator& coordinator, Now now) {
  const Grid& grid = *coordinator.get_config().grid;
  SystemSummary summary{.buses = std::vector<FleetTotals>(grid.buses.size()),
                        .positions = coordinator.get_last_known_positions(),
                        .ranking = coordinator.get_current_ranking(now),
                        .coverage = coordinator.get_coverage(now),
                        .context = coordinator.make_switching_context(now)};
  const SwitchingContext& context = summary.context;
  summary.islands.resize(context.islands.islands.size());
  IslandContexts contexts(context, coordinator.get_switching_state());
  const SwitchingContext& largest_island = contexts.get_context(std::size_t{0});
  summary.steady_duration = get_steady_duration(largest_island);
  if (const std::optional<BreakerView> view = coordinator.get_fleet().get_view(now.grid)) {
    summary.view_time = view->as_of;
    summary.is_log_complete =
        check_log_complete(context, coordinator.get_switching_state()).is_satisfied;
  }
  std::vector<bool> is_shadowed(grid.feeders.size());
  for (const RankedFeeder& row : summary.ranking) {
    is_shadowed[to_index(row.feeder)] = row.shadow_state.has_value();
  }
  for (std::size_t index = 0; index < context.feeders.size(); ++index) {
    const BusId bus = grid.feeders[index].bus;
    for (FleetTotals* totals : {&summary.fleet, &summary.buses[to_index(bus)],
                                &summary.islands[context.islands.get_index(bus)]}) {
      totals->add_feeder(coordinator, to_id<FeederId>(index), summary.positions[index],
                         is_shadowed[index], context);
    }
  }
  if (coordinator.get_frequency_monitor().describe_nominal_mismatch()) {
    summary.fleet.armed_count = summary.fleet.shadowed_count = 0;
    for (std::vector<FleetTotals>* parts : {&summary.buses, &summary.islands}) {
      for (FleetTotals& totals : *parts) {
        totals.armed_count = totals.shadowed_count = 0;
      }
    }
  }
  if (largest_island.steady_since && !context.islands.islands[0].is_dead) {
    summary.frequency_hz = largest_island.frequency_hz;
  }
  return summary;
}

}  // namespace

void FleetTotals::add_feeder(const Coordinator& coordinator, FeederId feeder,
                             const LastKnownPosition& position, bool is_shadowed,
                             const SwitchingContext& context) {
  const GridTime now = context.now;
  const CoordinatorConfig& config = coordinator.get_config();
  const FeederStatus& status = coordinator.get_fleet()[feeder];
  if ((*config.grid)[feeder].is_retired) {
    return;
  }
  ++feeder_count;
  if (status.is_reporting(now)) {
    const bool is_armed = config.options.scheme == Scheme::fixed_stages
                              ? status.table_version != TableVersion{}
                              : status.mode == wire::RELAY_ADAPTIVE;
    ++reporting_count;
    armed_count += is_armed ? 1 : 0;
    shadowed_count += is_armed && is_shadowed ? 1 : 0;
  }
  if (!status.is_known(now)) {
    ++unknown_count;
    last_known_time = std::min(last_known_time.value_or(position.time), position.time);
    last_read_time = std::min(last_read_time.value_or(status.read_time), status.read_time);
  }
  // A relay without voltage still reports its last load, but its feeder carries none.
  const bool is_dead =
      context[feeder].is_dead ||
      (status.is_reporting(now) && coordinator.get_frequency_monitor().is_deenergized(now));
  dead_count += is_dead ? 1 : 0;
  dark_customer_count += is_dead || position.is_open ? (*config.grid)[feeder].customer_count : 0;
  if (position.is_open) {
    const auto [load_mw, is_estimated] = get_shed_load(coordinator, feeder);
    estimated_shed_count += is_estimated ? 1 : 0;
    ++(status.is_known(now) ? open_count : last_known_open_count);
    shed_mw += load_mw;
    last_known_shed_mw += status.is_known(now) ? 0 : load_mw;
    shed_customer_count += (*config.grid)[feeder].customer_count;
  } else if (is_dead) {
    dead_mw += get_last_load_mw(coordinator, feeder);
  } else {
    const double load_mw = get_last_load_mw(coordinator, feeder);
    connected_mw += load_mw;
    last_known_connected_mw += is_load_measured(status, now) ? 0 : load_mw;
  }
}

bool is_load_measured(const FeederStatus& status, GridTime now) {
  return status.is_reporting(now) && status.load_age <= max_load_age;
}

const SystemSummary& SummaryCache::get_summary(const Coordinator& coordinator, Now now) {
  if (!summary_ || std::chrono::abs(now.grid - summary_->context.now) >= max_summary_age) {
    summary_ = summarize_system(coordinator, now);
  }
  return *summary_;
}

const stored::TableRecord* find_newest_table(const Coordinator& coordinator, Now now) {
  const auto& records = coordinator.get_state().tables.records;
  return coordinator.get_status(now).is_loaded && !records.empty() ? &records.back() : nullptr;
}

}  // namespace zomara::api
