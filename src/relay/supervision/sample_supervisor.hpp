#pragma once

#include <array>

#include "common/core/options.hpp"
#include "common/core/process_bus.hpp"

namespace zomara {

enum class SampleQuality : std::uint8_t {
  valid,
  /// Voltage is decaying, as when motors hold up a bus that has lost its supply. Its frequency may
  /// be theirs, so no element acts on frequency alone.
  decaying,
  blocked  ///< No element uses it.
};

/// Decides whether a sample describes the grid.
class SampleSupervisor {
 public:
  explicit SampleSupervisor(const SystemOptions& options) : options_(options) {}

  SampleQuality classify_sample(const Sample& sample);

  /// Whether samples have been blocked for longer than any fault lasts.
  bool has_alarm() const;

  /// Whether the newest sample shows a voltage collapse: an undervoltage that has outlasted any
  /// line fault, neither decays nor recovers, and has a frequency below the steady band.
  bool has_voltage_collapse() const { return has_voltage_collapse_; }

 private:
  bool detect_voltage_collapse(const Sample& sample);
  bool detect_stuck_reading(const Sample& sample);
  bool detect_noisy_reading(double change_hz);
  bool detect_decay(double voltage_pu);

  SystemOptions options_;
  double previous_hz_ = 0;
  double previous_change_hz_ = 0;
  double previous_pu_ = 0;
  double last_change_hz_ = 0;  ///< The newest that was not 0.
  int repeat_count_ = 0;
  std::uint32_t reversals_ = 0;  ///< A bit for each recent sample.
  int blocked_count_ = 0;
  int undervoltage_count_ = 0;  ///< Consecutive samples.
  double checked_pu_ = 0;       ///< The voltage at the last check for a collapse.
  bool has_voltage_collapse_ = false;
  double normal_pu_ = 0;
  std::array<double, 4> recent_pu_{};  ///< Oldest first.
};

}  // namespace zomara
