#pragma once

/// The log probability of each explanation of one sample, against a sample in which nothing
/// happens. Evidence usually differs by tens, so the order matters and the exact values do not.
namespace zomara::log_prior {

inline constexpr double shed_after_loss = -1;
inline constexpr double sag_end = -1;
/// At every voltage step, so that measured shed load is the better explanation while it fits.
inline constexpr double ignored_voltage = -1.5;
inline constexpr double wrong_voltage_level = -2;
inline constexpr double loss_with_step = -3;
inline constexpr double background_change = -3;
inline constexpr double switching = -4;
inline constexpr double sag_start = -5;
inline constexpr double swell_start = -9;
inline constexpr double unexpected_shed = -5;
inline constexpr double phase_jump = -7;
inline constexpr double step_law_failure = -6;
/// Shed load that is too early, too large, or equal to a step with another cause.
inline constexpr double coincidental_step = -7;
inline constexpr double loss_without_step = -7;
/// With no measured steps it competes with a small loss, which must not be explained away.
inline constexpr double unverified_background_change = -9;
inline constexpr double frequency_jump = -12;

}  // namespace zomara::log_prior
