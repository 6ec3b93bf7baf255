#include "concentrator/incident/loss_locator.hpp"

#include <algorithm>

namespace zomara {
namespace {

/// Reactances and voltages make the computed flow differ from the true one by up to this factor.
constexpr double max_flow_error = 1.55;

/// The errors of single lines give other buses up to this share of the loss.
constexpr double max_rival_share = 0.55;

/// The export of a bus without its machine varies by less than this share of the loss.
constexpr double max_variation = 0.25;

}  // namespace

LocatedLoss locate_loss(const Grid& grid, const FleetTrace& trace, const UnitStates& units,
                        SampleIndex before, SampleIndex first) {
  const std::vector<std::vector<float>> changes_mw = trace.compute_export_changes(before, first);
  if (changes_mw.empty()) {
    return {};
  }
  std::vector<double> losses_mw(grid.buses.size());
  for (const std::vector<float>& sample : changes_mw) {
    for (std::size_t bus = 0; bus < sample.size(); ++bus) {
      losses_mw[bus] -= sample[bus] / changes_mw.size();
    }
  }
  const auto bus =
      static_cast<std::size_t>(std::ranges::max_element(losses_mw) - losses_mw.begin());
  LocatedLoss loss{.rough_mw = std::exchange(losses_mw[bus], 0)};
  if (!(std::ranges::max(losses_mw) < max_rival_share * loss.rough_mw)) {
    return loss;
  }
  const auto [lowest, highest] = std::ranges::minmax_element(
      changes_mw, {}, [bus](const std::vector<float>& sample) { return sample[bus]; });
  const bool is_constant = (*highest)[bus] - (*lowest)[bus] < max_variation * loss.rough_mw;
  int unit_count = 0;
  for (std::uint32_t unit = 0; unit < grid.units.size(); ++unit) {
    const UnitStates::State& state = units.get_states()[unit];
    if (state.is_online && trace.is_seen_at(grid.units[unit].bus, bus)) {
      ++unit_count;
      const double ratio = loss.rough_mw / state.output_mw;
      if (is_constant && ratio < max_flow_error && ratio * max_flow_error > 1) {
        loss.unit = unit;
      }
    }
  }
  const bool is_unique =
      unit_count == 1 && loss.unit && to_index(grid.units[*loss.unit].bus) == bus;
  return {is_unique ? loss.unit : std::nullopt, unit_count == 0, true, loss.rough_mw};
}

}  // namespace zomara
