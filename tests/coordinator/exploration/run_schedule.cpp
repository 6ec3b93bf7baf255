#include <map>

#include <fmt/core.h>

#include "coordinator/exploration/history.hpp"
#include "coordinator/node/test_cluster.hpp"
#include "coordinator/switching/program.hpp"
#include "coordinator/switching/switching.hpp"
#include "relay/log/breaker_log.hpp"

namespace zomara::exploration {
namespace {

/// Longer than an election, an order's attempt and a relay's report timeout.
constexpr Duration fault_duration = 2s;
constexpr Duration restart_delay = 1s;
constexpr Duration retry_interval = 500ms;
constexpr Duration bus_summary_period = 100ms;
/// A coordinator evaluates its alarms at least this often.
constexpr Duration alarm_period = 500ms;
/// The backup then holds the first program with its first step.
constexpr Duration backup_time = 140ms;
/// Longer than a program's idle timeout and the longest fault.
constexpr Duration settling_timeout = 100s;
/// The idle timeout may start only after a rotating outage.
constexpr Duration outage_settling_timeout = 150s;

bool has_rotating_outage(const Schedule& schedule) {
  return std::ranges::count(schedule, Event::plan_outage, &ScheduledEvent::event) > 0;
}

/// The feeders' bus has one fully loaded machine. The other machines are on two more, in a chain.
Grid make_grid(const Schedule& schedule) {
  Grid grid = make_small_grid();
  grid.lines = {{"L0", BusId{0}, BusId{1}, 0.1}, {"L1", BusId{1}, BusId{2}, 0.1}};
  for (std::uint32_t unit = 1; unit < grid.units.size(); ++unit) {
    grid.units[unit].bus = BusId{(unit + 1) / 2};
  }
  grid.units[0].max_mw = 2;
  grid.substations.resize(1);
  grid.substations[0].feeders.resize(feeder_count);
  grid.feeders.resize(feeder_count);
  for (Feeder& feeder : grid.feeders) {
    feeder.peak_mw = feeder_load_mw;
  }
  if (has_rotating_outage(schedule)) {
    grid.feeders[1].continuity_price = grid.feeders[0].continuity_price;
  }
  grid.dispatches[0].output_mw = {2, 1, 1, 1, 1};
  return grid;
}

/// One direction of the network between the substation and the coordinators.
class Link {
 public:
  /// Until `end_time`, messages take `delay`, or are lost without one.
  void impair(std::optional<Duration> delay, GridTime end_time) {
    delay_ = delay;
    end_time_ = end_time;
  }

  void send_message(GridTime now, wire::Message message) {
    const auto& shared = sent_.emplace_back(std::make_shared<wire::Message>(std::move(message)));
    if (now >= end_time_ || delay_) {
      in_transit_.emplace(now < end_time_ ? now + *delay_ : now, shared);
    }
  }

  void repeat_messages(GridTime now) {
    for (const auto& message : sent_) {
      in_transit_.emplace(now, message);
    }
  }

  std::shared_ptr<const wire::Message> receive_message(GridTime now) {
    return in_transit_.empty() || in_transit_.begin()->first > now
               ? nullptr
               : in_transit_.extract(in_transit_.begin()).mapped();
  }

 private:
  std::optional<Duration> delay_;
  GridTime end_time_;
  std::vector<std::shared_ptr<const wire::Message>> sent_;
  std::multimap<GridTime, std::shared_ptr<const wire::Message>> in_transit_;
};

class Run : TestCluster {
 public:
  Run(const Schedule& schedule, PlantedFault fault)
      : TestCluster(make_grid(schedule), {.scheme = Scheme::fixed_stages}),
        fault_(fault),
        substation_(options, now) {
    nodes.resize(2);
    step = sample_period;
    relays_steady_since = now.grid - 50s;
    for (MockFeeder& feeder : feeders) {
      feeder.is_read = feeder.is_reporting = false;
    }
    observe_message = [this](std::size_t sender, const wire::Message& message) {
      if (message.has_switch_order()) {
        record_order_sources(nodes[sender].coordinator->get_switching_state());
      }
      send_to_relays(message);
    };
    // A relay closes only after it has measured for 1 s.
    for (const GridTime end = now.grid + 1200ms; now.grid < end || header.version() == 0;) {
      advance_time();
    }
  }

  History execute_schedule(const Schedule& schedule) {
    for (const auto& [time, event] : schedule) {
      call_after(time, [this, event = event] { apply_event(event); });
    }
    backup_ = store;
    call_after(backup_time, [this] { backup_ = store; });
    History history{.schedule = schedule};
    const Duration timeout =
        has_rotating_outage(schedule) ? outage_settling_timeout : settling_timeout;
    for (const GridTime end = now.grid + timeout; now.grid < end && !history.has_settled;) {
      while (!actions_.empty() && actions_.begin()->first <= now.grid) {
        actions_.extract(actions_.begin()).mapped()();
      }
      advance_time();
      history.has_settled = has_settled();
    }
    if (history.has_settled &&
        get_leader().get_switching_state().manual_shed().status() == wire::PROGRAM_STOPPED) {
      for (const GridTime end = now.grid + alarm_period; now.grid < end;) {
        advance_time();
      }
    }
    history.operations = substation_.get_operations();
    history.commands = commands_;
    history.reserve_loss_time = reserve_loss_time_;
    history.outages = outages_;
    history.order_sources = order_sources_;
    history.trip_time = trip_time_;
    if (history.has_settled) {
      history.switching = get_leader().get_switching_state();
      history.openings = get_leader().get_state().log.get_entries();
      history.closings = get_leader().get_state().closings.get_entries();
      history.has_shed_alarm =
          std::ranges::count(get_leader().get_alarms(), "shed_stopped", &Alarm::id) > 0;
      for (const wire::DoNotCloseTag& tag : get_leader().get_switching_state().tags()) {
        history.tagged_feeders.push_back(tag.feeder());
      }
    }
    return history;
  }

 private:
  void call_after(Duration delay, std::function<void()> action) {
    actions_.emplace(now.grid + delay, std::move(action));
  }

  void advance_time() {
    submit_commands();
    run_step();
    collect_answers();
    substation_.advance_time(now);
    for (Link* link : {&table_link_, &downlink_}) {
      while (const auto message = link->receive_message(now.grid)) {
        substation_.deliver_message(now, *message);
      }
    }
    if (now.grid.time_since_epoch() % bus_summary_period == 0s) {
      uplink_.send_message(now.grid, make_bus_summary());
    }
    for (wire::Message& message : substation_.take_messages()) {
      if (fault_ == PlantedFault::records_are_acknowledged_early) {
        acknowledge_records(message.log_append());
      }
      uplink_.send_message(now.grid, std::move(message));
    }
    while (const auto message = uplink_.receive_message(now.grid)) {
      deliver_message({Role::concentrator, 0}, *message);
    }
  }

  bool is_dead() const { return !outages_.empty() && outages_.back().end > now.grid; }

  wire::Message make_bus_summary() const {
    wire::Message message;
    wire::BusSummary& summary = *message.mutable_bus_summary();
    summary.set_sent_ns(to_nanoseconds(now.grid));
    summary.set_bus_islands(fault_ == PlantedFault::split_is_not_reported ? "" : bus_islands_);
    for (std::uint32_t bus = 0; bus < grid.buses.size(); ++bus) {
      wire::BusStatus& status = *summary.add_buses();
      status.set_bus(bus);
      if (bus == 0 && !outages_.empty() && fault_ != PlantedFault::dead_time_is_not_reported) {
        status.set_dead_ns(to_nanoseconds(std::min(now.grid, outages_.back().end - 1ns)));
      }
      if (bus > 0 || !is_dead()) {
        status.set_voltage_ns(summary.sent_ns());
        status.set_steady_since_ns(to_nanoseconds(relays_steady_since));
        status.set_frequency_hz(50);
        status.set_excursion_ns(bus == 2 && frequency_hz != 50 ? summary.sent_ns() : 0);
      }
    }
    return message;
  }

  /// Separates the buses from `first_bus` on from those before it.
  void split_grid(std::size_t first_bus) {
    bus_islands_.resize(grid.buses.size());
    for (char& island : std::span(bus_islands_).subspan(first_bus)) {
      ++island;
    }
  }

  /// The coordinators hear of a dead bus at once, so that a command at the same time finds it dead.
  void set_energized(bool is_energized) {
    if (is_energized == !is_dead()) {
      return;
    }
    substation_.set_energized(is_energized);
    if (is_energized) {
      outages_.back().end = now.grid;
    } else {
      outages_.push_back({now.grid});
      wire::Message message = make_bus_summary();
      // A real concentrator's last sample with voltage is a second older.
      message.mutable_bus_summary()->mutable_buses(0)->set_dead_ns(
          fault_ == PlantedFault::dead_time_is_not_reported ? 0 : to_nanoseconds(now.grid + 1ns));
      deliver_message({Role::concentrator, 0}, message);
    }
  }

  bool has_settled() {
    const std::optional<std::size_t> leader = find_leader_index();
    const bool is_idle =
        actions_.empty() && leader &&
        std::ranges::all_of(commands_,
                            [](const auto& command) { return command.answer.has_value(); }) &&
        !is_switching_active(get_leader().get_switching_state()) &&
        get_leader().get_state().log.get_entries().size() +
                get_leader().get_state().closings.get_entries().size() >=
            substation_.get_operations().size();
    active_time_ = is_idle ? active_time_ : now.grid;
    // A leader that is about to resign writes nothing, so only a later table proves that it has
    // committed every record.
    return to_grid_time(header.planned_ns()) > active_time_ + 100ms;
  }

  void record_order_sources(const wire::SwitchingState& state) {
    const wire::SwitchingProgram& outage = state.rotating_outage();
    for (const wire::BreakerOrder& order : state.orders()) {
      const wire::SwitchTarget& target = order.target();
      OrderSources& sources =
          order_sources_[{target.feeder(), target.operation_count() + (order.is_close() ? 0 : 1),
                          !order.is_close()}];
      if (order.phase() == wire::ORDER_ACTIVE && order.program_id() == outage.id()) {
        sources.has_outage = true;
        sources.outage_end_time = to_grid_time(outage.outage_plan().end_ns());
      } else if (order.phase() == wire::ORDER_ACTIVE) {
        sources.has_other_program = true;
        sources.was_outage_running = is_running(outage);
      }
    }
  }

  void send_to_relays(wire::Message message) {
    if (fault_ == PlantedFault::orders_never_expire && message.has_switch_order()) {
      wire::SwitchOrder order;
      order.ParseFromString(message.switch_order().order());
      order.set_expiry_ns(to_nanoseconds(now.grid + 1h));
      message.mutable_switch_order()->set_order(order.SerializeAsString());
    }
    if (fault_ == PlantedFault::orders_ignore_voltage && message.has_switch_order()) {
      wire::SwitchOrder order;
      order.ParseFromString(message.switch_order().order());
      order.clear_requires_dead_bus();
      message.mutable_switch_order()->set_order(order.SerializeAsString());
    }
    if (message.has_table_slice()) {
      // A relay takes a slice with the previous signature for a copy.
      message.mutable_table_slice()->set_signature(message.table_slice().slice());
    }
    // Tables arrive even if orders do not, so the leader takes the relays for reachable.
    (message.has_table_slice() ? table_link_ : downlink_)
        .send_message(now.grid, std::move(message));
  }

  void acknowledge_records(const wire::LogAppend& append) {
    wire::Message message;
    for (const wire::LogRecord& record : append.records()) {
      wire::LogKey& key = *message.mutable_log_acknowledgement()->add_keys();
      key.set_feeder(record.feeder());
      key.set_operation_count(record.operation_count());
      key.set_reporter(record.reporter());
      key.set_is_closing(record.has_closing());
    }
    if (!commands_.empty()) {
      substation_.deliver_message(now, message);
    }
  }

  void add_command(Event event, decltype(OperatorCommand::action) action) {
    commands_.push_back(
        {event, {fmt::format("{}.", commands_.size()), "ana", std::move(action), now.grid}});
    commands_.back().next_attempt_time = now.grid + std::exchange(command_delay_, 0s);
  }

  void submit_commands() {
    for (ClientCommand& client : commands_) {
      if (client.answer || now.grid < client.next_attempt_time) {
        continue;
      }
      client.command.request_id += fault_ == PlantedFault::retry_has_new_request_id ? "x" : "";
      // It reaches both coordinators, of which each may take itself for the leader.
      for (std::size_t index = 0; index < nodes.size(); ++index) {
        if (nodes[index].coordinator && !nodes[index].is_paused) {
          submit_command(index, client.command);
        }
      }
      client.next_attempt_time = now.grid + retry_interval;
    }
  }

  void collect_answers() {
    for (const CommandResult& result : std::exchange(results, {})) {
      ClientCommand& client = commands_.at(std::stoul(result.request_id));
      if (!client.answer &&
          (result.status == CommandStatus::accepted || result.status == CommandStatus::refused)) {
        client.answer = result.outcome;
        client.answer_time = now.grid;
      }
    }
  }

  /// Returns the last coordinator that has led.
  std::size_t select_leader() {
    return leader_index_ = find_leader_index().value_or(leader_index_);
  }

  void stop_coordinator(std::size_t index) {
    nodes[index].coordinator.reset();
    report_exit(index);
    call_after(restart_delay, [this, index] { restart_node(index); });
  }

  void restart_relay(bool loses_disk) {
    substation_.stop_relay(1, loses_disk);
    call_after(restart_delay, [this] { substation_.start_relay(1); });
  }

  void cycle_breaker(std::uint32_t feeder) {
    substation_.operate_locally(feeder, /*is_open=*/false, now.grid);
    call_after(40ms,
               [this, feeder] { substation_.operate_locally(feeder, /*is_open=*/true, now.grid); });
  }

  /// As the manual says: every server stops, and afterward the operator enters the tags again and
  /// acknowledges the alarm.
  void restore_backup() {
    stop_coordinator(0);
    stop_coordinator(1);
    store = backup_;
    if (fault_ == PlantedFault::rollback_has_no_mark) {
      return;
    }
    store.apply_request({.puts = {{loss_mark_key, std::to_string(to_nanoseconds(now.grid))}}});
    std::vector<std::size_t> indexes;
    for (const ClientCommand& client : std::vector(commands_)) {
      if (client.is_accepted() && (client.event == Event::tag_0 || client.event == Event::tag_1)) {
        indexes.push_back(commands_.size());
        add_command(client.event, client.command.action);
      }
    }
    acknowledge_rollback(indexes);
  }

  /// Waits until the tags at `indexes` of `commands_` are accepted. One is refused while an order
  /// of the backup is unread.
  void acknowledge_rollback(std::vector<std::size_t> indexes) {
    std::erase_if(indexes, [&](std::size_t index) { return commands_[index].is_accepted(); });
    if (indexes.empty() && find_leader_index()) {
      return add_command(Event::store_rolls_back, AlarmAcknowledgement{"store_rolled_back"});
    }
    for (std::size_t& index : indexes) {
      if (const ClientCommand client = commands_[index]; client.answer) {
        index = commands_.size();
        add_command(client.event, client.command.action);
      }
    }
    call_after(100ms, [this, indexes] { acknowledge_rollback(indexes); });
  }

  /// Another unit takes over the output, so no feeder opens.
  void trip_unit() {
    trip_time_ = trip_time_.value_or(now.grid);
    unit_output_mw[1] += std::exchange(unit_output_mw[0], 0);
  }

  void pause_leader() {
    const std::size_t index = select_leader();
    nodes[index].is_paused = true;
    call_after(fault_duration, [this, index] { nodes[index].is_paused = false; });
  }

  void disconnect_leader() {
    const std::size_t index = select_leader();
    nodes[index].store_link = StoreLink::holds_requests;
    call_after(fault_duration, [this, index] {
      nodes[index].store_link = StoreLink::connected;
      apply_held_requests();
    });
  }

  void impair_link(Link& link, std::optional<Duration> delay, Duration duration = fault_duration) {
    link.impair(delay, now.grid + duration);
    // The run lasts until the relays have sent their records again.
    call_after(duration + delay.value_or(BreakerLog::max_resend_interval), [] {});
  }

  void apply_event(Event event) {
    switch (event) {
      case Event::restore_all:
        return add_command(event, RestoreCommand{});
      case Event::restore_1_by_name:
        return add_command(event, RestoreCommand{.feeders = {FeederId{1}}});
      case Event::shed_one_feeder:
        return add_command(event, ManualShedCommand{feeder_load_mw - 0.1});
      case Event::abort:
        return add_command(event, AbortCommand{});
      case Event::tag_0:
      case Event::tag_1:
        return add_command(event, TagCommand{{FeederId{event == Event::tag_0 ? 0U : 1U}}});
      case Event::crew_closes_1:
        return substation_.operate_locally(1, /*is_open=*/false, now.grid);
      case Event::crew_closes_and_opens_0:
      case Event::crew_closes_and_opens_1:
        return cycle_breaker(event == Event::crew_closes_and_opens_0 ? 0 : 1);
      case Event::line_fault_on_1:
        return substation_.add_line_fault(1);
      case Event::relay_1_restarts:
      case Event::relay_1_loses_disk:
        return restart_relay(event == Event::relay_1_loses_disk);
      case Event::leader_restarts:
        return stop_coordinator(select_leader());
      case Event::leader_pauses:
        return pause_leader();
      case Event::leader_loses_store:
        return disconnect_leader();
      case Event::store_rolls_back:
        return restore_backup();
      case Event::orders_are_late:
        return impair_link(downlink_, 460ms);
      case Event::orders_are_expired:
        return impair_link(downlink_, 1500ms);
      case Event::orders_are_lost:
        return impair_link(downlink_, std::nullopt, 15s);
      case Event::reports_are_late:
        return impair_link(uplink_, 600ms);
      case Event::reports_are_lost:
        return impair_link(uplink_, std::nullopt);
      case Event::messages_repeat:
        downlink_.repeat_messages(now.grid);
        return uplink_.repeat_messages(now.grid);
      case Event::island_has_no_reserve:
        reserve_loss_time_ = reserve_loss_time_.value_or(now.grid);
        return split_grid(1);
      case Event::other_island_is_disturbed:
        frequency_hz = 49.5;
        return split_grid(2);
      case Event::bus_dies:
      case Event::bus_is_energized:
        return set_energized(event == Event::bus_is_energized);
      case Event::open_dead:
        return add_command(event, DeadAreaCommand{{BusId{0}}});
      case Event::plan_outage:
        call_after(backup_time, [this] { backup_ = store; });
        return add_command(event, OutagePlanCommand{.mw = feeder_load_mw - 0.1,
                                                    .end = 2 * outage_slot_duration,
                                                    .slot_duration = outage_slot_duration,
                                                    .should_replace = true});
      case Event::resume_outage:
        return add_command(event, OutageActionCommand{OutageAction::resume});
      case Event::end_outage:
        return add_command(event, OutageActionCommand{OutageAction::end});
      case Event::cancel_outage:
        return add_command(event, OutageActionCommand{OutageAction::cancel});
      case Event::unit_trips:
        return trip_unit();
      case Event::shed_0_and_1_by_name:
        return add_command(event, ManualShedCommand{.feeders = {FeederId{0}, FeederId{1}}});
      case Event::links_fail:
        for (Link* link : {&table_link_, &downlink_, &uplink_}) {
          impair_link(*link, std::nullopt, 3s);
        }
        return;
      case Event::commands_are_delayed:
        command_delay_ = fault_duration;
        return;
      case Event::old_restore_arrives:
        add_command(event, RestoreCommand{});
        commands_.back().command.issue_time = substation_.get_operations().front().time + 500ms;
        return;
      case Event::restore_other_bus:
        return add_command(event, RestoreCommand{.buses = {BusId{1}}});
    }
  }

  PlantedFault fault_;
  ExploredSubstation substation_;
  Link table_link_;
  Link downlink_;  ///< For orders and acknowledgements.
  Link uplink_;
  MemoryStore backup_;
  std::multimap<GridTime, std::function<void()>> actions_;
  std::vector<ClientCommand> commands_;
  Duration command_delay_{};  ///< Of the next command.
  std::size_t leader_index_ = 0;
  GridTime active_time_;
  std::string bus_islands_;
  std::optional<GridTime> reserve_loss_time_;
  std::vector<Outage> outages_;
  std::optional<GridTime> trip_time_;
  std::map<OperationKey, OrderSources> order_sources_;
};

}  // namespace

History run_schedule(const Schedule& schedule, PlantedFault fault) {
  return Run(schedule, fault).execute_schedule(schedule);
}

}  // namespace zomara::exploration
