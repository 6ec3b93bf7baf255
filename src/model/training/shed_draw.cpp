#include "model/training/shed_draw.hpp"

#include <map>
#include <numeric>

namespace zomara {
namespace {

/// Prices, rotation and failed relays change which feeders open. A simulated shed skips up to this
/// share of the cheapest ones.
constexpr double max_skipped_share = 0.5;

}  // namespace

std::vector<double> draw_shed(const Grid& grid, const ModelInputs& inputs, double mw,
                              Random& random) {
  std::vector<double> peak_mw(grid.buses.size());
  std::map<double, std::vector<double>> peak_mw_by_price;
  const double skipped_share = random.draw_uniform(0, max_skipped_share);
  for (const Feeder& feeder : grid.feeders) {
    peak_mw[to_index(feeder.bus)] += std::max(feeder.peak_mw, 0.0);
    if (feeder.is_sheddable && feeder.peak_mw > 0 && !random.draw_bernoulli(skipped_share)) {
      peak_mw_by_price.try_emplace(feeder.continuity_price, grid.buses.size())
          .first->second[to_index(feeder.bus)] += feeder.peak_mw;
    }
  }
  std::vector<double> shed_mw(grid.buses.size());
  for (auto& [price, level_mw] : peak_mw_by_price) {
    for (std::size_t bus = 0; bus < level_mw.size(); ++bus) {
      level_mw[bus] *=
          level_mw[bus] > 0 ? std::max(inputs.bus_load_mw[bus], 0.0) / peak_mw[bus] : 0;
    }
    const double total_mw = std::reduce(level_mw.begin(), level_mw.end());
    const double share = mw < total_mw ? mw / total_mw : 1;
    for (std::size_t bus = 0; bus < level_mw.size(); ++bus) {
      shed_mw[bus] += share * level_mw[bus];
    }
    mw = std::max(0.0, mw - total_mw);
  }
  return shed_mw;
}

}  // namespace zomara
