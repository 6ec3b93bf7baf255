#pragma once

#include <map>

#include "coordinator/state/committed_state.hpp"

namespace zomara {

/// Each relay's newest reported shadow trip. A relay reports the next only after this one's commit.
class ShadowTripQueue {
 public:
  /// `record` must be valid.
  void add_record(const wire::LogRecord& record) { records_[record.feeder()] = record; }

  stored::ShadowTrips list_uncommitted(const CommittedState& state) const {
    stored::ShadowTrips trips;
    for (const auto& [feeder, record] : records_) {
      if (to_grid_time(record.command_ns()) > state.shadow_trip_times[feeder] &&
          trips.records_size() < max_batch_size) {
        *trips.add_records() = record;
      }
    }
    return trips;
  }

 private:
  static constexpr int max_batch_size = 500;

  std::map<std::uint32_t, wire::LogRecord> records_;  ///< By feeder.
};

}  // namespace zomara
