#include "coordinator/node/observations.hpp"

#include <algorithm>

#include "common/core/error.hpp"
#include "common/protocol/table_limits.hpp"
#include "coordinator/node/island_finder.hpp"
#include "coordinator/node/settings.hpp"
#include "coordinator/state/incidents.hpp"
#include "coordinator/switching/attribution.hpp"
#include "coordinator/switching/switching.hpp"
#include "coordinator/tables/ranking.hpp"

namespace zomara {
namespace {

/// A relay that still lacks a table this long after its commit receives nothing.
constexpr Duration max_delivery_time = 2s;

/// From a trip command to the opening, for a working breaker.
constexpr Duration max_opening_delay = 500ms;

constexpr Duration load_validation_period = 200ms;

bool has_missed_table(const FeederStatus& status, const stored::TableRecord* table) {
  return table != nullptr && status.table_age > max_delivery_time &&
         to_index(status.table_version) < table->header().version();
}

/// Adds the committed record of the last opening of `feeder` to `context`.
void add_last_opening(FeederId feeder, const FleetState& fleet, const CommittedState& state,
                      SwitchingContext& context) {
  const FeederStatus& status = fleet[feeder];
  const EventLog& log = state.log;
  SwitchingFeeder& result = context.feeders[to_index(feeder)];
  result.is_logged = log.is_complete(feeder, status.breaker.operation_count);
  result.opening_time = status.inferred_opening_time;
  if (const LogEntry* entry = log.find_entry(feeder, status.breaker.operation_count)) {
    result.cause = entry->record.cause();
    result.is_opening_timed = entry->record.has_opened_ns();
    if (result.is_opening_timed) {
      result.opening_time = entry->get_opening_time();
    } else if (entry->record.has_command_ns()) {
      result.opening_time = to_grid_time(entry->record.command_ns()) + max_opening_delay;
    }
    result.is_opening_timed &= !is_misdated(result.opening_time, context.now);
    result.opening_time = fleet.bound_event_time(result.opening_time, context.now);
    if (status.breaker.is_open) {
      result.load_mw =
          find_opening_load(state.tables, *entry).value_or(OpeningLoad{status.load_mw}).mw;
    }
  } else if (const LedgerEntry* archived =
                 state.outages.find_archived_entry(feeder, status.breaker.operation_count)) {
    result.opening_time = fleet.bound_event_time(archived->start_time, context.now);
  }
  if (status.breaker.is_open && result.load_mw == 0) {
    result.load_mw = (*context.grid)[feeder].peak_mw;
  }
  context.last_opening = std::max(context.last_opening, result.opening_time);
}

/// Revisions only append units and lines, so `telemetry` from another revision fits `grid` while
/// the units that one of them lacks are offline and the lines are open.
void convert_revision(const Grid& grid, const UnitState& state, wire::UnitTelemetry& telemetry) {
  const auto unit_count = static_cast<int>(grid.units.size());
  const int sent_count = telemetry.is_online_size();
  for (int unit = std::min(unit_count, sent_count); unit < std::max(unit_count, sent_count);
       ++unit) {
    if (unit < sent_count ? telemetry.is_online(unit) : state.is_online(unit)) {
      return;
    }
  }
  if (sent_count > 0 && telemetry.output_mw_size() == sent_count) {
    telemetry.mutable_is_online()->Resize(unit_count, false);
    telemetry.mutable_output_mw()->Resize(unit_count, 0);
  }
  auto& lines = *telemetry.mutable_open_lines();
  lines.erase(std::remove_if(lines.begin(), lines.end(),
                             [&](std::uint32_t line) { return line >= grid.lines.size(); }),
              lines.end());
}

void add_feeders(const FleetState& fleet, const CommittedState& state, SwitchingContext& context) {
  const stored::TableRecord* delivered = state.tables.find_record(context.now - max_delivery_time);
  context.feeders.reserve(fleet.get_feeders().size());
  for (const FeederStatus& status : fleet.get_feeders()) {
    const auto feeder = to_id<FeederId>(context.feeders.size());
    context.feeders.push_back({.is_known = status.is_known(context.now),
                               .is_relay_reachable = status.is_reporting(context.now) &&
                                                     !has_missed_table(status, delivered),
                               .breaker = status.breaker,
                               .read_time = status.read_time,
                               .load_mw = status.load_mw,
                               .is_stuck = (status.alarms & wire::RELAY_ALARM_BREAKER_STUCK) != 0});
    context.feeders.back().is_unobserved =
        (status.alarms & wire::RELAY_ALARM_BREAKER_UNOBSERVED) != 0;
    context.feeders.back().is_dead = context.islands.is_dead((*context.grid)[feeder].bus);
    if (status.breaker.operation_count > 0) {
      add_last_opening(feeder, fleet, state, context);
    }
  }
  for (const RankedFeeder& entry : state.tables.get_current_ranking(context.now)) {
    context.ranking.push_back(entry.feeder);
    SwitchingFeeder& feeder = context.feeders[to_index(entry.feeder)];
    feeder.continuity_price = entry.continuity_price;
    feeder.is_blocked = feeder.is_shadowed = entry.shadow_state.has_value();
    feeder.is_blocked_at_relay =
        is_blocked_by_active_order(state.tables, entry.feeder, context.now);
    feeder.may_hold_old_table = !feeder.is_relay_reachable &&
                                entry.state != wire::FEEDER_DISARMED &&
                                fleet[entry.feeder].table_age < table_max_age;
  }
  if (!state.tables.rows.empty()) {
    for (const FeederId feeder : list_backup_only_feeders(state.tables.rows.back())) {
      context.feeders[to_index(feeder)].may_hold_old_table = false;
    }
  }
  for (const std::uint32_t feeder : list_blocked_feeders(state.settings, context.now)) {
    context.feeders[feeder].is_blocked = true;
  }
}

/// A trip can leave frequency steady, and open only feeders of unreachable substations.
void add_unit_trips(const stored::Incident& incident, const FleetState& fleet,
                    SwitchingContext& context) {
  for (const stored::UnitLoss& loss : incident.losses()) {
    const GridTime time = fleet.bound_event_time(to_grid_time(loss.reported_ns()), context.now);
    context.last_incident = std::max(context.last_incident, std::optional(time));
    context.last_unit_trip = std::max(context.last_unit_trip, time);
    IslandMap& map = context.islands;
    GridIsland& island = map.islands[map.get_index(context.grid->units.at(loss.unit()).bus)];
    island.last_unit_trip = std::max(island.last_unit_trip, time);
  }
}

}  // namespace

Observations::Observations(CoordinatorConfig coordinator_config)
    : config(std::move(coordinator_config)),
      replica(*config.grid, config.index, config.boot_id),
      fleet(*config.grid, config.server_counts.concentrator_count),
      units(*config.grid),
      frequency(config.options, config.server_counts.concentrator_count),
      incidents(frequency, units, replica.get_state()),
      trips(*config.grid, config.server_counts),
      load_validator_(*config.grid) {}

bool Observations::add_trace(GridTime now, NodeId concentrator, const wire::FrequencyTrace& trace) {
  if (!frequency.add_trace(now, concentrator.index, trace)) {
    return false;
  }
  fleet.set_load_relief_share(concentrator.index, trace.load_relief_share());
  trips.add_trace(concentrator, trace);
  return true;
}

double Observations::estimate_load_mw(GridTime now) const {
  const double measured_mw = fleet.sum_measured_load_mw(now);
  if (get_state().tables.rows.empty()) {
    return measured_mw;
  }
  const stored::TableRows& table = get_state().tables.rows.back();
  if (now - to_grid_time(table.header().telemetry_ns()) > max_scan_timeout) {
    return measured_mw;
  }
  double unmeasured_mw = 0;
  for (int index = 0; index < std::min<int>(table.rows_size(), fleet.get_feeders().size());
       ++index) {
    const FeederStatus& status = fleet.get_feeders()[index];
    if (status.load_mw == 0 && !status.breaker.is_open && !status.is_measured(now)) {
      unmeasured_mw += decode_row(table.rows(index)).load_mw;
    }
  }
  return measured_mw + (unmeasured_mw > table.header().load_mw() / 4 ? unmeasured_mw : 0);
}

bool Observations::add_telemetry(GridTime now, const wire::UnitTelemetry& telemetry) {
  const bool has_units = !telemetry.is_online().empty();
  if (has_units && contradicts_load(now, telemetry)) {
    return true;
  }
  const auto is_line = [&](std::uint32_t index) { return index < config.grid->lines.size(); };
  if (!std::ranges::all_of(telemetry.open_lines(), is_line) ||
      (has_units && !units.add_telemetry(now, telemetry))) {
    return false;
  }
  if (has_units && to_grid_time(telemetry.measured_ns()) > units.get_state().measured_time) {
    return true;  // Its values are older than its date.
  }
  if (const GridTime time = to_grid_time(telemetry.measured_ns()); time > open_lines_time) {
    open_lines.assign(telemetry.open_lines().begin(), telemetry.open_lines().end());
    open_lines_time = time;
  }
  if (has_units && to_grid_time(telemetry.measured_ns()) == units.get_state().measured_time) {
    units.record_load(estimate_load_mw(now));
  }
  trips.add_telemetry(telemetry);
  return true;
}

bool Observations::add_telemetry_part(GridTime now, const wire::UnitTelemetry& part) {
  if (!TelemetryAssembler::is_valid_part(part) || !is_valid_timestamp(part.measured_ns(), now)) {
    return false;
  }
  std::optional<wire::UnitTelemetry> telemetry = telemetry_assembler_.add_part(part);
  if (!telemetry) {
    return true;
  }
  convert_revision(*config.grid, units.get_state(), *telemetry);
  return add_telemetry(now, *telemetry);
}

bool Observations::add_log_record(GridTime now, const wire::LogRecord& record) {
  if (!is_valid_record(*config.grid, record, now)) {
    return false;
  }
  if (record.has_closing()) {
    closing_queue.add_record(record, true);
    return true;
  }
  fleet.add_opening(record);
  // An invalid reason must not keep the opening out of the log.
  wire::LogRecord queued = record;
  if (!is_valid_reason(*config.grid, record.reason())) {
    queued.clear_reason();
  }
  // Reports and restores then use the table's estimate.
  if (fleet[FeederId{record.feeder()}].has_implausible_load()) {
    queued.clear_load_mw();
  }
  trips.add_opening(queued);
  log_queue.add_record(queued, true);
  return true;
}

bool Observations::add_shadow_trip(GridTime now, const wire::LogRecord& record) {
  const bool is_valid = is_valid_record(*config.grid, record, now);
  if (is_valid) {
    shadow_trips.add_record(record);
  }
  return is_valid;
}

void Observations::follow_store(GridTime now, std::vector<std::string>& log_lines) {
  const CommittedState& state = get_state();
  if (!state.tables.rows.empty()) {
    if (!std::exchange(has_read_tables_, true)) {
      units.adopt_history(now, state.tables.rows, estimate_load_mw(now));
    }
    units.adopt_table(state.tables.rows.back());
  }
  parse_switching();
  const std::string& error = get_storage_error();
  if (std::exchange(logged_error_, error) != error && !error.empty()) {
    log_lines.push_back("cannot use the store: " + error);
  }
  if (state.inertia && state.inertia->trip_count() != logged_trip_count_) {
    logged_trip_count_ = state.inertia->trip_count();
    log_lines.push_back(fmt::format("the committed inertia factor is {:.3f} after trip {}",
                                    state.inertia->factor(), logged_trip_count_));
  }
}

void Observations::parse_switching() {
  std::vector<GridTime> request_times;
  for (const stored::AuditEntry& entry : get_state().pending_requests.entries()) {
    request_times.push_back(to_grid_time(entry.time_ns()));
  }
  if (get_state().switching == switching_bytes_ && request_times == request_times_) {
    return;
  }
  request_times_ = std::move(request_times);
  switching_bytes_ = get_state().switching;
  switching.Clear();
  switching_error_.clear();
  try {
    if (!switching_bytes_.empty()) {
      switching = parse_switching_state(switching_bytes_, *config.grid, request_times_);
    }
  } catch (const InputError& error) {
    switching_error_ = error.what();
  }
}

void Observations::follow_tables(std::vector<ModelJob>& jobs) {
  if (get_state().tables.rows.empty()) {
    return;
  }
  const wire::TableHeader& header = get_state().tables.rows.back().header();
  if (config.options.scheme == Scheme::adaptive &&
      std::exchange(modelled_version_, header.version()) != header.version() &&
      header.kinetic_energy_mw_s() > 0) {
    ModelInputs inputs = read_model_inputs(*config.grid, get_state());
    trips.set_open_lines(inputs.open_lines);
    models.follow_inputs(to_grid_time(header.planned_ns()), std::move(inputs), jobs);
  }
}

void Observations::follow_islands(GridTime now) {
  const IslandMap map = get_islands(now);
  division_time_ = map.is_divided() ? now : division_time_;
  incidents.add_islands(now, map);
  for (std::size_t index = 0; index < map.bus_islands.size() && fleet.is_current(now); ++index) {
    if (const auto bus = to_id<BusId>(index);
        map.is_dead(bus) && buses.get_supply(now, bus) == BusSupply::unknown) {
      buses.add_inferred_outage(now, bus);
    }
  }
  for (std::size_t index = 0; index < config.grid->feeders.size(); ++index) {
    fleet.set_isolation(to_id<FeederId>(index),
                        map.get_island(config.grid->feeders[index].bus).is_isolated);
  }
}

void Observations::validate_loads(GridTime now) {
  load_validation_time_ = now;
  follow_islands(now);
  if (replica.is_loaded() && fleet.is_current(now)) {
    load_validator_.validate_loads(now, get_state().tables, units.get_state(), fleet);
  }
}

bool Observations::add_meter_summary(GridTime now, const wire::MeterSummary& summary) {
  if (!meters.add_summary(now, summary)) {
    return false;
  }
  controls.add_summary(summary);
  for (const stored::UnitAction& action : controls.list_actions()) {
    incidents.add_unit_action(now, action);
  }
  return true;
}

void Observations::advance_time(Now now, CoordinatorOutput& output) {
  meters.follow_telemetry(now.grid, units);
  unit_starts_.follow_units(*config.grid, units.get_state());
  if (now.grid - load_validation_time_ >= load_validation_period) {
    validate_loads(now.grid);
  }
  follow_tables(output.model_jobs);
  if (replica.has_lease(now)) {
    const auto is_open = [this](FeederId id) { return fleet[id].breaker.is_open; };
    // The fit assumes that all machines share one frequency.
    if (TripJob trip = trips.poll_trip(now.grid, is_open);
        trip && now.grid - division_time_ > max_telemetry_age) {
      output.trip_jobs.push_back(std::move(trip));
    }
  }
  if (replica.is_loaded()) {
    incidents.advance_time(now.grid);
  } else if (get_state().tables.rows.empty()) {
    incidents.follow_measurements(now.grid);
  }
}

bool Observations::is_eligible(GridTime now) const {
  return fleet.is_current(now) && !units.get_state().output_mw.empty() &&
         switching_error_.empty() && servers.may_lead;
}

bool Observations::are_relays_served(GridTime now) const {
  const stored::TableRecord* delivered = get_state().tables.find_record(now - max_delivery_time);
  int margin_count = 0;
  for (const FeederStatus& status : fleet.get_feeders()) {
    if (status.is_reporting(now)) {
      margin_count += has_missed_table(status, delivered) ? -1 : 1;
    }
  }
  // No other leader could repair the links from the concentrators to the relays.
  return (margin_count >= 0 || fleet.do_concentrators_receive_tables(now)) &&
         fleet.has_concentrator_majority(now) && !is_leader_key_rejected(now);
}

bool Observations::is_leader_key_rejected(GridTime now) const {
  const stored::TableRecord* delivered = get_state().tables.find_record(now - max_delivery_time);
  return std::ranges::any_of(fleet.get_feeders(), [&](const FeederStatus& status) {
    return status.is_reporting(now) && has_missed_table(status, delivered) &&
           (status.alarms & wire::RELAY_ALARM_TABLE_REJECTED) != 0;
  });
}

const std::string& Observations::get_storage_error() const {
  return switching_error_.empty() ? replica.get_mirror().get_error() : switching_error_;
}

std::optional<CoverageInputs> Observations::find_coverage_inputs(GridTime now) const {
  if (get_state().tables.rows.empty()) {
    return std::nullopt;
  }
  CoverageInputs inputs =
      read_coverage_inputs(*config.grid, get_state(), get_state().tables.get_current_ranking(now));
  inputs.is_split |= has_unmodelled_split(*config.grid, get_islands(now), get_state());
  return inputs;
}

IslandMap Observations::get_islands(GridTime now) const {
  stored::Settings settings;
  *settings.mutable_marked_lines() = get_state().settings.marked_lines();
  *settings.mutable_open_lines() = get_state().settings.open_lines();
  // A view needs no store, so telemetry that this node has received replaces the stored status.
  if (open_lines_time != GridTime() && open_lines_time >= units.get_state().measured_time) {
    *settings.mutable_open_lines() = get_line_names(*config.grid, open_lines);
    settings.mutable_open_lines()->MergeFrom(get_state().settings.device_open_lines());
  }
  return find_islands(*config.grid, now, buses, list_out_of_service_lines(*config.grid, settings),
                      units.get_state());
}

SwitchingContext Observations::make_switching_context(GridTime now) const {
  SwitchingContext context{.grid = config.grid, .options = config.options, .now = now};
  context.is_clock_trusted = servers.may_plan_tables;
  context.commit_latency = replica.get_commit_latency();
  context.frequency_hz = frequency.get_newest_hz();
  context.rocof_hz_per_s = frequency.get_rocof_hz_per_s();
  context.steady_since = frequency.get_steady_since(now);
  context.last_incident = frequency.get_last_excursion();
  frequency.get_fall_detector().describe_falls(context);
  context.is_store_rolled_back = get_state().is_rolled_back();
  context.loss_mark = get_state().loss_mark;
  context.islands = get_islands(now);
  add_feeders(fleet, get_state(), context);
  for (const stored::Incident* incident : list_stored_incidents(get_state())) {
    add_unit_trips(*incident, fleet, context);
  }
  add_unit_trips(incidents.get_current_incident().value_or(stored::Incident()), fleet, context);
  attribute_openings(switching, context);
  context.telemetry_time = units.get_state().measured_time;
  context.max_telemetry_age = units.get_max_age();
  for (GridIsland& island : context.islands.islands) {
    for (const UnitId unit : island.units) {
      // The output of an island's only unit follows the load.
      if (unit_starts_.is_starting(unit) && island.units.size() > 1) {
        island.starting_headroom_mw += std::max(
            (*config.grid)[unit].max_mw - units.get_state().output_mw[to_index(unit)], 0.0);
      }
    }
    context.starting_headroom_mw += island.starting_headroom_mw;
    context.online_capacity_mw += island.online_capacity_mw;
    context.kinetic_energy_mw_s += island.kinetic_energy_mw_s;
    context.governor_ramp_mw_per_s += island.governor_ramp_mw_per_s;
    context.generation_mw += island.generation_mw;
  }
  for (const double output_mw : units.get_state().output_mw) {
    context.largest_output_mw = std::max(context.largest_output_mw, output_mw);
  }
  return context;
}

}  // namespace zomara
