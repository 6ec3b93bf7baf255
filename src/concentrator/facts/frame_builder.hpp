#pragma once

#include <array>
#include <optional>
#include <vector>

#include "common/protocol/telemetry.pb.h"
#include "concentrator/facts/breaker_layout.hpp"
#include "concentrator/facts/bus_frame.hpp"
#include "concentrator/facts/delay_tracker.hpp"
#include "concentrator/facts/shed_ledger.hpp"

namespace zomara {

/// Breakers that moved while their substation was unheard, and that have just been read.
struct Reread {
  SampleIndex gap_index = 0;  ///< The last sample before the substation fell silent.
  SampleIndex index = 0;
  double mw = 0;  ///< Positive for openings.
  BusId bus{};
};

struct MeterSample {
  float mw = NAN;  ///< NaN if the unit has no reading.
  float mvar = 0;
  std::optional<bool> is_online;
  // As in `wire::MeterReading`. They are known only if `is_online` has a value.
  float offset_mw = 0;
  float energy_mwh = NAN;
  bool has_trip_command = false;
};

/// Everything that was measured at one sample.
struct GridFrame {
  BusFrame buses;
  std::vector<float> tabled_mw;  ///< By bus: its closed feeders, at nominal voltage and frequency.
  std::vector<float> load_ratios;   ///< By bus: measured over tabled load, or NaN.
  std::vector<bool> is_heard;       ///< By bus: it has reports, even if none is usable.
  std::vector<MeterSample> meters;  ///< By unit.
  /// The grid has carried these changes since they happened, so `tabled_mw` takes them in slowly.
  std::vector<Reread> rereads;
  /// The samples since the previous frame that had no reading, and this one if it lacks more of
  /// that frame's substations than the fault budget explains.
  SampleIndex missed_count = 0;
};

/// Joins the readings of substations and meters into one frame for each sample.
class FrameBuilder {
 public:
  /// `grid` must outlive the builder.
  explicit FrameBuilder(const Grid& grid);

  /// `part` is the sender's index among the two concentrators of the substation.
  void add_reading(GridTime now, std::size_t part, const wire::SubstationReading& reading);

  /// Starts loading what `add_reading` reads for `reading`, which may be invalid.
  void prefetch_reading(const wire::SubstationReading& reading) const;

  /// Returns false if the newest sample of `reading` was known already.
  bool add_meter_reading(GridTime now, UnitId unit, const wire::MeterReading& reading);

  /// Returns the next frame, once it is complete or its missing readings are overdue.
  /// If `is_urgent`, or if a meter shows a trip, the last few readings get only their usual delay.
  std::optional<GridFrame> take_frame(GridTime now, const ShedLedger& ledger,
                                      bool is_urgent = false);

  /// In the newest frame, or NaN.
  float get_voltage_pu(BusId bus) const { return voltages_pu_[to_index(bus)]; }

  /// From a sample until the slowest substation has recently been heard.
  Duration get_latency() const {
    return std::max(reading_delays_.get_latency(), meter_delays_.get_latency());
  }

 private:
  /// What a frame uses of one `wire::SubstationReading`, other than its loads.
  struct Part {
    std::uint64_t reporters = 0;
    std::uint64_t open_breakers = 0;
    std::uint64_t commanded_breakers = 0;
    float deviation_hz = 0;
    float voltage_pu = 0;
  };

  struct alignas(64) Parts : std::array<Part, 2> {
    int count_reporters() const;
  };

  struct BusSums;

  struct Slot {
    SampleIndex index = -1;
    std::vector<Parts> substations;
    std::vector<float> loads_mw;  ///< Of each part, from `get_load_offset` on.
    std::vector<MeterSample> meters;
    std::size_t substation_count = 0;  ///< Of those that have a reading.
    std::size_t robust_count = 0;      ///< Of those that have enough to outvote a bad sensor.
    std::size_t meter_count = 0;
    std::size_t late_reading_count = 0;
    std::size_t late_meter_count = 0;
    std::optional<GridTime> quorum_time;  ///< Since when `substation_count` has been a quorum.
  };

  struct SubstationState {
    std::uint64_t open_breakers = 0;
    SampleIndex index = to_sample_index(distant_past);  ///< Of the newest frame that had a reading.
    std::uint64_t commanded_breakers = 0;
    SampleIndex command_index = 0;  ///< Of the frame that first showed the newest of those.
    double offset_mw = 0;      ///< The part of its rereads and corrections that frames still omit.
    double correction_mw = 0;  ///< The ledger's, at the newest frame.
  };

  std::size_t get_load_offset(std::size_t substation, std::size_t part) const;
  Slot* find_slot(GridTime now, SampleIndex index);
  bool is_complete(const Slot& slot) const;
  bool has_quorum(const Slot& slot) const;
  bool is_nearly_complete(GridTime now, const Slot& slot) const;
  GridFrame build_frame(const Slot& slot, const ShedLedger& ledger);

  const Grid* grid_;
  BreakerLayout layout_;
  std::vector<Slot> slots_;  ///< By sample index, modulo their number.
  std::vector<SubstationState> substations_;
  std::vector<float> voltages_pu_;
  std::vector<bool> online_units_;  ///< By each meter's latest reading.
  SampleIndex trip_index_ = 0;      ///< Of the newest reading that first showed a unit offline.
  SampleIndex taken_index_ = 0;
  std::size_t taken_substation_count_ = 0;
  DelayTracker reading_delays_;
  DelayTracker meter_delays_;
};

}  // namespace zomara
