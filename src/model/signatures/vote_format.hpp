#pragma once

#include <cstdint>
#include <vector>

#include "model/signatures/unit_states.hpp"

namespace zomara {

/// A hypothesis and a prior for its size. Each hypothesis is a candidate, and so is each unit at
/// its tabled output.
struct Candidate {
  int vote_index = 0;
  int hypothesis_index = 0;
  bool is_tabled = false;
  double probability = 0;
  PowerEstimate size;
};

std::vector<Candidate> list_candidates(const wire::GridModel& model, const UnitStates& units,
                                       GridTime onset);

/// The initial RoCoF, in Hz/s, for each MW of a loss of `hypothesis`.
double compute_rocof_per_mw(const wire::GridModel& model, const UnitStates& units,
                            const wire::Hypothesis& hypothesis, double nominal_hz);

/// What one bus concludes about one candidate. The default is a rejected candidate.
class VoteEntry {
 public:
  /// `cost` is how far the log-likelihood is below that of the bus's best candidate.
  static VoteEntry encode_cost(double cost);

  double get_cost() const { return cost_ / cost_scale; }

 private:
  static constexpr std::uint8_t rejected_cost = 255;
  static constexpr double cost_scale = 15;

  std::uint8_t cost_ = rejected_cost;
};

inline std::size_t count_vote_entries(const wire::GridModel& model) {
  return model.hypotheses_size() + model.tabled_units_size();
}

}  // namespace zomara
