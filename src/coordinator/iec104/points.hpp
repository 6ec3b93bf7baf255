#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/core/grid.hpp"
#include "coordinator/iec104/asdu.hpp"

namespace zomara::iec104 {

/// A signal has one point for the system, or one for each unit, feeder or other subject.
enum class Signal : std::uint8_t {
  // Monitor direction.
  frequency,
  armed_mw,
  connected_mw,
  shed_mw,
  shed_customer_count,
  open_count,
  unknown_count,
  armed_relay_count,
  uncovered_unit_count,
  critical_alarm_count,
  alarm_count,
  unacknowledged_alarm_count,
  command_status,
  telemetry_status,
  is_synchronized,
  has_view,
  is_leader,
  is_log_complete,
  is_restoring,
  is_shedding,
  alarm,
  concentrator_alarm,
  unit_alarm,
  unit_is_covered,
  unit_shed_mw,
  unit_nadir,
  feeder_position,
  feeder_is_armed,
  feeder_load_mw,
  // Commands.
  shed,
  restore,
  restore_all,
  abort,
  acknowledge_alarm,
  acknowledge_concentrator_alarm,
  acknowledge_unit_alarm,
  restore_feeder,
  // Telemetry.
  unit_is_online,
  unit_output_mw,
  line_is_open,
};

inline constexpr std::size_t signal_count = to_index(Signal::line_is_open) + 1;

constexpr bool is_monitored(Signal signal) { return signal < Signal::shed; }
constexpr bool is_telemetry(Signal signal) { return signal >= Signal::unit_is_online; }

struct Point {
  Signal signal{};
  std::uint32_t subject = 0;  ///< The index of the unit, feeder, line, alarm or concentrator.
  std::uint32_t address = 0;
  TypeId type{};       ///< Without a time tag.
  float deadband = 0;  ///< A measured value is sent again once it has changed by this much.
  /// The type of its time-tagged events, if it has any.
  std::optional<TypeId> event_type;
};

/// Every information object of a grid. An address depends only on the signal and the subject's row
/// in its file, and revisions only append rows.
class PointList {
 public:
  /// `grid` must outlive the list.
  PointList(const Grid& grid, std::size_t concentrator_count);

  /// The monitored points have the indexes below this.
  std::size_t get_monitored_count() const { return get_index(Signal::shed); }

  const Point& operator[](std::size_t index) const { return points_[index]; }
  std::size_t get_index(Signal signal, std::size_t subject = 0) const {
    return first_indexes_[to_index(signal)] + subject;
  }
  std::optional<std::size_t> find_address(std::uint32_t address) const;

  /// Returns the monitored point of an alarm.
  std::optional<std::size_t> find_alarm(std::string_view alarm_id) const;

  /// Requires a point that shows or acknowledges an alarm.
  static std::string get_alarm_id(const Point& point);

  const Grid& get_grid() const { return grid_; }

  std::string format_csv(std::uint16_t common_address) const;

 private:
  const Grid& grid_;
  std::vector<Point> points_;
  std::array<std::size_t, signal_count + 1> first_indexes_{};
  std::map<std::string, std::size_t, std::less<>> alarm_indexes_;
};

}  // namespace zomara::iec104
