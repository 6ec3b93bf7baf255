#include "model/training/shed_draw.hpp"

#include <algorithm>

namespace zomara {
namespace {

/// Failed relays and changes of price skip up to this share of the cheapest feeders. With backup
/// trips none is skipped, so half of the draws skip none.
constexpr double max_skipped_share = 0.4;

}  // namespace

std::vector<double> draw_shed(const Grid& grid, const ModelInputs& inputs, double mw,
                              Random& random) {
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
  std::vector<double> shed_mw(grid.buses.size());
  for (auto feeder = ranking.begin(); feeder != ranking.end() && mw > 0; ++feeder) {
    const std::size_t bus = to_index((*feeder)->bus);
    const double feeder_mw =
        std::min(mw, (*feeder)->peak_mw / peak_mw[bus] * std::max(inputs.bus_load_mw[bus], 0.0));
    shed_mw[bus] += feeder_mw;
    mw -= feeder_mw;
  }
  return shed_mw;
}

}  // namespace zomara
