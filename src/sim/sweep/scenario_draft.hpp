#pragma once

#include <initializer_list>
#include <string>

#include "common/core/random.hpp"
#include "sim/scenario/scenario.hpp"

namespace zomara {

/// A scenario under construction. Selectors have only their `text`.
struct ScenarioDraft {
  Scenario scenario;
  Random random;

  const Grid& get_grid() const { return *scenario.grid; }

  /// The reference is valid until the next call.
  ScenarioEvent& add_event(EventType type, double at_s) {
    return scenario.events.emplace_back(
        ScenarioEvent{.at_s = round_value(std::max(at_s, 0.0)), .type = type});
  }

  void end_after_loss(double last_loss_s) {
    scenario.duration_s = std::ceil((last_loss_s + loss_recovery_s + 0.2) * 10) / 10;
  }

  /// Three decimals keep a saved file readable.
  static double round_value(double value) { return std::round(value * 1000) / 1000; }

  double draw_value(double low, double high) { return round_value(random.draw_uniform(low, high)); }

  bool draw_bernoulli(double probability) { return random.draw_bernoulli(probability); }

  /// Returns a value from `low` to `high`, inclusive.
  std::size_t draw_count(std::size_t low, std::size_t high) {
    return low + random.draw_index(std::max(low, high) - low + 1);
  }

  template <typename Item>
  Item draw_choice(std::initializer_list<Item> items) {
    return items.begin()[random.draw_index(items.size())];
  }

  BusId draw_bus() { return to_id<BusId>(random.draw_index(get_grid().buses.size())); }

  const Feeder& draw_feeder() {
    return get_grid().feeders[random.draw_index(get_grid().feeders.size())];
  }
};

/// A named sequence of events. The function adds it from about `start_s` on.
struct ScenarioFamily {
  std::string_view name;
  void (*add_events)(ScenarioDraft& draft, double start_s);
};

/// Adds the events of one of `families`, and labels the scenario with its name.
inline void draw_family(ScenarioDraft& draft, std::initializer_list<ScenarioFamily> families) {
  const ScenarioFamily family = draft.draw_choice(families);
  draft.scenario.family = family.name;
  family.add_events(draft, draft.draw_value(2, 4));
}

}  // namespace zomara
