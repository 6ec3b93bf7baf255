#pragma once

#include <cstddef>
#include <memory>
#include <vector>

#include "common/protocol/message.pb.h"
#include "relay/decision/fleet_ledger.hpp"

namespace zomara {

/// Writes a concentrator's shares. Each carries the feeders that have changed. Once a sample, a
/// share also repeats the recent changes and some of the rest, in case a peer missed them.
class ShareWriter {
 public:
  /// `served_feeders` must outlive the writer.
  explicit ShareWriter(const std::vector<FeederId>& served_feeders)
      : served_feeders_(served_feeders), sent_(served_feeders.size()) {}

  /// Returns copies of `header` that hold the feeders, or nothing if there is no news.
  std::vector<std::shared_ptr<wire::Message>> make_shares(const wire::IncidentShare& header,
                                                          const FleetLedger& ledger);

 private:
  struct SentFeeder {
    FeederObservation observation;
    GridTime change_time = distant_past;
  };

  const std::vector<FeederId>& served_feeders_;
  std::vector<SentFeeder> sent_;  ///< In the order of `served_feeders_`.
  wire::IncidentShare sent_header_;
  GridTime repeat_time_ = distant_past;
  std::int64_t repeated_complete_ns_ = 0;
  std::size_t repeat_count_ = 0;
};

/// Whether `share` has plausible times, and arrays of one length that name only feeders below
/// `feeder_count`.
bool is_valid_share(GridTime now, const wire::IncidentShare& share, std::size_t feeder_count);

FeederObservation read_observation(const wire::IncidentShare& share, int index);

}  // namespace zomara
