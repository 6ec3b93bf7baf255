#pragma once

#include <array>

#include "relay/estimation/deficit_estimate.hpp"

namespace zomara {

/// The share of the deficit that one relay's trace showed as shed at its last few samples. A status
/// describes one of these samples, and not the newest if the network or the fleet is slow.
class ShedHistory {
 public:
  void record_estimate(GridTime time, const DeficitEstimate& estimate) {
    newest_ = entries_[get_index(time)] = {time, estimate.last_onset, estimate.shed_share};
  }

  /// The share that was shed after the sample at `time`. It is 0 if that sample was not recorded,
  /// or was recorded for other losses.
  double get_share_after(GridTime time) const {
    const Entry& entry = entries_[get_index(time)];
    return entry.time == time && entry.last_onset == newest_.last_onset
               ? newest_.shed_share - entry.shed_share
               : 0;
  }

 private:
  struct Entry {
    GridTime time;
    GridTime last_onset;
    double shed_share = 0;
  };

  std::size_t get_index(GridTime time) const {
    return static_cast<std::size_t>(time.time_since_epoch() / sample_period) % entries_.size();
  }

  std::array<Entry, 4> entries_;
  Entry newest_;
};

}  // namespace zomara
