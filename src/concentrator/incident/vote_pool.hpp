#pragma once

#include "common/protocol/incident.pb.h"
#include "model/signatures/shed_schedule.hpp"
#include "model/signatures/vote_format.hpp"

namespace zomara {

/// The loss on which the buses agree.
struct PooledLoss {
  int hypothesis_index = 0;
  bool is_tabled = false;
  PowerEstimate size;  ///< It includes the spread of the other plausible candidates.
};

/// Combines the newest vote of each bus. Votes arrive in any order, and any may be lost.
class VotePool {
 public:
  explicit VotePool(const Grid& grid);

  void add_vote(BusId bus, const wire::LossVote& vote);

  /// The model on which most buses have voted for a jump near `onset`, or 0.
  std::uint64_t find_model_id(SampleIndex onset) const;

  /// Returns a loss if half of the buses have voted on `sample_count` samples from `onset`, and one
  /// candidate fits them all.
  std::optional<PooledLoss> pool_votes(const wire::GridModel& model, const UnitStates& units,
                                       SampleIndex onset, int sample_count) const;

 private:
  std::vector<wire::LossVote> votes_;  ///< By bus.
  std::size_t voting_bus_count_;
};

}  // namespace zomara
