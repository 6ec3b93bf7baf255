#include "concentrator/incident/vote_pool.hpp"

#include <algorithm>
#include <cstring>
#include <map>
#include <set>

namespace zomara {
namespace {

/// A bus finds the onset up to this many samples from the fleet.
constexpr int max_onset_difference = 2;

/// Above this mean cost, each bus is fitting a different loss to something that is none.
constexpr double max_mean_cost = 6;

/// The mean log-likelihood by which a loss must explain the buses better than any other
/// disturbance.
constexpr double min_mean_evidence = 5;

/// No single vote may outweigh the others.
constexpr double max_evidence = 60;

bool is_for_onset(const wire::LossVote& vote, SampleIndex onset) {
  return vote.onset_index() >= onset - max_onset_difference &&
         vote.onset_index() <= onset + max_onset_difference;
}

}  // namespace

VotePool::VotePool(const Grid& grid) : votes_(grid.buses.size()) {
  std::set<BusId> buses;
  for (const Feeder& feeder : grid.feeders) {
    buses.insert(feeder.bus);
  }
  voting_bus_count_ = buses.size();
}

void VotePool::add_vote(BusId bus, const wire::LossVote& vote) {
  wire::LossVote& newest = votes_[to_index(bus)];
  if (std::pair(vote.sample_index(), vote.evidence()) >
      std::pair(newest.sample_index(), newest.evidence())) {
    newest = vote;
  }
}

std::uint64_t VotePool::find_model_id(SampleIndex onset) const {
  std::map<std::uint64_t, int> counts{{0, 0}};
  for (const wire::LossVote& vote : votes_) {
    counts[vote.model_id()] += is_for_onset(vote, onset) ? 1 : 0;
  }
  return std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; })
      ->first;
}

bool VotePool::supports_trip(const wire::GridModel& model, std::uint32_t unit, SampleIndex onset,
                             int sample_count) const {
  const auto slot = std::ranges::find(model.tabled_units(), unit);
  if (slot == model.tabled_units().end()) {
    return false;
  }
  const std::size_t entry_index = model.hypotheses_size() + (slot - model.tabled_units().begin());
  std::size_t vote_count = 0;
  std::size_t complete_count = 0;
  double evidence = 0;
  double cost = 0;
  for (const wire::LossVote& vote : votes_) {
    if (is_for_onset(vote, onset) && vote.model_id() == model.id() &&
        vote.entries().size() == count_vote_entries(model) * sizeof(VoteEntry)) {
      VoteEntry entry;
      std::memcpy(&entry, vote.entries().data() + entry_index * sizeof entry, sizeof entry);
      ++vote_count;
      complete_count += vote.sample_index() >= onset + sample_count - 1 ? 1 : 0;
      evidence += std::clamp<double>(vote.evidence(), -max_evidence, max_evidence);
      cost += entry.get_cost();
    }
  }
  return 2 * complete_count >= voting_bus_count_ && evidence > min_mean_evidence * vote_count &&
         cost <= std::max(max_mean_cost * vote_count, evidence / 4);
}

}  // namespace zomara
