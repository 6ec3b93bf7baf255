#pragma once

#include "model/trace/swing_model.hpp"

namespace zomara {

/// The period of the slowest swing between machines.
inline constexpr int swing_period_count = count_samples(1500ms);

/// The width of the governors' deadband, within which frequency wanders freely.
inline constexpr double min_fall_hz = 0.03;

/// A fall must exceed the earlier swing by this ratio, which a growing oscillation does not.
inline constexpr double min_swing_ratio = 2;

/// The share of an emergency's fall that no switching or oscillation sustains, and few faults.
inline constexpr double deep_fall_share = 0.8;

/// Local switching steps the voltage by up to 1%.
inline constexpr double max_switching_pu = 0.012;

/// The median frequency of the last `2 * jump_count + 1` valid samples through `last`, which one
/// phase jump does not move. It is NaN after a gap that is longer than a line fault.
double measure_level_hz(const Trace& trace, SampleIndex last, int jump_count);

/// How far that level has fallen over the length of a signature.
double measure_fall_hz(const Trace& trace, SampleIndex last, int jump_count);

/// The largest such fall or rise in one period of the slowest swing, through `last`. A later fall
/// is evidence of a loss only as far as it exceeds this.
double measure_swing_hz(const Trace& trace, SampleIndex last, int jump_count);

/// The lowest level in the same period. Load that drops and returns leaves frequency above it.
double measure_floor_hz(const Trace& trace, SampleIndex last, int jump_count);

/// The lowest median frequency over half a swing, from `first` on. An invalid sample
/// counts as high, so that a bus that has lost its supply shows none.
double measure_trough_hz(const Trace& trace, SampleIndex first, int jump_count);

/// The deficit that inertia, governors and load damping cover, averaged from `first` to `last` with
/// a Hann window, which suppresses swings. It is 0 if no sample is valid.
double measure_imbalance_mw(const Trace& trace, const SwingModel& model, SampleIndex first,
                            SampleIndex last, int jump_count);

/// Local switching shifts the phase by up to 0.3 degrees, which is a smaller pulse of frequency.
inline constexpr double max_switching_pulse_hz = 0.04;

/// How far frequency at `index` lies above or below both samples that are `jump_count - 1` away.
/// Only a jump of phase causes that: a loss gives a negative pulse, and a shed a positive one.
double measure_pulse_hz(const Trace& trace, SampleIndex index, int jump_count);

/// A step down of voltage, and a step up within the duration of a line fault.
struct VoltageDip {
  SampleIndex first = 0;  ///< The first sample that has completed each step.
  SampleIndex end = 0;
  double depth_pu = 0;  ///< The smaller of the two steps.

  /// The depth of a distant fault, at about five times the noise of a step.
  static constexpr double min_fault_pu = 0.007;

  /// A loss and its shed rarely cause a deeper dip.
  static constexpr double max_loss_pu = 0.03;

  bool is_fault() const { return depth_pu > min_fault_pu; }
};

/// Returns the deepest dip from `first` to `last`, which defaults to the newest sample.
VoltageDip find_voltage_dip(const Trace& trace, SampleIndex first, int jump_count,
                            std::optional<SampleIndex> last = std::nullopt);

}  // namespace zomara
