#pragma once

#include <map>
#include <vector>

#include "common/core/time.hpp"
#include "common/protocol/outbox.hpp"

namespace zomara {

/// Tells every concentrator which lines are open: at once after a change, and then periodically.
class LinePositionSender {
 public:
  explicit LinePositionSender(std::uint32_t concentrator_count);

  /// Call it at least once for each sample. Only the first 400 of `open_lines` are sent.
  void send_positions(GridTime now, std::vector<std::uint32_t> open_lines, Outbox& outbox);

 private:
  std::vector<NodeId> concentrators_;
  std::vector<std::uint32_t> open_lines_;
  GridTime change_time_;
  GridTime send_time_;
};

/// The lines that any sender reports as open.
class LinePositionTable {
 public:
  /// By line: when it was first reported open.
  using OpenLines = std::map<std::uint32_t, GridTime>;

  /// Returns false if `sender` reads no lines, or `positions` is dated in the future.
  bool add_positions(GridTime now, NodeId sender, const wire::LinePositions& positions);

  /// A sender that has fallen silent does not count.
  OpenLines list_open_lines(GridTime now) const;

 private:
  struct Report {
    GridTime time;
    OpenLines open_lines;
  };

  std::map<NodeId, Report> reports_;
};

}  // namespace zomara
