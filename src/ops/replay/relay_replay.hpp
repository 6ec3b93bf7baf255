#pragma once

#include <optional>
#include <string>

#include "common/core/grid.hpp"
#include "ops/replay/recording.hpp"

namespace zomara {

/// Runs `Relay` over recordings as the rank 1 relay of a grid, with a fresh table and no notices.
class RelayReplay {
 public:
  /// Throws `InputError` if `grid` has no such dispatch or no sheddable feeder.
  RelayReplay(Grid grid, std::string_view dispatch_name);

  /// Returns the recording's time at the relay's trip command, if it gives one.
  std::optional<double> find_opening_time_s(const Recording& recording) const;

 private:
  Grid grid_;
  std::vector<double> output_mw_;
  FeederId feeder_;
  std::string model_;
};

}  // namespace zomara
