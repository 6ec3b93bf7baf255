#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include <gmock/gmock.h>

#include "coordinator/switching/restore_scope.hpp"
#include "coordinator/switching/switching.hpp"

namespace zomara {

inline std::vector<FeederId> to_feeders(std::initializer_list<std::uint32_t> indexes) {
  std::vector<FeederId> feeders;
  for (const std::uint32_t index : indexes) {
    feeders.push_back(FeederId{index});
  }
  return feeders;
}

/// Twelve 1.5 MW feeders in three substations, ranked by index, with breakers that obey orders.
/// Feeders 0 to 5 were shed a minute ago, and every restore interlock is satisfied.
struct SwitchingFixture {
  SwitchingFixture() {
    grid.buses = {{.name = "S0"}, {.name = "S1"}, {.name = "S2"}};
    grid.substations = {{.name = "S0"}, {.name = "S1"}, {.name = "S2"}};
    context = {.grid = &grid,
               .now = GridTime(1000s),
               .online_capacity_mw = 200,
               .generation_mw = 100,
               .kinetic_energy_mw_s = 800,
               .max_telemetry_age = 5s,
               .frequency_hz = 50,
               .steady_since = GridTime(945s),
               .last_automatic_opening = GridTime(940s),
               .last_incident = GridTime(945s)};
    for (std::uint32_t index = 0; index < 12; ++index) {
      grid.feeders.push_back({.name = "F" + std::to_string(index),
                              .substation = SubstationId{index / 4},
                              .bus = BusId{index / 4}});
      grid.substations[index / 4].feeders.push_back(FeederId{index});
      context.ranking.push_back(FeederId{index});
      context.feeders.push_back({.is_known = true, .is_relay_reachable = true, .load_mw = 1.5});
      if (index < 6) {
        context.feeders.back().breaker = {.operation_count = 1, .is_open = true};
        context.feeders.back().cause = wire::CAUSE_ADAPTIVE;
      }
    }
    update_measurements();
  }

  SwitchingResult apply_command(const SwitchingCommand& command, Duration delay = 0s) {
    const std::string before = serialize_switching_state(state);
    SwitchingResult result =
        apply_switching_command(command, {operator_name, context.now - delay}, context, state);
    if (!result.is_accepted) {
      EXPECT_EQ(serialize_switching_state(state), before) << result.message;
    }
    return result;
  }

  /// Parses the state again in each period, as a new leader would.
  void advance_time(Duration duration) {
    for (const GridTime end = context.now + duration; context.now < end;) {
      context.now += 100ms;
      update_measurements();
      if (is_switching_active(state)) {
        std::ranges::move(advance_switching(context, state), std::back_inserter(answers));
        state = parse_switching_state(serialize_switching_state(state), grid);
      }
      execute_orders();
    }
  }

  /// Returns the answer to the restore request at `request_time`, once it has one.
  std::optional<SwitchingResult> find_answer(GridTime request_time) const {
    const auto answer = std::ranges::find(answers, request_time, &SwitchingResult::request_time);
    return answer == answers.end() ? std::nullopt : std::optional(*answer);
  }

  void log_opening(std::uint32_t index, GridTime time, wire::OpeningCause cause) {
    SwitchingFeeder& feeder = context.feeders[index];
    feeder.breaker.operation_count += feeder.breaker.is_open ? 0 : 1;
    feeder.breaker.is_open = true;
    feeder.cause = cause;
    feeder.opening_time = time;
    feeder.is_opening_timed = true;
  }

  void disconnect_substation(std::size_t index) {
    for (const FeederId id : grid.substations[index].feeders) {
      SwitchingFeeder& feeder = context.feeders[to_index(id)];
      feeder.is_known = feeder.is_relay_reachable = false;
      feeder.read_time = GridTime(930s);
    }
  }

  Grid grid;
  SwitchingContext context;
  wire::SwitchingState state;
  std::string operator_name = "ana";
  bool has_telemetry = true;
  std::set<std::uint32_t> stuck_feeders;
  std::vector<SwitchingResult> answers;
  std::vector<std::uint32_t> switched_feeders;
  std::vector<std::vector<std::uint32_t>> steps;

 private:
  void update_measurements() {
    for (SwitchingFeeder& feeder : context.feeders) {
      feeder.read_time = feeder.is_known ? context.now : feeder.read_time;
    }
    if (has_telemetry) {
      context.telemetry_time = context.now - 1s;
    }
    // The coordinator filters unit outputs, which delays a small change further.
    while (!load_changes_.empty() && load_changes_.front().first + 6s <= context.telemetry_time) {
      context.generation_mw += load_changes_.front().second;
      load_changes_.erase(load_changes_.begin());
    }
  }

  void execute_orders() {
    std::vector<std::uint32_t> step;
    for (const wire::SwitchOrder& order : get_switch_orders(state, context)) {
      SwitchingFeeder& feeder = context.feeders[order.feeder()];
      if (stuck_feeders.contains(order.feeder()) ||
          order.operation_count() != feeder.breaker.operation_count) {
        continue;
      }
      if (order.is_close()) {
        feeder.breaker.is_open = false;
      } else {
        log_opening(order.feeder(), context.now, wire::CAUSE_OPERATOR);
      }
      load_changes_.emplace_back(context.now, order.is_close() ? feeder.load_mw : -feeder.load_mw);
      step.push_back(order.feeder());
      switched_feeders.push_back(order.feeder());
    }
    if (!step.empty()) {
      steps.push_back(step);
    }
  }

  std::vector<std::pair<GridTime, double>> load_changes_;  ///< Not yet in telemetry.
};

}  // namespace zomara
