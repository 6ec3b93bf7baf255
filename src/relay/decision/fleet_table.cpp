#include "relay/decision/fleet_table.hpp"

#include <algorithm>
#include <cmath>

#include "relay/decision/table_latch.hpp"

namespace zomara {

FleetTable::FleetTable(std::size_t feeder_count)
    : feeders_(feeder_count), sources_(feeder_count), ranking_(feeder_count + 1) {}

void FleetTable::add_row(const std::shared_ptr<const wire::TableSlice>& slice,
                         const wire::TableRow& row, GridTime open_time) {
  const wire::TableHeader& header = slice->header();
  Source& source = sources_[row.feeder()];
  if (header.orders().empty() || row.positions_size() != header.orders_size() ||
      !std::isfinite(row.load_mw()) ||
      (source.slice && source.slice->header().version() >= header.version())) {
    return;
  }
  source = {slice, &row};
  if (header.version() > get_header().version()) {
    newest_slice_ = slice;
  }
  TabledFeeder& feeder = feeders_[row.feeder()];
  const GridTime planned = to_grid_time(header.planned_ns());
  if (planned > feeder.last_planned + max_table_gap) {
    feeder.first_planned = planned;
  }
  feeder.last_planned = planned;
  feeder.is_disarmed = row.state() == wire::FEEDER_DISARMED;
  // A table planned just after an opening can still arm the feeder, with a decaying load.
  if (!feeder.is_disarmed && planned >= open_time + 2s) {
    feeder.load_mw = row.load_mw();
    feeder.armed_time = planned;
  }
  if (feeder.rank == 0) {
    assign_rank(row.feeder());
  }
}

void FleetTable::latch_order(std::uint64_t order_id) {
  std::fill(ranking_.begin(), ranking_.end(), std::nullopt);
  order_id_ = order_id;
  for (std::uint32_t index = 0; index < feeders_.size(); ++index) {
    assign_rank(index);
  }
}

void FleetTable::assign_rank(std::uint32_t feeder_index) {
  const auto& [slice, row] = sources_[feeder_index];
  TabledFeeder& feeder = feeders_[feeder_index];
  const auto index = slice ? find_order_index(slice->header(), order_id_) : std::nullopt;
  const std::uint32_t rank = index ? row->positions(*index).rank() : 0;
  feeder.rank = rank < ranking_.size() ? rank : 0;
  if (feeder.rank != 0) {
    ranking_[rank] = FeederId{feeder_index};
    feeder.is_blocked = row->positions(*index).is_blocked();
  }
}

}  // namespace zomara
