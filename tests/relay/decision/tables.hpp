#pragma once

#include <memory>

#include "common/core/time.hpp"
#include "common/protocol/table.pb.h"

namespace zomara {

inline constexpr GridTime start_time = GridTime(3000s);
inline constexpr float feeder_mw = 2;

inline Now make_now(Duration elapsed) { return {MonotonicTime(elapsed), start_time + elapsed}; }

/// A table with one order, whose id is 1.
inline std::shared_ptr<wire::TableHeader> make_header(std::uint64_t version, Duration elapsed) {
  auto header = std::make_shared<wire::TableHeader>();
  header->set_version(version);
  header->set_planned_ns(to_nanoseconds(start_time + elapsed));
  header->set_measured_ns(header->planned_ns());
  header->set_telemetry_ns(header->planned_ns());
  header->set_load_mw(780);
  header->set_kinetic_energy_mw_s(3392);
  header->set_inertia_factor(1);
  header->set_inertia_relative_sigma(0.05F);
  wire::OrderHeader& order = *header->add_orders();
  order.set_order_id(1);
  order.set_version(version);
  return header;
}

/// An armed row in a ranking of equal feeders.
inline wire::TableRow make_row(std::uint32_t feeder, std::uint32_t rank) {
  wire::TableRow row;
  row.set_feeder(feeder);
  row.set_state(wire::FEEDER_ARMED);
  row.set_load_mw(feeder_mw);
  wire::RankPosition& position = *row.add_positions();
  position.set_rank(rank);
  position.set_preceding_mw(feeder_mw * static_cast<float>(rank - 1));
  return row;
}

}  // namespace zomara
