#pragma once

#include <memory>
#include <vector>

#include "common/bus/clock.hpp"
#include "common/bus/frame.hpp"
#include "common/core/trip_voter.hpp"

namespace zomara {

/// The breakers' end of a host's process bus. One thread of each lane uses one.
class CommandReader {
 public:
  /// `clock` must outlive the reader.
  CommandReader(std::shared_ptr<BusLayout> layout, const HostClock& clock, std::size_t lane = 0)
      : layout_(std::move(layout)), clock_(clock), lane_(lane) {}

  /// Returns the relays' commands to their own breakers, and the backup commands that `TripVoter`
  /// passes. It waits up to `timeout` for a relay to post either.
  std::vector<PackedCommand> take_commands(Duration timeout);

 private:
  std::shared_ptr<BusLayout> layout_;
  const HostClock& clock_;
  std::size_t lane_;
  TripVoter voter_;
};

}  // namespace zomara
