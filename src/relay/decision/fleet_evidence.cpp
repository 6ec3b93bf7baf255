#include "relay/decision/fleet_evidence.hpp"

#include <algorithm>

namespace zomara {

FleetEvidence::FleetEvidence(const Grid& grid, const std::vector<FeederId>& served_feeders)
    : grid_(grid),
      served_feeders_(served_feeders),
      ceilings_(grid.feeders.size()),
      proposals_(grid.buses.size()) {}

void FleetEvidence::record_ceiling(FeederId feeder, const wire::IncidentSignal& signal) {
  constexpr std::size_t max_vote_count = 32;
  ceilings_[to_index(feeder)] = {to_grid_time(signal.sample_ns()), signal.ceiling_mw(),
                                 signal.is_loss_probable()};
  if (!signal.is_ceiling_current()) {
    return;
  }
  std::erase_if(votes_, [&](const Vote& vote) { return vote.feeder == feeder; });
  if (votes_.size() == max_vote_count) {
    votes_.erase(votes_.begin());
  }
  votes_.push_back({feeder, to_grid_time(signal.sample_ns()), to_grid_time(signal.onset_ns()),
                    to_grid_time(signal.last_onset_ns()), signal.ceiling_mw()});
}

bool FleetEvidence::count_onset(FeederId feeder) {
  constexpr std::size_t onset_quorum = 3;
  const GridTime oldest = ceilings_[to_index(feeder)].time - signal_period;
  std::erase_if(onset_feeders_, [&](FeederId other) {
    return other == feeder || ceilings_[to_index(other)].time < oldest;
  });
  onset_feeders_.push_back(feeder);
  if (onset_feeders_.size() < std::min(onset_quorum, served_feeders_.size())) {
    return false;
  }
  onset_feeders_.clear();
  return true;
}

std::optional<bool> FleetEvidence::count_votes(FeederId sender, const wire::IncidentSignal& signal,
                                               double cut_mw) const {
  constexpr int min_vote_count = 6;
  constexpr double min_support_share = 0.25;
  const auto is_near = [](GridTime time, std::int64_t other_ns) {
    return std::chrono::abs(time - to_grid_time(other_ns)) <= onset_tolerance;
  };
  int vote_count = 0;
  int support_count = 0;
  int informed_count = 0;
  for (const Vote& vote : votes_) {
    if (vote.feeder != sender && vote.time >= to_grid_time(signal.sample_ns()) - max_signal_age) {
      ++vote_count;
      support_count += vote.ceiling_mw >= cut_mw ? 1 : 0;
      informed_count +=
          is_near(vote.onset, signal.onset_ns()) && is_near(vote.last_onset, signal.last_onset_ns())
              ? 1
              : 0;
    }
  }
  const bool can_reject = informed_count >= min_vote_count;
  if (vote_count >= min_vote_count &&
      support_count >= min_support_share * (can_reject ? informed_count : vote_count)) {
    return true;
  }
  return can_reject ? std::optional(false) : std::nullopt;
}

bool FleetEvidence::has_corroboration(FeederId sender, double cut_mw, GridTime since) const {
  const auto has_signalled = [&](FeederId feeder) {
    return feeder != sender && ceilings_[to_index(feeder)].time >= since;
  };
  if (std::none_of(served_feeders_.begin(), served_feeders_.end(), [&](FeederId feeder) {
        return has_signalled(feeder) && ceilings_[to_index(feeder)].is_loss_probable;
      })) {
    return false;
  }
  const std::vector<FeederId>& neighbours = grid_[grid_[sender].substation].feeders;
  const std::vector<FeederId>& corroborators =
      std::any_of(neighbours.begin(), neighbours.end(), has_signalled) ? neighbours
                                                                       : served_feeders_;
  return std::any_of(corroborators.begin(), corroborators.end(), [&](FeederId feeder) {
    return has_signalled(feeder) && ceilings_[to_index(feeder)].load_mw >= cut_mw;
  });
}

wire::ShedNotice FleetEvidence::match_proposal(FeederId sender, const wire::ShedNotice& proposal) {
  constexpr Duration proposal_lifetime = 60ms;
  // With a smaller quorum, the few highest posteriors set the cut (journal/fleet-protocol.md).
  constexpr std::size_t buses_per_proposal = 8;
  constexpr std::size_t min_quorum = 2;
  constexpr std::size_t max_quorum = 5;
  const GridTime time = to_grid_time(proposal.issued_ns());
  const std::size_t quorum =
      std::clamp(grid_.buses.size() / buses_per_proposal, min_quorum, max_quorum);
  proposals_[to_index(grid_[sender].bus)] = proposal;
  std::vector<const wire::ShedNotice*> recent;
  for (const wire::ShedNotice& other : proposals_) {
    if (other.rank() > 0 && is_recent(other.issued_ns(), time, proposal_lifetime)) {
      recent.push_back(&other);
    }
  }
  if (recent.size() < quorum) {
    return {};
  }
  std::ranges::sort(recent, std::greater(), &wire::ShedNotice::rank);
  return recent[quorum - 1]->rank() < proposal.rank() ? *recent[quorum - 1] : proposal;
}

}  // namespace zomara
