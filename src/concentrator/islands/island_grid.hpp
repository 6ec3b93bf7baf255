#pragma once

#include "concentrator/estimation/balance_fitter.hpp"
#include "concentrator/facts/frame_builder.hpp"
#include "model/signatures/response_model.pb.h"

namespace zomara {

/// By line: the first sample at which a device reported it open.
using ReportedLines = std::map<std::uint32_t, SampleIndex>;

/// Some of the buses of a grid, as a grid of their own. Units keep their indexes, and those
/// elsewhere are offline, so an estimator needs no other change.
class IslandGrid {
 public:
  /// `buses` ascend, and are indexes in `whole`, which must outlive the object.
  IslandGrid(const Grid& whole, std::vector<std::size_t> buses);

  const Grid& get_grid() const { return grid_; }
  const std::vector<std::size_t>& get_buses() const { return buses_; }

  /// The index in `get_grid` of a bus of the whole grid, if it is in the island.
  std::optional<std::size_t> find_bus(BusId bus) const { return indexes_[to_index(bus)]; }

  // These convert from the whole grid. `whole_model` is that of `header`.
  wire::GridModel restrict_model(wire::GridModel model) const;
  wire::TableHeader restrict_header(wire::TableHeader header, const wire::GridModel& whole_model,
                                    const GridFrame& whole_frame) const;
  GridFrame restrict_frame(const GridFrame& frame) const;
  ReportedLines restrict_lines(const ReportedLines& lines) const;
  UnreadLoad restrict_load(UnreadLoad load) const;

 private:
  bool has_unit(std::size_t unit) const { return find_bus(whole_->units[unit].bus).has_value(); }

  const Grid* whole_;
  std::vector<std::size_t> buses_;
  std::vector<std::optional<std::size_t>> indexes_;  ///< By bus of the whole grid.
  std::vector<std::uint32_t> lines_;                 ///< Their indexes in the whole grid.
  Grid grid_;
};

}  // namespace zomara
