#pragma once

#include "common/protocol/table.pb.h"

namespace zomara {

/// The row of a 2 MW feeder in a table with one order.
inline wire::TableRow make_armed_row(std::uint32_t feeder, std::uint32_t rank, float preceding_mw) {
  wire::TableRow row;
  row.set_feeder(feeder);
  row.set_state(wire::FEEDER_ARMED);
  row.set_load_mw(2);
  wire::RankPosition& position = *row.add_positions();
  position.set_rank(rank);
  position.set_preceding_mw(preceding_mw);
  return row;
}

}  // namespace zomara
