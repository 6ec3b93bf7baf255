#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "relay/decision/round_series.hpp"
#include "relay/decision/search_series.hpp"
#include "relay/decision/unconditional_cut.hpp"

namespace zomara {

struct RoundInput {
  const ShedPolicy& policy;
  const ArmedPosition& position;
  const UnconditionalCut& unconditional;
  bool is_disconnected = false;
  bool is_frequency_critical = false;  ///< Frequency is too low to wait for the schedule.
  bool has_missed_samples = false;     ///< Since the onset, so others may be replacing the relay.
  bool was_connected = false;          ///< Statuses have calibrated its estimate of this incident.
};

/// Schedules the rounds that complete a cut with no message, at fixed times after the onset.
/// Connected relays follow the same schedule on their own traces, so they know when a silent relay
/// may open.
class LocalRounds {
 public:
  /// The schedule advances at samples that lie `tick_offset` plus whole periods after the onset.
  static constexpr Duration tick_period = breaker_confirmation_time;
  static constexpr Duration tick_offset = 40ms;

  /// Returns whether a round has just run. While `is_running`, it needs every sample.
  bool advance_schedule(const RoundInput& input);

  /// Where a silent relay may have opened after `settled_time`, or may open before its trace shows
  /// a cut that is commanded now.
  RankingRange get_uncertain_range(const ShedPolicy& policy, GridTime settled_time) const;

  /// Extends the reach for a slow round, once for the sample at `time`, and returns it.
  double add_step(GridTime time, double unconditional_mw, double step_mw);

  /// Tabled MW, failed relays included. It stays 0 while the relay hears its concentrators.
  double get_reach_mw() const { return reach_mw_; }

  /// The part of the ranking that a later incident on the same table may take as open. It is 0 if
  /// a block of relays in it has stayed closed, since they may return.
  double get_consumed_mw() const { return has_passed_gap_ ? 0 : reach_mw_; }

  bool is_running() const { return series_ && series_->is_running(); }

 private:
  /// Returns whether a tick has just begun.
  bool advance_tick(const RoundInput& input);
  /// Returns the reach of the search at the newest tick, or 0 if none is running.
  double run_search(const RoundInput& input);
  bool is_series_due(const RoundInput& input, std::int64_t previous_tick) const;
  double compute_own_reach_mw(const RoundInput& input) const;

  GridTime onset_ = distant_past;
  std::int64_t tick_ = -1;
  std::array<double, 3> covered_shares_{};  ///< At the last three ticks, oldest first.
  GridTime step_time_ = distant_past;
  std::optional<RoundSeries> series_;
  std::optional<SearchSeries> search_;
  double reach_mw_ = 0;
  bool has_passed_gap_ = false;
};

}  // namespace zomara
