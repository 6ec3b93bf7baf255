#pragma once

#include <algorithm>
#include <cmath>

#include "common/core/frame_timing.hpp"
#include "common/core/options.hpp"
#include "common/core/time.hpp"
#include "model/signatures/response_model.hpp"

namespace zomara {

/// Earlier than any sample, and safe to subtract from one.
inline constexpr GridTime distant_past{-1000h};

/// Samples are numbered from the epoch of the sample clock.
using SampleIndex = std::int64_t;

constexpr SampleIndex to_sample_index(GridTime time) {
  return time.time_since_epoch() / sample_period;
}

constexpr GridTime to_sample_time(SampleIndex index) { return GridTime(index * sample_period); }

/// The number of whole samples that cover `duration`.
constexpr int count_samples(Duration duration) {
  return static_cast<int>((duration + sample_period - 1ns) / sample_period);
}

/// When each party acts. Connected relays and cut-off relays cannot talk to each other, so each
/// relies on the other's keeping to this schedule. Times are in samples; the onset is sample 1.
struct ShedSchedule {
  /// A loss is urgent if, with nothing shed, frequency would reach its minimum within this time.
  static constexpr double urgent_time_s = 2;

  /// Generation that stops in a line fault returns within 1.5 s. The rest is time to see that.
  static constexpr int lasting_loss_count = count_samples(1640ms);

  /// The last sample at which a cut-off relay can command its breaker and be open within 2 s.
  static constexpr int standalone_count = count_samples(1840ms);

  /// A line fault lasts at most this long, with backup clearing.
  static constexpr int max_fault_count = count_samples(500ms);

  /// This many missing samples in a row are an outage. An overloaded node loses fewer, and still
  /// sizes a loss in time.
  static constexpr int min_outage_count = 3;

  /// Losses that are closer than this form one incident. A little less, for the error of each
  /// onset.
  static constexpr int incident_count = count_samples(9900ms);

  /// Concentrators send a summary this often while the grid is disturbed.
  static constexpr Duration summary_period = 2 * sample_period;

  /// What may open, over a lower bound of the deficit. The rest of the 10% is for the tables'
  /// error.
  static constexpr double max_shed_ratio = 1.09;

  /// A cut-off relay opens within 60% of the deficit, and this allows for the same error.
  static constexpr double cut_off_share = 0.66;

  /// One bus can size a loss at this share of its MW, so a cut-off relay acts from that share of
  /// `standalone_loss_mw`.
  static constexpr double undersized_share = 0.68;

  /// A surplus that raises frequency at this share of the urgent RoCoF stays well under the
  /// maximum.
  static constexpr double safe_surplus_share = 0.4;

  /// Half way between load switching, which opens nothing, and the smallest loss that must be shed.
  static constexpr double min_loss_mw = 7.5;

  /// A cut-off relay opens for a loss of this size on a grid of up to 1,000 MW.
  static constexpr double promised_standalone_mw = 40;

  /// An imbalance within this share of the load is switching or the wander of demand.
  static constexpr double wander_share = 0.01;

  /// After a shed, governors can hold frequency above nominal for this long.
  static constexpr int overshoot_count = count_samples(30s);

  explicit ShedSchedule(const SystemOptions& options)
      : standalone_loss_mw(options.standalone_loss_mw),
        jump_count(
            count_samples(from_seconds(options.measurement_window_cycles / options.nominal_hz)) +
            (get_interpolation_delay(options.frames_per_s) > 0s ? 2 : 1)),
        confirmation_count(jump_count + 5),
        max_breaker_count(count_samples(from_seconds(options.max_breaker_time_s))),
        urgent_hz_per_s((options.nominal_hz - options.minimum_hz) / urgent_time_s),
        surplus_hz((options.steady_maximum_hz - options.nominal_hz) / 2),
        low_fall_hz(0.92 * (options.nominal_hz - options.steady_minimum_hz)),
        hold_fall_hz((options.nominal_hz - options.minimum_hz) / 2),
        emergency_fall_hz(0.46 * (options.nominal_hz - options.minimum_hz)) {}

  /// From a trip command until its phase jump has left the measurement.
  int get_settling_count() const { return max_breaker_count + jump_count; }

  /// Whether frequency would pass its minimum before a further round could measure and stop it
  /// twice.
  bool threatens_minimum(double deviation_hz, double fall_hz_per_s) const {
    return deviation_hz - fall_hz_per_s * urgent_time_s / 2 <
           -0.85 * urgent_hz_per_s * urgent_time_s;
  }

  /// The smallest loss for which cut-off relays act at once. On a small grid it is a share of the
  /// load. So is the default on a large one, where `get_unshed_mw` must exceed the load's wander.
  double get_standalone_mw(double load_mw) const {
    const double default_mw = std::max(promised_standalone_mw, 4 * wander_share * load_mw);
    return std::min(standalone_loss_mw > 0 ? standalone_loss_mw : default_mw, load_mw / 10);
  }

  /// A lasting imbalance above this is a loss that connected relays would have shed.
  double get_unshed_mw(double load_mw) const { return get_standalone_mw(load_mw) / 4; }

  /// The surplus that a shed may leave, for an `inertia` in MW for each Hz/s.
  double get_safe_surplus_mw(double inertia) const {
    return safe_surplus_share * urgent_hz_per_s * inertia;
  }

  /// A surplus this large takes frequency past its maximum, but not to the units' own protection.
  double get_survivable_surplus_mw(double inertia) const { return urgent_hz_per_s * inertia; }

  double standalone_loss_mw;
  int jump_count;          ///< The frequency samples that one phase jump disturbs.
  int confirmation_count;  ///< By then the fall of frequency tells a loss from a phase jump.
  int max_breaker_count;
  double urgent_hz_per_s;

  /// A loss that begins this far above nominal may be the return of load that had dropped.
  double surplus_hz;

  /// Nearly the edge of the steady band. Above it, frequency alone opens nothing.
  double low_fall_hz;

  /// Generation that may return is not shed above this fall, which is half of the allowed one.
  double hold_fall_hz;

  /// Nothing waits for an explanation after this fall, which is just under half of the allowed one.
  double emergency_fall_hz;
};

/// Whole feeders cannot resolve a share of a small loss, which may be exceeded by this much
/// instead.
inline constexpr double max_excess_mw = 2.7;

/// The most that may open for a deficit of `mw`.
inline double add_tolerance(double mw) {
  return std::max(ShedSchedule::max_shed_ratio * mw, mw + max_excess_mw);
}

/// Whether `shed_mw` is further below a deficit of `mw` than the promise allows.
inline bool is_under_shed(double shed_mw, double mw) {
  return mw - shed_mw > std::max(0.1 * mw, 3.0);
}

}  // namespace zomara
