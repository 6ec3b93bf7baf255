#pragma once

#include <array>
#include <string_view>
#include <utility>

#include "common/core/random.hpp"
#include "relay/estimation/estimator_fixture.hpp"

namespace zomara {

enum class TrialKind : std::uint8_t {
  unit,
  no_unit,
  large,          ///< 100 MW or more, at the default noise and voltage exponent.
  small,          ///< 10 to 15 MW with no unit.
  starting_unit,  ///< The unit trips during its ramp or soon after it.
  inside_sag,
  sag_edge,     ///< A sag starts or ends from 30 ms before the loss to 160 ms after it.
  phase_jump,   ///< The same, with no change of voltage.
  second_loss,  ///< In half of the trials, while the first cut opens.
  sample_gap,   ///< Each relay misses up to 12 samples near one of two losses.
  late_start,   ///< Relays start between two losses.
  load_ramp,
  restore,      ///< Feeders close before and after the loss.
  no_loss,      ///< 5 MW of load is switched on, in half of the trials near a sag.
  idle_trip,    ///< A unit trips at under 5 MW, up to 3 s before the loss.
  after_start,  ///< Another unit has synchronized up to 3 s before the loss.
  manual_shed,  ///< Its last step is up to 0.3 s before the loss.
  load_step,    ///< Up to 5 MW of load is switched off, up to 1 s before the loss.
  sag_in_cut,   ///< A sag starts or ends while breakers open, in a quarter with a second loss.
  loss_in_cut,  ///< A second loss while breakers open. Half of the relays expect no cut.
};

/// Indexed by `TrialKind`.
inline constexpr std::array<std::string_view, 20> trial_kind_names = {
    "unit",        "no_unit",     "large",      "small",       "starting_unit",
    "inside_sag",  "sag_edge",    "phase_jump", "second_loss", "sample_gap",
    "late_start",  "load_ramp",   "restore",    "no_loss",     "idle_trip",
    "after_start", "manual_shed", "load_step",  "sag_in_cut",  "loss_in_cut"};

/// The plant and the events of one calibration trial.
class TrialDraw {
 public:
  /// `base` gives the settings that are not drawn.
  TrialDraw(TrialKind kind, PlantSettings base)
      : settings(std::move(base)), random_(settings.seed, to_index(kind)) {
    settings.output_mw = grid_.dispatches[random_.draw_index(grid_.dispatches.size())].output_mw;
    if (kind != TrialKind::large) {
      settings.frequency_noise_hz = random_.draw_uniform(0.0005, 0.003);
      settings.load_voltage_exponent = random_.draw_uniform(0.5, 2);
    }
    const bool has_lead_in = kind == TrialKind::starting_unit || kind == TrialKind::restore ||
                             kind == TrialKind::idle_trip || kind == TrialKind::after_start ||
                             kind == TrialKind::manual_shed;
    first_loss_s = last_loss_s = random_.draw_uniform(2, 3) + (has_lead_in ? 8 : 0);
    draw_events(kind);
  }

  /// The caller adds the events and the times of the losses.
  explicit TrialDraw(PlantSettings plant) : settings(std::move(plant)), random_(settings.seed) {}

  PlantSettings settings;
  std::vector<std::pair<double, PlantEvent>> events;
  /// By estimator: the interval in seconds whose samples it misses.
  std::array<std::pair<double, double>, 20> gaps_s{};
  double first_loss_s = 0;
  double last_loss_s = 0;
  std::size_t uninformed_count = 0;  ///< As in `EstimatorFixture`.

 private:
  void draw_events(TrialKind kind) {
    switch (kind) {
      case TrialKind::unit:
        return add_loss(0);
      case TrialKind::no_unit:
        return add_loss(1);
      case TrialKind::large:
        return add_loss(0.2, 100);
      case TrialKind::small:
        return add_small_loss();
      case TrialKind::starting_unit:
        return add_starting_unit();
      case TrialKind::inside_sag:
      case TrialKind::sag_edge:
      case TrialKind::phase_jump:
        add_sag(kind);
        break;
      case TrialKind::second_loss:
      case TrialKind::sample_gap:
      case TrialKind::late_start:
        add_loss();
        draw_second_loss_timing(kind);
        break;
      case TrialKind::no_loss:
        return add_switching();
      case TrialKind::load_ramp:
        add_load_ramp();
        break;
      case TrialKind::restore:
        add_restore();
        break;
      case TrialKind::sag_in_cut:
        return add_sag_in_cut();
      case TrialKind::loss_in_cut:
        add_loss(0.25, 60);
        last_loss_s += random_.draw_uniform(0.09, 0.16);
        uninformed_count = gaps_s.size() / 2;
        break;
      case TrialKind::idle_trip:
        add_idle_trip();
        break;
      case TrialKind::after_start:
        add_unit_start(draw_other_unit(0), random_.draw_uniform(0, 3));
        break;
      case TrialKind::manual_shed:
        add_manual_shed();
        return add_small_or_any_loss();
      case TrialKind::load_step:
        events.emplace_back(first_loss_s - square(random_.draw_uniform()),
                            LoadStep{draw_bus(), random_.draw_uniform(-5, 0)});
        return add_small_or_any_loss();
    }
    add_loss();
  }

  /// Never the same unit twice in a row.
  std::size_t draw_other_unit(double minimum_mw) {
    std::size_t unit = 0;
    do {
      unit = random_.draw_index(grid_.units.size());
    } while (grid_.units[unit].max_mw < minimum_mw || unit == previous_unit_);
    previous_unit_ = unit;
    return unit;
  }

  std::size_t add_unit_trip(double minimum_mw) {
    const std::size_t unit = draw_other_unit(minimum_mw);
    events.emplace_back(last_loss_s, UnitTrip{to_id<UnitId>(unit)});
    return unit;
  }

  BusId draw_bus() { return to_id<BusId>(random_.draw_index(grid_.buses.size())); }

  void add_loss(double unitless_probability = 0.25, double minimum_mw = 10) {
    if (random_.draw_bernoulli(unitless_probability)) {
      events.emplace_back(last_loss_s,
                          GenerationLoss{draw_bus(), random_.draw_uniform(minimum_mw, 170)});
      return;
    }
    const std::size_t unit = add_unit_trip(minimum_mw);
    if (settings.output_mw[unit] < minimum_mw || random_.draw_bernoulli(0.5)) {
      settings.output_mw[unit] = random_.draw_uniform(minimum_mw, grid_.units[unit].max_mw);
    }
  }

  void add_small_loss() {
    events.emplace_back(last_loss_s, GenerationLoss{draw_bus(), random_.draw_uniform(10, 15)});
  }

  void add_small_or_any_loss() { random_.draw_bernoulli(0.5) ? add_small_loss() : add_loss(); }

  void add_unit_start(std::size_t unit, double lead_s) {
    settings.output_mw[unit] = 0;
    events.emplace_back(
        first_loss_s - lead_s,
        UnitStart{to_id<UnitId>(unit), random_.draw_uniform(0.5, 1) * grid_.units[unit].max_mw,
                  random_.draw_uniform(2, 12)});
  }

  void add_starting_unit() {
    const std::size_t unit = add_unit_trip(0);
    add_unit_start(unit, random_.draw_uniform(0.5, 9));
  }

  void add_idle_trip() {
    const std::size_t unit = add_unit_trip(60);
    const double lead_s = random_.draw_uniform(0.5, 5);
    settings.output_mw[unit] = 0;
    events.emplace_back(
        first_loss_s - lead_s,
        UnitStart{to_id<UnitId>(unit), 0.1 + 4.9 * square(random_.draw_uniform()), lead_s});
    last_loss_s += random_.draw_uniform(0.2, 3);
  }

  void add_manual_shed() {
    const double last_step_s = first_loss_s - random_.draw_uniform(0.03, 0.3);
    for (std::size_t index = 4 * (1 + random_.draw_index(3)); index-- > 0;) {
      const std::size_t step = index / 4;
      const auto feeder = to_id<FeederId>(random_.draw_index(grid_.feeders.size()));
      events.emplace_back(last_step_s - 0.8 * step + random_.draw_uniform(0, 0.03),
                          LocalSwitching{feeder, true});
    }
  }

  VoltageSag draw_sag(bool has_dip) {
    return {draw_bus(), has_dip ? random_.draw_uniform(0.2, 0.95) : 1,
            random_.draw_uniform(-30, 30), random_.draw_uniform(0.06, 0.4)};
  }

  void add_sag_edge(const VoltageSag& sag, double edge_s) {
    events.emplace_back(edge_s - (random_.draw_bernoulli(0.5) ? sag.duration_s : 0), sag);
  }

  void add_sag(TrialKind kind) {
    const VoltageSag sag = draw_sag(kind != TrialKind::phase_jump);
    if (kind == TrialKind::inside_sag) {
      events.emplace_back(first_loss_s - random_.draw_uniform(0, sag.duration_s), sag);
    } else {
      add_sag_edge(sag, first_loss_s + random_.draw_uniform(-0.03, 0.16));
    }
  }

  void add_sag_in_cut() {
    add_loss(0.5, 30);
    const double edge_s = first_loss_s + random_.draw_uniform(0.08, 0.25);
    add_sag_edge(draw_sag(true), edge_s);
    if (random_.draw_bernoulli(0.25)) {
      last_loss_s = edge_s + random_.draw_uniform(-0.02, 0.02);
      add_loss();
    }
  }

  void draw_second_loss_timing(TrialKind kind) {
    last_loss_s += kind == TrialKind::late_start
                       ? random_.draw_uniform(1.2, 5)
                       : random_.draw_uniform(0, random_.draw_bernoulli(0.5) ? 0.3 : 5);
    // Half of the relays have no gap, so that the fleet still sheds.
    for (auto& [start_s, end_s] : std::span(gaps_s).first(gaps_s.size() / 2)) {
      if (kind == TrialKind::late_start) {
        end_s = random_.draw_uniform(first_loss_s - 0.5, last_loss_s - 1);
      } else if (kind == TrialKind::sample_gap) {
        start_s = random_.draw_bernoulli(0.5) ? first_loss_s : last_loss_s;
        start_s += random_.draw_uniform(-0.1, 0.2);
        end_s = start_s + random_.draw_uniform(0.02, 0.24);
      }
    }
  }

  void add_switching() {
    events.emplace_back(first_loss_s, LoadStep{draw_bus(), 5});
    if (random_.draw_bernoulli(0.5)) {
      add_sag(TrialKind::sag_edge);
    }
    last_loss_s += 4;  // Frequency takes that long to fall by the depth of a ramp.
  }

  void add_load_ramp() {
    LoadRamp ramp{{}, random_.draw_uniform(0.7, 1.3), random_.draw_uniform(10, 30)};
    for (std::size_t feeder = 0; feeder < grid_.feeders.size() / 3; ++feeder) {
      ramp.feeders.push_back(to_id<FeederId>(feeder));
    }
    events.emplace_back(random_.draw_uniform(0, first_loss_s), ramp);
  }

  void add_restore() {
    constexpr int feeder_count = 4;
    for (int index = 0; index < feeder_count; ++index) {
      const auto feeder = to_id<FeederId>(random_.draw_index(grid_.feeders.size()));
      events.emplace_back(0, LocalSwitching{feeder, true});
      events.emplace_back(first_loss_s + random_.draw_uniform(-1, 0.1),
                          LocalSwitching{feeder, false});
    }
  }

  const Grid& grid_ = get_builtin_grid();
  Random random_;
  std::optional<std::size_t> previous_unit_;
};

}  // namespace zomara
