#pragma once

#include "common/protocol/incident.pb.h"
#include "model/signatures/shed_schedule.hpp"
#include "model/signatures/vote_format.hpp"

namespace zomara {

/// Combines the newest vote of each bus. Votes arrive in any order, and any may be lost.
class VotePool {
 public:
  explicit VotePool(const Grid& grid);

  void add_vote(BusId bus, const wire::LossVote& vote);

  /// The model on which most buses have voted for a jump near `onset`, or 0.
  std::uint64_t find_model_id(SampleIndex onset) const;

  /// Whether half of the buses have voted on `sample_count` samples from `onset`, and the trip of
  /// `unit` at its tabled output fits them all.
  bool supports_trip(const wire::GridModel& model, std::uint32_t unit, SampleIndex onset,
                     int sample_count) const;

 private:
  std::vector<wire::LossVote> votes_;  ///< By bus.
  std::size_t voting_bus_count_;
};

}  // namespace zomara
