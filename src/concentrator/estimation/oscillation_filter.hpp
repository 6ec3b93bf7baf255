#pragma once

#include <array>
#include <complex>
#include <deque>

#include "concentrator/facts/bus_frame.hpp"

namespace zomara {

/// Subtracts a sustained oscillation from the frames. It is fitted between disturbances and
/// extrapolated through them, so that it adds nothing to the flows or the balance of a loss.
class OscillationFilter {
 public:
  explicit OscillationFilter(std::size_t bus_count);

  /// Call it for each frame, before `add_frame`.
  void subtract_oscillation(BusFrame& frame);

  /// `frame` is the result of `subtract_oscillation`, with no missing value and relative voltages.
  void add_frame(const BusFrame& frame, bool is_jump, const std::vector<double>& inertia_shares);

 private:
  /// The frequency or the voltage of one bus.
  struct Channel {
    /// The fitted phasor, and that phasor after each of two lags, which keep a new fit from causing
    /// a jump.
    std::array<std::complex<double>, 3> phasors;
    float correction = 0;  ///< At the newest frame.
  };

  double measure_residual_ratio() const;
  bool fit_window(int sample_count, const std::vector<double>& inertia_shares);

  std::vector<Channel> channels_;  ///< The frequencies by bus, and then the voltages.
  /// By channel and uncorrected, since the newest jump or gap.
  std::deque<std::vector<float>> history_;
  std::deque<double> means_hz_;  ///< Of `history_`.
  std::deque<double> corrected_means_hz_;
  SampleIndex index_ = 0;
  SampleIndex history_index_ = 0;
  double phase_rad_ = 0;
  double step_rad_ = 0;     ///< For each sample.
  double gain_ = 1;         ///< Of the fitted phasors.
  double decay_share_ = 0;  ///< By which `gain_` falls with each sample.
  bool is_locked_ = false;
  bool is_steady_ = false;
};

}  // namespace zomara
