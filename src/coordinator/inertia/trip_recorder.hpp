#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"
#include "common/core/time.hpp"
#include "common/protocol/field.pb.h"
#include "common/protocol/telemetry.pb.h"

namespace zomara {

struct RecordedTrip;

/// Assembles the record of each unit trip. It does no I/O and keeps 40 s of input.
/// Inputs may be duplicated or reordered, and invalid values are ignored.
class TripRecorder {
 public:
  /// `grid` must outlive the recorder.
  explicit TripRecorder(const Grid& grid, const ServerCounts& server_counts = {});
  ~TripRecorder();

  void add_trace(NodeId concentrator, const wire::FrequencyTrace& trace);
  void add_telemetry(const wire::UnitTelemetry& telemetry);
  /// Sets the lines that the next trip's models omit. The network must stay connected.
  void set_open_lines(std::vector<std::uint32_t> lines);
  /// Takes each record of each `LogAppend`, committed or not.
  void add_opening(const wire::LogRecord& record);

  /// Returns each usable trip once, about 5 s after it, and otherwise null. `is_open` returns a
  /// feeder's present breaker position.
  std::shared_ptr<const RecordedTrip> poll_trip(GridTime now,
                                                const std::function<bool(FeederId)>& is_open);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zomara
