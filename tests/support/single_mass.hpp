#pragma once

#include "common/core/random.hpp"
#include "model/trace/swing_model.hpp"
#include "support/synthetic_model.hpp"

namespace zomara {

/// The synthetic model's grid as one mass, integrated independently of `SwingModel`.
struct SingleMass {
  static constexpr float unit_response_mw = 4;

  void run_for(Duration duration, double deficit_mw, bool is_measured = true) {
    constexpr double step_s = 0.001;
    for (; duration > 0s; duration -= sample_period, ++next_index) {
      for (int step = 0; step < 20; ++step) {
        const double limit_mw = 10 * unit_response_mw;
        servo_mw +=
            step_s / 0.3 * (std::clamp(-400 * deviation_hz, -limit_mw, limit_mw) - servo_mw);
        turbine_mw += step_s / 2 * (servo_mw - turbine_mw);
        deviation_hz += step_s / inertia * (turbine_mw - deficit_mw - 20 * deviation_hz);
      }
      if (is_measured) {
        trace.add_point(next_index,
                        {static_cast<float>(deviation_hz + 0.001 * random.draw_normal()), 1});
      }
    }
  }

  double inertia = 130;  ///< In MW for each Hz/s: 120 from the units, and the rest from motors.
  double deviation_hz = 0;
  double servo_mw = 0;
  double turbine_mw = 0;
  SampleIndex next_index = 0;
  Random random{1};
  Trace trace;
};

inline SwingModel make_swing_model() {
  const wire::GridModel model = make_synthetic_model(SingleMass::unit_response_mw).grid;
  return {model, make_unit_states(model, {}), {}, 800};
}

}  // namespace zomara
