#pragma once

#include <deque>
#include <memory>

#include "common/protocol/outbox.hpp"
#include "common/protocol/routing.hpp"
#include "relay/log/disk_writer.hpp"

namespace zomara {

/// The interval in which the relay commands nothing, and the trips that it suppressed. The interval
/// is kept on disk, because it must outlast the table that brought it, and a restart.
class ShadowMode {
 public:
  static constexpr const char* begin_key = "shadow_begin_ns";
  static constexpr const char* end_key = "shadow_end_ns";
  static constexpr const char* next_begin_key = "shadow_next_begin_ns";

  /// `starts_in_shadow` applies until the first table if `disk` holds no interval.
  ShadowMode(bool starts_in_shadow, const DiskContents& disk);

  /// Takes the interval and the acknowledgement of trips from a verified table.
  void handle_table(Now now, const wire::TableHeader& header, const wire::TableRow& row,
                    DiskWriter& writer);

  /// True if shadow mode applied at any time from `onset` to `now`. The fleet sizes an incident by
  /// the order that was active at its onset, so a feeder armed since then would add to the amount.
  bool overlaps(GridTime onset, GridTime now) const {
    return (begin_ <= now && onset < end_) || next_begin_ <= now;
  }
  bool is_active(GridTime now) const { return overlaps(now, now); }

  /// Queues `record`, unless it repeats a trip of the same incident.
  void add_trip(wire::LogRecord record);

  /// Sends the oldest unacknowledged trip if it is due.
  void send_trip(MonotonicTime now, const ConcentratorPair& concentrators, Outbox& outbox);

 private:
  GridTime begin_;
  GridTime end_;
  GridTime next_begin_;  ///< Of a later interval, which only a newer table ends.
  /// The interval may have come from another copy than the disk, so the first table saves it again.
  bool needs_save_;
  GridTime last_trip_time_;
  MonotonicTime send_time_;
  std::deque<std::shared_ptr<const wire::Message>> trips_;  ///< Oldest first.
};

/// Returns `header` as it applies to `row`: where that is shadowed, shadowed load is sheddable.
std::shared_ptr<wire::TableHeader> make_relay_header(const wire::TableHeader& header,
                                                     const wire::TableRow& row);

/// Returns `row` as the decision uses it. Under an order with no armed load, rounds count shadowed
/// relays, so they decide exactly as armed ones.
wire::TableRow make_relay_row(const wire::TableHeader& header, wire::TableRow row);

}  // namespace zomara
