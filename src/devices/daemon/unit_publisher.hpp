#pragma once

#include "common/bus/unit_bus.hpp"
#include "devices/points/unit_points.hpp"
#include "devices/streams/measurement.hpp"

namespace zomara {

/// Passes each stream's unit samples to the host's meters as they arrive.
class UnitPublisher {
 public:
  explicit UnitPublisher(const std::filesystem::path& runtime_directory)
      : bus_(runtime_directory) {}

  /// Returns the stream's index.
  std::size_t add_stream(const std::vector<UnitPoints>& rows, GridTime now);

  void publish_sample(std::size_t stream_index, const StreamSample& sample);

  /// Publishes an unknown sample for each stream that is overdue, at the newest instant for which
  /// no frame can still arrive.
  void fill_missing_samples(GridTime now);

 private:
  UnitBus bus_;
  std::vector<UnitFrame> frames_;  ///< The newest of each stream.
};

}  // namespace zomara
