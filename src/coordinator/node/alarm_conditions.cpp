#include "coordinator/node/alarm_conditions.hpp"

#include <algorithm>
#include <set>

#include <fmt/core.h>

#include "coordinator/node/capacity.hpp"
#include "coordinator/node/coverage.hpp"
#include "coordinator/node/last_known_positions.hpp"
#include "coordinator/switching/held_openings.hpp"
#include "coordinator/switching/rotating_outage.hpp"
#include "coordinator/tables/shadow_settings.hpp"

namespace zomara {
namespace {

using enum AlarmSeverity;

constexpr Duration max_commit_gap = 5s;
/// A shorter delay of a summary or a log record is normal.
constexpr Duration alarm_delay = 2s;

/// Returns the committed alarm `id`, unless it has cleared.
const stored::AlarmRecord* find_active_record(const Observations& node, const std::string& id) {
  const auto& records = node.get_state().alarms.entries();
  const auto record = std::ranges::find(records, id, &stored::AlarmRecord::alarm_id);
  return record != records.end() && record->cleared_ns() == 0 ? &*record : nullptr;
}

/// Returns true if the committed alarm `id` is active for `subject`, one of `Alarm::nodes`.
bool is_committed_for_subject(const Observations& node, const std::string& id,
                              const std::string& subject) {
  const stored::AlarmRecord* record = find_active_record(node, id);
  return record != nullptr && has_active_node(*record, subject);
}

void add_server_alarms(Now now, const Observations& node, std::vector<Alarm>& alarms) {
  if (!node.get_storage_error().empty()) {
    alarms.push_back({"store_unusable", critical, node.get_storage_error()});
  } else if (!node.replica.is_synchronized(now)) {
    alarms.push_back({"store_unreachable", warning,
                      fmt::format("Coordinator {} cannot read the store.", node.config.index)});
  }
  const std::vector<ConcentratorStatus>& concentrators = node.fleet.get_concentrators();
  const auto failed_nodes = node.servers.list_failed_nodes(now.grid, Role::concentrator);
  for (std::size_t index = 0; index < concentrators.size(); ++index) {
    if (now.grid - concentrators[index].summary_time > alarm_delay ||
        std::ranges::count(failed_nodes, index, &NodeId::index) > 0) {
      alarms.push_back({fmt::format("concentrator_{}_unreachable", index), warning,
                        fmt::format("Concentrator {} is unreachable or restarting.", index)});
    }
  }
}

void add_redundancy_alarms(GridTime now, const Observations& node, std::vector<Alarm>& alarms) {
  const ServerMonitor& servers = node.servers;
  const auto add_alarm = [&](const std::vector<NodeId>& nodes, Alarm alarm) {
    constexpr std::size_t max_named_count = 8;
    for (std::size_t index = 0; index < std::min(nodes.size(), max_named_count); ++index) {
      alarm.message += (index == 0 ? ": " : ", ") + to_string(nodes[index]);
    }
    alarm.message += nodes.size() > max_named_count ? " and others." : ".";
    for (const NodeId server : nodes) {
      alarm.nodes.insert(to_string(server));
    }
    if (!nodes.empty()) {
      alarms.push_back(std::move(alarm));
    }
  };
  const auto add_failure_alarm = [&](Role role, const Alarm& alarm) {
    const auto was_failed = [&](NodeId server) {
      return is_committed_for_subject(node, alarm.id, to_string(server));
    };
    add_alarm(node.servers.list_failed_nodes(now, role, was_failed), alarm);
  };
  add_failure_alarm(Role::store, {"store_degraded", critical,
                                  "Restart no other store member. Down or restarting"});
  add_failure_alarm(Role::coordinator,
                    {"coordinator_down", warning, "Coordinators down or restarting"});
  add_failure_alarm(Role::bus, {"bus_down", warning, "Bus nodes down or restarting"});
  add_failure_alarm(Role::devices,
                    {"device_gateway_down", warning, "Device gateways down or restarting"});
  add_alarm(servers.list_unsupervised_nodes(now),
            {"supervisor_down", warning, "`zomara up` is down on the hosts of these nodes"});
  if (servers.is_store_full) {
    alarms.push_back(
        {"store_full", critical, "The store has reached its quota (NOSPACE) and refuses writes."});
  }
}

/// The promises hold while at most a tenth of the relays have failed, for any of these causes.
void add_fault_budget_alarm(std::size_t relay_count, std::vector<Alarm>& alarms) {
  std::set<FeederId> failed;
  for (const Alarm& alarm : alarms) {
    if (alarm.id == "relay_unreachable" || alarm.id == "relay_fallback" ||
        alarm.id == "relay_sensor" || alarm.id == "breaker_stuck") {
      failed.insert(alarm.feeders.begin(), alarm.feeders.end());
    }
  }
  if (10 * failed.size() > relay_count) {
    alarms.push_back({"fault_budget_exceeded", critical,
                      fmt::format("{} of {} relays are unreachable, faulty or on fixed stages. The "
                                  "promises hold for up to 10%.",
                                  failed.size(), relay_count)});
  }
}

void add_content_alarms(Now now, const Observations& node, std::vector<Alarm>& alarms) {
  const CommittedState& state = node.get_state();
  if (const double share = get_used_capacity_share(state); share >= capacity_alarm_share) {
    alarms.push_back(
        {share >= 1 ? "records_full" : "records_nearly_full", share >= 1 ? critical : warning,
         fmt::format("The event log or the audit trail is {:.0f}% full. Run `zomara archive`.",
                     100 * share)});
  }
  if (state.is_rolled_back()) {
    const std::string cause =
        state.rollback.fleet_version() == 0
            ? "The store started from a backup, or without most of its disks."
            : fmt::format(
                  "Relays or a coordinator held table version {}, which the store has lost.",
                  state.rollback.fleet_version());
    alarms.push_back({rollback_alarm_id, critical,
                      cause + " Enter lost tags and settings again, then acknowledge this alarm."});
    if (node.replica.is_synchronized(now)) {
      alarms.back().raised_time = now.grid;  // An alarm without a time is omitted during start-up.
    }
  }
}

void add_island_alarms(const Grid& grid, const IslandMap& map, std::vector<Alarm>& alarms) {
  const auto live_count = std::ranges::count(map.islands, false, &GridIsland::is_dead);
  if (live_count > 1) {
    alarms.push_back(
        {"grid_split", critical, fmt::format("The grid runs as {} islands.", live_count)});
  }
  Alarm dead{"substations_dead", critical};
  std::size_t bus_count = 0;
  for (const GridIsland& island : map.islands) {
    bus_count += island.is_dead ? island.buses.size() : 0;
  }
  for (std::size_t index = 0; index < grid.feeders.size(); ++index) {
    if (map.is_dead(grid.feeders[index].bus) && !grid.feeders[index].is_retired) {
      dead.feeders.push_back(to_id<FeederId>(index));
    }
  }
  // A total blackout has an alarm of its own.
  if (live_count > 0 && bus_count > 0) {
    dead.message = fmt::format("Substations without voltage: {}.", bus_count);
    alarms.push_back(std::move(dead));
  }
}

void add_grid_alarms(GridTime now, const Observations& node, std::vector<Alarm>& alarms) {
  const SystemOptions& options = node.config.options;
  if (const auto mismatch = node.frequency.describe_nominal_mismatch()) {
    alarms.push_back({"nominal_frequency_wrong", critical, *mismatch});
  }
  if (node.frequency.is_deenergized(now)) {
    alarms.push_back({"grid_deenergized", critical, "No reachable substation has voltage."});
  } else if (node.frequency.get_last_excursion() > now - alarm_delay) {
    alarms.push_back({"frequency_abnormal", critical,
                      fmt::format("Frequency is outside {:g} to {:g} Hz.",
                                  options.steady_minimum_hz, options.steady_maximum_hz)});
    alarms.back().raised_time = *node.frequency.get_last_excursion();
  }
  add_island_alarms(*node.config.grid, node.get_islands(now), alarms);
  if (node.models.has_failed()) {
    alarms.push_back({"model_unsolved", warning,
                      "The grid files give no power flow for the present load and generation. "
                      "Relays keep their previous models, if any."});
  }
  if (!node.units.is_current(now)) {
    alarms.push_back({"telemetry_stale", warning,
                      "Unit telemetry has stopped. Tables carry the last known outputs."});
  }
}

/// Returns the alarm `id` for the newest loss of `unit` in an incident that has not been stored.
std::optional<Alarm> find_recent_trip(const Observations& node, std::uint32_t unit,
                                      const std::string& id) {
  for (const stored::Incident* incident : node.incidents.list_unfinished_incidents()) {
    const auto& losses = incident->losses();
    const auto loss =
        std::ranges::find(losses.rbegin(), losses.rend(), unit, &stored::UnitLoss::unit);
    if (loss != losses.rend()) {
      const bool has_begun_incident = incident->onset_ns() >= loss->online_ns();
      return Alarm{.id = id,
                   .severity = critical,
                   .message = fmt::format("{} tripped at {:.1f} MW.",
                                          node.config.grid->units[unit].name, loss->output_mw()),
                   .raised_time = to_grid_time(has_begun_incident ? incident->onset_ns()
                                                                  : loss->reported_ns())};
    }
  }
  return std::nullopt;
}

/// A trip's alarm lasts while the unit is offline, until it is acknowledged and no feeder is open.
void add_unit_alarms(const Observations& node, bool has_open_feeder, std::vector<Alarm>& alarms) {
  for (std::uint32_t unit = 0; unit < node.config.grid->units.size(); ++unit) {
    if (node.units.get_state().is_online(unit)) {
      continue;
    }
    const std::string id = fmt::format("unit_{}_tripped", unit);
    const stored::AlarmRecord* record = find_active_record(node, id);
    if (std::optional<Alarm> alarm = find_recent_trip(node, unit, id)) {
      alarms.push_back(std::move(*alarm));
    } else if (record != nullptr && (record->acknowledged_ns() == 0 || has_open_feeder)) {
      alarms.push_back(decode_alarm(*record));
    }
  }
}

/// Telemetry shows a trip up to 2 s late. Until then, this names the unit that most of the relays
/// that have opened since the last telemetry identified.
std::string describe_suspected_unit(const Observations& node) {
  const std::vector<Unit>& units = node.config.grid->units;
  const UnitState& telemetry = node.units.get_state();
  const std::vector<LogEntry>& entries = node.get_state().log.get_entries();
  std::vector<std::size_t> vote_counts(units.size());
  std::size_t opening_count = 0;
  for (auto entry = entries.rbegin();
       entry != entries.rend() && entry->committed_time > telemetry.measured_time;
       ++entry, ++opening_count) {
    if (const wire::TripReason& reason = entry->record.reason();
        reason.has_unit() && reason.unit() < units.size()) {
      ++vote_counts[reason.unit()];
    }
  }
  const std::size_t unit = std::ranges::max_element(vote_counts) - vote_counts.begin();
  return 2 * vote_counts[unit] > opening_count && telemetry.is_online(unit)
             ? fmt::format(" Relays suspect a trip of {}.", units[unit].name)
             : "";
}

void add_rotating_outage_alarms(GridTime now, const Observations& node,
                                std::vector<Alarm>& alarms) {
  const wire::SwitchingProgram& program = node.switching.rotating_outage();
  std::vector<FeederId> feeders;
  for (const wire::HeldOpening& opening : program.outage_plan().held_openings()) {
    const FeederId feeder{opening.target().feeder()};
    if (node.fleet[feeder].breaker == BreakerState{opening.target().operation_count(), true}) {
      feeders.push_back(feeder);
    }
  }
  std::string message;
  if (program.status() == wire::PROGRAM_SUSPENDED) {
    message = fmt::format("The rotating outage is suspended ({}). Resume, end or cancel it.",
                          program.stop_reason());
  } else if (program.status() == wire::PROGRAM_STOPPED && !feeders.empty()) {
    message = fmt::format("The rotating outage stopped ({}). Restore its feeders.",
                          program.stop_reason());
  } else if (is_outage_stalled(now, node.switching)) {
    message = "The rotating outage is behind its schedule, or has too little load to open.";
  }
  if (!message.empty()) {
    alarms.push_back({"rotating_outage_halted", warning, std::move(message), std::move(feeders)});
  }
}

/// `program` opens feeders. Its alarm ends with the next program of its kind, or with a restore.
void add_stopped_program_alarm(GridTime now, const std::string& id, std::string_view title,
                               const wire::SwitchingProgram& program,
                               const wire::SwitchingProgram& restore, std::vector<Alarm>& alarms) {
  constexpr Duration max_duration = 1h;
  if (program.status() != wire::PROGRAM_STOPPED || program.stop_reason() == "restore" ||
      (restore.id() > program.id() && restore.switched_count() > 0) ||
      now > to_grid_time(program.deadline_ns()) + max_duration) {
    return;
  }
  std::set<FeederId> feeders;
  for (const wire::SwitchTarget& target : program.shed_plan().named_targets()) {
    feeders.insert(FeederId{target.feeder()});
  }
  for (const std::uint32_t index : program.failed_feeders()) {
    feeders.insert(FeederId{index});
  }
  alarms.push_back({id,
                    warning,
                    fmt::format("The last {} stopped early: {}. Feeders that it opened: {}.", title,
                                program.stop_reason(), program.switched_count()),
                    {feeders.begin(), feeders.end()}});
}

void add_shed_alarms(const Observations& node, std::vector<Alarm>& alarms) {
  Alarm alarm{load_shed_alarm_id, critical};
  const std::vector<LastKnownPosition> positions = list_last_known_positions(node);
  for (std::size_t index = 0; index < positions.size(); ++index) {
    if (positions[index].is_open &&
        !is_outage_opening(to_id<FeederId>(index), node.fleet.get_feeders()[index].breaker,
                           node.switching)) {
      const FeederId feeder = alarm.feeders.emplace_back(to_id<FeederId>(index));
      const BreakerState& breaker = node.fleet[feeder].breaker;
      const LogEntry* entry = breaker.is_open
                                  ? node.get_state().log.find_entry(feeder, breaker.operation_count)
                                  : nullptr;
      alarm.raised_time = std::max(
          alarm.raised_time, entry != nullptr ? entry->get_opening_time() : positions[index].time);
      if (entry != nullptr && entry->record.is_rotating_outage()) {
        alarm.raised_time =
            std::max(alarm.raised_time, to_grid_time(node.switching.outage_release_ns()));
      }
    }
  }
  const bool has_open_feeder = !alarm.feeders.empty();
  if (has_open_feeder) {
    alarm.message =
        fmt::format("Feeders open: {}.{}", alarm.feeders.size(), describe_suspected_unit(node));
    alarms.push_back(std::move(alarm));
  }
  add_unit_alarms(node, has_open_feeder, alarms);
  const wire::SwitchingProgram& restore = node.switching.restore();
  if (restore.status() == wire::PROGRAM_STOPPED && has_open_feeder) {
    alarms.push_back({"restore_stopped", advisory,
                      fmt::format("The last restore stopped: {}.", restore.stop_reason())});
  }
}

/// An outdated `outcome` counts, so that the alarm does not clear while a simulation is repeated.
/// Returns an empty string if the trip keeps the frequency limits.
std::string describe_failure(const SystemOptions& options, const UnitCoverage& unit,
                             const ContingencyOutcome* outcome) {
  if (unit.nadir_hz && *unit.nadir_hz <= options.minimum_hz) {
    return fmt::format("would take frequency to {:.2f} Hz", *unit.nadir_hz);
  }
  return outcome != nullptr && outcome->failure_count > 0 ? outcome->describe_failures() : "";
}

void add_table_alarms(GridTime now, const Observations& node, std::vector<Alarm>& alarms) {
  const TableArchive& tables = node.get_state().tables;
  if (tables.records.empty() ||
      now - to_grid_time(tables.records.back().committed_ns()) > max_commit_gap) {
    return alarms.push_back({"table_stale", critical,
                             "Tables are not being committed. Relays fall back to fixed stages "
                             "28 s after their last table."});
  }
  const std::vector<double>& outputs_mw = node.units.get_state().output_mw;
  const auto largest = std::ranges::max_element(outputs_mw);
  const Ranking ranking = tables.get_current_ranking(now);
  const double armed_mw = sum_armed_mw(ranking);
  const Grid& grid = *node.config.grid;
  std::vector<UnitCoverage> units;
  if (!tables.rows.empty()) {
    units = screen_units(grid, node.config.options,
                         read_coverage_inputs(grid, node.get_state(), ranking));
  }
  Alarm alarm{"largest_unit_uncovered", critical};
  if (largest != outputs_mw.end() && armed_mw < min_shed_share * *largest) {
    alarm.message =
        fmt::format("{} produces {:.0f} MW, and only {:.0f} MW is armed.",
                    grid.units.at(largest - outputs_mw.begin()).name, *largest, armed_mw);
    alarm.nodes.insert("armed load");
  }
  // Each further unit that endangers frequency needs a new acknowledgement.
  for (const UnitCoverage& unit : units) {
    std::string effect =
        describe_failure(node.config.options, unit, node.coverage.find_newest_outcome(unit.unit));
    if (!effect.empty()) {
      alarm.nodes.insert("unit " + grid[unit.unit].name);
      if (alarm.message.empty()) {
        alarm.message = fmt::format("A trip of {} {}.", grid[unit.unit].name, effect);
      }
    }
  }
  const auto inexact =
      std::ranges::find_if(units, [](const UnitCoverage& unit) { return unit.cut.is_short; });
  if (alarm.message.empty() && inexact != units.end()) {
    alarm.severity = warning;
    alarm.message = fmt::format(
        "A trip of {} at {:.0f} MW would shed only {:.0f} MW, because the next feeder is too "
        "large.",
        grid[inexact->unit].name, inexact->output_mw, inexact->cut.shed_mw);
  }
  if (!alarm.message.empty()) {
    alarms.push_back(std::move(alarm));
  }
}

void add_shadow_alarm(GridTime now, const Observations& node, std::vector<Alarm>& alarms) {
  const std::vector<FeederId> feeders = list_effective_shadowed_feeders(
      *node.config.grid, node.config.options, node.get_state(), now);
  if (!feeders.empty()) {
    alarms.push_back(
        {"shadow_mode", advisory,
         fmt::format("Feeders in shadow mode, which cannot be shed: {}.", feeders.size()),
         feeders});
  }
}

/// A relay forgets a stuck breaker when it restarts, so `record` applies until the breaker moves or
/// the process that reported the fault withdraws it.
std::optional<stored::StuckBreaker> find_stuck_breaker(GridTime now, FeederId feeder,
                                                       const FeederStatus& status,
                                                       const stored::AlarmRecord* record) {
  if (status.is_reporting(now) && (status.alarms & wire::RELAY_ALARM_BREAKER_STUCK) != 0) {
    stored::StuckBreaker breaker;
    breaker.set_feeder(to_index(feeder));
    breaker.set_relay_boot_id(to_index(status.boot_id));
    breaker.set_operation_count(status.breaker.operation_count);
    breaker.set_is_open(status.breaker.is_open);
    return breaker;
  }
  if (record == nullptr || !has_active_feeder(*record, feeder)) {
    return std::nullopt;
  }
  const auto& breakers = record->stuck_breakers();
  const auto breaker = std::ranges::find(breakers, to_index(feeder), &stored::StuckBreaker::feeder);
  if (breaker == breakers.end()) {
    return std::nullopt;
  }
  const bool has_moved =
      status.is_known(now) &&
      status.breaker != BreakerState{breaker->operation_count(), breaker->is_open()};
  const bool is_withdrawn =
      status.is_reporting(now) && to_index(status.boot_id) == breaker->relay_boot_id();
  return has_moved || is_withdrawn ? std::nullopt : std::optional(*breaker);
}

void add_feeder_alarms(GridTime now, const Observations& node, std::vector<Alarm>& alarms) {
  const auto add_alarm = [&](Alarm alarm, auto has_condition) {
    for (std::size_t index = 0; index < node.fleet.get_feeders().size(); ++index) {
      const auto feeder = to_id<FeederId>(index);
      if (!(*node.config.grid)[feeder].is_retired && has_condition(feeder, node.fleet[feeder])) {
        alarm.feeders.push_back(feeder);
      }
    }
    if (!alarm.feeders.empty()) {
      alarm.message += fmt::format(": {}.", alarm.feeders.size());
      alarms.push_back(std::move(alarm));
    }
  };
  const auto make_relay_condition = [now](wire::RelayAlarm bit) {
    return [now, bit](FeederId, const FeederStatus& status) {
      return status.is_reporting(now) && (status.alarms & bit) != 0;
    };
  };
  // No start-up causes a stuck breaker or a disk fault, so a `raised_time` commits them at once.
  const stored::AlarmRecord* stuck_record = find_active_record(node, "breaker_stuck");
  std::vector<stored::StuckBreaker> stuck_breakers;
  add_alarm({"breaker_stuck", critical, "Breakers that ignored a command", {}, now},
            [&](FeederId feeder, const FeederStatus& status) {
              const auto breaker = find_stuck_breaker(now, feeder, status, stuck_record);
              if (breaker) {
                stuck_breakers.push_back(*breaker);
              }
              return breaker.has_value();
            });
  if (!stuck_breakers.empty()) {
    alarms.back().stuck_breakers = std::move(stuck_breakers);
  }
  add_alarm({"breaker_unknown", warning, "Breakers that no reachable relay reads"},
            [&](FeederId, const FeederStatus& status) { return !status.is_known(now); });
  add_alarm({"log_incomplete", warning, "Breakers with an uncommitted opening"},
            [&](FeederId feeder, const FeederStatus& status) {
              return now - status.inferred_opening_time > alarm_delay &&
                     !node.get_state().log.is_complete(feeder, status.breaker.operation_count);
            });
  add_alarm({"breaker_counter_reset", critical, "Breakers whose counter is below the log's"},
            [&](FeederId feeder, const FeederStatus& status) {
              const EventLog& log = node.get_state().log;
              const std::uint32_t count = status.breaker.operation_count + 1;
              const LogEntry* next = log.find_entry(feeder, count);
              // A committed count without an entry has been archived.
              return next == nullptr ? status.is_known(now) && log.is_complete(feeder, count) &&
                                           !(*node.config.grid)[feeder].is_retired
                                     : status.read_time > next->committed_time + alarm_delay;
            });
  add_alarm({"relay_unreachable", warning, "Relays unreachable"},
            [&](FeederId, const FeederStatus& status) { return !status.is_reporting(now); });
  add_alarm({"relay_fallback", warning, "Relays on fixed stages"},
            [&](FeederId, const FeederStatus& status) {
              return status.is_reporting(now) && status.mode == wire::RELAY_FALLBACK &&
                     node.config.options.scheme != Scheme::fixed_stages;
            });
  if (!node.frequency.is_deenergized(now)) {
    add_alarm({"relay_sensor", warning, "Relays with a faulty sensor"},
              make_relay_condition(wire::RELAY_ALARM_SENSOR));
  }
  add_alarm({"load_implausible", warning, "Feeders whose load contradicts peak_mw and generation"},
            [&](FeederId, const FeederStatus& status) {
              return status.is_reporting(now) && status.has_implausible_load();
            });
  add_alarm({"relay_disk", warning, "Relays that cannot write to disk", {}, now},
            make_relay_condition(wire::RELAY_ALARM_DISK));
}

}  // namespace

std::vector<Alarm> evaluate_alarm_conditions(Now now, const Observations& node) {
  std::vector<Alarm> alarms;
  add_table_alarms(now.grid, node, alarms);
  add_grid_alarms(now.grid, node, alarms);
  add_shed_alarms(node, alarms);
  const wire::SwitchingState& switching = node.switching;
  add_stopped_program_alarm(now.grid, "shed_stopped", "manual shed", switching.manual_shed(),
                            switching.restore(), alarms);
  add_stopped_program_alarm(now.grid, "open_dead_stopped", "opening of dead feeders",
                            switching.dead_area_opening(), switching.restore(), alarms);
  add_rotating_outage_alarms(now.grid, node, alarms);
  if (!node.servers.webhook_alarm.empty()) {
    alarms.push_back({webhook_alarm_id, warning, node.servers.webhook_alarm});
  }
  if (node.fleet.is_current(now.grid)) {
    add_feeder_alarms(now.grid, node, alarms);
    add_fault_budget_alarm(
        std::ranges::count(node.config.grid->feeders, false, &Feeder::is_retired), alarms);
  }
  add_shadow_alarm(now.grid, node, alarms);
  node.devices.add_alarms(now.grid, alarms);
  add_meter_alarms(*node.config.grid, node.list_meter_health(now.grid),
                   std::bind_front(is_committed_for_subject, std::cref(node)), alarms);
  node.controls.add_alarms(now.grid, alarms);
  add_server_alarms(now, node, alarms);
  add_redundancy_alarms(now.grid, node, alarms);
  add_content_alarms(now, node, alarms);
  return alarms;
}

}  // namespace zomara
