#pragma once

#include <algorithm>

#include "common/protocol/table.pb.h"

namespace zomara {

/// The load of 10% of the relays, if they have the larger feeders.
inline constexpr double failed_load_share = 0.14;

/// The ranked load that one loss can reach: the largest unit, or a quarter of the load if that is
/// more, and the load of the relays that may have failed. Only relays inside it exchange messages.
inline double get_scope_mw(const wire::TableHeader& header) {
  constexpr double min_loss_share = 0.25;

  double loss_mw = min_loss_share * header.load_mw();
  for (const double output_mw : header.unit_output_mw()) {
    loss_mw = std::max(loss_mw, output_mw);
  }
  return loss_mw + failed_load_share * header.load_mw();
}

}  // namespace zomara
