#include "model/signatures/vote_format.hpp"

#include <algorithm>
#include <cmath>

namespace zomara {
namespace {

/// The probability that a unit's telemetry does not describe its output when it trips.
constexpr double wrong_output_probability = 0.005;

/// Widens each range of sizes, so that adjacent ones overlap and none pulls toward its middle.
constexpr double range_overlap = 1.4;

/// Telemetry that is less certain than the trace itself does not fix the size.
constexpr double max_tabled_relative_sigma = 0.03;

}  // namespace

std::vector<Candidate> list_candidates(const wire::GridModel& model, const UnitStates& units,
                                       GridTime onset) {
  std::vector<Candidate> candidates;
  for (int index = 0; index < model.hypotheses_size(); ++index) {
    const wire::Hypothesis& hypothesis = model.hypotheses(index);
    candidates.push_back({index,
                          index,
                          false,
                          hypothesis.probability(),
                          {hypothesis.mean_mw(), range_overlap * hypothesis.sigma_mw()}});
  }
  for (int slot = 0; slot < model.tabled_units_size(); ++slot) {
    const std::uint32_t unit = model.tabled_units(slot);
    const std::optional<PowerEstimate> output = units.predict_output(unit, onset);
    if (!output) {
      continue;
    }
    std::optional<int> range_index;
    double probability = 0;
    for (int index = 0; index < model.hypotheses_size(); ++index) {
      const wire::Hypothesis& hypothesis = model.hypotheses(index);
      if (hypothesis.has_unit() && hypothesis.unit() == unit) {
        probability += hypothesis.probability();
        candidates[index].probability *= wrong_output_probability;
        // Ranges descend, and the last also serves smaller outputs.
        if (!range_index ||
            output->mean_mw < hypothesis.mean_mw() + std::sqrt(3) * hypothesis.sigma_mw()) {
          range_index = index;
        }
      }
    }
    if (range_index && output->mean_mw > model.hypotheses(*range_index).mean_mw() / 4) {
      candidates.push_back({model.hypotheses_size() + slot, *range_index,
                            output->sigma_mw < max_tabled_relative_sigma * output->mean_mw,
                            probability, *output});
    }
  }
  return candidates;
}

double compute_rocof_per_mw(const wire::GridModel& model, const UnitStates& units,
                            const wire::Hypothesis& hypothesis, double nominal_hz) {
  double energy_mw_s = 1e-3;
  for (std::size_t unit = 0; unit < units.get_states().size(); ++unit) {
    if (units.get_states()[unit].is_online &&
        !(hypothesis.has_unit() && hypothesis.unit() == unit)) {
      energy_mw_s += model.units(static_cast<int>(unit)).kinetic_energy_mw_s();
    }
  }
  return nominal_hz / (2 * energy_mw_s);
}

VoteEntry VoteEntry::encode_cost(double cost) {
  VoteEntry entry;
  entry.cost_ = std::lround(std::clamp(cost * cost_scale, 0.0, 255.0));
  return entry;
}

}  // namespace zomara
