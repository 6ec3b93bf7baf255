#pragma once

#include <optional>
#include <string>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"
#include "ops/replay/recording.hpp"

namespace zomara {

struct ReplaySettings {
  SystemOptions options;
  std::string dispatch_name;  ///< The default is "peak", or else the grid's first dispatch.
  std::string feeder_name;    ///< The default is the armed feeder of the lowest rank.
};

/// The replayed feeder's table row.
struct ReplayedFeeder {
  FeederId id{};
  std::uint32_t rank = 0;
  double load_mw = 0;
  double preceding_mw = 0;
};

/// Runs `Relay` over recordings as one relay of a grid, with a fresh table and no network.
class RelayReplay {
 public:
  /// Throws `InputError` if `grid` has no such dispatch or no such sheddable feeder.
  explicit RelayReplay(Grid grid, const ReplaySettings& settings = {});

  /// Returns the recording's time at the relay's trip command, if it gives one.
  std::optional<double> find_opening_time_s(const Recording& recording) const;

 private:
  Grid grid_;
  SystemOptions options_;
  Dispatch dispatch_;
  ReplayedFeeder feeder_;
  std::string model_;
};

}  // namespace zomara
