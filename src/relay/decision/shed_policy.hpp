#pragma once

#include <optional>

#include "common/protocol/table.pb.h"
#include "relay/estimation/deficit_estimator.hpp"

namespace zomara {

/// A smaller change of the covered share is not taken for an opening.
inline constexpr double min_progress = 0.006;

/// The load that a cut would add, if it ended with one feeder.
struct CutSize {
  double expected_mw = 0;  ///< With half of that feeder, so that the cut rounds to the nearest.
  double highest_mw = 0;   ///< With all of it, and with every relay that has yet to reply.
  double last_feeder_mw = 0;
};

/// The part of the deficit that other openings do not cover.
struct Shortfall {
  double median_mw = 0;
  double lower_mw = 0;  ///< At the allowed risk, and if every uncertain feeder opens.

  Shortfall subtract_load(double certain_mw, double uncertain_mw) const {
    return {median_mw - certain_mw, lower_mw - certain_mw - uncertain_mw};
  }
};

/// Turns one relay's posterior at one instant into a target and a limit. An under-shed can be
/// corrected and an over-shed cannot, so the limit follows a lower bound.
class ShedPolicy {
 public:
  /// `estimate` and `header` must outlive the policy. `surplus_mw` raises the target, and the limit
  /// of a small loss.
  ShedPolicy(const DeficitEstimate& estimate, const wire::TableHeader& header, GridTime time,
             double surplus_mw = 0);

  const DeficitEstimate& get_estimate() const { return estimate_; }
  const wire::TableHeader& get_header() const { return header_; }
  /// Since the newest onset.
  Duration get_elapsed_time() const { return elapsed_; }

  double get_deficit_mw() const { return deficit_mw_; }
  /// The governor response that the operator lets stand in for shed load, less the surplus.
  double get_credit_mw() const { return credit_mw_; }

  /// The share of the deficit that has been shed or credited. The bus's coupling cancels in it, so
  /// relays agree on it far better than on any MW figure.
  double get_covered_share() const;

  /// The whole deficit of the incident.
  Shortfall compute_total() const;
  /// The imbalance that the trace shows at this sample.
  Shortfall compute_missing() const;

  /// Whether `cut` stays short of the target and under the limit.
  bool allows_cut(const Shortfall& shortfall, const CutSize& cut) const;

  /// The largest addition to the shed load that `allows_cut` accepts, or 0.
  double get_top_up_mw(double last_feeder_mw = 0) const;

  /// How far the target is below the deficit.
  double get_discount_mw(double last_feeder_mw) const;
  /// How far the limit is above the deficit.
  double get_tolerance_mw(double last_feeder_mw) const;

  /// At the onset.
  Duration get_table_age() const { return estimate_.onset - to_grid_time(header_.planned_ns()); }
  /// By what factor loads can have changed between the table and the onset.
  double get_drift_ratio() const;

  /// The smallest loss for which a relay must act with no message.
  double get_standalone_loss_mw() const;

  /// Only a larger loss makes frequency fall so fast that one more round matters.
  double get_large_loss_mw() const;

  /// No cut needs to pass more of the ranking than this, whichever relays have failed.
  double get_max_reach_mw() const;

 private:
  const DeficitEstimate& estimate_;
  const wire::TableHeader& header_;
  double deficit_mw_;
  double credit_mw_;
  bool has_surplus_;
  Duration elapsed_;
  double risk_;
  mutable std::optional<double> lower_mw_;  ///< A relay that opens unconditionally never needs it.
};

/// The largest cut that `estimate` does not contradict.
double get_ceiling_mw(const DeficitEstimate& estimate);

}  // namespace zomara
