#pragma once

#include <cstdint>
#include <limits>
#include <memory>
#include <optional>

#include "common/core/ids.hpp"
#include "common/protocol/table.pb.h"
#include "relay/decision/timing.hpp"

namespace zomara {

/// Returns the id of the order in force at `time`. `header` has at least one order.
std::uint64_t get_active_order_id(const wire::TableHeader& header, GridTime time);

std::optional<int> find_order_index(const wire::TableHeader& header, std::uint64_t order_id);

/// A feeder's row under one order of one fresh table.
struct ArmedPosition {
  const wire::TableHeader* header = nullptr;  ///< Valid until the latch changes.
  TableVersion version{};
  std::uint64_t order_id = 0;
  std::uint32_t rank = 0;
  /// Lower-ranked load that was connected at the onset. Infinite if the table was planned during
  /// the cut.
  double preceding_mw = 0;
  double load_mw = 0;
  bool is_latched = false;  ///< The table predates the newest loss.

  /// With half of the feeder's own load, so that a cut rounds to the nearest feeder.
  double get_threshold_mw() const { return preceding_mw + load_mw / 2; }
};

/// Holds a relay's newest table and the one in force at the onset. A version planned during an
/// incident omits the opened feeders, so its thresholds would shed the deficit twice.
class TableLatch {
 public:
  /// Ignores a table without an order, or whose row lacks a position for one. With no fresh table,
  /// also ignores a row that lists the relay as silent.
  void set_table(std::shared_ptr<const wire::TableHeader> header, const wire::TableRow& row,
                 MonotonicTime expiry);

  bool has_fresh_table(MonotonicTime now) const { return newest_.is_fresh(now); }

  /// Whether a loss can reach the feeder after `shed_mw` more of the newest table has opened.
  bool is_in_scope(double shed_mw) const { return shed_mw > scope_distance_mw_; }

  void begin_incident(GridTime onset);

  /// Latches the newest table for a further loss, to serve once the first has expired. `shed_mw`,
  /// all that the incident has shed so far, is added to its thresholds. The table omits at most
  /// that.
  void begin_further_loss(double shed_mw);

  /// The cut has passed `cut_mw` of the ranking, and was last extended at `time`.
  void record_cut(GridTime time, double cut_mw);

  /// Every running relay in the first `passed_mw` of the ranking has opened. A connected fleet
  /// gives no such figure: it passes over relays that may return before the next incident.
  void end_incident(double passed_mw);

  void record_open_breaker(GridTime time) { open_time_ = time; }

  /// Relays whose onsets lie on both sides of an activation time adopt their concentrators' order.
  void adopt_order(std::uint64_t order_id);

  /// Returns nothing outside an incident, without a usable table, or if the feeder is disarmed.
  std::optional<ArmedPosition> find_position(MonotonicTime now) const;

  /// Whether an operator has protected or inhibited the feeder. It outlasts the table's expiry.
  bool is_blocked(GridTime now) const;

 private:
  struct Table {
    std::shared_ptr<const wire::TableHeader> header;
    wire::TableRow row;
    MonotonicTime expiry;
    /// Added to its thresholds. Negative for load that earlier incidents shed and it still lists.
    double offset_mw = 0;

    bool is_fresh(MonotonicTime now) const { return header && now < expiry; }
  };

  std::optional<ArmedPosition> find_position_in(const Table& table, double offset_mw) const;
  bool accounts_for_cut(const Table& table) const;

  Table newest_;
  Table latched_;
  Table renewed_;     ///< Latched at the newest further loss.
  Table superseded_;  ///< The last table with an order that newer ones omit.
  std::uint64_t order_id_ = 0;
  GridTime open_time_ = distant_past;
  GridTime cut_time_ = distant_past;
  double cut_mw_ = 0;
  double scope_distance_mw_ = std::numeric_limits<double>::infinity();
};

}  // namespace zomara
