#pragma once

#include <array>
#include <unordered_map>
#include <vector>

#include "common/core/grid.hpp"
#include "common/protocol/report.hpp"
#include "concentrator/phasor/frames.hpp"

namespace zomara {

/// Aligns relays' reports in time, and splits the relays into streams that each fit one frame.
/// Stream ids count from 1. It does no I/O.
class PhasorStreams {
 public:
  /// A concentrator receives every second sample of each relay.
  static constexpr Duration frame_period = 2 * sample_period;

  PhasorStreams(const Grid& grid, const std::vector<SubstationId>& substations, double nominal_hz);

  std::size_t get_stream_count() const;

  void add_report(const Report& report);

  /// Returns the header or configuration that `command` requests, or no bytes for other requests.
  /// Its `stream_id` is in [1, get_stream_count()], as is that of `make_data_frame`.
  std::string make_response(const PhasorCommand& command, GridTime now) const;

  /// `time` is a multiple of `frame_period`, at most 240 ms before the newest report.
  std::string make_data_frame(std::uint16_t stream_id, GridTime time) const;

 private:
  using History = std::array<Report, 8>;  ///< A ring, by frame period.

  static const Report* find_report(const History& history, GridTime time);
  static std::optional<StationReading> read_station(const History& history, GridTime time);

  double nominal_hz_;
  std::unordered_map<FeederId, std::size_t> station_indexes_;
  std::vector<Station> stations_;
  std::vector<History> histories_;
};

}  // namespace zomara
