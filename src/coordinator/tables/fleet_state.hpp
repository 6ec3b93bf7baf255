#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/process_bus.hpp"
#include "common/core/time.hpp"
#include "common/protocol/field.pb.h"
#include "common/protocol/report.hpp"

namespace zomara {

/// A relay is armed while its newest report is at most this old. With the table period and the
/// 28 s expiry, this leaves a cut-off relay more than 25 s of use.
inline constexpr Duration report_timeout = 1s;

/// A breaker is unknown after this long without a reading, which leaves 0.5 s of a view's 2 s limit
/// for delivery.
inline constexpr Duration reading_timeout = 1500ms;

/// Hosts' sample clocks differ by less than this. A later timestamp is invalid.
inline constexpr Duration max_clock_skew = 500ms;

inline bool is_valid_timestamp(std::int64_t time_ns, GridTime now) {
  return time_ns > 0 && time_ns <= to_nanoseconds(now + max_clock_skew);
}

/// True if a stored `time` is from a wrong clock, which has since been corrected. A record that is
/// less far ahead delays the next table or command by no more than a server's failure may.
inline bool is_misdated(GridTime time, GridTime now) { return time > now + 4s; }

/// The newest data about one feeder. A time at the epoch means never.
struct FeederStatus {
  GridTime report_time;
  BootId boot_id{};
  MonotonicTime relay_time;     ///< The relay's own clock in that report.
  double load_mw = 0;           ///< For an open feeder, the load before it opened, if known.
  Duration load_age{};          ///< At `report_time`.
  double reported_load_mw = 0;  ///< As `load_mw`, which is 0 instead while it is implausible.
  GridTime load_distrust_end;   ///< Shortly after the last load that other evidence contradicts.
  TableVersion table_version{};
  Duration table_age{};
  TableVersion last_held_version{};  ///< `table_version`, or one that it saved before a restart.
  wire::RelayMode mode = wire::RELAY_FALLBACK;
  std::uint32_t alarms = 0;  ///< Bits of `wire::RelayAlarm`.

  GridTime read_time;
  BreakerState breaker;
  /// Stands in for the time of the last opening if the log lacks it. It is just after the last
  /// reading with a lower count: a relay that kept running after that would have logged the time.
  GridTime inferred_opening_time;
  GridTime closing_time;      ///< Of the first reading that showed the last closing.
  GridTime device_fault_end;  ///< Until then, the breaker's device is unreachable or too slow.
  bool is_isolated = false;   ///< As `GridIsland::is_isolated`. It then carries no load.

  /// Its load then counts as not measured.
  bool has_implausible_load() const { return report_time < load_distrust_end; }
  bool is_reporting(GridTime now) const {
    return report_time != GridTime() && now - report_time <= report_timeout;
  }
  bool is_measured(GridTime now) const {
    return is_reporting(now) && !breaker.is_open && load_age <= max_load_age &&
           !has_implausible_load();
  }
  bool is_known(GridTime now) const {
    return read_time != GridTime() && now - read_time <= reading_timeout;
  }
};

struct ConcentratorStatus {
  GridTime summary_time;
  GridTime slice_time;           ///< When its counters last showed that it had received a table.
  double load_relief_share = 0;  ///< As in its newest `wire::FrequencyTrace`.
  std::map<std::string, std::uint64_t> counters;
};

struct BreakerView {
  GridTime as_of;  ///< The oldest reading of a known breaker.
  std::vector<FeederId> open;
  std::vector<FeederId> unknown;
};

/// Merges the concentrators' summaries. It needs no store, so views survive a store election.
class FleetState {
 public:
  FleetState(const Grid& grid, std::size_t concentrator_count);

  /// Returns false if any entry was invalid. Valid entries apply in either case.
  bool add_summary(GridTime now, std::uint32_t concentrator, const wire::FleetSummary& summary);
  /// A valid log record is a synced reading, and arrives up to 100 ms before the next summary.
  void add_opening(const wire::LogRecord& record);
  void set_device_fault(FeederId feeder, GridTime end_time) {
    feeders_[to_index(feeder)].device_fault_end = end_time;
  }
  void set_isolation(FeederId feeder, bool is_isolated) {
    feeders_[to_index(feeder)].is_isolated = is_isolated;
  }
  /// Makes the load of `feeder` implausible, until its filter has had time to recover.
  void distrust_load(FeederId feeder);
  void set_load_relief_share(std::uint32_t concentrator, double share) {
    concentrators_.at(concentrator).load_relief_share = std::abs(share) < 1 ? share : 0;
  }
  void set_counters(GridTime now, std::uint32_t concentrator, const wire::NodeCounters& counters);

  /// True once fresh summaries have arrived without a gap for long enough to cover every relay.
  /// Otherwise a missing report says nothing about the relay: this node may be the one cut off.
  bool is_current(GridTime now) const;

  /// Returns the latest time at which a stored event can have happened. A misdated one precedes
  /// this node's contact with the fleet, because messages pass only between equal clocks.
  GridTime bound_event_time(GridTime time, GridTime now) const {
    return !is_misdated(time, now) ? time : is_current(now) ? continuous_since_ : now;
  }

  /// False on the minority side of a partition, where a breaker is unknown although its relay is
  /// healthy and other coordinators hear it.
  bool has_concentrator_majority(GridTime now, Duration timeout = report_timeout) const;

  /// True if at most one concentrator receives no tables, so that one of each relay's two does.
  bool do_concentrators_receive_tables(GridTime now) const;

  /// True while breakers are opening and one that closed within a view's 2 s is still shown closed.
  /// It has the lowest rank, so a view would show a restoration that is already being undone.
  bool is_reopening_breaker(GridTime now) const;

  /// The net load of the closed feeders whose relays measure it.
  double sum_measured_load_mw(GridTime now) const;

  /// Returns nothing unless `is_current(now)`.
  std::optional<BreakerView> get_view(GridTime now) const;

  const FeederStatus& operator[](FeederId feeder) const { return feeders_[to_index(feeder)]; }
  const std::vector<FeederStatus>& get_feeders() const { return feeders_; }
  const std::vector<ConcentratorStatus>& get_concentrators() const { return concentrators_; }

 private:
  bool is_retired(std::uint32_t feeder) const;
  bool add_relay(GridTime now, const wire::RelaySummary& relay);
  bool add_breaker(GridTime now, const wire::BreakerSummary& breaker);

  std::vector<FeederStatus> feeders_;
  std::vector<double> peak_loads_mw_;  ///< By feeder.
  /// Ascending. A view lists them as unknown, but they count as read, so they block no restore.
  std::vector<std::uint32_t> retired_feeders_;
  GridTime last_trip_time_;
  std::vector<ConcentratorStatus> concentrators_;
  GridTime newest_summary_time_;
  GridTime continuous_since_;
};

}  // namespace zomara
