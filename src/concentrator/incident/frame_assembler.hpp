#pragma once

#include <array>
#include <optional>
#include <vector>

#include "common/core/ids.hpp"
#include "common/protocol/incident.pb.h"
#include "concentrator/facts/bus_frame.hpp"
#include "concentrator/facts/voltage_correction.hpp"

namespace zomara {

/// Joins the readings of this shard and of the others into one frame for each sample. A bus's value
/// is a median, so one bad sensor does not move it.
class FrameAssembler {
 public:
  explicit FrameAssembler(std::size_t bus_count);

  /// Later readings are ignored. It is `usual_report_delay_limit` until the first call.
  void set_max_delay(Duration delay);

  /// `deviation_hz` is NaN for a sample that the relay has blocked.
  void add_reading(GridTime now, SampleIndex index, BusId bus, float deviation_hz,
                   float voltage_pu);

  /// Takes another concentrator's medians. Returns false if they are malformed.
  bool add_medians(GridTime now, const wire::BusReadings& readings);

  /// This shard's medians that have changed since the last call. Each fits one datagram.
  std::vector<wire::BusReadings> take_changed_medians();

  /// Returns the next frame, once it is complete or its missing readings are overdue.
  std::optional<BusFrame> take_frame(GridTime now);

  /// In the newest frame, or NaN.
  float get_voltage_pu(BusId bus) const { return voltages_pu_[to_index(bus)]; }

  /// From a sample until its slowest bus has recently been heard.
  Duration get_latency() const { return latency_; }

 private:
  static constexpr std::size_t max_reading_count = 5;

  struct Median {
    float deviation_hz = 0;
    float voltage_pu = 0;
    std::uint8_t count = 0;
  };

  struct Bus {
    std::array<float, max_reading_count> deviations_hz{};
    std::array<float, max_reading_count> voltages_pu{};
    std::uint8_t count = 0;
    std::uint8_t valid_count = 0;
    Median remote;

    Median compute_median() const;
  };

  struct Slot {
    SampleIndex index = -1;
    std::vector<Bus> buses;
    bool has_changed = false;
  };

  Slot* find_slot(GridTime now, SampleIndex index);
  void record_arrival(GridTime now, SampleIndex index, const Bus& bus);
  bool is_complete(const Slot& slot) const;

  std::vector<Slot> slots_;  ///< By sample index, modulo their number.
  std::vector<float> voltages_pu_;
  SampleIndex taken_index_ = 0;
  Duration latency_{};
};

}  // namespace zomara
