#pragma once

#include <numbers>

#include <gtest/gtest.h>

#include "relay/local/rule_context.hpp"

namespace zomara {

/// The inputs of the rules, for 700 MW of load and 100 MW for each Hz/s with no governor. The bus
/// has been steady for 5 s, and its next sample is `onset`.
class RuleFixture : public testing::Test {
 protected:
  struct Reading {
    double deviation_hz = 0;
    double voltage_pu = 1;
    double load_mw = 0;  ///< 0 if it is not measured.
  };

  static constexpr SampleIndex onset = 50'000;
  static constexpr std::array<float, 3> outputs_mw{170, 100, 60};

  RuleFixture() {
    for (SampleIndex index = onset - count_samples(5s); index < onset; ++index) {
      bus.add_sample(index, 0, 1);
    }
  }

  static double make_swing_hz(double age_s, double amplitude_hz) {
    return amplitude_hz * std::sin(2 * std::numbers::pi * age_s);
  }

  /// `get_reading` takes the seconds since the newest sample.
  void add_samples(Duration duration, const std::function<Reading(double)>& get_reading) {
    for (int count = 1; count <= count_samples(duration); ++count) {
      reading = get_reading(to_seconds(count * sample_period));
      bus.add_sample(bus.get_now() + 1, reading.deviation_hz, reading.voltage_pu, reading.load_mw);
    }
  }

  void add_fall(Duration duration, double hz_per_s, std::optional<double> voltage_pu = {}) {
    add_samples(duration, [&, start = reading](double age_s) {
      return Reading{start.deviation_hz - hz_per_s * age_s, voltage_pu.value_or(start.voltage_pu)};
    });
  }

  void add_steady_samples(Duration duration) { add_fall(duration, 0, 1); }

  /// A pulse of frequency and a step of voltage, after which frequency falls at `hz_per_s`.
  void add_shed(Duration duration, double hz_per_s = 0) {
    add_samples(duration, [&, start = reading](double age_s) {
      return Reading{start.deviation_hz - hz_per_s * age_s + (age_s < 0.05 ? 0.05 : 0),
                     start.voltage_pu + 0.01};
    });
  }

  void add_blocked_samples(Duration duration, double voltage_pu) {
    for (int count = 0; count < count_samples(duration); ++count) {
      bus.add_blocked_sample(bus.get_now() + 1, voltage_pu);
    }
  }

  /// A certain trip of `unit` at `onset`, which nothing has answered.
  static LossBelief make_trip_belief(std::uint32_t unit) {
    return {20, {{1, unit, onset, {outputs_mw.at(unit), 0.5}, {0, 1}}}};
  }

  /// Makes `belief` the candidate, and returns its first explanation.
  LossExplanation& set_candidate(LossBelief belief) {
    candidate = {std::move(belief), onset};
    incident.state = LocalState::watching;
    incident.start_index = incident.loss.onset_index = onset;
    return candidate->belief.explanations.front();
  }

  /// The relay has stepped to `position_mw` for `belief` at the newest sample.
  void set_step(LossBelief belief, double position_mw, LocalState state) {
    incident.state = state;
    incident.start_index = onset;
    incident.loss = {onset, std::move(belief), 0, position_mw, 0, position_mw};
    incident.position_mw = position_mw;
    step_index = bus.get_now();
  }

  RuleContext make_context() const {
    return {bus,
            bus.get_schedule(),
            header,
            inputs,
            incident,
            candidate,
            bus.get_now(),
            step_index,
            failed_share,
            is_network_down,
            [this](SampleIndex /*onset*/) {
              return LossPrior{model, units, header.load_mw()};
            }};
  }

  SystemOptions options;
  std::shared_ptr<const ResponseModel> model = make_model();
  wire::TableHeader header = make_header();
  UnitStates units = make_units();
  BusMonitor bus{options};
  Reading reading;
  LocalInputs inputs;
  LocalIncident incident{SwingModel(model->grid, units, options, header.load_mw())};
  std::optional<LossCandidate> candidate;
  SampleIndex step_index = to_sample_index(distant_past);
  double failed_share = 0;
  bool is_network_down = false;

 private:
  /// The units that may trip have no inertia, so no trip changes the RoCoF for each MW.
  static std::shared_ptr<const ResponseModel> make_model() {
    auto result = std::make_shared<ResponseModel>();
    for (std::size_t index = 0; index <= outputs_mw.size(); ++index) {
      wire::ModelUnit& unit = *result->grid.add_units();
      unit.set_is_online(true);

      unit.set_kinetic_energy_mw_s(index < outputs_mw.size() ? 0 : 2500);
      unit.set_droop_pu(0.05F);
      unit.set_servo_time_s(0.5F);
      unit.set_turbine_time_s(5);
      result->grid.add_tabled_units(index);
    }
    return result;
  }

  static wire::TableHeader make_header() {
    wire::TableHeader result;
    result.set_load_mw(700);
    result.set_feeder_count(460);
    result.set_online_units((1U << outputs_mw.size()) - 1);
    result.mutable_unit_output_mw()->Add(outputs_mw.begin(), outputs_mw.end());
    result.set_planned_ns(to_nanoseconds(to_sample_time(onset)));
    result.set_telemetry_ns(result.planned_ns());
    return result;
  }

  UnitStates make_units() const {
    UnitStates result;
    result.apply_header(model->grid, header);
    return result;
  }
};

}  // namespace zomara
