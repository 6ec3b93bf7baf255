#include "concentrator/decision/battery_relief.hpp"

#include <utility>

#include "common/core/battery.hpp"
#include "common/core/unit_command.hpp"

namespace zomara {
namespace {

/// An incident of several losses counts its relief from at most this long ago.
constexpr int history_count = count_samples(5min);

}  // namespace

BatteryRelief::BatteryRelief(const Grid& grid, const SystemOptions& options)
    : grid_(&grid),
      // The grid counts as disturbed from half of the band, and the hand-back overshoots.
      hold_fall_hz_(ShedSchedule(options).low_fall_hz / 3) {
  for (std::size_t index = 0; index < grid.units.size(); ++index) {
    if (const Unit& unit = grid.units[index]; unit.control == UnitControl::relief) {
      batteries_.push_back({to_id<UnitId>(index), BatteryTracker(unit, options)});
      // Two lags reach 90% in twice their sum.
      response_count_ =
          std::max(response_count_,
                   count_samples(unit_control_delay +
                                 from_seconds(options.network_delay_s +
                                              2 * (unit.servo_time_s + unit.turbine_time_s))));
    }
  }
}

void BatteryRelief::exchange_relief(Battery& battery) {
  BatteryTracker& tracker = battery.tracker;
  if (tracker.get_offset_mw() == 0 && !battery.is_commanded) {
    battery.exchange_step_mw = 0;
  } else if (battery.exchange_step_mw == 0 && tracker.is_nearly_empty()) {
    battery.exchange_step_mw = tracker.get_offset_mw() / count_samples(exchange_duration);
  }
  if (battery.is_commanded) {
    tracker.set_offset_mw(std::max(0.0, tracker.get_offset_mw() - battery.exchange_step_mw));
  }
}

void BatteryRelief::add_frame(const GridFrame& frame, const DeficitEstimator& estimator) {
  if (batteries_.empty() || !estimator.has_samples()) {
    return;
  }
  index_ = frame.buses.index;
  const double deviation_hz = estimator.get_trace().get_sustained_deviation_hz();
  is_frequency_low_ = deviation_hz < -hold_fall_hz_;
  for (Battery& battery : batteries_) {
    const std::size_t unit = to_index(battery.unit);
    const float voltage_pu = frame.buses.voltages_pu[to_index((*grid_)[battery.unit].bus)];
    BatteryReading reading{frame.meters[unit], deviation_hz,
                           estimator.is_in_fault()  ? 1
                           : std::isnan(voltage_pu) ? 0
                                                    : std::abs(voltage_pu - 1)};
    const BalanceContext context = estimator.get_context();
    reading.is_online = context.units.is_online(unit, context.history.back().index);
    for (const TrippedUnit& trip : estimator.get_trips()) {
      reading.trip_mw = trip.unit == unit ? trip.output.mean_mw : reading.trip_mw;
    }
    if (!context.units.is_metered(context.history.back(), unit) ||
        reading.meter.is_online != reading.is_online ||
        estimator.find_false_jump(unit) != nullptr) {
      reading.meter.mw = NAN;
    }
    battery.is_armed = estimator.is_unit_armed(unit);
    BatteryTracker& tracker = battery.tracker;
    const double relief_mw = tracker.get_relief_mw();
    const double faded_mw = battery.is_commanded || !tracker.is_heard()
                                ? 0
                                : std::max(0.0, tracker.get_offset_mw() - reading.meter.offset_mw);
    tracker.add_reading(reading, battery.is_commanded);
    // The offset that a battery has when it is first heard is no new relief.
    if (reading.meter.is_online && !std::exchange(battery.was_heard, true)) {
      for (ReliefPoint& point : history_) {
        point.mw += tracker.get_relief_mw();
      }
    }
    const double delivered_mw = tracker.get_relief_mw();
    exchange_relief(battery);
    lost_mw_ += delivered_mw - tracker.get_relief_mw();
    const double failed_mw = relief_mw - delivered_mw - faded_mw;
    if ((battery.is_commanded || (tracker.is_heard() && frame.meters[unit].is_online)) &&
        (failed_mw > 1e-6 || (failed_mw < 0 && tracker.has_failed()))) {
      failure_ = {index_, std::max(0.0, failure_.mw + failed_mw)};
    }
  }
  // A meter alone opens nothing. Frequency is the second signal that relief has failed.
  if (is_frequency_low_ || index_ - failure_.index > ShedSchedule::incident_count) {
    lost_mw_ += is_frequency_low_ ? failure_.mw : 0;
    failure_.mw = 0;
  }
  record_relief();
}

void BatteryRelief::record_relief() {
  double mw = 0;
  for (const Battery& battery : batteries_) {
    mw += battery.tracker.get_relief_mw();
  }
  if (history_.empty() || history_.back().mw != mw) {
    history_.push_back({index_, mw});
  }
  while (history_.size() > 1 && history_[1].index < index_ - history_count) {
    history_.pop_front();
  }
}

double BatteryRelief::find_relief_mw(SampleIndex index) const {
  const auto next = std::ranges::upper_bound(history_, index, {}, &ReliefPoint::index);
  return next == history_.begin() ? next->mw : next[-1].mw;
}

std::vector<LedgerEntry> BatteryRelief::list_entries(SampleIndex first_index) const {
  std::vector<LedgerEntry> entries;
  if (history_.empty()) {
    return entries;
  }
  const double settled_mw = find_relief_mw(std::max(first_index - 1, index_ - response_count_));
  if (const double mw = settled_mw - find_relief_mw(first_index - 1); mw != 0) {
    entries.push_back({.state = FeederState::open,
                       .load_mw = static_cast<float>(mw),
                       .opening_index = first_index + response_count_ / 2});
  }
  if (const double mw = history_.back().mw - settled_mw; mw != 0) {
    entries.push_back({.state = FeederState::open,
                       .load_mw = static_cast<float>(mw),
                       .opening_index = first_index + response_count_ / 2,
                       .is_moving = true});
  }
  return entries;
}

/// Sharing by headroom halves what one failed battery of two leaves uncovered.
void BatteryRelief::raise_relief(double mw) {
  const auto get_headroom_mw = [](const Battery& battery) {
    return battery.is_armed && battery.exchange_step_mw == 0 ? battery.tracker.get_headroom_mw()
                                                             : 0;
  };
  double headroom_mw = 0;
  for (const Battery& battery : batteries_) {
    headroom_mw += get_headroom_mw(battery);
  }
  for (Battery& battery : batteries_) {
    if (const double own_mw = get_headroom_mw(battery); own_mw > 0) {
      battery.tracker.set_offset_mw(battery.tracker.get_offset_mw() +
                                    own_mw * std::min(1.0, mw / headroom_mw));
    }
  }
  record_relief();
}

void BatteryRelief::lower_relief(double mw, SampleIndex first_index) {
  double adjustable_mw = 0;
  for (const Battery& battery : batteries_) {
    adjustable_mw += battery.tracker.is_heard() ? battery.tracker.get_offset_mw() : 0;
  }
  if (adjustable_mw == 0) {
    return;
  }
  mw = std::min({mw, adjustable_mw, history_.back().mw - find_relief_mw(first_index - 1)});
  for (Battery& battery : batteries_) {
    if (BatteryTracker& tracker = battery.tracker; tracker.is_heard() && mw > 0) {
      tracker.set_offset_mw((1 - mw / adjustable_mw) * tracker.get_offset_mw());
    }
  }
  record_relief();
}

std::vector<wire::UnitCommand> BatteryRelief::list_commands(bool may_decide, bool is_needed) {
  lost_mw_ = 0;
  std::vector<wire::UnitCommand> commands;
  for (Battery& battery : batteries_) {
    BatteryTracker& tracker = battery.tracker;
    const double offset_mw = tracker.get_offset_mw();
    // The units have not taken over what has faded, so it returns at twice that rate.
    if (battery.is_commanded && battery.is_armed && is_frequency_low_ && !is_needed &&
        offset_mw > 0 && battery.exchange_step_mw == 0) {
      tracker.set_offset_mw(offset_mw + std::min(tracker.get_headroom_mw(),
                                                 2 * offset_mw * sample_period / offset_fade_time));
    }
    const bool is_kept = is_needed ||
                         (is_frequency_low_ && tracker.is_heard() && battery.is_armed) ||
                         battery.exchange_step_mw > 0;
    battery.is_commanded =
        may_decide &&
        ((is_kept && offset_mw > 0) ||
         (tracker.has_stale_offset() && (battery.is_commanded || tracker.has_failed())));
    if (battery.is_commanded) {
      wire::UnitCommand& command = commands.emplace_back();
      command.set_unit(to_index(battery.unit));
      command.set_offset_mw(static_cast<float>(tracker.get_offset_mw()));
      command.set_held_mw(static_cast<float>(tracker.get_held_mw()));
    }
  }
  return commands;
}

}  // namespace zomara
