#pragma once

/// The log probability of each event in one sample period, against a period with none. Evidence
/// usually differs by tens, so the order matters and the exact values do not.
namespace zomara::log_prior {

inline constexpr double sag_end = -2;
/// Within two samples of another edge: a real line fault does not settle in one period.
inline constexpr double further_edge = -3;
inline constexpr double sag_start = -7;
inline constexpr double swell_start = -10;

inline constexpr double first_loss = -3;
inline constexpr double later_loss = -4.5;
/// Found by its ramp, because its step was under the noise.
inline constexpr double late_loss = -6;
/// Added to each of those three: the share of all sizes that one filter's prior covers.
inline constexpr double size_class = -1.4;

inline constexpr double export_opening = -1.2;  ///< If the table has a feeder that exports.
/// A small loss or an export opening in the same period as shed load.
inline constexpr double masked_deficit = -6;
inline constexpr double switching = -4.5;
inline constexpr double unusual_switching = -9;
/// Larger than a restore step at any coupling.
inline constexpr double oversized_switching = -13;

inline constexpr double background_change = -4;
/// After a step, or if noise can hide one, it must not explain a small loss away.
inline constexpr double unverified_background_change = -9;
/// Steps of power whose voltage changes cancel within a gap, for each pair of its periods.
inline constexpr double steps_hidden_in_gap = -6.5;
inline constexpr double wrong_voltage_level = -10;
inline constexpr double frequency_jump = -12;

}  // namespace zomara::log_prior

namespace zomara {

/// Noise alone gives a larger residual, in standard deviations, about once in 1,000 samples.
inline constexpr double max_noise_score = 3.3;

/// An event that leaves a larger residual is not worth a filter.
inline constexpr double max_residual_score = 6;

}  // namespace zomara
