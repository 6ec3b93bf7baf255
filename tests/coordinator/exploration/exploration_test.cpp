// Runs every schedule of a first command and up to a number of further events, each at one of a few
// times. ZOMARA_EXPLORATION_DEPTH sets that number for a manual run; see docs/verification.md.

#include <cstdlib>
#include <functional>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "coordinator/exploration/history.hpp"

namespace zomara::exploration {
namespace {

using Times = std::vector<Duration>;

/// Before the first step; while its order is in transit or its breaker moves; before the report of
/// that; between the steps; and during the second step.
const Times phase_times = {0ms, 140ms, 260ms, 700ms, 1340ms};

/// An undisturbed restore has closed every feeder and ended by then.
constexpr Duration restore_end = 2600ms;

const Schedule dead_opening = {{0s, Event::bus_dies}, {0s, Event::open_dead}};

std::string format_schedule(const Schedule& schedule) {
  std::string text;
  for (const auto& [time, event] : schedule) {
    text += fmt::format(" {} at {} ms;", event_names[to_index(event)], time / 1ms);
  }
  return text;
}

/// Calls `visit` with each extension of `schedule` by `event_count` events, until it returns false.
// NOLINTNEXTLINE(misc-no-recursion): the depth is `event_count`.
bool extend_schedule(Schedule& schedule, std::size_t event_count, const Times& times,
                     const std::function<bool(const Schedule&)>& visit) {
  if (event_count == 0) {
    return visit(schedule);
  }
  const bool has_outage =
      std::ranges::count(schedule, Event::plan_outage, &ScheduledEvent::event) > 0;
  const std::size_t choice_count = has_outage ? outage_event_count : common_event_count;
  bool should_continue = true;
  for (const Duration time : times) {
    for (std::size_t index = 0;
         index < choice_count && time >= schedule.back().time && should_continue; ++index) {
      schedule.push_back({time, static_cast<Event>(index)});
      should_continue = extend_schedule(schedule, event_count - 1, times, visit);
      schedule.pop_back();
    }
  }
  return should_continue;
}

/// Returns the first violations, each with its schedule.
std::vector<std::string> explore_schedules(Schedule prefix, std::size_t event_count,
                                           const Times& times,
                                           PlantedFault fault = PlantedFault::none) {
  const std::size_t max_violation_count = fault == PlantedFault::none ? 3 : 1;
  std::vector<std::string> violations;
  extend_schedule(prefix, event_count, times, [&](const Schedule& schedule) {
    if (const std::string violation = find_violation(run_schedule(schedule, fault));
        !violation.empty()) {
      violations.push_back(violation + " after" + format_schedule(schedule));
    }
    return violations.size() < max_violation_count;
  });
  return violations;
}

TEST(SwitchingExploration, UndisturbedRestoreReachesEachPhase) {
  const History history = run_schedule({{0s, Event::restore_all}}, PlantedFault::none);
  EXPECT_EQ(find_violation(history), "");
  ASSERT_EQ(history.operations.size(), 4);
  const GridTime start_time = history.commands.at(0).command.issue_time.value();
  EXPECT_THAT((history.operations[2].time - start_time) / 1ms,
              testing::AllOf(testing::Gt(phase_times[1] / 1ms), testing::Le(phase_times[2] / 1ms)));
  EXPECT_THAT(
      (history.operations[3].time - start_time) / 1ms,
      testing::AllOf(testing::Gt(phase_times[4] / 1ms), testing::Le(phase_times[4] / 1ms + 100)));
}

TEST(SwitchingExploration, RestoreContinuesWhileAnotherIslandIsDisturbed) {
  const History history = run_schedule({{0s, Event::restore_all},
                                        {700ms, Event::other_island_is_disturbed},
                                        {1s, Event::leader_restarts}},
                                       PlantedFault::none);
  EXPECT_EQ(find_violation(history), "");
  EXPECT_EQ(history.closings.size(), 2);
}

TEST(SwitchingExploration, DeadFeederOpensAcrossAFailover) {
  Schedule schedule = dead_opening;
  schedule.push_back({40ms, Event::leader_restarts});
  const History history = run_schedule(schedule, PlantedFault::none);
  EXPECT_EQ(find_violation(history), "");
  EXPECT_EQ(history.openings.size(), 3);
}

/// The parameter is the first event after the first command, so that the work is spread over tests.
struct Schedules : testing::TestWithParam<std::size_t> {
  static void explore(const Schedule& start, std::size_t depth, const Times& times) {
    for (const Duration time : times) {
      Schedule prefix = start;
      prefix.push_back({time, static_cast<Event>(GetParam())});
      EXPECT_THAT(explore_schedules(prefix, depth - 1, times), testing::IsEmpty());
    }
  }
};

std::size_t get_depth() {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): the test has one thread.
  const char* depth = std::getenv("ZOMARA_EXPLORATION_DEPTH");
  return depth == nullptr ? 1 : std::stoul(depth);
}

TEST_P(Schedules, KeepEveryPromise) {
  for (const Schedule& start :
       {Schedule{{0s, Event::restore_all}}, Schedule{{0s, Event::shed_one_feeder}}, dead_opening}) {
    explore(start, get_depth(), phase_times);
  }
  explore({{0s, Event::restore_all}}, 2, {phase_times[0], phase_times[1]});
  explore({{0s, Event::restore_all}, {restore_end, Event::shed_0_and_1_by_name}}, get_depth(),
          {restore_end + phase_times[1], restore_end + phase_times[3]});
  explore({{0s, Event::old_restore_arrives}, {0s, Event::restore_other_bus}}, get_depth(),
          {phase_times[1]});
}

INSTANTIATE_TEST_SUITE_P(SwitchingExploration, Schedules,
                         testing::Range<std::size_t>(0, common_event_count),
                         [](const auto& test) { return std::string(event_names[test.param]); });

constexpr Duration outage_start = restore_end;
const Schedule outage_prefix = {{0s, Event::restore_all}, {outage_start, Event::plan_outage}};

/// While the first opening is in transit; within the first slot; while the second opening is in
/// transit; in the dead time; while the first closing is in transit; and just before the end.
const Times outage_times = {outage_start + 140ms, outage_start + 3s,      outage_start + 10140ms,
                            outage_start + 12s,   outage_start + 15340ms, outage_start + 19900ms};

TEST(SwitchingExploration, UndisturbedRotatingOutageReachesEachPhase) {
  const History history = run_schedule(outage_prefix, PlantedFault::none);
  EXPECT_EQ(find_violation(history), "");
  EXPECT_EQ(history.switching.rotating_outage().status(), wire::PROGRAM_COMPLETED);
  ASSERT_EQ(history.operations.size(), 8);
  const GridTime start_time = history.commands.at(0).command.issue_time.value();
  for (const std::size_t index : {0, 1, 2}) {
    EXPECT_EQ(history.operations[4 + index].state.is_open, index < 2);
    EXPECT_THAT((history.operations[4 + index].time - start_time - outage_times[2 * index]) / 1ms,
                testing::AllOf(testing::Gt(0), testing::Le(120)));
  }
  EXPECT_EQ(std::ranges::count_if(
                history.openings,
                [](const LogEntry& entry) { return entry.record.is_rotating_outage(); }),
            2);
}

struct OutageSchedules : testing::TestWithParam<std::size_t> {};

TEST_P(OutageSchedules, KeepEveryPromise) {
  for (const Duration time : outage_times) {
    Schedule prefix = outage_prefix;
    prefix.push_back({time, static_cast<Event>(GetParam())});
    EXPECT_THAT(explore_schedules(prefix, get_depth() - 1, outage_times), testing::IsEmpty());
  }
}

INSTANTIATE_TEST_SUITE_P(SwitchingExploration, OutageSchedules,
                         testing::Range<std::size_t>(0, outage_event_count),
                         [](const auto& test) { return std::string(event_names[test.param]); });

TEST(SwitchingExploration, DelayedOutageCommandsKeepEveryPromise) {
  const Duration time = outage_times[1];
  for (const Event command : {Event::resume_outage, Event::end_outage, Event::plan_outage}) {
    for (const Event event : {Event::unit_trips, Event::abort, Event::cancel_outage,
                              Event::shed_0_and_1_by_name, Event::leader_pauses}) {
      Schedule prefix = outage_prefix;
      prefix.insert(prefix.end(), {{time - 1s, Event::abort},
                                   {time, Event::commands_are_delayed},
                                   {time, command},
                                   {time + 300ms, event}});
      EXPECT_THAT(explore_schedules(prefix, get_depth() - 1, outage_times), testing::IsEmpty());
    }
  }
}

/// Returns the first violation among the schedules that start with `prefix` and have one more
/// event.
std::string find_planted_fault(PlantedFault fault, const Schedule& prefix) {
  const std::vector<std::string> violations = explore_schedules(prefix, 1, phase_times, fault);
  return violations.empty() ? "" : violations.front();
}

TEST(SwitchingExploration, FindsEachPlantedFault) {
  using testing::StartsWith;
  const ScheduledEvent restore{0s, Event::restore_all};
  EXPECT_THAT(find_planted_fault(PlantedFault::orders_never_expire,
                                 {restore, {0s, Event::orders_are_expired}}),
              StartsWith("aborted_restore_closed"));
  EXPECT_THAT(
      find_planted_fault(PlantedFault::rollback_has_no_mark, {restore, {260ms, Event::tag_0}}),
      StartsWith("tagged_feeder_closed"));
  // With no restore, nothing closes the feeder whose tag was lost.
  EXPECT_THAT(find_planted_fault(PlantedFault::rollback_has_no_mark,
                                 {{0s, Event::shed_one_feeder}, {260ms, Event::tag_0}}),
              StartsWith("tag_lost"));
  EXPECT_THAT(find_planted_fault(PlantedFault::retry_has_new_request_id,
                                 {{0s, Event::shed_one_feeder}, {0s, Event::restore_all}}),
              StartsWith("refused_restore_closed"));
  EXPECT_THAT(find_planted_fault(PlantedFault::records_are_acknowledged_early, {restore}),
              StartsWith("details_lost"));
  EXPECT_THAT(find_planted_fault(PlantedFault::split_is_not_reported,
                                 {restore, {0s, Event::island_has_no_reserve}}),
              StartsWith("closed_without_reserve"));
  EXPECT_THAT(
      find_planted_fault(PlantedFault::dead_time_is_not_reported,
                         {restore, {0s, Event::bus_dies}, {140ms, Event::bus_is_energized}}),
      StartsWith("closed_without_supply"));
  EXPECT_THAT(
      find_planted_fault(PlantedFault::orders_ignore_voltage, {dead_opening[0],
                                                               dead_opening[1],
                                                               {0s, Event::orders_are_late},
                                                               {260ms, Event::bus_is_energized}}),
      StartsWith("shed_exceeds_requests"));
}

}  // namespace
}  // namespace zomara::exploration
