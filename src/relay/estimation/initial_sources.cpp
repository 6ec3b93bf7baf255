#include "relay/estimation/initial_sources.hpp"

namespace zomara {
namespace {

/// journal/estimator-calibration.md has what the tails cost and what they prevent.
void add_nameplate_tails(double sigma, SourceList& sources) {
  constexpr double nameplate_sigma = 0.03;
  constexpr double tail_probability = 0.01;
  constexpr Gaussian tail_in_sigmas = Gaussian::from_sigma(5, 2);
  const double tail_sigma = std::min(sigma, nameplate_sigma);
  const double offset = tail_in_sigmas.mean * tail_sigma;
  const double variance = square(sigma) + (tail_in_sigmas.variance - 1) * square(tail_sigma);
  sources.push_back({.weight = tail_probability, .inertia_ratio = {1 - offset, variance}});
  sources.push_back({.weight = tail_probability, .inertia_ratio = {1 + offset, variance}});
}

/// The inertia ratio after `share` of the tabled inertia is added.
Gaussian add_inertia(double sigma, double share) {
  // It also covers the swing, which the response model predicts for the tabled units.
  constexpr double share_relative_sigma = 0.15;
  return {1 + share, square(sigma) + square(share_relative_sigma * share)};
}

/// A unit that trips at almost no output takes its inertia with it, and no loss is confirmed.
void add_idle_trips(const OperatingPoint& point, double sigma, SourceList& sources) {
  constexpr double trip_odds = 0.3;
  const TableSummary& table = point.get_table();
  for (std::size_t unit = 0; unit < table.output_mw.size(); ++unit) {
    if (!contains_unit(table.online_units, unit) ||
        table.output_mw[unit] > table.get_min_loss_mw()) {
      continue;
    }
    const double share = point.compute_inertia_share(to_unit_set(unit));
    if (share > OperatingPoint::min_inertia_share) {
      sources.push_back({.weight = trip_odds,
                         .inertia_ratio = add_inertia(sigma, -share),
                         .tripped_units = to_unit_set(unit)});
    }
  }
}

void add_unit_starts(const OperatingPoint& point, double sigma, double odds, SourceList& sources) {
  // The upper nameplate tail covers a start that is both this small and this improbable.
  constexpr double covered_share = 0.2;
  constexpr double covered_odds = 0.02;
  const double min_share = odds < covered_odds ? covered_share : OperatingPoint::min_inertia_share;
  const TableSummary& table = point.get_table();
  for (std::size_t unit = 0; unit < table.output_mw.size(); ++unit) {
    const double share = point.compute_inertia_share(to_unit_set(unit) & ~table.online_units);
    if (share > min_share) {
      sources.push_back(
          {.weight = odds, .inertia_ratio = add_inertia(sigma, share), .has_untabled_unit = true});
    }
  }
}

}  // namespace

SourceList make_initial_sources(const OperatingPoint& point, GridTime onset,
                                bool follows_imbalance) {
  constexpr double min_sigma = 0.015;
  constexpr double start_odds_per_s = 0.005;
  constexpr double imbalance_start_odds = 0.3;
  const TableSummary& table = point.get_table();
  const double sigma = std::max(table.inertia_relative_sigma, min_sigma);
  SourceList sources{{.weight = 1, .inertia_ratio = Gaussian::from_sigma(1, sigma)}};
  add_idle_trips(point, sigma, sources);
  const bool is_unexplained =
      follows_imbalance &&
      std::ranges::none_of(point.get_starting_units(),
                           [](const auto& starting) { return starting.unit.has_value(); });
  add_unit_starts(point, sigma,
                  is_unexplained ? imbalance_start_odds : start_odds_per_s * table.get_age_s(onset),
                  sources);
  add_nameplate_tails(sigma, sources);
  scale_weights(1 / sum_weights(sources), sources);
  return sources;
}

}  // namespace zomara
