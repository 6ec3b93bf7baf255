#pragma once

#include <deque>

#include "concentrator/facts/frame_builder.hpp"
#include "model/ac/governor.hpp"

namespace zomara {

/// What one battery's meter shows at one sample.
struct BatteryReading {
  MeterSample meter;  ///< With NaN for `mw` if the meter is silent or not believed.
  double deviation_hz = 0;
  /// How far the voltage of its bus is from normal. A sag scales the reading. It is 1 in a fault.
  double voltage_error_pu = 0;
  bool is_online = false;         ///< By the estimator, which needs a second signal for a trip.
  std::optional<double> trip_mw;  ///< The loss that the estimator counts for its newest trip.
};

/// One battery's commanded offset, and how much of it the battery is seen to deliver.
class BatteryTracker {
 public:
  /// `unit` must outlive the tracker.
  BatteryTracker(const Unit& unit, const SystemOptions& options);

  /// Unless `is_commanding`, the offset follows the one that the unit reports.
  void add_reading(const BatteryReading& reading, bool is_commanding);

  void set_offset_mw(double mw) { offset_mw_ = mw; }
  double get_offset_mw() const { return offset_mw_; }

  /// The part of the offset that should outlast a loss of the link: what the unit has reported.
  double get_held_mw() const { return std::min(reported_mw_, offset_mw_); }

  /// The part of the offset that the battery delivers, or is about to. The part of a trip's loss
  /// that was relief stays in it, because the deficit has grown by as much.
  double get_relief_mw() const { return earlier_trips_mw_ + tripped_mw_ + share_ * offset_mw_; }

  /// How much more it can be relied on for.
  double get_headroom_mw() const;

  /// Whether it must give up its offset before it is empty.
  bool is_nearly_empty() const;

  bool is_heard() const { return unheard_count_ <= max_unheard_count; }

  bool has_failed() const { return failure_count_ > 0; }

  /// Whether it still reports an offset that has been withdrawn.
  bool has_stale_offset() const { return is_heard() && offset_mw_ == 0 && reported_mw_ > 0; }

 private:
  /// With `meter_history_length` samples in each reading, a longer gap is a failed link.
  static constexpr int max_unheard_count = 5;

  void follow_status(const BatteryReading& reading);
  void advance_model(double deviation_hz);
  void verify_response(const BatteryReading& reading);

  const Unit* unit_;
  Governor<double> governor_;
  std::size_t delay_count_;        ///< From a command until the meter begins to show it.
  std::deque<double> offsets_mw_;  ///< Of the newest samples, oldest first.
  double offset_mw_ = 0;
  double reported_mw_ = 0;
  double peak_mw_ = 0;  ///< Of `reported_mw_`. It sets the rate at which the unit lets that fade.
  double servo_mw_ = 0;
  double expected_mw_ = 0;  ///< The least of the offset that a working battery delivers by now.
  double ceiling_mw_ = 0;   ///< The most.
  double share_ = 1;
  double tripped_mw_ = 0;  ///< The relief in its newest trip, while it is offline.
  double earlier_trips_mw_ = 0;
  int offline_count_ = 0;
  double base_mw_ = NAN;  ///< Its output without the offset and the droop.
  bool is_base_settled_ = false;
  double energy_mwh_ = NAN;
  bool is_online_ = false;
  int unheard_count_ = max_unheard_count + 1;
  int deviation_count_ = 0;  ///< Consecutive samples outside of the expected range.
  int failure_count_ = 0;    ///< The samples for which it is still not trusted.
};

}  // namespace zomara
