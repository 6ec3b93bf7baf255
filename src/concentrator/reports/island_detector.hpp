#pragma once

#include <optional>
#include <vector>

#include "common/protocol/outbox.hpp"
#include "concentrator/reports/interval_timer.hpp"
#include "concentrator/reports/shard.hpp"

namespace zomara {

/// Tells relays when a summary may describe another island than theirs.
///
/// A summary is marked as split while two substations have slipped against the others.
///
/// Before that, and for a single substation, a relay would still block its fixed stage on a summary
/// of a normal frequency. So a substation where most sensors read a low one is listed with it. It
/// is not listed if they can only be wrong together: their reading left the grid's with no
/// switching event, which a split needs, and no other substation has the same one.
class IslandDetector {
 public:
  /// `grid` must outlive the detector.
  IslandDetector(const Grid& grid, const SystemOptions& options);

  /// Call it at least once for each sample.
  void read_reports(GridTime now, Shard& shard);

  /// Replaces the summaries among `messages` that need a mark or a list.
  void annotate_summaries(std::span<OutgoingMessage> messages) const;

 private:
  /// How a substation's frequency relates to the median substation's.
  enum class Synchronism : std::uint8_t {
    synchronous,
    separated,     ///< It has differed since a step: a split, or a swing.
    sensor_drift,  ///< It began to differ with no step.
  };

  /// The medians over a substation's valid sensors.
  struct Reading {
    float deviation_hz = 0;
    float voltage_pu = 0;
  };

  struct SubstationState {
    std::optional<Reading> reading;
    Synchronism synchronism = Synchronism::synchronous;
    double slip_cycles = 0;  ///< Its change of angle since it was last synchronous.
    GridTime step_time = GridTime::min();
    GridTime difference_time = GridTime::min();
  };

  std::optional<Reading> read_substation(GridTime now, std::span<const ServedFeeder> feeders) const;
  static Synchronism advance_synchronism(GridTime now, const SubstationState& state);
  std::shared_ptr<const wire::Message> annotate_summary(const wire::Message& message) const;
  void confirm_low_readings(std::vector<std::pair<float, SubstationId>> readings);

  const Grid& grid_;
  double nominal_hz_;
  double min_normal_deviation_hz_;
  bool is_split_ = false;
  IntervalTimer timer_{sample_period};
  GridTime read_time_ = GridTime::min();
  std::vector<SubstationState> states_;                       ///< By substation.
  std::vector<std::pair<float, SubstationId>> low_readings_;  ///< Confirmed; the lowest first.
};

}  // namespace zomara
