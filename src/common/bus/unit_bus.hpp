#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/core/time.hpp"
#include "common/core/unit_sample.hpp"

// The units' samples on the process bus. docs/process-bus.md specifies the wire format.

namespace zomara {

/// The samples of some units at one instant.
struct UnitFrame {
  struct Entry {
    UnitId unit{};
    UnitSample sample;
  };

  GridTime time;
  std::vector<Entry> entries;
};

/// Returns the datagrams that carry `frame`. Each is usable alone, and none is a valid `FramePart`.
std::vector<std::string> encode_unit_frame(const UnitFrame& frame);
std::optional<UnitFrame> parse_unit_frame(std::string_view payload);

/// A host's newest unit samples in shared memory. Nothing blocks a source.
class UnitBus {
 public:
  explicit UnitBus(const std::filesystem::path& runtime_directory);

  /// Stores the samples that are not missing, and wakes their meters. Each lane has one writer.
  void publish_frame(const UnitFrame& frame, std::size_t lane = 0);

  /// Waits up to `timeout` for a sample of `unit` that is later than `after`, or until a signal.
  /// Returns the time of the newest.
  GridTime wait_for_sample(UnitId unit, GridTime after, Duration timeout) const;

  /// Returns a missing sample if no lane has one of `time`.
  UnitSample read_sample(UnitId unit, GridTime time) const;

 private:
  struct Layout;
  std::shared_ptr<Layout> layout_;
};

}  // namespace zomara
