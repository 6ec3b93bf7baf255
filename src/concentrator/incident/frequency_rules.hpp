#pragma once

#include "concentrator/incident/net_deficit.hpp"

namespace zomara {

/// The shortest window that measures an imbalance.
inline constexpr int emergency_window_count = count_samples(200ms);

/// The emergency, ramp and recovery rules, which act on the course of frequency and need no
/// identified loss.
class FrequencyRules {
 public:
  explicit FrequencyRules(const SystemOptions& options) : options_(options), schedule_(options) {}

  /// Evaluates each rule, once for each sample.
  void update_top_up(const DeficitTracker& tracker, const NetDeficit& incident);

  /// What the newest evaluation still needs, if it is recent.
  std::optional<ShedRequest> request_top_up(const DeficitTracker& tracker) const;

  bool is_in_emergency() const { return is_in_emergency_; }

 private:
  double size_emergency(const DeficitTracker& tracker, const NetDeficit& incident);
  double size_ramp(const DeficitTracker& tracker, const NetDeficit& incident) const;
  double size_recovery(const DeficitTracker& tracker, const NetDeficit& incident) const;

  double sum_shed_mw(const DeficitTracker& tracker) const;

  SystemOptions options_;
  ShedSchedule schedule_;
  SampleIndex evaluated_index_ = 0;
  SampleIndex emergency_index_ = to_sample_index(distant_past);  ///< When the newest began.
  bool is_in_emergency_ = false;
  bool can_wait_for_silent_relays_ = false;
  SampleIndex top_up_index_ = to_sample_index(distant_past);
  SampleIndex expiry_index_ = top_up_index_;
  double target_mw_ = 0;  ///< For `sum_shed_mw`.
};

}  // namespace zomara
