#pragma once

#include "concentrator/estimation/line_network.hpp"
#include "concentrator/estimation/unit_sources.hpp"

namespace zomara {

/// The balance shows a source less the line losses that it causes, which leave at least this share.
inline constexpr double min_delivered_share = 0.7;

/// What the balance and the flows are computed from. The members outlive it.
struct BalanceContext {
  const Grid& grid;
  const LineNetwork& network;
  const BusGraph& graph;
  const UnitSources& units;
  const BalanceHistory& history;
  std::uint64_t network_revision = 0;  ///< It changes with `network`.
};

/// By bus: the units' output less the feeders' load.
Eigen::VectorXcd sum_injections_mva(const BalanceContext& context, const BalanceSample& sample);

/// How much more each bus draws than its units, feeders and lines explain. A lost source draws MW,
/// and a fault draws Mvar too. The error is that of the lines' reactances, about a quarter.
struct BusResiduals {
  /// By bus. A bus with no reading forms one zone with its neighbours, because only their total is
  /// known. One bus of each zone holds that total.
  Eigen::VectorXcd drawn_mva;
  std::vector<std::size_t> zones;  ///< By bus: the bus that holds its total.
  double pickup_mw = 0;            ///< How much more the modelled rotors give up.
  double modelled_mvar = 0;        ///< The largest change of an unmetered unit's Mvar.

  /// `bus` holds a total, and comes first.
  std::vector<std::size_t> list_zone(Eigen::Index bus) const;

  std::complex<double> get_drawn_mva(BusId bus) const {
    return drawn_mva[static_cast<Eigen::Index>(zones[to_index(bus)])];
  }
};

/// The mean change from sample `before` to the samples from `first` to `last`. Returns nothing if
/// one of them is missing. `sources_mw` is empty, or by bus the unmetered generation at `before`,
/// whose flows decide how the lines' losses change.
std::optional<BusResiduals> compute_residuals(const BalanceContext& context, SampleIndex before,
                                              SampleIndex first, SampleIndex last,
                                              const Eigen::VectorXd& sources_mw = {});

}  // namespace zomara
