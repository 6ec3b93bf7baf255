#include "common/core/dependable_reserve.hpp"

#include <algorithm>

namespace zomara {
namespace {

/// The share of the steady band's lower half that governors may use in steady state. Twice this
/// misses the recovery limit (journal/shed-policy.md).
constexpr double dependable_band_share = 0.375;

}  // namespace

double compute_dependable_reserve_mw(const Grid& grid, const SystemOptions& options,
                                     const UnitOutputs& outputs_mw) {
  const double deviation_hz =
      dependable_band_share * (options.nominal_hz - options.steady_minimum_hz);
  double reserve_mw = 0;
  double largest_mw = 0;
  for (std::size_t index = 0; index < outputs_mw.size(); ++index) {
    // The headroom of a battery that gives relief would count twice.
    if (const Unit& unit = grid.units[index];
        outputs_mw[index] && unit.control != UnitControl::relief) {
      const double droop_mw = unit.max_mw / (unit.droop_pu * options.nominal_hz) * deviation_hz;
      const double headroom_mw = std::max(0.0, unit.max_mw - *outputs_mw[index]);
      const double unit_mw = std::min({unit.primary_response_mw, headroom_mw, droop_mw});
      reserve_mw += unit_mw;
      largest_mw = std::max(largest_mw, unit_mw);
    }
  }
  return reserve_mw - largest_mw;
}

}  // namespace zomara
