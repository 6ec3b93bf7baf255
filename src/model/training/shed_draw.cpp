#include "model/training/shed_draw.hpp"

#include <algorithm>

namespace zomara {
namespace {

/// Failed relays and changes of price skip up to this share of the cheapest feeders. With backup
/// trips none is skipped, so half of the draws skip none.
constexpr double max_skipped_share = 0.4;

}  // namespace

ShedDraw::ShedDraw(const Grid& grid, const ModelInputs& inputs, Random& random)
    : bus_count_(grid.buses.size()) {
  std::vector<double> peak_mw(grid.buses.size());
  std::vector<const Feeder*> ranking;
  const double skipped_share = std::max(0.0, random.draw_uniform(-1, 1) * max_skipped_share);
  for (const Feeder& feeder : grid.feeders) {
    peak_mw[to_index(feeder.bus)] += std::max(feeder.peak_mw, 0.0);
    if (feeder.is_sheddable && feeder.peak_mw > 0 && !random.draw_bernoulli(skipped_share)) {
      ranking.push_back(&feeder);
    }
  }
  // Rotation orders the feeders of one price at random.
  random.shuffle(ranking);
  std::ranges::stable_sort(ranking, {}, &Feeder::continuity_price);
  for (const Feeder* feeder : ranking) {
    const std::uint32_t bus = to_index(feeder->bus);
    loads_mw_.emplace_back(bus,
                           feeder->peak_mw / peak_mw[bus] * std::max(inputs.bus_load_mw[bus], 0.0));
  }
}

std::vector<double> ShedDraw::select_loads_mw(double mw) const {
  std::vector<double> shed_mw(bus_count_);
  for (auto feeder = loads_mw_.begin(); feeder != loads_mw_.end() && mw > 0; ++feeder) {
    shed_mw[feeder->first] += std::min(mw, feeder->second);
    mw -= feeder->second;
  }
  return shed_mw;
}

}  // namespace zomara
