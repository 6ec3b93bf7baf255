#include <algorithm>

#include "sim/verdict/checks.hpp"

namespace zomara {
namespace {

constexpr double max_view_age_s = 2;
constexpr double unreachable_margin_s = 0.1;

enum class Position : std::uint8_t { closed, open, unknown };

/// Returns the position that `view` shows, by feeder.
std::vector<Position> list_positions(const Grid& grid, const ViewRow& view) {
  std::vector<Position> positions(grid.feeders.size(), Position::closed);
  for (const FeederId feeder : view.open) {
    positions.at(to_index(feeder)) = Position::open;
  }
  for (const FeederId feeder : view.unknown) {
    positions.at(to_index(feeder)) = Position::unknown;
  }
  return positions;
}

/// Breaker positions arrive with the samples, so a relay that receives none sees no breaker.
bool has_missing_samples(const RecordIndex& run, FeederId relay, double start_s, double end_s) {
  return std::ranges::any_of(run.scenario.events, [&](const ScenarioEvent& event) {
    return event.type == EventType::sensor_fault && event.state == SensorState::missing &&
           event.at_s <= end_s && start_s <= run.scenario.get_end_s(event) &&
           run.is_selected(event, relay);
  });
}

void check_unknown_feeders(const RecordIndex& run, const ViewRow& view,
                           const std::vector<Position>& positions, ViolationList& violations) {
  const double oldest_s = view.received_s - max_view_age_s;
  const auto is_known = [&](FeederId id) { return positions[to_index(id)] != Position::unknown; };
  for (const Substation& substation : run.grid.substations) {
    if (run.is_unreachable(substation, oldest_s - unreachable_margin_s, view.received_s) &&
        std::ranges::any_of(substation.feeders, is_known)) {
      violations.add_violation("unreachable_known",
                               "view at {:.2f} s shows unreachable {} as known", view.received_s,
                               substation.name);
    }
  }
  const auto can_read_breakers = [&](FeederId relay) {
    return !run.has_fault(relay, oldest_s, view.received_s) &&
           !has_missing_samples(run, relay, oldest_s, view.received_s);
  };
  for (const FeederId feeder : view.unknown) {
    if (!run.has_fault(feeder, oldest_s, view.received_s) &&
        std::ranges::any_of(run.grid[run.grid[feeder].substation].feeders, can_read_breakers)) {
      violations.add_violation("healthy_unknown", "view at {:.2f} s shows healthy {} as unknown",
                               view.received_s, run.get_name(feeder));
    }
  }
}

void check_view(const RecordIndex& run, const ViewRow& view, ViolationList& violations) {
  const double oldest_s = view.received_s - max_view_age_s;
  if (view.as_of_s < oldest_s) {
    violations.add_violation("stale_view", "view at {:.2f} s is {:.2f} s old", view.received_s,
                             view.received_s - view.as_of_s);
  }
  const std::vector<Position> positions = list_positions(run.grid, view);
  for (std::size_t index = 0; index < positions.size(); ++index) {
    const auto feeder = to_id<FeederId>(index);
    const bool is_shown_open = positions[index] == Position::open;
    if (positions[index] != Position::unknown &&
        !run.has_position(feeder, is_shown_open, view.as_of_s, view.received_s)) {
      violations.add_violation("wrong_position", "view at {:.2f} s shows the wrong position for {}",
                               view.received_s, run.get_name(feeder));
    }
  }
  if (!run.exceeds_server_budget(oldest_s, view.received_s)) {
    check_unknown_feeders(run, view, positions, violations);
  }
}

}  // namespace

void check_views(const RecordIndex& run, ViolationList& violations) {
  std::vector<double> times_s;
  for (const ViewRow& view : run.record.views) {
    if (view.is_ok) {
      times_s.push_back(view.received_s);
      check_view(run, view, violations);
    }
  }
  for (const auto& [start_s, end_s] : run.find_gaps(times_s, max_view_age_s)) {
    if (!run.exceeds_server_budget(start_s, end_s)) {
      violations.add_violation("view_gap", "no view from {:.2f} s to {:.2f} s", start_s, end_s);
    }
  }
}

}  // namespace zomara
