#pragma once

namespace zomara {

/// A state with dx/dt = -decay_per_s x + u. The decay is integrated by the trapezoidal rule and u
/// by the two-step Adams-Bashforth rule. This is of second order for any `decay_per_s`, needs one
/// network solution a step, and is stable for a fast state whose true decay is at most that.
template <typename Real, typename Value = Real>
struct StateVariable {
  Value value{};
  Real decay_per_s = 0;
  Value derivative{};
  Value input_slope{};  ///< du/dt.

  /// Leaves a prediction in `derivative`, which `set_derivative` then corrects.
  void advance_time(Real step_s) {
    Real half_step_s = 0.5 * step_s;
    add_change((derivative + half_step_s * input_slope) *
               (step_s / (1 + half_step_s * decay_per_s)));
    derivative += step_s * input_slope;
  }

  void add_change(Value change) {
    value += change;
    derivative -= decay_per_s * change;
  }

  /// `slope_gain_per_s` is the inverse of the last step, or 0 after a discontinuity.
  void set_derivative(Value actual, Real slope_gain_per_s) {
    input_slope += slope_gain_per_s * (actual - derivative);
    derivative = actual;
  }

  /// Sets the derivative of a first-order lag whose time constant is 1 / `decay_per_s`.
  void follow_input(Value input, Real slope_gain_per_s) {
    set_derivative((input - value) * decay_per_s, slope_gain_per_s);
  }
};

}  // namespace zomara
