#pragma once

#include "model/signatures/shed_schedule.hpp"

namespace zomara {

/// All that the concentrators and a cut-off relay assume of each other. Counts are samples from the
/// onset, which is sample 1. A loss is *clear* if no fault is near it in time.
struct CutOffContract {
  /// Beside a fleet that sheds, a cut-off relay opens within the first share of the loss, and only
  /// within the second.
  static constexpr double promised_share = 0.6;
  static constexpr double reach_share = 0.85;
  /// It leaves a fifth of error either way.
  static constexpr double mean_share = (promised_share + reach_share) / 2;

  /// It has commanded its breaker by then for a clear loss, or else by `held_count`.
  static constexpr int clear_count = incident_response_length;
  static constexpr int held_count = count_samples(1720ms);

  /// If the fleet has shed under `prompt_share` of a clear loss, some relays have commanded theirs
  /// by `prompt_count`. The others may take until their first top-up, at `first_check_count`.
  static constexpr double prompt_share = 0.5;
  static constexpr int prompt_count = count_samples(540ms);
  static constexpr int first_check_count = count_samples(2100ms);

  /// The fleet's first openings for a clear loss show by this sample. If none does, the relay opens
  /// within the whole loss. Backup protection has cleared any fault by then, too.
  static constexpr int overdue_count = count_samples(400ms);

  /// They show sooner, but not before this sample, for a loss that would by then lower frequency by
  /// `ShedSchedule::hold_fall_hz`. The fleet holds no loss beyond that fall.
  static constexpr int urgent_overdue_count = count_samples(280ms);
};

}  // namespace zomara
