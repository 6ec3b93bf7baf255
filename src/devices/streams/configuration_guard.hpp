#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "devices/streams/measurement.hpp"

namespace zomara {

/// Decides whether the newest CFG-2 frame still describes a spontaneous PMU's data. Such a PMU
/// ignores requests and repeats that frame only once a minute, so each doubt blinds its feeders.
class ConfigurationGuard {
 public:
  /// A PMU may have restarted during a silence of this length.
  static constexpr Duration min_restart_time = 2s;

  enum class FlagResult : std::uint8_t {
    unchanged,
    announced,  ///< The configuration is valid, but may not be by the time a successor starts.
    obsolete,
  };

  explicit ConfigurationGuard(std::size_t feeder_count) : channels_(feeder_count) {}

  void add_configuration(GridTime now, std::string_view body);

  /// Call it for each data frame, with the counts of feeders whose station sets STAT bit 10 in the
  /// previous frame and in this one. `version` is from the frame's SYNC field.
  FlagResult apply_flags(std::size_t previous_count, std::size_t count, int version);

  /// A PMU that restarts with other channels or scales need not set the flag. Invalidates the
  /// `measurements` that a silence has put in such doubt, and returns true if there are any.
  bool invalidate_jumps(GridTime now, std::vector<Measurement>& measurements);

 private:
  struct Channel {
    GridTime time;            ///< When `measurement` arrived, or else the configuration.
    Measurement measurement;  ///< The newest valid one since the configuration.
    bool follows_flag = false;
  };

  std::string body_;
  /// `body_` has changed since a data frame last showed that no change was in progress.
  bool is_configuration_new_ = false;
  std::vector<Channel> channels_;
};

}  // namespace zomara
