#include "concentrator/incident/vote_pool.hpp"

#include <algorithm>
#include <cstring>
#include <map>
#include <set>

namespace zomara {
namespace {

/// A bus finds the onset up to this many samples from the fleet.
constexpr int max_onset_difference = 2;

/// The buses share the errors of the model, so together they count as this many independent ones.
constexpr double source_weight = 3;

/// Scores overstate the odds by this power, because each signature comes from few simulations.
constexpr double score_temperature = 1.5;

/// Above this mean cost, each bus is fitting a different loss to something that is none.
constexpr double max_mean_cost = 6;

/// The mean log-likelihood by which a loss must explain the buses better than any other
/// disturbance.
constexpr double min_mean_evidence = 5;

/// No single vote may outweigh the others.
constexpr double max_evidence = 60;
constexpr double min_size_sigma = 0.12;

struct Tally {
  double mean_cost = 0;
  double largest_cost = 0;
  double score = 0;  ///< The logarithm of its posterior probability.
  PowerEstimate size;
};

bool is_for_onset(const wire::LossVote& vote, SampleIndex onset) {
  return vote.onset_index() >= onset - max_onset_difference &&
         vote.onset_index() <= onset + max_onset_difference;
}

Tally count_votes(const std::vector<const wire::LossVote*>& votes, const Candidate& candidate,
                  const wire::Hypothesis& hypothesis) {
  Tally tally;
  double precision = 1e-9;
  double weighted_size = 0;
  std::array<double, 2> largest_weights{};  // Descending.
  double heaviest_size = 0;
  for (const wire::LossVote* vote : votes) {
    VoteEntry entry;
    std::memcpy(&entry, vote->entries().data() + candidate.vote_index * sizeof entry, sizeof entry);
    tally.mean_cost += entry.get_cost() / votes.size();
    tally.largest_cost =
        std::max(tally.largest_cost, std::min<double>(entry.get_cost(), 2 * vote->evidence()));
    if (!entry.is_rejected()) {
      const double weight = std::pow(
          std::max(entry.get_size_sigma(),
                   std::min(min_size_sigma, candidate.size.sigma_mw / hypothesis.sigma_mw())),
          -2);
      precision += weight;
      weighted_size += weight * entry.get_size();
      largest_weights[1] = std::max(largest_weights[1], std::min(weight, largest_weights[0]));
      if (weight > largest_weights[0]) {
        largest_weights[0] = weight;
        heaviest_size = entry.get_size();
      }
    }
  }
  // No bus outweighs every other, so one bad vote cannot set the size.
  const double excess_weight = largest_weights[1] > 0 ? largest_weights[0] - largest_weights[1] : 0;
  precision -= excess_weight;
  weighted_size -= excess_weight * heaviest_size;
  tally.size = {hypothesis.mean_mw() + hypothesis.sigma_mw() * weighted_size / precision,
                hypothesis.sigma_mw() * std::min(1.0, std::sqrt(votes.size() / precision))};
  return tally;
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

std::optional<PooledLoss> VotePool::pool_votes(const wire::GridModel& model,
                                               const UnitStates& units, SampleIndex onset,
                                               int sample_count) const {
  std::vector<const wire::LossVote*> votes;
  std::size_t complete_count = 0;
  double evidence = 0;
  for (const wire::LossVote& vote : votes_) {
    if (is_for_onset(vote, onset) && vote.model_id() == model.id() &&
        vote.entries().size() == count_vote_entries(model) * sizeof(VoteEntry)) {
      votes.push_back(&vote);
      complete_count += vote.sample_index() >= onset + sample_count - 1 ? 1 : 0;
      evidence += std::clamp<double>(vote.evidence(), -max_evidence, max_evidence);
    }
  }
  const std::vector<Candidate> candidates = list_candidates(model, units, to_sample_time(onset));
  if (2 * complete_count < voting_bus_count_ || !(evidence > min_mean_evidence * votes.size()) ||
      candidates.empty()) {
    return std::nullopt;
  }

  // Only the nearest buses tell two adjacent sources apart, so the largest cost counts in full. The
  // size is common to all buses, so its cost counts once.
  const auto get_source = [&](const Candidate& candidate) {
    const wire::Hypothesis& hypothesis = model.hypotheses(candidate.hypothesis_index);
    return std::pair(hypothesis.has_unit(),
                     hypothesis.has_unit() ? hypothesis.unit() : hypothesis.bus());
  };
  std::vector<Tally> tallies;
  std::map<std::pair<bool, std::uint32_t>, double> source_costs;
  for (const Candidate& candidate : candidates) {
    const Tally& tally = tallies.emplace_back(
        count_votes(votes, candidate, model.hypotheses(candidate.hypothesis_index)));
    const double cost = source_weight * tally.mean_cost + tally.largest_cost;
    double& lowest_cost = source_costs.try_emplace(get_source(candidate), cost).first->second;
    lowest_cost = std::min(lowest_cost, cost);
  }
  for (std::size_t index = 0; index < tallies.size(); ++index) {
    tallies[index].score = std::log(candidates[index].probability) - tallies[index].mean_cost / 2 -
                           source_costs[get_source(candidates[index])];
  }
  const auto best = std::ranges::max_element(tallies, {}, &Tally::score);
  if (best->mean_cost > std::max(max_mean_cost, evidence / votes.size() / 4)) {
    return std::nullopt;
  }
  // A larger alternative can be topped up, so only smaller ones widen the estimate.
  double total = 0;
  double variance = 0;
  for (const Tally& tally : tallies) {
    const double weight = std::exp((tally.score - best->score) / score_temperature);
    total += weight;
    variance += weight * (std::pow(tally.size.sigma_mw, 2) +
                          std::pow(std::max(0.0, best->size.mean_mw - tally.size.mean_mw), 2));
  }
  const Candidate& candidate = candidates[best - tallies.begin()];
  return PooledLoss{candidate.hypothesis_index,
                    candidate.is_tabled,
                    {best->size.mean_mw, std::sqrt(variance / total)}};
}

}  // namespace zomara
